//! Holds many node connections to a running ledger, each with a node's heartbeat, and prints a line every second.
//!
//! Usage: `connections ADDRESS NETWORK_ID CONNECTION_COUNT DURATION_SECONDS`

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use anyhow::bail;
use sablewire_ledger_client::{ClientEvent, LedgerClient};
use sablewire_proto::{
    NodeId, Timestamp,
    crypto::{Keyring, Keys},
    ledger::{LedgerEvent, LedgerRequest},
};
use tokio::time::{interval, interval_at};

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(4);

#[derive(Debug, Default)]
struct Counters {
    connected_count: usize,
    last_connected_ms: u64,
    pushed_heartbeat_count: usize,
    tick: u64,
}

async fn run_client(mut client: LedgerClient, node_id: NodeId, start: Instant, counters: Arc<Mutex<Counters>>) {
    let mut timer = interval_at((start + HEARTBEAT_INTERVAL.mul_f64(rand::random())).into(), HEARTBEAT_INTERVAL);
    loop {
        let event = tokio::select! {
            event = client.receive_event() => event,
            _ = timer.tick() => {
                client.send_request(&LedgerRequest::Heartbeat { sent_at: Timestamp(0), graph_version: 1 });
                continue;
            }
        };
        let mut counters = counters.lock().expect("no task panics");
        match event {
            ClientEvent::Connected => {
                client.send_request(&LedgerRequest::Subscribe { node_id, late_settle_count: 0 });
                counters.connected_count += 1;
                counters.last_connected_ms = start.elapsed().as_millis() as u64;
            }
            ClientEvent::Disconnected => counters.connected_count -= 1,
            ClientEvent::Event(LedgerEvent::Heartbeat(heartbeat)) => {
                counters.pushed_heartbeat_count += usize::from(heartbeat.requested_at.is_none());
                counters.tick = counters.tick.max(heartbeat.tick.0);
            }
            ClientEvent::Event(_) => {}
        }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [address, network_id, connection_count, duration_seconds] = &arguments[..] else {
        bail!("usage: connections ADDRESS NETWORK_ID CONNECTION_COUNT DURATION_SECONDS");
    };
    let (start, counters) = (Instant::now(), Arc::<Mutex<Counters>>::default());
    for _ in 0..connection_count.parse::<u32>()? {
        let keys = Arc::new(Keys::from_seed(&rand::random()));
        let client = LedgerClient::new(keys.clone(), network_id.parse()?, vec![address.clone()]);
        tokio::spawn(run_client(client, keys.node_id(), start, counters.clone()));
    }
    let mut timer = interval(Duration::from_secs(1));
    for _ in 0..=duration_seconds.parse::<u32>()? {
        timer.tick().await;
        println!("{} ms: {:?}", start.elapsed().as_millis(), counters.lock().expect("no task panics"));
    }
    Ok(())
}
