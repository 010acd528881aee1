use sablewire_ledger::ReplicationConfig;
use sablewire_ledger_client::protocol::SessionRequest;
use sablewire_proto::{Preimage, lock::Opening};
use sablewire_transport::{Transport, bind_listener};
use tokio::{
    io::{AsyncReadExt, copy_bidirectional},
    net::TcpStream,
    sync::watch,
};

use super::*;

/// Longer than an election, for checking that none succeeds.
const OBSERVATION_TIME: Duration = Duration::from_secs(4);

/// Replicas whose links to each other pass through proxies.
struct Cluster {
    configs: Vec<LedgerConfig>,
    servers: Vec<Option<LedgerServer>>,
    isolated_index: watch::Sender<Option<usize>>,
    /// The source and target of each further link that is cut.
    cut_links: watch::Sender<Vec<[usize; 2]>>,
    _ports: Vec<TcpSocket>,
    directory: TempDir,
}

fn spawn_proxy(
    ends: [usize; 2],
    target: SocketAddr,
    isolated_index: watch::Receiver<Option<usize>>,
    cut_links: watch::Receiver<Vec<[usize; 2]>>,
) -> String {
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        loop {
            let (mut incoming, mut isolated_index) = (listener.accept().await.unwrap().0, isolated_index.clone());
            let forward = async move {
                let mut outgoing = TcpStream::connect(target).await?;
                incoming.set_nodelay(true).and(outgoing.set_nodelay(true))?;
                copy_bidirectional(&mut incoming, &mut outgoing).await
            };
            let mut cut_links = cut_links.clone();
            tokio::spawn(async move {
                let cut = cut_links.wait_for(|links| links.contains(&ends));
                let isolation = isolated_index.wait_for(|index| index.is_some_and(|index| ends.contains(&index)));
                tokio::select! { biased; _ = isolation => {}, _ = cut => {}, _ = forward => {} }
            });
        }
    });
    address
}

impl Cluster {
    fn start(replica_count: usize) -> Self {
        Self::start_with_config(replica_count, |_| {})
    }

    fn start_with_config(replica_count: usize, configure: impl Fn(&mut LedgerConfig)) -> Self {
        let (directory, isolated_index) = (TempDir::new().unwrap(), watch::Sender::new(None));
        let cut_links = watch::Sender::new(Vec::new());
        let (ports, addresses): (Vec<_>, Vec<_>) = (0..2 * replica_count).map(|_| reserve_port()).unzip();
        let create_replica_config = |index| {
            let proxies = (0..replica_count).map(|target| {
                spawn_proxy([index, target], addresses[target], isolated_index.subscribe(), cut_links.subscribe())
            });
            let replication = Some(ReplicationConfig::new(addresses[index], proxies.collect(), index));
            LedgerConfig { replication, ..create_config(directory.path(), addresses[replica_count + index]) }
        };
        let mut configs: Vec<_> = (0..replica_count).map(create_replica_config).collect();
        configs.iter_mut().for_each(configure);
        let servers = configs.iter().map(|config| Some(LedgerServer::start(config.clone()).unwrap())).collect();
        Self { configs, servers, isolated_index, cut_links, _ports: ports, directory }
    }

    fn start_replica(&mut self, index: usize) {
        self.servers[index] = Some(LedgerServer::start(self.configs[index].clone()).unwrap());
    }

    async fn assert_waiting(&self, index: usize) {
        sleep(OBSERVATION_TIME).await;
        assert!(!self.servers[index].as_ref().unwrap().has_joined_cluster());
    }

    /// Waits until every running replica has joined, and returns the leader's index.
    async fn wait_for_leader(&self) -> usize {
        wait_until(async || self.servers.iter().flatten().all(LedgerServer::has_joined_cluster)).await;
        create_admin(&self.configs).get_status().await.unwrap().leader_index as usize
    }
}

