//! An unreplicated ledger whose data directory was damaged, rolled back or moved.

use super::*;

struct Fixture {
    config: LedgerConfig,
    /// Has seen channels 1 and 2.
    client: LedgerClient,
    /// Has channel 1 only.
    backup_directory: std::path::PathBuf,
    _port: TcpSocket,
    directory: TempDir,
}

impl Fixture {
    async fn create() -> Self {
        let (directory, (port, address)) = (TempDir::new().unwrap(), reserve_port());
        let (config, backup_directory) = (create_config(directory.path(), address), directory.path().join("backup"));
        let mut client = create_client(slice::from_ref(&config));
        let server = LedgerServer::start(config.clone()).unwrap();
        open_channel(&mut client, 1).await;
        drop(server);
        copy_directory(&config.data_directory, &backup_directory);
        let _server = LedgerServer::start(config.clone()).unwrap();
        open_channel(&mut client, 2).await;
        Self { config, client, backup_directory, _port: port, directory }
    }

    /// Leaves no local evidence, as the snapshot of a whole machine does.
    fn roll_back_machine(&self) {
        copy_directory(&self.backup_directory, &self.config.data_directory);
        simulate_reboot(&self.config);
        self.clear_length_marker();
    }

    fn clear_length_marker(&self) {
        fs::write(self.directory.path().join("key.used"), []).unwrap();
    }

    fn modify_active_file(&self, modify: impl Fn(&mut Vec<u8>)) {
        // Each start begins a generation, so the second one is in wal.0.
        let path = self.config.data_directory.join("wal.0");
        let mut content = fs::read(&path).unwrap();
        modify(&mut content);
        fs::write(path, content).unwrap();
    }
}

#[tokio::test]
async fn damaged_or_old_directory_is_refused_by_either_local_witness() {
    let faults: [fn(&Fixture); 5] = [
        |fixture| fixture.modify_active_file(|content| content.fill(0)),
        |fixture| {
            fixture.modify_active_file(|content| content.truncate(content.iter().rposition(|byte| *byte != 0).unwrap()))
        },
        |fixture| fixture.modify_active_file(|content| content.truncate(1)),
        |fixture| copy_directory(&fixture.backup_directory, &fixture.config.data_directory),
        |fixture| {
            fs::remove_dir_all(&fixture.config.data_directory).unwrap();
            copy_directory(&fixture.backup_directory, &fixture.config.data_directory);
        },
    ];
    for inject_fault in faults {
        for is_rebooted in [false, true] {
            let fixture = Fixture::create().await;
            inject_fault(&fixture);
            if is_rebooted {
                simulate_reboot(&fixture.config)
            } else {
                fixture.clear_length_marker()
            }
            for _ in 0..3 {
                assert_start_refused(&fixture.config, "lacks confirmed blocks");
            }
            assert!(trust_disk(&fixture.config, false).is_err());
        }
    }
}

#[tokio::test]
async fn moved_directory_needs_the_operator_only_on_another_machine() {
    for is_other_machine in [false, true] {
        let mut fixture = Fixture::create().await;
        let config = LedgerConfig { data_directory: fixture.directory.path().join("moved"), ..fixture.config.clone() };
        copy_directory(&fixture.config.data_directory, &config.data_directory);
        if is_other_machine {
            simulate_reboot(&fixture.config);
            for _ in 0..3 {
                assert_start_refused(&config, "sablewire ledger trust-disk");
            }
            trust_disk(&config, false).unwrap();
        }
        let server = LedgerServer::start(config).unwrap();
        assert_eq!(open_channel(&mut fixture.client, 3).await, Scid(3));
        drop(server);
        assert_start_refused(&fixture.config, "lacks confirmed blocks");
    }
}

#[tokio::test]
async fn intact_directory_starts_after_refusals_of_an_old_copy_and_after_a_reboot() {
    let mut fixture = Fixture::create().await;
    let old_config = LedgerConfig { data_directory: fixture.backup_directory.clone(), ..fixture.config.clone() };
    for _ in 0..3 {
        assert_start_refused(&old_config, "lacks confirmed blocks");
    }
    drop(LedgerServer::start(fixture.config.clone()).unwrap());
    simulate_reboot(&fixture.config);
    let _server = LedgerServer::start(fixture.config.clone()).unwrap();
    assert_eq!(open_channel(&mut fixture.client, 3).await, Scid(3));
}

/// Sends a request on the next connection, which must end without an answer.
async fn assert_session_refused(client: &mut LedgerClient) {
    client.disconnect();
    assert_eq!(receive_event(client).await, ClientEvent::Connected);
    client.send_request(&LedgerRequest::Heartbeat { sent_at: Timestamp(1), graph_version: 0 });
    assert_eq!(receive_event(client).await, ClientEvent::Disconnected);
}

