//! The command line while a member is down.

use super::support::PairedChain;

#[test]
fn command_that_cannot_be_repeated_avoids_a_hung_former_primary() {
    let mut chain = PairedChain::start();
    chain.primary.pause_process();
    chain.wait_for_takeover();
    let invoice = chain.standby.run_json_command(&["invoice", "1000"]);
    let path = format!("/v1/invoices/{}", invoice["fields"]["payment_hash"].as_str().unwrap());
    assert_eq!(chain.primary.get(&path)["status"], "open");
}