#[tokio::test]
async fn losing_a_minority_and_its_disks_loses_no_confirmed_transaction() {
    for replica_count in [3, 5] {
        let mut cluster = Cluster::start(replica_count);
        let mut client = create_client(&cluster.configs);
        for nonce in [1, 3] {
            assert_eq!(open_channel(&mut client, nonce).await, Scid(nonce));
            let leader = cluster.wait_for_leader().await;
            let minority = (leader..leader + replica_count / 2).map(|index| index % replica_count);
            client.send_request(&create_open_request(nonce + 1));
            for index in minority.clone() {
                cluster.servers[index] = None;
                fs::remove_dir_all(&cluster.configs[index].data_directory).unwrap();
            }
            assert_eq!(open_channel(&mut client, nonce + 1).await, Scid(nonce + 1));
            minority.for_each(|index| cluster.start_replica(index));
        }
        cluster.servers.fill_with(|| None);
        (0..replica_count).for_each(|index| cluster.start_replica(index));
        assert_channels(&create_admin(&cluster.configs), 4).await;
    }
}

#[tokio::test]
async fn empty_replica_adopts_the_dispute_window_that_its_configuration_omits() {
    let mut cluster = Cluster::start_with_config(3, |config| config.parameters.dispute_window_ticks = 2016);
    open_channel(&mut create_client(&cluster.configs), 1).await;
    cluster.wait_for_leader().await;
    cluster.servers[0] = None;
    let config = &mut cluster.configs[0];
    fs::remove_dir_all(&config.data_directory).unwrap();
    (config.parameters.dispute_window_ticks, config.has_default_dispute_window) = (345_600, true);
    cluster.start_replica(0);
    cluster.wait_for_leader().await;
    cluster.servers[1] = None;
    assert_eq!(create_admin(&cluster.configs).get_status().await.unwrap().parameters.dispute_window_ticks, 2016);
}

/// A transaction is on two of three replicas. One of them forgets it and can then reach only the replica that never
/// had it. Plain Raft would let those two elect a leader and lose the transaction.
#[tokio::test]
async fn replica_with_a_stale_or_empty_disk_neither_votes_nor_answers_before_catching_up() {
    for (is_leader_with_stale_disk, is_in_place) in [(true, false), (true, true), (false, false)] {
        let mut cluster = Cluster::start(3);
        let mut client = create_client(&cluster.configs);
        open_channel(&mut client, 1).await;
        let reverted = (cluster.wait_for_leader().await + usize::from(!is_leader_with_stale_disk)) % 3;
        let [lagging, intact] = [1, 2].map(|offset| (reverted + offset) % 3);
        let (data_directory, backup) =
            (cluster.configs[reverted].data_directory.clone(), cluster.directory.path().join("backup"));
        cluster.servers[reverted] = None;
        copy_directory(&data_directory, &backup);
        cluster.start_replica(reverted);
        cluster.wait_for_leader().await;

        cluster.isolated_index.send_replace(Some(lagging));
        open_channel(&mut client, 2).await;
        cluster.servers[reverted] = None;
        if !is_in_place {
            fs::remove_dir_all(&data_directory).unwrap();
        }
        if is_leader_with_stale_disk {
            copy_directory(&backup, &data_directory);
        }
        cluster.isolated_index.send_replace(Some(intact));
        cluster.start_replica(reverted);
        let admin = create_admin(&[reverted, lagging].map(|index| cluster.configs[index].clone()));
        assert!(timeout(OBSERVATION_TIME, admin.get_status()).await.is_err());
        assert!(!cluster.servers[reverted].as_ref().unwrap().has_joined_cluster());

        cluster.isolated_index.send_replace(None);
        cluster.wait_for_leader().await;
        cluster.servers[intact] = None;
        assert_channels(&admin, 2).await;
    }
}

/// The tick is long, so that no failed commit tells the leader that it has lost its quorum.
#[tokio::test]
async fn isolated_leader_answers_no_heartbeat() {
    let cluster = Cluster::start_with_config(3, |config| config.parameters.tick_ms = 600_000);
    let leader = cluster.wait_for_leader().await;
    let mut client = create_client(slice::from_ref(&cluster.configs[leader]));
    assert_eq!(receive_event(&mut client).await, ClientEvent::Connected);

    cluster.isolated_index.send_replace(Some(leader));
    client.send_request(&LedgerRequest::Heartbeat { sent_at: Timestamp(1), graph_version: 1 });
    assert_eq!(receive_event(&mut client).await, ClientEvent::Disconnected);
}

