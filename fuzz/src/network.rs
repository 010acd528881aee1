//! The targets whose decoded input goes on to a simulated network or ledger.

use std::sync::{Arc, LazyLock};

use sablewire_admission::AdmissionConfig;
use sablewire_api::{
    CloseChannelRequest, ForwardQuery, InvoiceRequest, InvoiceSource, ListQuery, OpenChannelRequest, PaymentOptions,
    PaymentRequest, PipelineRequest, PolicyUpdate, SettleInvoiceRequest, TimeRange, Transfer,
};
use sablewire_ledger_core::{ConnectionId, LedgerService, LedgerState};
use sablewire_proto::{Msat, NodeId, Scid, invoice::Invoice, wire::PeerMessage};
use sablewire_scenario::{Channel, Scenario, Topology};
use sablewire_sim::{Payload, World, WorldConfig};
use sablewire_switch::Switch;
use serde_json::from_slice;

use crate::{input::split_parts, keyring::UnverifiedKeyring};

const TICK_MS: u64 = 50;
const MAX_STEP_COUNT: usize = 24;

static GENESIS: LazyLock<(LedgerState, NodeId, Vec<NodeId>)> = LazyLock::new(|| {
    let world = start_world();
    (world.get_ledger_state().clone(), world.network_id, world.plan.node_ids)
});

/// Returns a line of the nodes 0, 1 and 2.
pub fn build_scenario() -> Scenario {
    let build_channel = |index: u32| Channel {
        scid: Scid(u64::from(index) + 1),
        capacity_msat: Msat(2_000_000_000),
        first_balance_msat: None,
        nodes: [index, index + 1],
        policies: Default::default(),
    };
    let topology =
        Topology { aliases: ["a", "b", "c"].map(String::from).into(), channels: [0, 1].map(build_channel).into() };
    Scenario { tick_ms: TICK_MS, topology, ..Scenario::default() }
}

pub fn start_world() -> World {
    let mut config = WorldConfig::new(TICK_MS, AdmissionConfig::default());
    config.ledger.dispute_window_ticks = 40;
    World::new(&build_scenario(), config).unwrap()
}

/// The first byte of each part selects an endpoint and a node, and the remainder is the body or the query string.
pub fn check_api_requests(bytes: &[u8]) {
    let (mut world, mut invoice) = (start_world(), None);
    for (selector, body) in split_parts(bytes).into_iter().filter_map(<[u8]>::split_first).take(MAX_STEP_COUNT) {
        world.execute_command(u32::from(selector / 16 % 3), |switch| {
            execute_request(switch, selector % 16, body, &mut invoice)
        });
        world.run_for(TICK_MS);
    }
}

/// `invoice` is the last one that any node has created.
fn execute_request(switch: &mut Switch, endpoint: u8, body: &[u8], invoice: &mut Option<Invoice>) -> Option<()> {
    let nonce = crc32fast::hash(body).into();
    match endpoint {
        0 => *invoice = Some(switch.create_invoice(from_slice::<InvoiceRequest>(body).ok()?).ok()?.invoice),
        1 => _ = switch.send_payment(invoice.clone()?, from_slice::<PaymentOptions>(body).ok()?),
        2 => {
            if let PaymentRequest { invoice: InvoiceSource::Fields(invoice), options } = from_slice(body).ok()? {
                _ = switch.send_payment(invoice, options);
            }
        }
        3 => {
            let SettleInvoiceRequest { preimage } = from_slice(body).ok()?;
            _ = switch.settle_invoice(&invoice.as_ref()?.payment_hash, preimage);
        }
        4 => _ = switch.cancel_invoice(&invoice.as_ref()?.payment_hash),
        5 => {
            let OpenChannelRequest { peer, capacity_msat, push_msat, allow_unknown_peer, .. } =
                from_slice(body).ok()?;
            _ = switch.open_channel(nonce, peer, capacity_msat, push_msat, allow_unknown_peer);
        }
        6 => _ = switch.close_channel(Scid(1), from_slice::<CloseChannelRequest>(body).ok()?.force),
        7 => {
            let update: PolicyUpdate = from_slice(body).ok()?;
            _ = switch.set_channel_policy(update.scid?, update.apply_to(Default::default()));
        }
        8 => {
            let Transfer { node_id, amount_msat, .. } = from_slice(body).ok()?;
            _ = switch.transfer_funds(nonce, node_id, amount_msat);
        }
        9 => switch.set_peer_limits(switch.find_channel(Scid(1))?.peer, from_slice(body).ok()?),
        10 => _ = from_slice::<PipelineRequest>(body),
        _ => {
            _ = serde_urlencoded::from_bytes::<ForwardQuery>(body);
            _ = serde_urlencoded::from_bytes::<ListQuery<sablewire_api::InvoiceStatus>>(body);
            _ = serde_urlencoded::from_bytes::<TimeRange>(body);
            _ = String::from_utf8_lossy(body).parse::<NodeId>();
        }
    }
    Some(())
}

/// Each part is a message that node 0 signs and sends to node 1.
pub fn check_peer_messages(bytes: &[u8]) {
    let messages = split_parts(bytes).into_iter().take(MAX_STEP_COUNT).map(PeerMessage::decode);
    let Ok(messages) = messages.collect::<Result<Vec<_>, _>>() else { return };
    let mut world = start_world();
    let codec = world.find_switch(0).unwrap().codec();
    world.set_interceptor(|_, envelope| (envelope.source, envelope.target) != (1, 0));
    for mut message in messages {
        codec.sign(&mut message);
        world.inject_payload(0, 1, Payload::Peer(message));
        world.run_for(5);
    }
    world.run_for(2 * TICK_MS);
}

/// The first byte of each part selects a node and the number of blocks that follow, and the remainder is its request.
pub fn check_ledger_requests(bytes: &[u8]) {
    let (state, network_id, node_ids) = &*GENESIS;
    let mut service = LedgerService::new(state.clone(), Arc::new(UnverifiedKeyring(*network_id)));
    node_ids.iter().zip(0..).for_each(|(node_id, index)| service.open_connection(ConnectionId(index), *node_id));
    let mut now_ms = 0;
    for (selector, request) in split_parts(bytes).into_iter().filter_map(<[u8]>::split_first).take(MAX_STEP_COUNT) {
        let Ok(request) = borsh::from_slice(request) else { continue };
        service.handle_request(ConnectionId(u64::from(selector % 3)), request);
        for _ in 0..selector / 3 {
            now_ms += TICK_MS;
            service.set_time(now_ms);
            for propose in [LedgerService::propose_grants, LedgerService::propose_block] {
                propose(&mut service).iter().for_each(|block| service.apply_block(block));
            }
        }
        while service.poll_event().is_some() {}
    }
}