#[tokio::test]
async fn node_proves_a_rollback_even_after_the_ledger_has_passed_its_height() {
    let mut fixture = Fixture::create().await;
    fixture.roll_back_machine();
    let mut server = LedgerServer::start(fixture.config.clone()).unwrap();
    let admin = create_admin(slice::from_ref(&fixture.config));
    wait_for_compaction(&admin).await;
    assert_session_refused(&mut fixture.client).await;
    let error = timeout(TIMEOUT, server.wait_for_failure()).await.expect("the ledger stops");
    assert!(error.to_string().contains("signed checkpoint"), "{error}");
    drop(server);
    assert_start_refused(&fixture.config, "lacks confirmed blocks");

    // Once the operator has accepted the loss, the same proof no longer stops the ledger.
    trust_disk(&fixture.config, true).unwrap();
    let _server = LedgerServer::start(fixture.config.clone()).unwrap();
    assert_session_refused(&mut fixture.client).await;
    assert_channels(&admin, 1).await;
}

#[tokio::test]
async fn complete_directory_starts_after_a_trusted_old_copy_unless_that_served_a_request() {
    for (has_served_request, is_copied_back) in [(false, false), (false, true), (true, false)] {
        let mut fixture = Fixture::create().await;
        let (config, complete_directory) = (fixture.config.clone(), fixture.directory.path().join("complete"));
        simulate_reboot(&config);
        fixture.clear_length_marker();
        fs::rename(&config.data_directory, &complete_directory).unwrap();
        copy_directory(&fixture.backup_directory, &config.data_directory);
        trust_disk(&config, false).unwrap();
        let mut server = LedgerServer::start(config.clone()).unwrap();
        // The old copy's log becomes the longer one.
        wait_for_compaction(&create_admin(slice::from_ref(&config))).await;
        if has_served_request {
            open_channel(&mut create_client(slice::from_ref(&config)), 9).await;
        }
        assert_session_refused(&mut fixture.client).await;
        timeout(TIMEOUT, server.wait_for_failure()).await.expect("the ledger stops");
        drop(server);
        for _ in 0..3 {
            assert_start_refused(&config, "lacks confirmed blocks");
        }

        fs::remove_dir_all(&config.data_directory).unwrap();
        if is_copied_back {
            copy_directory(&complete_directory, &config.data_directory);
            trust_disk(&config, false).unwrap();
        } else {
            fs::rename(&complete_directory, &config.data_directory).unwrap();
        }
        if has_served_request {
            assert_start_refused(&config, "lacks confirmed blocks");
        } else {
            let _server = LedgerServer::start(config).unwrap();
            assert_eq!(open_channel(&mut fixture.client, 3).await, Scid(3));
        }
    }
}

#[tokio::test]
async fn old_copy_answers_no_node_before_the_others_have_had_time_to_reconnect() {
    let mut fixture = Fixture::create().await;
    fixture.roll_back_machine();
    let _server = LedgerServer::start(fixture.config.clone()).unwrap();
    let mut uninformed_client = create_client(slice::from_ref(&fixture.config));
    let present_checkpoint = async {
        sleep(sablewire_ledger_client::protocol::MAX_RETRY_INTERVAL).await;
        assert_session_refused(&mut fixture.client).await;
    };
    assert_eq!(receive_event(&mut uninformed_client).await, ClientEvent::Connected);
    uninformed_client.send_request(&LedgerRequest::Heartbeat { sent_at: Timestamp(1), graph_version: 0 });
    let (event, ()) = tokio::join!(receive_event(&mut uninformed_client), present_checkpoint);
    assert_eq!(event, ClientEvent::Disconnected);
}

#[tokio::test]
async fn stored_checkpoint_stops_an_old_copy_until_the_loss_is_accepted() {
    // The second count is that of an earlier loss, which was accepted with a wall clock in the future.
    for reset_count in [0, u64::MAX / 4] {
        let fixture = Fixture::create().await;
        let configs = slice::from_ref(&fixture.config);
        let checkpoint = Checkpoint { height: u64::MAX, ..fixture.client.get_statement().unwrap().body.checkpoint };
        let body = CheckpointStatement { checkpoint, reset_count };
        let statement = Signed::new(body, &*create_keys(LEDGER_SEED), &get_network_id());
        fixture.roll_back_machine();
        let mut server = LedgerServer::start(fixture.config.clone()).unwrap();
        let mut client = create_client(configs);
        client.restore_statement(statement);
        assert_session_refused(&mut client).await;
        timeout(TIMEOUT, server.wait_for_failure()).await.expect("the ledger stops");
        drop(server);
        assert!(trust_disk(&fixture.config, false).is_err());
        trust_disk(&fixture.config, true).unwrap();
        let _server = LedgerServer::start(fixture.config.clone()).unwrap();
        timeout(TIMEOUT, open_channel(&mut client, 3)).await.expect("the ledger serves the restarted client");
    }
}

/// A known issue: to the ledger, this start equals that of a complete directory whose other nodes never return.
#[tokio::test]
#[should_panic(expected = "the old copy has assigned a confirmed scid again")]
async fn old_copy_serves_no_node_while_every_newer_checkpoint_is_absent() {
    let fixture = Fixture::create().await;
    fixture.roll_back_machine();
    let _server = LedgerServer::start(fixture.config.clone()).unwrap();
    let scid = timeout(TIMEOUT, open_channel(&mut create_client(slice::from_ref(&fixture.config)), 3)).await;
    assert_ne!(scid, Ok(Scid(2)), "the old copy has assigned a confirmed scid again");
}