/// The leader applies the transaction to its own copy of the state, but can never commit it.
#[tokio::test]
async fn uncommitted_block_is_never_reported_and_leaves_no_trace_in_its_leader() {
    let mut cluster = Cluster::start_with_config(3, |config| config.parameters.tick_ms = 25);
    open_channel(&mut create_client(&cluster.configs), 1).await;
    let leader = cluster.wait_for_leader().await;
    let mut client = create_client(slice::from_ref(&cluster.configs[leader]));
    open_channel(&mut client, 2).await;
    cluster.isolated_index.send_replace(Some(leader));
    client.send_request(&create_open_request(9));
    assert_eq!(receive_event(&mut client).await, ClientEvent::Disconnected);

    let others = [1, 2].map(|offset| cluster.configs[(leader + offset) % 3].clone());
    assert_eq!(open_channel(&mut create_client(&others), 3).await, Scid(3));
    cluster.isolated_index.send_replace(None);
    // The first leader has the only current log once its successor stops, and so serves again.
    let successor = create_admin(&others).get_status().await.unwrap().leader_index as usize;
    cluster.isolated_index.send_replace(Some(3 - leader - successor));
    assert_eq!(open_channel(&mut create_client(&others), 4).await, Scid(4));
    cluster.servers[successor] = None;
    cluster.isolated_index.send_replace(None);
    assert_channels(&create_admin(&cluster.configs), 4).await;
}

/// The leader keeps its term, and commits every block once it returns. 100 ticks are due between the two claims.
#[tokio::test]
async fn leader_without_a_quorum_soon_stops_its_clock() {
    let cluster = Cluster::start_with_config(3, |config| {
        (config.parameters.tick_ms, config.replication.as_mut().unwrap().election_timeout_ms) = (25, 4000)
    });
    let (leader, mut client) = (cluster.wait_for_leader().await, create_client(&cluster.configs));
    open_channel(&mut client, 1).await;
    cluster.isolated_index.send_replace(Some(leader));
    for (nonce, delay_ms) in [(2, 0), (3, 2500)] {
        sleep(Duration::from_millis(delay_ms)).await;
        let claim = Claim { opening: Opening::plain(Preimage([nonce as u8; 32])), deadline: Tick(u64::MAX) };
        client.send_request(&create_submission(nonce, Operation::RegisterPreimages(vec![claim])));
    }
    cluster.isolated_index.send_replace(None);
    let mut ticks = Vec::new();
    while ticks.len() < 2 {
        let event = receive_event(&mut client).await;
        let ClientEvent::Event(LedgerEvent::Receipt { receipt: Receipt::Registered(registrations), .. }) = event else {
            panic!("expected a registration, got {event:?}")
        };
        ticks.push(registrations[0].tick);
    }
    assert!(ticks[1].ticks_since(ticks[0]) < 50, "{ticks:?}");
}

/// The tick is long and the client sends nothing, so neither the old leader nor a timeout ends the session.
#[tokio::test]
async fn idle_client_moves_from_a_silent_leader_to_its_successor() {
    let cluster = Cluster::start_with_config(3, |config| config.parameters.tick_ms = 600_000);
    let mut client = create_client(&cluster.configs);
    cluster.wait_for_leader().await;
    assert_eq!(receive_event(&mut client).await, ClientEvent::Connected);
    cluster.isolated_index.send_replace(Some(cluster.wait_for_leader().await));
    assert_eq!(receive_event(&mut client).await, ClientEvent::Disconnected);
    assert_eq!(receive_event(&mut client).await, ClientEvent::Connected);
}

/// The election timeout is longer than the default, so that a loaded machine causes no election of its own.
#[tokio::test]
async fn returning_follower_does_not_depose_the_leader() {
    let cluster =
        Cluster::start_with_config(3, |config| config.replication.as_mut().unwrap().election_timeout_ms = 3000);
    let (leader, mut client) = (cluster.wait_for_leader().await, create_client(&cluster.configs));
    assert_eq!(receive_event(&mut client).await, ClientEvent::Connected);
    for (isolated_index, duration) in [(Some((leader + 1) % 3), 2 * OBSERVATION_TIME), (None, OBSERVATION_TIME)] {
        cluster.isolated_index.send_replace(isolated_index);
        assert_eq!(timeout(duration, client.receive_event()).await.ok(), None);
    }
}

