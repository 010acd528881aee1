//! The command line while a member is down.

use super::support::PairedChain;
use crate::{network::assert_command_fails, ownership::ledger_control::kill_ledger, testbed::Testbed};

#[test]
fn command_that_cannot_be_repeated_avoids_a_hung_former_primary() {
    let mut chain = PairedChain::start();
    chain.primary.pause_process();
    chain.wait_for_takeover();
    let invoice = chain.standby.run_json_command(&["invoice", "1000"]);
    let path = format!("/v1/invoices/{}", invoice["fields"]["payment_hash"].as_str().unwrap());
    assert_eq!(chain.primary.get(&path)["status"], "open");
}

#[test]
fn command_exits_with_status_3_while_no_member_is_the_primary() {
    let (mut testbed, [mut member]) = Testbed::create(["member"]);
    kill_ledger(&mut testbed);
    member.spawn_process(&["node", "--standby"]);
    member.wait_for_role("standby", "disconnected");
    assert_command_fails(&member.directory, &["listchannels"], 3, "this member is a standby");
}
