//! `sablewire watchtower`.

use std::fs;

use crate::{network::*, testbed::*};

fn list_tower_arguments(node: &Node) -> Vec<String> {
    let (ledger, api) = (&node.config.ledger.addresses[0], node.config.api.listen_address);
    let line = format!(
        "watchtower tower.json --ledger-address {ledger} --api-address {api} --token-file readonly.token --interval-ms 50"
    );
    line.split(' ').map(String::from).collect()
}

#[test]
fn restarted_tower_answers_an_old_close_for_a_node_that_is_away_beyond_the_dispute_window() {
    let (testbed, mut nodes) = Testbed::create_with_dispute_window(["peer", "shop"], 100);
    let scid = testbed.start_chain(&mut nodes)[0];
    let [mut peer, mut shop] = nodes;
    let (directory, arguments) = (testbed.directory.path().join("tower"), list_tower_arguments(&shop));
    let arguments = Vec::from_iter(arguments.iter().map(String::as_str));
    fs::create_dir(&directory).unwrap();
    fs::copy(shop.config.data_directory.join("readonly.token"), directory.join("readonly.token")).unwrap();
    let start_tower = || Process::spawn(create_command(&directory, &arguments), directory.join("tower.log"));

    peer.create_backup();
    (0..3).for_each(|_| assert_status(&peer.pay_invoice(&shop.create_invoice()), "settled"));
    let (tower, funds_msat) = (start_tower(), testbed.get_total_funds(&shop));
    wait_until("the tower has a copy", || tower.read_log().contains("copying from the node"));
    drop(tower);
    shop.kill_process();
    peer.restore_backup();
    peer.restart();
    peer.wait_until_synced();
    let tower = start_tower();
    peer.start_force_close(scid);
    peer.wait_for_payout(scid);
    assert_eq!(get_integer(&peer.get_channel(scid), "/remote_balance_msat"), CAPACITY_MSAT / 2 + 3 * AMOUNT_MSAT);
    assert!(tower.read_log().contains("the ledger has the response"));
    wait_until("the tower forgets the channel", || {
        fs::read_to_string(directory.join("tower.json")).unwrap().contains("[]")
    });

    shop.restart();
    shop.wait_for_payout(scid);
    let movements = crate::books::reconcile_books(&testbed, &shop);
    assert!(movements.iter().all(|movement| movement["kind"] != "adjustment"), "{movements:?}");
    assert_eq!(testbed.get_total_funds(&shop), funds_msat);

    drop(tower);
    fs::write(directory.join("tower.json"), "{").unwrap();
    assert_command_fails(&directory, &arguments, 3, "cannot read tower.json");
}