#[tokio::test]
async fn isolated_leader_catches_up_from_a_snapshot() {
    let mut cluster = Cluster::start(3);
    open_channel(&mut create_client(&cluster.configs), 1).await;
    let leader = cluster.wait_for_leader().await;
    cluster.isolated_index.send_replace(Some(leader));
    let admin = create_admin(&cluster.configs);
    open_channel(&mut create_client(&cluster.configs), 2).await;
    let tick = wait_for_compaction(&admin).await;
    let successor = cluster.wait_for_leader().await;
    cluster.servers[successor] = None;
    cluster.isolated_index.send_replace(None);
    open_channel(&mut create_client(&cluster.configs), 3).await;
    assert!(admin.get_status().await.unwrap().tick > tick);

    // Only the disk of the replica that installed the snapshot remains.
    cluster.servers.fill_with(|| None);
    for index in (0..3).filter(|index| *index != leader) {
        fs::remove_dir_all(&cluster.configs[index].data_directory).unwrap();
    }
    (0..3).for_each(|index| cluster.start_replica(index));
    assert_channels(&admin, 3).await;
}

#[tokio::test]
async fn trust_local_disk_restores_a_quorum_and_a_different_genesis_is_refused() {
    let mut cluster = Cluster::start(3);
    open_channel(&mut create_client(&cluster.configs), 1).await;
    cluster.wait_for_leader().await;
    cluster.servers[..2].fill_with(|| None);
    simulate_reboot(&cluster.configs[0]);
    cluster.configs[0].replication.as_mut().unwrap().trust_local_disk = true;
    cluster.start_replica(0);
    assert_channels(&create_admin(&cluster.configs), 1).await;

    fs::remove_dir_all(&cluster.configs[1].data_directory).unwrap();
    cluster.configs[1].accounts.clear();
    assert_invalid_input(&mut LedgerServer::start(cluster.configs[1].clone()).unwrap(), "genesis_hash is").await;
}

#[tokio::test]
async fn cluster_that_lost_every_disk_refuses_to_start_from_the_genesis() {
    let mut cluster = Cluster::start(3);
    cluster.wait_for_leader().await;
    cluster.servers.fill_with(|| None);
    cluster.configs.iter().for_each(|config| fs::remove_dir_all(&config.data_directory).unwrap());
    let [mut first, mut second, mut third] =
        [0, 1, 2].map(|index| LedgerServer::start(cluster.configs[index].clone()).unwrap());
    // The others may keep waiting for the replica that stops first.
    tokio::select! {
        () = assert_invalid_input(&mut first, "key.used") => {}
        () = assert_invalid_input(&mut second, "key.used") => {}
        () = assert_invalid_input(&mut third, "key.used") => {}
    }
}

#[tokio::test]
async fn majority_with_intact_disks_regains_service_while_the_others_are_gone() {
    for replica_count in [3, 5] {
        let mut cluster = Cluster::start(replica_count);
        let (mut client, majority) = (create_client(&cluster.configs), replica_count / 2 + 1);
        cluster.wait_for_leader().await;
        cluster.servers[majority..].fill_with(|| None);
        open_channel(&mut client, 1).await;
        for nonce in 2..=4 {
            let leader = cluster.wait_for_leader().await;
            let indexes = &[vec![leader], vec![(leader + 1) % majority], (0..majority).collect()][nonce as usize - 2];
            indexes.iter().for_each(|index| cluster.servers[*index] = None);
            indexes.iter().for_each(|index| cluster.start_replica(*index));
            open_channel(&mut client, nonce).await;
        }
        assert_channels(&create_admin(&cluster.configs), 4).await;
    }
}

