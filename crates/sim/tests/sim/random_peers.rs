//! Both peers of B send random, correctly signed messages that follow from B's current state.

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use sablewire_admission::PolicyKind;
use sablewire_proto::{
    HtlcId, Msat, NodeId, Preimage, Scid,
    channel::Channel,
    crypto::Keyring,
    ledger::NodeGrant,
    lock::Opening,
    onion::{HopPayload, OnionPacket},
    proof::{HashLock, Htlc, Signed},
    wire::{Add, AddRouting, PeerMessage, Reestablish, Removal, RemovalKind, Update},
};
use sablewire_scenario::FaultAction::{Kill, PowerLoss};
use sablewire_sim::{HashKeyring, World, campaign::cheater::register_preimages};
use sablewire_switch::{MessageCodec, Switch};

use crate::support::*;

const SEED_COUNT: u64 = 60;
const REGISTRANT: u32 = 3;

struct Peers {
    rng: ChaCha8Rng,
    network_id: NodeId,
    keyrings: [HashKeyring; 3],
    grants: [Signed<NodeGrant>; 3],
    preimages: Vec<Preimage>,
    /// 0 for half of the seeds, because the settle of a failed HTLC is a gain for B that can hide a loss.
    settle_probability: f64,
}

impl Peers {
    fn find_preimage(&self, htlc: &Htlc) -> Preimage {
        *self.preimages.iter().rfind(|preimage| preimage.compute_hash().0 == htlc.lock.hash.0).unwrap()
    }

    fn build_add(&mut self, switch: &Switch, id: HtlcId) -> (Add, AddRouting) {
        if self.rng.random_bool(0.7) {
            self.preimages.push(Preimage(self.rng.random()));
        }
        let hash = Opening::plain(*self.preimages.last().unwrap()).compute_lock_hash();
        let expiry = switch.get_info().tick.saturating_add(self.rng.random_range(0..60));
        let scid = Scid(self.rng.random_range(1..=2));
        let keyring = &self.keyrings[B as usize];
        let hop = (
            keyring.onion_key(),
            HopPayload::Forward {
                scid,
                amount: AMOUNT,
                expiry,
                upfront_fee: Msat(5),
                voucher_id: Default::default(),
                flags: 0,
            },
        );
        let onion = OnionPacket::build(keyring, &self.rng.random(), &hash, &[hop]).unwrap().0;
        let lock = HashLock { hash, expiry: expiry.saturating_add(40) };
        let add = Add { htlc: Htlc { id, amount: AMOUNT + Msat(1100), lock }, upfront_fee: Msat(16) };
        let headroom = if self.rng.random_bool(0.2) { self.rng.random() } else { [u8::MAX; 4] };
        (add, AddRouting { is_endorsed: self.rng.random(), headroom, onion })
    }

    fn build_update(&mut self, switch: &Switch, channel: &Channel) -> Update {
        let mut removals = Vec::new();
        for htlc in &channel.outgoing.proof.htlcs {
            if self.rng.random_bool(self.settle_probability) {
                removals.push(Removal { id: htlc.id, kind: RemovalKind::SettledPlain(self.find_preimage(htlc)) });
            } else if channel.outgoing.release.body.contains(htlc.id) && self.rng.random() {
                removals.push(Removal { id: htlc.id, kind: RemovalKind::Released });
            }
        }
        let ids = (channel.outgoing.proof.header.body.next_htlc_id.0..).take(self.rng.random_range(0..3));
        let (adds, routing) = ids.map(|id| self.build_add(switch, HtlcId(id))).unzip();
        Update { delta: channel.build_delta(removals, adds), routing, statements: Vec::new(), tags: Vec::new() }
    }

