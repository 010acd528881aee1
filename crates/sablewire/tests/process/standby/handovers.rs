//! Stops, handovers and the status of a pair whose links or disks stall.

use serde_json::json;

use super::support::PairedChain;
use crate::network::*;

fn create_chain() -> PairedChain {
    PairedChain::create(|bob| bob.set_config_value("standby.failure_timeout_ms", 1000))
}

fn start_chain() -> PairedChain {
    let mut chain = create_chain();
    chain.start_standby();
    chain
}

#[track_caller]
fn wait_for_successful_exit(member: &mut Node) {
    let child = &mut member.process.as_mut().unwrap().child;
    wait_until("the member has exited", || child.try_wait().unwrap().is_some());
    assert!(child.wait().unwrap().success());
}

#[test]
fn stop_request_outlasts_a_takeover() {
    let mut chain = start_chain();
    chain.standby.post("/v1/standby/stop", json!({}));
    chain.primary.kill_process();
    wait_for_successful_exit(&mut chain.standby);
}

#[test]
fn drain_stops_a_standby() {
    let mut chain = start_chain();
    chain.standby.run_command(&["drain", "--stop"]);
    wait_for_successful_exit(&mut chain.standby);
}