#[tokio::test]
async fn rebooted_replica_needs_every_other_replica_or_trust_which_lasts_for_one_start() {
    let mut cluster = Cluster::start(3);
    cluster.wait_for_leader().await;
    let reboot_without_replica_2 = |cluster: &mut Cluster, configure: fn(&mut ReplicationConfig)| {
        [cluster.servers[0], cluster.servers[2]] = [None, None];
        simulate_reboot(&cluster.configs[0]);
        configure(cluster.configs[0].replication.as_mut().unwrap());
        cluster.start_replica(0);
    };
    reboot_without_replica_2(&mut cluster, |config| config.trust_disk_after_reboot = true);
    cluster.wait_for_leader().await;
    reboot_without_replica_2(&mut cluster, |config| {
        (config.trust_disk_after_reboot, config.trust_local_disk) = (false, true)
    });
    cluster.wait_for_leader().await;
    reboot_without_replica_2(&mut cluster, |_| {});
    cluster.assert_waiting(0).await;

    // The counter that the waiting replica has created is no evidence.
    cluster.servers[0] = None;
    cluster.start_replica(0);
    cluster.assert_waiting(0).await;
    cluster.servers[0] = None;
    trust_disk(&cluster.configs[0], false).unwrap();
    cluster.start_replica(0);
    assert_eq!(open_channel(&mut create_client(&cluster.configs), 1).await, Scid(1));
}

#[tokio::test]
async fn trust_local_disk_with_an_old_disk_is_refused() {
    let mut cluster = Cluster::start(3);
    let backup_directory = cluster.directory.path().join("backup");
    cluster.wait_for_leader().await;
    cluster.servers[..2].fill_with(|| None);
    copy_directory(&cluster.configs[0].data_directory, &backup_directory);
    cluster.configs[0].replication.as_mut().unwrap().trust_local_disk = true;
    cluster.start_replica(0);
    open_channel(&mut create_client(&cluster.configs), 1).await;
    cluster.servers[0] = None;
    copy_directory(&backup_directory, &cluster.configs[0].data_directory);
    assert_start_refused(&cluster.configs[0], "without replication.trust_local_disk");
    assert!(trust_disk(&cluster.configs[0], true).is_err());

    cluster.configs[0].replication.as_mut().unwrap().trust_local_disk = false;
    (0..2).for_each(|index| cluster.start_replica(index));
    cluster.wait_for_leader().await;
    cluster.servers[2] = None;
    assert_channels(&create_admin(&cluster.configs), 1).await;
}

/// The first disk is intact by its own witness, but the replica has since acknowledged a transaction on another.
#[tokio::test]
async fn replaced_disk_that_returns_catches_up_before_it_votes() {
    let mut cluster = Cluster::start(3);
    cluster.wait_for_leader().await;
    cluster.servers[0] = None;
    let data_directory = cluster.directory.path().join("replacement");
    cluster.servers[0] =
        Some(LedgerServer::start(LedgerConfig { data_directory, ..cluster.configs[0].clone() }).unwrap());
    cluster.wait_for_leader().await;
    cluster.servers[1] = None;
    open_channel(&mut create_client(&cluster.configs), 1).await;

    cluster.servers.fill_with(|| None);
    (0..2).for_each(|index| cluster.start_replica(index));
    cluster.assert_waiting(0).await;
    cluster.start_replica(2);
    cluster.wait_for_leader().await;
    cluster.servers[2] = None;
    assert_channels(&create_admin(&cluster.configs), 1).await;
}

/// Replica 1 still reaches the old process, and the two would be a majority without the second transaction.
#[tokio::test]
async fn old_process_of_a_replaced_replica_stops_instead_of_voting() {
    let mut cluster = Cluster::start(3);
    open_channel(&mut create_client(&cluster.configs), 1).await;
    cluster.wait_for_leader().await;
    cluster.isolated_index.send_replace(Some(2));

    let [(_client_port, client_address), (_replica_port, replica_address)] = [reserve_port(), reserve_port()];
    let get_address = |index: usize| cluster.configs[index].replication.as_ref().unwrap().listen_address;
    let addresses = [get_address(0), get_address(1), replica_address].map(|address| address.to_string());
    let replication = Some(ReplicationConfig::new(replica_address, addresses.to_vec(), 2));
    let config = LedgerConfig { replication, ..create_config(cluster.directory.path(), client_address) };
    cluster.configs[0].replication.as_mut().unwrap().replica_addresses = addresses.to_vec();
    cluster.servers[0] = None;
    cluster.start_replica(0);
    let replacement = LedgerServer::start(config.clone()).unwrap();
    wait_until(async || replacement.has_joined_cluster()).await;
    cluster.servers[1] = None;
    open_channel(&mut create_client(&[cluster.configs[0].clone(), config]), 2).await;

    cluster.servers[0] = None;
    drop(replacement);
    cluster.start_replica(1);
    cluster.isolated_index.send_replace(None);
    let admin = create_admin(&cluster.configs);
    tokio::select! {
        () = assert_invalid_input(cluster.servers[2].as_mut().unwrap(), "has replaced") => {}
        result = admin.list_channels() => panic!("the query returned {:?} channels", result.map(|list| list.len())),
    }
    cluster.start_replica(0);
    assert_channels(&admin, 2).await;
}