    fn send_message(&mut self, switch: &mut Switch) {
        let (peer, scid) = *[(A, AB), (C, BC)].choose(&mut self.rng).unwrap();
        let (keyring, remote) = (self.keyrings[peer as usize], switch.find_channel_state(scid).unwrap());
        let evidence = remote.sign_evidence(&self.keyrings[B as usize], &self.network_id);
        let mut channel = Channel::new(scid, remote.side.opposite(), remote.deposits);
        channel.outgoing = evidence[channel.side.index()].clone();
        channel.incoming = evidence[remote.side.index()].clone();
        let received_htlc = channel.incoming.proof.htlcs.choose(&mut self.rng).copied();
        let mut message = match (self.rng.random_range(0..100), received_htlc) {
            (0..20, Some(htlc)) => PeerMessage::Fulfill {
                scid,
                id: htlc.id,
                opening: Opening::plain(self.find_preimage(&htlc)),
                timing: None,
            },
            (20..35, Some(htlc)) => {
                channel.release_incoming(&[htlc.id]);
                PeerMessage::Release { release: channel.incoming.release, failures: Vec::new() }
            }
            (35..42, _) => PeerMessage::Ack { scid, sequence: u64::MAX },
            (42..54, _) => {
                // An update that B never received feigns a data loss, and may drop an HTLC unpaid.
                if self.rng.random_bool(0.3) {
                    channel.outgoing.proof.htlcs.retain(|_| self.rng.random_bool(0.8));
                    channel.apply_outgoing_update(self.build_update(switch, &channel));
                }
                switch
                    .handle_peer_connected(
                        keyring.node_id(),
                        self.grants.iter().find(|grant| grant.body.node_id == keyring.node_id()).unwrap(),
                    )
                    .unwrap();
                let evidence = channel.sign_evidence(&keyring, &self.network_id);
                let acknowledged_sequence = channel.outgoing.proof.header.body.sequence;
                PeerMessage::Reestablish(Box::new(Reestablish {
                    receiver_incarnation: 0,
                    max_invoice_time: Default::default(),
                    splices: Default::default(),
                    has_agreed_to_close: false,
                    is_stale: false,
                    may_lack_writes: false,
                    scid,
                    evidence,
                    acknowledged_sequence,
                    failures: Vec::new(),
                    recent_settles: Some(Vec::new()),
                    tags: Default::default(),
                    received_settles: Vec::new(),
                }))
            }
            (54, _) if self.rng.random_bool(0.2) => PeerMessage::Shutdown { scid },
            _ => PeerMessage::Update(Box::new(self.build_update(switch, &channel))),
        };
        MessageCodec::new(std::sync::Arc::new(keyring), self.network_id).sign(&mut message);
        switch.handle_peer_message(switch.codec().verify(keyring.node_id(), message).unwrap());
    }
}

fn force_close(world: &mut World, scid: Scid) {
    world.execute_command(B, |switch| switch.close_channel(scid, true).unwrap());
}

/// Returns the number of HTLCs that B forwarded.
fn run_seed(seed: u64) -> u64 {
    let mut world = start_network(&[[A, B], [B, C], [C, REGISTRANT]], |config| {
        (config.is_checked, config.ledger.dispute_window_ticks, config.switch.max_stall_ticks) =
            (false, 200, Some(200));
        config.switch.admission.policy = PolicyKind::ALL[seed as usize % PolicyKind::ALL.len()];
    });
    let (rng, keyrings) = (ChaCha8Rng::seed_from_u64(seed), [A, B, C].map(|node| world.get_keyring(node)));
    let settle_probability = [0.0, 0.2][seed as usize % 2];
    let grants = keyrings.map(|keyring| world.get_ledger_state().get_grant(&keyring.node_id()).unwrap().clone());
    let mut peers = Peers {
        rng,
        network_id: world.network_id,
        keyrings,
        grants,
        preimages: vec![Preimage([0; 32])],
        settle_probability,
    };
    for peer in [A, C] {
        world.inject_fault(peer, Kill, 10_000_000);
    }
    for _ in 0..60 {
        let message_count = peers.rng.random_range(1..8);
        world.execute_command(B, |switch| (0..message_count).for_each(|_| peers.send_message(switch)));
        match peers.rng.random_range(0..100) {
            0 => force_close(&mut world, Scid(peers.rng.random_range(1..=2))),
            1..5 => world.inject_fault(B, PowerLoss, 0),
            5..20 => {
                let preimages = peers.preimages.iter().rev().take(12).filter(|_| peers.rng.random());
                register_preimages(&mut world, REGISTRANT, preimages.copied());
            }
            _ => {}
        }
        world.run_for(*[0, 0, 10, 200, 1500].choose(&mut peers.rng).unwrap());
    }
    world.run_for(1000);
    for scid in [AB, BC] {
        force_close(&mut world, scid);
    }
    world.run_for(700 * TICK_MS);
    let info = world.find_switch(B).unwrap().get_info();
    assert_eq!((info.channel_count, info.pending_htlc_count), (0, 0), "seed {seed}");
    let payout = get_balance(&world, B, AB) + get_balance(&world, B, BC);
    assert!(payout >= DEPOSIT + DEPOSIT, "seed {seed}: the payout is {payout} msat");
    info.totals.outgoing_add_count
}

#[test]
fn random_messages_cause_no_panic_and_no_loss() {
    let results: Vec<_> =
        (0..SEED_COUNT).map(|seed| std::panic::catch_unwind(|| run_seed(seed)).or(Err(seed))).collect();
    let failed_seeds: Vec<_> = results.iter().filter_map(|result| result.err()).collect();
    assert!(failed_seeds.is_empty(), "run_seed fails for {failed_seeds:?}");
    let forward_count: u64 = results.into_iter().flatten().sum();
    assert!(forward_count > 10 * SEED_COUNT, "forward_count is {forward_count}");
}
