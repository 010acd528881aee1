//! Nodes with intact disks, after `ledger trust-disk --allow-data-loss`.

use rustix::process::{Pid, Signal, kill_process};

use crate::{network::*, testbed::*};

/// Stops the ledger, copies its data between two subdirectories, accepts any loss and starts it again.
fn copy_ledger_data(testbed: &mut Testbed, source: &str, target: &str) {
    let path = testbed.directory.path();
    kill_process(Pid::from_child(&testbed.ledger.child), Signal::KILL).unwrap();
    testbed.ledger.child.wait().unwrap();
    copy_directory(&path.join(source), &path.join(target));
    run_command(path, &["ledger", "trust-disk", "--allow-data-loss"]);
    testbed.ledger = Process::spawn(create_command(path, &["ledger"]), path.join("ledger.log"));
}

#[test]
fn scid_of_an_undone_channel_is_neither_used_nor_assigned_again() {
    let (mut testbed, mut nodes) = Testbed::create(["alice", "bob"]);
    testbed.start_nodes(&mut nodes);
    copy_ledger_data(&mut testbed, "ledger-data", "copy");
    nodes.iter_mut().for_each(Node::restart);
    let undone_scid = testbed.start_chain(&mut nodes)[0];
    nodes.iter_mut().for_each(Node::kill_process);
    copy_ledger_data(&mut testbed, "copy", "ledger-data");
    testbed.start_nodes(&mut nodes);
    assert_ne!(nodes[1].open_balanced_channel(&nodes[0]), undone_scid);
    assert_eq!(nodes[0].get_channel(undone_scid)["is_active"], false);
    nodes[0].restart();
    nodes[0].wait_for_channels(1);
}

#[test]
fn undone_close_is_repeated() {
    let (mut testbed, mut nodes) = Testbed::create_with_dispute_window(["alice", "bob"], 100);
    let scid = testbed.start_chain(&mut nodes)[0];
    let expected_funds = nodes.each_ref().map(|node| testbed.get_total_funds(node));
    copy_ledger_data(&mut testbed, "ledger-data", "copy");
    nodes[0].run_command(&["closechannel", &scid.to_string()]);
    nodes.iter().for_each(|node| node.wait_for_payout(scid));
    nodes.iter_mut().for_each(Node::kill_process);
    copy_ledger_data(&mut testbed, "copy", "ledger-data");
    testbed.start_nodes(&mut nodes);
    nodes.iter().for_each(|node| node.wait_for_payout(scid));
    assert_eq!(nodes.each_ref().map(|node| testbed.get_total_funds(node)), expected_funds);
}