/// Replica 1 receives an answer from each other replica, but the two never run at the same time.
#[tokio::test]
async fn interrupted_catch_up_leaves_a_disk_that_can_be_trusted() {
    let mut cluster = Cluster::start(3);
    cluster.wait_for_leader().await;
    cluster.servers[2] = None;
    open_channel(&mut create_client(&cluster.configs), 1).await;
    cluster.servers.fill_with(|| None);
    cluster.configs.iter().for_each(simulate_reboot);
    cluster.start_replica(1);
    for index in [2, 0] {
        cluster.start_replica(index);
        cluster.assert_waiting(1).await;
        cluster.servers[index] = None;
    }
    cluster.servers[1] = None;
    for index in [0, 1] {
        trust_disk(&cluster.configs[index], false).unwrap();
        cluster.start_replica(index);
    }
    assert_channels(&create_admin(&cluster.configs), 1).await;
}

#[tokio::test]
async fn refused_empty_replica_joins_once_its_configuration_is_corrected() {
    let mut cluster = Cluster::start(3);
    open_channel(&mut create_client(&cluster.configs), 1).await;
    cluster.wait_for_leader().await;
    cluster.servers[2] = None;
    let config = cluster.configs[2].clone();
    fs::remove_dir_all(&config.data_directory).unwrap();
    let parameters = LedgerParameters { tick_ms: 5, ..config.parameters };
    for (wrong_config, expected) in [
        (LedgerConfig { accounts: Vec::new(), ..config.clone() }, "genesis_hash is"),
        (LedgerConfig { parameters, ..config }, "parameters.tick_ms is 5, but replica"),
    ] {
        assert_invalid_input(&mut LedgerServer::start(wrong_config).unwrap(), expected).await;
    }
    cluster.start_replica(2);
    cluster.wait_for_leader().await;
    cluster.servers[0] = None;
    assert_channels(&create_admin(&cluster.configs), 1).await;
}

#[tokio::test]
async fn leader_that_reaches_only_a_minority_is_replaced() {
    let mut cluster = Cluster::start(5);
    let mut client = create_client(&cluster.configs);
    open_channel(&mut client, 1).await;
    let leader = cluster.wait_for_leader().await;
    cluster.servers[(leader + 1) % 5] = None;
    let links = [2, 3].map(|offset| (leader + offset) % 5).map(|follower| [[leader, follower], [follower, leader]]);
    cluster.cut_links.send_replace(links.concat());
    timeout(TIMEOUT, open_channel(&mut client, 2)).await.expect("the connected majority serves the client");
    assert_channels(&create_admin(&cluster.configs), 2).await;
}

/// The successor may have rejected a transaction of the old mempool. The tick is long, so no failed commit clears that.
#[tokio::test]
async fn reelected_leader_drops_the_transactions_of_its_earlier_term() {
    let mut cluster = Cluster::start_with_config(3, |config| config.parameters.tick_ms = 600_000);
    let (leader, admin) = (cluster.wait_for_leader().await, create_admin(&cluster.configs));
    let mut client = create_client(slice::from_ref(&cluster.configs[leader]));
    assert_eq!(receive_event(&mut client).await, ClientEvent::Connected);
    client.send_request(&create_open_request(1));
    wait_until(async || admin.get_status().await.unwrap().pending_transaction_count == 1).await;

    cluster.isolated_index.send_replace(Some(leader));
    let others = [1, 2].map(|offset| cluster.configs[(leader + offset) % 3].clone());
    let successor = create_admin(&others).get_status().await.unwrap().leader_index as usize;
    // The successor answers again once `leader` follows it.
    cluster.isolated_index.send_replace(Some(3 - leader - successor));
    create_admin(&others).get_status().await.unwrap();
    cluster.servers[successor] = None;
    cluster.isolated_index.send_replace(None);
    // A query before the election would tell `leader` that it was deposed.
    sleep(OBSERVATION_TIME).await;
    assert_eq!(admin.get_status().await.unwrap().pending_transaction_count, 0);
}

