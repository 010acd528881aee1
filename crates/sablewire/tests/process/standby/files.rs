//! The history and result files of a pair, on volumes and with damage.

use std::{fs, os::unix::fs::symlink};

use super::support::PairedChain;
use crate::{network::wait_until, testbed::assert_status};

/// Returns a chain with one forward, whose standby has not been started.
fn create_chain_with_forward() -> PairedChain {
    let chain = PairedChain::create(|bob| bob.set_config_value("standby.failure_timeout_ms", 2000));
    chain.assert_forwards();
    chain.primary.wait_for_htlc_count(0);
    chain
}

#[test]
fn standby_with_its_history_on_another_volume_gets_in_sync() {
    let (mut chain, volume) = (create_chain_with_forward(), tempfile::tempdir_in("/dev/shm").unwrap());
    fs::create_dir(&chain.standby.config.data_directory).unwrap();
    symlink(volume.path(), chain.standby.config.data_directory.join("history")).unwrap();
    chain.start_standby();
    let forwards = chain.primary.get("/v1/forwards");
    chain.primary.kill_process();
    chain.wait_for_takeover();
    assert_eq!(chain.primary.get("/v1/forwards"), forwards);
}

#[test]
fn takeover_has_the_forwards_that_are_damaged_at_the_primary() {
    let mut chain = create_chain_with_forward();
    chain.start_standby();
    chain.standby.stop_process();
    let path = chain.primary.config.data_directory.join(format!("history/{:020}.forwards1", 0));
    let damaged_offset = fs::read(&path).unwrap().len() - 1;
    chain.assert_forwards();
    chain.primary.wait_for_htlc_count(0);
    let forwards = chain.primary.get("/v1/forwards");
    let mut content = fs::read(&path).unwrap();
    content[damaged_offset] ^= 1;
    fs::write(&path, content).unwrap();
    chain.start_standby();
    chain.primary.kill_process();
    chain.wait_for_takeover();
    assert_eq!(chain.primary.get("/v1/forwards"), forwards);
}

#[test]
fn takeover_has_the_results_that_are_damaged_at_the_primary() {
    let mut chain = PairedChain::create(|bob| {
        bob.set_config_value("standby.failure_timeout_ms", 10_000);
        bob.set_config_value("switch.result_batch_size", 3);
    });
    chain.start_standby();
    (0..3).for_each(|_| assert_status(&chain.primary.pay_invoice(&chain.carol.create_invoice()), "settled"));
    let payments = chain.primary.get("/v1/payments");
    // The standby has these payments only in its WAL.
    chain.standby.stop_process();
    wait_until("the payments are archived", || {
        _ = fs::remove_file(chain.primary.directory.join("node.backup"));
        chain.primary.create_backup();
        fs::read(chain.primary.directory.join("node.backup")).unwrap().windows(13).any(|name| name == b"payments-paid")
    });
    let path = chain.primary.config.data_directory.join(format!("results/payments-paid.{:012}", 0));
    let mut content = fs::read(&path).unwrap();
    content[0] ^= 1;
    fs::write(&path, content).unwrap();
    chain.start_standby();
    for _ in 0..2 {
        chain.primary.run_command(&["standby", "switchover"]);
        chain.wait_for_takeover();
        assert_eq!(chain.primary.get("/v1/payments"), payments);
        chain.wait_until_in_sync();
    }
}

#[test]
fn takeover_has_the_forwards_that_only_the_wal_of_the_standby_had() {
    let mut chain = PairedChain::start_with_long_timeout();
    chain.assert_forwards();
    chain.primary.wait_for_htlc_count(0);
    let forwards = chain.primary.get("/v1/forwards");
    chain.standby.stop_process();
    let path = chain.primary.config.data_directory.join(format!("history/{:020}.forwards1", 0));
    let mut content = fs::read(&path).unwrap();
    *content.last_mut().unwrap() ^= 1;
    fs::write(&path, content).unwrap();
    chain.start_standby();
    chain.primary.kill_process();
    chain.wait_for_takeover();
    assert_eq!(chain.primary.get("/v1/forwards"), forwards);
}
