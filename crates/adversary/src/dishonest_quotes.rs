//! A target that quotes prepayments without being congested. Its switch is honest, so the HTLCs that it is to refuse get a price
//! that nobody covers, and their failures are replaced.

use std::collections::HashMap;

use sablewire_proto::{
    Msat,
    onion::{FailureCode, FailurePacket, HopPayload},
    prepayment::{MAX_SLOT_AMOUNT, Quote},
    wire::PeerMessage,
};
use sablewire_scenario::Scenario;
use sablewire_sim::{Payload, World};

use crate::{Environment, Tactic};

const UNCOVERED_HEADROOM: [u8; 4] = [0, 0, u8::MAX, u8::MAX];

pub(crate) fn intercept_forwards(world: &mut World, tactic: Tactic, environment: &Environment, scenario: &Scenario) {
    let (target, attack_ms) = (environment.target(), environment.attack_range_ms());
    let (forwarder, policy, target_scid) = (target.payer, target.policy, scenario.target_channels[0]);
    let min_prepayment =
        if tactic == Tactic::FakeSlotFee { policy.compute_prepayment(MAX_SLOT_AMOUNT) } else { Msat(1) };
    let (keyring, mut failures) = (world.get_keyring(forwarder), HashMap::new());
    world.set_interceptor(move |world, envelope| {
        match &mut envelope.payload {
            Payload::Peer(PeerMessage::Update(update))
                if envelope.target == forwarder && attack_ms.contains(&world.now_ms()) =>
            {
                let incoming_scid = update.delta.header.body.scid;
                for (add, routing) in update.delta.adds.iter().zip(&mut update.routing) {
                    let Some(onion) = routing.onion.peel(&keyring, &add.htlc.lock.hash) else { continue };
                    let HopPayload::Forward { scid, amount, upfront_fee, .. } = onion.payload else { continue };
                    let is_prepaid = add.upfront_fee.saturating_sub(upfront_fee) >= policy.compute_prepayment(amount);
                    let packet = match (is_prepaid, tactic) {
                        _ if scid != target_scid => continue,
                        (false, _) => {
                            FailurePacket::from_quote(&onion.secret, Quote { min_prepayment, ..Quote::default() })
                        }
                        (true, Tactic::StealPrepayments) => {
                            FailurePacket::new(&onion.secret, FailureCode::ChannelCongested)
                        }
                        (true, _) => continue,
                    };
                    routing.headroom = UNCOVERED_HEADROOM;
                    failures.insert((incoming_scid, add.htlc.id), packet);
                }
            }
            Payload::Peer(PeerMessage::Release { release, failures: packets }) if envelope.source == forwarder => {
                for (id, packet) in packets {
                    if let Some(replacement) = failures.remove(&(release.body.scid, *id)) {
                        *packet = replacement;
                    }
                }
            }
            _ => {}
        }
        true
    });
}