#[tokio::test]
async fn loss_that_is_accepted_on_one_replica_stops_no_other() {
    let mut cluster =
        Cluster::start_with_config(3, |config| config.replication.as_mut().unwrap().election_timeout_ms = 1500);
    let leader = cluster.wait_for_leader().await;
    let body = CheckpointStatement { checkpoint: Checkpoint { epoch_id: 1, height: u64::MAX }, reset_count: 0 };
    let create_restarted_client = |configs: &[LedgerConfig]| {
        let mut client = create_client(configs);
        client.restore_statement(Signed::new(body, &*create_keys(LEDGER_SEED), &get_network_id()));
        client
    };
    let mut client = create_restarted_client(&cluster.configs);
    let mut stopped_index = leader;
    let wait_for_stop = wait_until(async || {
        stopped_index = (stopped_index + 1) % 3;
        timeout(Duration::ZERO, cluster.servers[stopped_index].as_mut().unwrap().wait_for_failure()).await.is_ok()
    });
    assert_eq!(receive_event(&mut client).await, ClientEvent::Connected);
    assert_eq!(receive_event(&mut client).await, ClientEvent::Disconnected);
    wait_for_stop.await;
    cluster.servers[stopped_index] = None;
    assert_start_refused(&cluster.configs[stopped_index], "--allow-data-loss");
    trust_disk(&cluster.configs[stopped_index], true).unwrap();
    cluster.start_replica(stopped_index);
    cluster.wait_for_leader().await;
    cluster.servers[stopped_index] = None;
    open_channel(&mut create_restarted_client(&cluster.configs), 1).await;
}

#[tokio::test]
async fn full_follower_keeps_the_standby_connection_of_a_funded_node() {
    const MAX_CONNECTION_COUNT: usize = 4;
    let cluster = Cluster::start_with_config(3, |config| config.max_connections = MAX_CONNECTION_COUNT);
    let address = cluster.configs[(cluster.wait_for_leader().await + 1) % 3].listen_address;
    let transport = Transport::new(create_keys(NODE_SEED), get_network_id(), 1024);
    let mut connection = transport.connect(address, get_network_id()).await.unwrap();
    connection.writer.send_value(&SessionRequest::Node).await.unwrap();
    let mut sockets = Vec::new();
    for _ in 0..=MAX_CONNECTION_COUNT {
        sockets.push(TcpStream::connect(address).await.unwrap());
    }
    assert_eq!(sockets[0].read(&mut [0]).await.unwrap(), 0);
    // An eviction of the older `connection` would have preceded that one.
    assert!(!matches!(timeout(Duration::from_millis(100), connection.reader.receive()).await, Ok(Err(_))));
}

/// The election timeout is longer than the default, so that a loaded machine causes no election of its own.
#[tokio::test]
async fn follower_relays_a_session_until_its_node_reaches_the_leader() {
    const NODE_INDEX: usize = 3;
    let cluster =
        Cluster::start_with_config(3, |config| config.replication.as_mut().unwrap().election_timeout_ms = 3000);
    cluster.cut_links.send_replace(vec![[NODE_INDEX, cluster.wait_for_leader().await]]);
    let proxies = cluster.configs.iter().enumerate().map(|(index, config)| {
        let (isolated_index, cut_links) = (cluster.isolated_index.subscribe(), cluster.cut_links.subscribe());
        spawn_proxy([NODE_INDEX, index], config.listen_address, isolated_index, cut_links)
    });
    let mut client = LedgerClient::new(create_keys(NODE_SEED), get_network_id(), proxies.collect());
    assert_eq!(open_channel(&mut client, 1).await, Scid(1));
    cluster.cut_links.send_replace(Vec::new());
    assert_eq!(receive_event(&mut client).await, ClientEvent::Disconnected);
    assert_eq!(open_channel(&mut client, 2).await, Scid(2));
}
