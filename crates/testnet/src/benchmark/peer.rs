//! The hub's load: a peer that speaks the wire protocol with real signatures, and has no disk, API or invoices.
//!
//! A node process spends more on sending and receiving a payment than the hub spends on forwarding it, so node
//! processes cannot saturate a large hub on one machine. See journal/benchmarks.md.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use anyhow::{Context, Result, bail, ensure};
use sablewire_admission::Headroom;
use sablewire_host::HostClient;
use sablewire_proto::{
    AttemptSecret, CircuitTag, HtlcId, InstanceId, Msat, NodeId, OnionKey, PaymentHash, PaymentSecret, Preimage, Scid,
    Side, Signature, Tick,
    channel::{Channel, Ordering},
    crypto::{Keyring, Keys, SharedSecret},
    graph::{ChannelPolicy, GraphNode},
    ledger::{GenesisChannel, NodeGrant},
    lock::Opening,
    onion::{HopPayload, OnionPacket},
    proof::{HashLock, Htlc, Signed},
    wire::*,
};
use sablewire_transport::Transport;

use super::peer_link::PeerLink;

const FINAL_EXPIRY_TICKS: u64 = 120;
/// Marks the onion layer of a receiving peer.
const PEER_ONION_KEY: OnionKey = OnionKey([0; 32]);

/// What all peers share.
pub struct Load {
    pub network_id: NodeId,
    /// Signs the peers' grants, so that they need no connection to the ledger.
    pub ledger_keys: Keys,
    pub hub: GraphNode,
    /// The hub's host daemon, which the peers share.
    pub host: Option<HostClient>,
    pub hub_policy: ChannelPolicy,
    pub amount: Msat,
    pub in_flight_limit: usize,
    pub clock_start: Instant,
    pub tick_ms: u64,
    pub is_stopping: AtomicBool,
    /// Set once every channel is active, because the hub refuses a payment to a peer that is still connecting.
    pub start_signal: tokio::sync::SetOnce<()>,
    pub settled_count: AtomicU64,
    pub failed_count: AtomicU64,
}

/// Real keys, except that the last onion layer, which only another peer reads, needs no key exchange.
struct PeerKeyring(Keys);

struct Peer<'a> {
    load: &'a Load,
    keyring: Arc<PeerKeyring>,
    channel: Channel,
    receiver_scid: Scid,
    link: PeerLink,
    is_established: bool,
    removals: Vec<Removal>,
}

/// Keeps `load.in_flight_limit` payments to the peer at `receiver_scid` in flight, and fulfills every incoming HTLC.
/// The hub is the first node of `genesis_channel`. Runs until the hub disconnects or sends an invalid message.
pub async fn run_peer(
    load: &Load,
    keys: Keys,
    genesis_channel: &GenesisChannel,
    receiver_scid: Scid,
) -> Result<Infallible> {
    let keyring = Arc::new(PeerKeyring(keys));
    let transport = Transport::new(keyring.clone(), load.network_id, MAX_MESSAGE_BYTES);
    let connection = transport.connect(&*load.hub.address, load.hub.node_id).await?;
    let grant =
        NodeGrant { node_id: keyring.node_id(), instance_id: InstanceId(1), incarnation: 1, base_incarnation: 1 };
    let grant = Signed::new(grant, &load.ledger_keys, &load.network_id);
    let link = PeerLink::open(connection, grant, load.host.as_ref()).await?;
    let channel = Channel::new(genesis_channel.scid, Side::Second, genesis_channel.deposits);
    let mut peer = Peer { load, keyring, channel, receiver_scid, link, is_established: false, removals: Vec::new() };
    loop {
        peer.link.exchange_messages().await?.into_iter().try_for_each(|message| peer.handle_message(message))?;
        // The fulfills do not wait for new onions.
        peer.link.send_messages()?;
        if peer.is_established {
            load.start_signal.wait().await;
        }
        while peer.is_established && peer.enqueue_update()? {}
    }
}

