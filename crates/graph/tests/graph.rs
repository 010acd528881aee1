//! Clients against honest and hostile servers, over loopback sockets.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sablewire_graph::*;
use sablewire_proto::{
    Msat, NodeId, OnionKey, Scid,
    crypto::{Keyring, Keys},
    graph::*,
};
use sablewire_routing::GraphOverlay;
use sablewire_transport::{ConnectionRequest, Transport, bind_listener};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::watch,
    time::{sleep, timeout},
};

const TIMEOUT: Duration = Duration::from_secs(60);
const LEDGER_SEED: u8 = 1;

/// A publisher, and what it has published.
struct Ledger {
    publisher: GraphPublisher,
    archive: Arc<SharedArchive>,
    expected: GraphSnapshot,
    rng: ChaCha8Rng,
    now: Instant,
}

/// A client, and the graph that its changes give.
struct Node {
    client: GraphClient,
    graph: GraphOverlay,
}

fn create_transport() -> Transport {
    Transport::new(Arc::new(Keys::from_seed(&[9; 32])), Keys::from_seed(&[LEDGER_SEED; 32]).node_id(), 0)
}

fn sample_update(rng: &mut ChaCha8Rng) -> GraphUpdate {
    let (scid, node_id) = (Scid(rng.random_range(0..3000)), NodeId([rng.random_range(0..60); 32]));
    let mut sample_policy = || {
        let max_in_flight_msat = Msat(rng.random_range(0..2000));
        rng.random_bool(0.9).then(|| ChannelPolicy {
            fee_rate_ppm: rng.random(),
            max_in_flight_msat,
            ..Default::default()
        })
    };
    let (policies, nodes) =
        ([sample_policy(), sample_policy()], [scid.0 % 7, 7 + scid.0 % 43].map(|id| NodeId([id as u8; 32])));
    match rng.random_range(0..10) {
        0 => GraphUpdate::RemoveChannel(scid),
        1 => GraphUpdate::UpsertNode(GraphNode {
            node_id,
            onion_key: OnionKey(rng.random()),
            alias: scid.to_string(),
            address: "a:1".into(),
        }),
        _ => GraphUpdate::UpsertChannel(GraphChannel { scid, nodes, capacity: Msat(1000), policies }),
    }
}

impl Ledger {
    fn new(key_seed: u8, reset_count: u64, rng_seed: u64) -> Self {
        let (mut rng, mut expected) =
            (ChaCha8Rng::seed_from_u64(rng_seed), GraphSnapshot { version: 1, ..Default::default() });
        expected.apply_updates((0..5000).map(|_| sample_update(&mut rng)).collect());
        let (keys, archive) = (Arc::new(Keys::from_seed(&[key_seed; 32])), Arc::<SharedArchive>::default());
        let publisher = GraphPublisher::new(keys, archive.clone(), reset_count, expected.clone(), &[]);
        Self { publisher, archive, expected, rng, now: Instant::now() }
    }

    fn publish_updates(&mut self, count: usize) {
        let updates: Vec<_> = (0..count).map(|_| sample_update(&mut self.rng)).collect();
        self.expected.apply_updates(updates.clone());
        self.now += Duration::from_secs(1);
        self.publisher.publish_updates(updates, self.now);
    }
}

impl Node {
    fn start(directory: &TempDir, relay_addresses: &[&str], replica_address: &str) -> Self {
        let storage =
            GraphStorage { own_path: directory.path().join("graph"), shared_path: None, is_own_file_shared: false };
        let (transport, relay_addresses) =
            (create_transport(), relay_addresses.iter().map(|address| address.to_string()).collect());
        let base = storage.open_graph(transport.network_id).unwrap();
        let sources = GraphSources { transport, relay_addresses, replica_addresses: vec![replica_address.to_owned()] };
        Self { client: GraphClient::new(sources, storage, base.clone()), graph: GraphOverlay::new(base) }
    }

    fn apply_change(&mut self, change: GraphChange) {
        let updates = match change {
            GraphChange::Updates { updates, .. } => updates,
            GraphChange::Replacement { base, updates } => {
                self.graph = GraphOverlay::new(base);
                updates
            }
        };
        updates.into_iter().for_each(|update| self.graph.apply_update(update));
    }

