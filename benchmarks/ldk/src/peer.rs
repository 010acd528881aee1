//! The load: each peer has one channel with the hub and pays the next peer. Peers store nothing.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail};
use bitcoin::{Amount, Transaction, TxOut, absolute::LockTime, secp256k1::PublicKey, transaction::Version};
use lightning::{
    chain::{
        ChannelMonitorUpdateStatus,
        chainmonitor::{ChainMonitor, Persist},
        channelmonitor::{ChannelMonitor, ChannelMonitorUpdate},
    },
    events::Event,
    ln::{
        channel_state::ChannelDetails,
        channelmanager::{PaymentId, RecipientOnionFields},
    },
    routing::router::{Path, Route, RouteHop},
    sign::{InMemorySigner, NodeSigner, Recipient},
    util::persist::MonitorName,
};
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};

use crate::node::{EXPIRY_DELTA, Environment, FEE_MSAT, Node, create_keys};

const CAPACITY_SAT: u64 = 100_000_000_000;
/// LDK does not signal that HTLCs are ready to be received.
const POLL_INTERVAL: Duration = Duration::from_millis(2);

pub static SETTLED_COUNT: AtomicU64 = AtomicU64::new(0);
pub static FAILED_COUNT: AtomicU64 = AtomicU64::new(0);

struct DiscardingPersister;

pub struct Peer {
    node: Node<&'static DiscardingPersister>,
    channel: ChannelDetails,
}

impl Peer {
    pub async fn open_channel(node_index: usize, hub_address: SocketAddr) -> Result<Self> {
        let (keys, services) = (create_keys(node_index), &Environment);
        let storage_key = keys.get_peer_storage_key();
        let monitor =
            ChainMonitor::new(None, services, services, services, &DiscardingPersister, keys.clone(), storage_key);
        let node = Node::new(keys, monitor);
        let hub_id = create_keys(0).get_node_id(Recipient::Node).expect("a node has an id");
        let stream = TcpStream::connect(hub_address).await?;
        stream.set_nodelay(true)?;
        tokio::spawn(lightning_net_tokio::setup_outbound(node.connections.clone(), hub_id, stream.into_std()?));
        while node.connections.peer_by_node_id(&hub_id).is_none() {
            sleep(POLL_INTERVAL).await;
        }
        (node.manager.create_channel(hub_id, CAPACITY_SAT, CAPACITY_SAT * 1000 / 2, 0, None, None))
            .map_err(|error| anyhow!("cannot open a channel: {error:?}"))?;
        loop {
            for event in node.take_events() {
                if let Event::FundingGenerationReady { temporary_channel_id, output_script, .. } = event {
                    let output = vec![TxOut { value: Amount::from_sat(CAPACITY_SAT), script_pubkey: output_script }];
                    let funding =
                        Transaction { version: Version::TWO, lock_time: LockTime::ZERO, input: vec![], output };
                    (node.manager.funding_transaction_generated(temporary_channel_id, hub_id, funding))
                        .map_err(|error| anyhow!("cannot fund a channel: {error:?}"))?;
                }
            }
            node.connections.process_events();
            if let Some(channel) = node.manager.list_usable_channels().pop() {
                return Ok(Self { node, channel });
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Keeps `in_flight_limit` payments to `receiver` in flight, and claims every incoming payment.
    pub async fn exchange_payments(
        self: Arc<Self>,
        receiver: Arc<Self>,
        amount_msat: u64,
        in_flight_limit: u16,
    ) -> Result<()> {
        let route = self.build_route(&receiver, amount_msat).context("a usable channel has no short channel id")?;
        let mut in_flight_count = 0;
        loop {
            self.node.process_htlcs();
            for event in self.node.take_events() {
                match event {
                    Event::PaymentClaimable { purpose, .. } => {
                        self.node.manager.claim_funds(purpose.preimage().context("an invoice has no preimage")?);
                    }
                    Event::PaymentSent { .. } | Event::PaymentFailed { .. } => {
                        let counter =
                            if matches!(event, Event::PaymentSent { .. }) { &SETTLED_COUNT } else { &FAILED_COUNT };
                        counter.fetch_add(1, Ordering::Relaxed);
                        in_flight_count -= 1;
                    }
                    Event::ChannelClosed { reason, .. } => bail!("a peer's channel closed: {reason}"),
                    _ => {}
                }
            }
            while in_flight_count < in_flight_limit {
                let (hash, secret) = (receiver.node.manager.create_inbound_payment(Some(amount_msat), 3600, None))
                    .map_err(|()| anyhow!("cannot create an invoice for {amount_msat} msat"))?;
                let fields = RecipientOnionFields::secret_only(secret);
                (self.node.manager.send_payment_with_route(route.clone(), hash, fields, PaymentId(hash.0)))
                    .map_err(|error| anyhow!("cannot send a payment: {error:?}"))?;
                in_flight_count += 1;
            }
            self.node.connections.process_events();
            let _ = timeout(POLL_INTERVAL, self.node.wait_for_work()).await;
        }
    }

    fn build_route(&self, receiver: &Self, amount_msat: u64) -> Option<Route> {
        let build_hop = |pubkey: PublicKey, short_channel_id, fee_msat| RouteHop {
            pubkey,
            node_features: self.node.manager.node_features(),
            short_channel_id,
            channel_features: self.node.manager.channel_features(),
            fee_msat,
            cltv_expiry_delta: EXPIRY_DELTA.into(),
            maybe_announced_channel: false,
        };
        let hops = vec![
            build_hop(self.channel.counterparty.node_id, self.channel.get_outbound_payment_scid()?, FEE_MSAT.into()),
            build_hop(
                receiver.node.manager.get_our_node_id(),
                receiver.channel.get_inbound_payment_scid()?,
                amount_msat,
            ),
        ];
        Some(Route { paths: vec![Path { hops, blinded_tail: None }], route_params: None })
    }
}

impl Persist<InMemorySigner> for DiscardingPersister {
    fn persist_new_channel(&self, _: MonitorName, _: &ChannelMonitor<InMemorySigner>) -> ChannelMonitorUpdateStatus {
        ChannelMonitorUpdateStatus::Completed
    }

    fn update_persisted_channel(
        &self,
        _: MonitorName,
        _: Option<&ChannelMonitorUpdate>,
        _: &ChannelMonitor<InMemorySigner>,
    ) -> ChannelMonitorUpdateStatus {
        ChannelMonitorUpdateStatus::Completed
    }

    fn archive_persisted_channel(&self, _: MonitorName) {}
}
