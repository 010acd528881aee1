//! The durable forwarding node. It prints its address, then answers each line of its standard input with its
//! forward count and CPU time, and exits at the end of that input.

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::{Result, anyhow, bail};
use lightning::{
    chain::chainmonitor::ChainMonitor,
    events::Event,
    sign::NodeSigner,
    util::{
        native_async::FutureSpawner,
        persist::{CHANNEL_MANAGER_PERSISTENCE_KEY, KVStore, MonitorUpdatingPersister, MonitorUpdatingPersisterAsync},
        ser::Writeable,
    },
};
use lightning_persister::fs_store::FilesystemStore;
use tokio::{net::TcpListener, task::JoinSet, time::sleep};

use crate::{
    Arguments, PersisterKind,
    node::{Environment, Node, Persister, create_keys},
    read_cpu_time,
};

/// LDK's background processor writes the manager after every change. A longer interval favours LDK.
const MANAGER_WRITE_INTERVAL: Duration = Duration::from_secs(1);

static FORWARD_COUNT: AtomicU64 = AtomicU64::new(0);

struct TokioSpawner;

impl FutureSpawner for TokioSpawner {
    fn spawn<T: Future<Output = ()> + Send + 'static>(&self, future: T) {
        tokio::spawn(future);
    }
}

pub async fn run_hub(arguments: &Arguments, data_directory: &Path) -> Result<()> {
    std::thread::spawn(|| {
        for _ in std::io::stdin().lines().map_while(Result::ok) {
            println!("{} {}", FORWARD_COUNT.load(Ordering::Relaxed), read_cpu_time().as_micros());
        }
        std::process::exit(0);
    });
    let (keys, services) = (create_keys(0), &Environment);
    let store = Arc::new(FilesystemStore::new(data_directory.to_owned()));
    let (update_count, storage_key) = (arguments.max_pending_updates, keys.get_peer_storage_key());
    let batch_interval = Duration::from_millis(arguments.batch_ms);
    match arguments.persister {
        PersisterKind::Async => {
            let persister = MonitorUpdatingPersisterAsync::new(
                store.clone(),
                TokioSpawner,
                services,
                update_count,
                keys.clone(),
                keys.clone(),
                services,
                services,
            );
            let monitor =
                ChainMonitor::new_async_beta(None, services, services, services, persister, keys.clone(), storage_key);
            serve_peers(Node::new(keys, monitor), store, batch_interval).await
        }
        PersisterKind::Sync => {
            let persister = Arc::new(MonitorUpdatingPersister::new(
                store.clone(),
                services,
                update_count,
                keys.clone(),
                keys.clone(),
                services,
                services,
            ));
            let monitor = ChainMonitor::new(None, services, services, services, persister, keys.clone(), storage_key);
            serve_peers(Node::new(keys, monitor), store, batch_interval).await
        }
    }
}

async fn serve_peers<P: Persister>(node: Node<P>, store: Arc<FilesystemStore>, batch_interval: Duration) -> Result<()> {
    let (node, mut tasks) = (Arc::new(node), JoinSet::new());
    tasks.spawn(accept_connections(node.clone()));
    tasks.spawn(handle_events(node.clone()));
    tasks.spawn(forward_htlcs(node.clone(), batch_interval));
    tasks.spawn(async move {
        loop {
            sleep(MANAGER_WRITE_INTERVAL).await;
            store.write("", "", CHANNEL_MANAGER_PERSISTENCE_KEY, node.manager.encode()).await?;
        }
    });
    tasks.join_next().await.expect("the set has tasks")?
}

async fn accept_connections<P: Persister>(node: Arc<Node<P>>) -> Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    println!("{}", listener.local_addr()?);
    loop {
        let (stream, _) = listener.accept().await?;
        stream.set_nodelay(true)?;
        tokio::spawn(lightning_net_tokio::setup_inbound(node.connections.clone(), stream.into_std()?));
    }
}

async fn forward_htlcs<P: Persister>(node: Arc<Node<P>>, batch_interval: Duration) -> Result<()> {
    loop {
        sleep(batch_interval).await;
        node.process_htlcs();
        node.connections.process_events();
    }
}

async fn handle_events<P: Persister>(node: Arc<Node<P>>) -> Result<()> {
    loop {
        node.wait_for_work().await;
        for event in node.take_events() {
            match event {
                Event::OpenChannelRequest { temporary_channel_id, counterparty_node_id, .. } => node
                    .manager
                    .accept_inbound_channel_from_trusted_peer_0conf(
                        &temporary_channel_id,
                        &counterparty_node_id,
                        0,
                        None,
                    )
                    .map_err(|error| anyhow!("cannot accept a channel: {error:?}"))?,
                Event::PaymentForwarded { .. } => _ = FORWARD_COUNT.fetch_add(1, Ordering::Relaxed),
                Event::ChannelClosed { reason, .. } => bail!("a channel of the hub closed: {reason}"),
                _ => {}
            }
        }
        node.connections.process_events();
    }
}