    /// Checks that the position never falls on the way to the ledger's, and that the graph then equals the ledger's.
    async fn assert_catch_up(&mut self, ledger: &Ledger) {
        let target = ledger.publisher.get_position();
        self.client.set_target(target).into_iter().for_each(|change| self.apply_change(change));
        while self.client.get_position() < target {
            let position = self.client.get_position();
            let change = timeout(TIMEOUT, self.client.receive_change()).await.expect("the client makes progress");
            self.apply_change(change);
            assert!(self.client.get_position() >= position);
        }
        assert!(
            self.graph.list_channels(None).eq(ledger.expected.channels.clone()),
            "the channels differ at {target:?}"
        );
        assert!(self.graph.list_nodes(None).eq(ledger.expected.nodes.clone()), "the nodes differ at {target:?}");
    }
}

fn spawn_listener<F: Future<Output: Send> + Send + 'static>(
    serve: impl Fn(TcpStream) -> F + Send + Sync + 'static,
) -> String {
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        loop {
            tokio::spawn(serve(listener.accept().await.unwrap().0));
        }
    });
    address
}

fn spawn_server(archive: &Arc<SharedArchive>) -> String {
    let archive = Arc::clone(archive);
    spawn_listener(move |mut stream| {
        let archive = Arc::clone(&archive);
        async move {
            assert!(ConnectionRequest::read_from(&mut stream).await?.is_plaintext());
            stream.set_nodelay(true)?;
            serve_graph(stream, &archive).await
        }
    })
}

/// Passes the responses of `server` through `alter_bytes`, which gets their offset and returns a delay.
fn spawn_proxy(
    server: String,
    alter_bytes: impl Fn(usize, &mut [u8]) -> Duration + Clone + Send + Sync + 'static,
) -> String {
    spawn_listener(move |client| {
        let (server, alter_bytes) = (server.clone(), alter_bytes.clone());
        async move {
            let ((mut client_reader, mut client_writer), (mut reader, mut writer)) =
                (client.into_split(), TcpStream::connect(server).await?.into_split());
            tokio::spawn(async move { tokio::io::copy(&mut client_reader, &mut writer).await });
            let (mut buffer, mut offset) = (vec![0; 4096], 0);
            while let length @ 1.. = reader.read(&mut buffer).await? {
                let delay = alter_bytes(offset, &mut buffer[..length]);
                if !delay.is_zero() {
                    sleep(delay).await;
                }
                client_writer.write_all(&buffer[..length]).await?;
                offset += length;
            }
            std::io::Result::Ok(())
        }
    })
}

#[tokio::test]
async fn clients_at_any_distance_reach_the_graph_through_a_mirror() {
    let (mut ledger, mirror) = (Ledger::new(LEDGER_SEED, 0, 1), Arc::<SharedArchive>::default());
    let (ledger_address, mirror_address) = (watch::Sender::new(spawn_server(&ledger.archive)), spawn_server(&mirror));
    let address_receiver = ledger_address.subscribe();
    tokio::spawn(async move { mirror_graph(&create_transport(), address_receiver, &mirror).await });
    let directories = [(); 3].map(|()| TempDir::new().unwrap());
    let mut nodes = directories.each_ref().map(|directory| Node::start(directory, &[], &mirror_address));
    for (round, count) in [1, 30, 1500, 2, 9000, 700, 9000, 5, 3000, 1].into_iter().enumerate() {
        ledger.publish_updates(count);
        for (node, interval) in nodes.iter_mut().zip([1, 2, 9]) {
            if round % interval == 0 {
                node.assert_catch_up(&ledger).await;
            }
        }
    }
}

#[tokio::test]
async fn restarted_client_downloads_only_the_log_after_its_stored_graph() {
    let (mut ledger, directory) = (Ledger::new(LEDGER_SEED, 0, 2), TempDir::new().unwrap());
    let byte_count = Arc::new(AtomicUsize::new(0));
    let counter = Arc::clone(&byte_count);
    let address = spawn_proxy(spawn_server(&ledger.archive), move |_, bytes| {
        counter.fetch_add(bytes.len(), Relaxed);
        Duration::ZERO
    });
    let mut node = Node::start(&directory, &[], &address);
    node.assert_catch_up(&ledger).await;
    ledger.publish_updates(1);
    node.assert_catch_up(&ledger).await;
    ledger.publish_updates(8192);
    node.assert_catch_up(&ledger).await;
    while !matches!(timeout(TIMEOUT, node.client.receive_change()).await.unwrap(), GraphChange::Replacement { .. }) {}

    ledger.publish_updates(10);
    assert!(byte_count.swap(0, Relaxed) > 500_000);
    Node::start(&directory, &[], &address).assert_catch_up(&ledger).await;
    assert!(byte_count.swap(0, Relaxed) < 200_000);

    std::fs::OpenOptions::new().write(true).open(directory.path().join("graph")).unwrap().set_len(1000).unwrap();
    Node::start(&directory, &[], &address).assert_catch_up(&ledger).await;
}