/// The peers have no invoices, so the last onion layer carries `seed` in place of a channel id.
fn derive_opening(seed: u64) -> Opening {
    Opening::attempt(Preimage(blake3::hash(&seed.to_le_bytes()).into()), AttemptSecret([0; 16]), None)
}

impl Peer<'_> {
    fn handle_message(&mut self, message: PeerMessage) -> Result<()> {
        let (load, scid) = (self.load, self.channel.scid);
        match message {
            PeerMessage::Reestablish(_) => {
                ensure!(!self.is_established, "the hub restarted the session of channel {scid}");
                let evidence = self.channel.sign_evidence(&*self.keyring, &load.network_id);
                let message = Reestablish {
                    receiver_incarnation: 0,
                    max_invoice_time: Default::default(),
                    splices: Default::default(),
                    has_agreed_to_close: false,
                    is_stale: false,
                    may_lack_writes: false,
                    scid,
                    evidence,
                    acknowledged_sequence: 0,
                    failures: Vec::new(),
                    recent_settles: None,
                    tags: Default::default(),
                    received_settles: Vec::new(),
                };
                self.link.enqueue_message(&PeerMessage::Reestablish(Box::new(message)))?;
                self.is_established = true;
            }
            PeerMessage::Update(update) => self.handle_update(&update)?,
            PeerMessage::Fulfill { id, opening, .. } => {
                let hash = self.channel.outgoing.proof.find_htlc(id).map(|htlc| htlc.lock.hash);
                ensure!(hash == Some(opening.compute_lock_hash()), "HTLC {id} was fulfilled with a wrong opening");
                self.channel.acknowledge_add(id);
                self.removals.push(Removal { id, kind: RemovalKind::settled(opening) });
                load.settled_count.fetch_add(1, Relaxed);
            }
            PeerMessage::Release { release, failures } => {
                self.channel.apply_outgoing_release(release);
                self.removals.extend(failures.iter().map(|&(id, _)| Removal { id, kind: RemovalKind::Released }));
                load.failed_count.fetch_add(failures.len() as u64, Relaxed);
            }
            PeerMessage::Ping { .. } if self.is_established => {
                let sequence = self.channel.incoming.proof.header.body.sequence;
                self.link.enqueue_message(&PeerMessage::Ack { scid, sequence })?;
            }
            PeerMessage::Ack { sequence, .. } => self.channel.acknowledge_sequence(sequence),
            other => bail!("unexpected message from the hub: {other:?}"),
        }
        Ok(())
    }

    fn handle_update(&mut self, update: &Update) -> Result<()> {
        let (keyring, scid) = (&*self.keyring, self.channel.scid);
        let is_signed = update.delta.header.is_signed_by(&self.load.hub.node_id, keyring, &self.load.network_id);
        let is_next = self.channel.validate_incoming_update(update)? == Ordering::Next;
        ensure!(is_signed && is_next, "the hub's proof on channel {scid} is unsigned or out of order");
        self.channel.apply_incoming_delta(&update.delta);
        for (Add { htlc, .. }, routing) in update.delta.adds.iter().zip(&update.routing) {
            match routing.onion.peel(keyring, &htlc.lock.hash).map(|peeled| peeled.payload) {
                Some(HopPayload::Forward { scid: Scid(seed), amount, .. }) if amount == htlc.amount => {
                    let opening = derive_opening(seed);
                    self.link.enqueue_message(&PeerMessage::Fulfill { scid, id: htlc.id, opening, timing: None })?;
                }
                payload => bail!("the hub forwarded {htlc:?} with payload {payload:?}"),
            }
        }
        Ok(())
    }

    /// Removes the resolved HTLCs and replaces them. Returns false if there was nothing to send.
    fn enqueue_update(&mut self) -> Result<bool> {
        let proof = &self.channel.outgoing.proof;
        let free_count = self.load.in_flight_limit + self.removals.len() - proof.htlcs.len();
        let add_count = if self.load.is_stopping.load(Relaxed) { 0 } else { free_count.min(MAX_UPDATE_ADD_COUNT) };
        if add_count == 0 && self.removals.is_empty() {
            return Ok(false);
        }
        let ids = (proof.header.body.next_htlc_id.0..).take(add_count);
        let (adds, routing) = ids.map(|id| self.build_payment(HtlcId(id))).collect::<Result<(Vec<_>, Vec<_>)>>()?;
        self.removals.sort_unstable_by_key(|removal| removal.id);
        let mut delta = self.channel.build_delta(std::mem::take(&mut self.removals), adds);
        delta.header = Signed::new(delta.header.body, &*self.keyring, &self.load.network_id);
        // A peer never retransmits, so its own copy needs no onions.
        self.channel.apply_outgoing_update(Update {
            delta: delta.clone(),
            routing: Vec::new(),
            statements: Vec::new(),
            tags: Vec::new(),
        });
        let tags = routing.iter().map(|_| CircuitTag(rand::random())).collect();
        self.link.enqueue_message(&PeerMessage::Update(Box::new(Update {
            delta,
            routing,
            statements: Vec::new(),
            tags,
        })))?;
        Ok(true)
    }

    fn build_payment(&self, id: HtlcId) -> Result<(Add, AddRouting)> {
        let Load { hub, hub_policy: policy, clock_start, tick_ms, .. } = self.load;
        let (amount, seed) = (self.load.amount, rand::random());
        let hash = derive_opening(seed).compute_lock_hash();
        let expiry = Tick(clock_start.elapsed().as_millis() as u64 / tick_ms + FINAL_EXPIRY_TICKS);
        let hops = [
            (
                hub.onion_key,
                HopPayload::Forward {
                    scid: self.receiver_scid,
                    amount,
                    expiry,
                    upfront_fee: Msat::ZERO,
                    voucher_id: Default::default(),
                    flags: 0,
                },
            ),
            (
                PEER_ONION_KEY,
                HopPayload::Forward {
                    scid: Scid(seed),
                    amount,
                    expiry,
                    upfront_fee: Msat::ZERO,
                    voucher_id: Default::default(),
                    flags: 0,
                },
            ),
        ];
        let built = OnionPacket::build(&*self.keyring, &rand::random(), &hash, &hops);
        let (onion, _) = built.ok().context("the hub's onion key is invalid")?;
        let lock = HashLock { hash, expiry: expiry.saturating_add(policy.cltv_expiry_delta.into()) };
        let add = Add {
            htlc: Htlc { id, amount: amount + policy.compute_success_fee(amount), lock },
            upfront_fee: policy.compute_upfront_fee(amount, FINAL_EXPIRY_TICKS),
        };
        Ok((add, AddRouting { is_endorsed: true, headroom: Headroom::UNLIMITED.0, onion }))
    }
}

impl Keyring for PeerKeyring {
    fn node_id(&self) -> NodeId {
        self.0.node_id()
    }

    fn onion_key(&self) -> OnionKey {
        PEER_ONION_KEY
    }

    fn sign(&self, message: &[u8]) -> Signature {
        self.0.sign(message)
    }

    fn verify(&self, signer: &NodeId, message: &[u8], signature: &Signature) -> bool {
        self.0.verify(signer, message, signature)
    }

    fn encapsulate(&self, entropy: &[u8; 32], remote_key: &OnionKey) -> Option<(OnionKey, SharedSecret)> {
        if *remote_key == PEER_ONION_KEY {
            Some((OnionKey(*entropy), *entropy))
        } else {
            self.0.encapsulate(entropy, remote_key)
        }
    }

    fn derive_payment_secret(&self, payment_hash: &PaymentHash) -> PaymentSecret {
        self.0.derive_payment_secret(payment_hash)
    }

    fn circuit_key(&self) -> [u8; 32] {
        self.0.circuit_key()
    }

    fn decapsulate(&self, ephemeral_key: &OnionKey) -> Option<SharedSecret> {
        Some(ephemeral_key.0)
    }
}
