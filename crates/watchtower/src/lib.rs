//! A process without the seed that answers a force-close for a node that is away. See docs/watchtower.md.

mod responses;

use std::{collections::BTreeMap, path::Path, sync::Arc, time::Duration};

use anyhow::Context;
use sablewire_client::Client;
use sablewire_ledger_client::{ClientEvent, LedgerClient};
use sablewire_proto::{
    Scid, Timestamp,
    crypto::Keys,
    ledger::{ChannelRecord, ChannelStatus, LedgerEvent, LedgerRequest, Receipt},
};
use tokio::{
    sync::mpsc,
    time::{MissedTickBehavior, interval, sleep, timeout},
};

use self::responses::ResponseTable;

const FETCH_TIMEOUT: Duration = Duration::from_secs(30);
/// How often the tower tests its ledger connection, and repeats the responses that have no receipt.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

pub struct Watchtower<'a> {
    path: &'a Path,
    table: ResponseTable,
    keys: Arc<Keys>,
    ledger: LedgerClient,
    /// The channels that wait for the node's evidence, each with the nonce of the response that the ledger has accepted.
    disputes: BTreeMap<Scid, Option<u64>>,
}

async fn fetch_table(node: &Client, keys: &Keys) -> anyhow::Result<ResponseTable> {
    let responses =
        timeout(FETCH_TIMEOUT, node.get_watchtower_responses()).await.context("the node does not answer")??;
    ResponseTable::decode_responses(&responses, keys)
}

impl<'a> Watchtower<'a> {
    /// Reads the file `path`. If that does not exist, `node` must answer.
    pub async fn open(path: &'a Path, node: &Client, ledger_addresses: Vec<String>) -> anyhow::Result<Self> {
        // The key only names this process to the ledger.
        let keys = Arc::new(Keys::from_seed(&rand::random()));
        let table = match ResponseTable::read_file(path, &*keys)? {
            Some(table) => table,
            None => fetch_table(node, &keys).await?,
        };
        table.write_file(path)?;
        let ledger = LedgerClient::new(keys.clone(), table.network_id, ledger_addresses);
        Ok(Self { path, table, keys, ledger, disputes: BTreeMap::new() })
    }

    /// Copies the responses of `node` at `copy_interval`. It returns only if that is another node than the file's.
    pub async fn run(mut self, node: Client, copy_interval: Duration) -> anyhow::Result<()> {
        tracing::info!(node_id = %self.table.node_id, channel_count = self.table.transactions.len(), "watching");
        let (sender, mut tables) = mpsc::channel(1);
        tokio::spawn(copy_tables(node, self.keys.clone(), copy_interval, sender));
        let mut heartbeats = interval(HEARTBEAT_INTERVAL);
        heartbeats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                Some(table) = tables.recv() => {
                    if self.table.merge_table(table)? {
                        self.save_table();
                    }
                }
                event = self.ledger.receive_event() => self.handle_ledger_event(event),
                _ = heartbeats.tick() => {
                    self.ledger.send_request(&LedgerRequest::Heartbeat { sent_at: Timestamp(0), graph_version: u64::MAX });
                }
            }
        }
    }

    /// A full disk must not stop the watch.
    fn save_table(&self) {
        if let Err(error) = self.table.write_file(self.path) {
            tracing::error!("{error:#}");
        }
    }

    fn handle_ledger_event(&mut self, event: ClientEvent) {
        match event {
            ClientEvent::Connected => {
                tracing::info!("connected to the ledger");
                self.disputes.clear();
                let request = LedgerRequest::Subscribe { node_id: self.table.node_id, late_settle_count: u64::MAX };
                self.ledger.send_request(&request);
            }
            ClientEvent::Disconnected => tracing::warn!("the connection to the ledger has ended"),
            ClientEvent::Event(LedgerEvent::Channels(records)) => {
                let channel_count = self.table.transactions.len();
                records.iter().for_each(|record| self.handle_channel_record(record));
                if self.table.transactions.len() < channel_count {
                    self.save_table();
                }
            }
            ClientEvent::Event(LedgerEvent::Heartbeat(_)) => self.submit_responses(),
            ClientEvent::Event(LedgerEvent::Receipt { nonce, receipt }) => self.handle_receipt(nonce, receipt),
            ClientEvent::Event(_) => {}
        }
    }

    fn handle_channel_record(&mut self, record: &ChannelRecord) {
        match (record.status, record.find_side(&self.table.node_id)) {
            (ChannelStatus::Closing { has_submitted, .. }, Some(side)) if !has_submitted[side.index()] => {
                _ = self.disputes.entry(record.scid).or_default()
            }
            (status, _) => {
                self.disputes.remove(&record.scid);
                if let ChannelStatus::Closed { .. } = status {
                    self.table.transactions.remove(&record.scid);
                }
            }
        }
    }

    fn submit_responses(&mut self) {
        for (scid, accepted_nonce) in &self.disputes {
            if let Some(transaction) =
                self.table.transactions.get(scid).filter(|signed| Some(signed.body.nonce) != *accepted_nonce)
            {
                self.ledger.send_request(&LedgerRequest::Submit(Box::new(transaction.clone())));
            }
        }
    }

    fn handle_receipt(&mut self, nonce: u64, receipt: Receipt) {
        let is_answered =
            |scid: &Scid| self.table.transactions.get(scid).is_some_and(|signed| signed.body.nonce == nonce);
        let Some((scid, accepted_nonce)) = self.disputes.iter_mut().find(|(scid, _)| is_answered(scid)) else { return };
        if let Receipt::Rejected(reason) = receipt {
            tracing::warn!(scid = scid.0, reason, "the ledger has rejected the response");
        } else if accepted_nonce.replace(nonce) != Some(nonce) {
            tracing::warn!(scid = scid.0, "the peer has force-closed the channel, and the ledger has the response");
        }
    }
}

async fn copy_tables(node: Client, keys: Arc<Keys>, copy_interval: Duration, tables: mpsc::Sender<ResponseTable>) {
    let mut was_reachable = None;
    loop {
        let result = fetch_table(&node, &keys).await;
        match (&result, was_reachable.replace(result.is_ok())) {
            (Ok(_), None | Some(false)) => tracing::info!("copying from the node"),
            (Err(error), None | Some(true)) => tracing::warn!("cannot copy from the node: {error:#}"),
            _ => {}
        }
        if let Ok(table) = result
            && tables.send(table).await.is_err()
        {
            return;
        }
        sleep(copy_interval).await;
    }
}