#[tokio::test]
async fn hostile_relay_can_neither_forge_nor_roll_back_nor_withhold_the_graph() {
    let create_ledger = |key_seed, reset_count, rng_seed, update_count| {
        let mut ledger = Ledger::new(key_seed, reset_count, rng_seed);
        ledger.publish_updates(update_count);
        ledger
    };
    let ledger = Arc::new(create_ledger(LEDGER_SEED, 1, 3, 100));
    let address = spawn_server(&ledger.archive);
    let flip_byte = |target_offset: usize| {
        spawn_proxy(address.clone(), move |offset, bytes| {
            target_offset
                .checked_sub(offset)
                .and_then(|index| bytes.get_mut(index))
                .into_iter()
                .for_each(|byte| *byte ^= 1);
            Duration::ZERO
        })
    };
    let mut tasks = tokio::task::JoinSet::new();
    for (case_name, relay_address) in [
        ("another key", spawn_server(&create_ledger(2, 1, 4, 100).archive)),
        ("lost blocks", spawn_server(&create_ledger(LEDGER_SEED, 0, 5, 200).archive)),
        ("old log", spawn_server(&create_ledger(LEDGER_SEED, 1, 3, 50).archive)),
        ("no graph", spawn_server(&Arc::default())),
        ("altered manifest", flip_byte(25)),
        ("altered chunk", flip_byte(5000)),
        ("silent", spawn_proxy(address.clone(), |_, _| TIMEOUT)),
        ("slow", spawn_proxy(address.clone(), |_, _| Duration::from_secs(1))),
    ] {
        let (ledger, address) = (Arc::clone(&ledger), address.clone());
        tasks.spawn(async move {
            let directory = TempDir::new().unwrap();
            Node::start(&directory, &[&relay_address], &address).assert_catch_up(&ledger).await;
            println!("{case_name}: the first download has passed");
            // The stored snapshot leaves only the log.
            Node::start(&directory, &[&relay_address], &address).assert_catch_up(&ledger).await;
        });
    }
    tasks.join_all().await;
}

#[tokio::test]
async fn stored_graph_with_a_damaged_byte_is_downloaded_again() {
    let (ledger, directory) = (Ledger::new(LEDGER_SEED, 0, 8), TempDir::new().unwrap());
    let (address, path) = (spawn_server(&ledger.archive), directory.path().join("graph"));
    Node::start(&directory, &[], &address).assert_catch_up(&ledger).await;
    let original = std::fs::read(&path).unwrap();
    assert!(Node::start(&directory, &[], &address).client.get_position().version > 0);
    for offset in (0..72).chain((72..original.len()).step_by(original.len() / 50)) {
        let mut content = original.clone();
        content[offset] ^= 1;
        std::fs::write(&path, content).unwrap();
        assert_eq!(Node::start(&directory, &[], &address).client.get_position().version, 0, "offset {offset}");
    }
    Node::start(&directory, &[], &address).assert_catch_up(&ledger).await;
}

#[tokio::test]
async fn stored_graph_with_changes_that_the_ledger_has_lost_is_discarded() {
    for (reset_count, update_count) in [(1, 9000), (0, 0)] {
        let (mut old_ledger, directory) = (Ledger::new(LEDGER_SEED, 0, 6), TempDir::new().unwrap());
        old_ledger.publish_updates(8000);
        Node::start(&directory, &[], &spawn_server(&old_ledger.archive)).assert_catch_up(&old_ledger).await;
        let mut ledger = Ledger::new(LEDGER_SEED, reset_count, 7);
        ledger.publish_updates(update_count);
        Node::start(&directory, &[], &spawn_server(&ledger.archive)).assert_catch_up(&ledger).await;
    }
}

#[test]
fn fuzz_target_accepts_its_seeds_and_their_mutations() {
    for seed in fuzz::list_seeds() {
        for index in (0..seed.len()).step_by(7) {
            let mut bytes = seed.clone();
            bytes[index] ^= (index > 0) as u8;
            fuzz::check_graph_service(&bytes);
        }
    }
}
