//! Small checked networks for directed tests.

use std::{cell::RefCell, rc::Rc};

use sablewire_admission::{AdmissionConfig, PolicyKind};
use sablewire_api::{Hold, HoldAction, InvoiceRequest, InvoiceStatus, PaymentOptions, PaymentStatus, Totals};
use sablewire_proto::{
    MAX_AMOUNT, Msat, PaymentHash, Preimage, Scid, Tick, channel::Channel, graph::ChannelPolicy, invoice::Invoice,
    ledger::ChannelStatus, proof::ChannelEvidence, wire::PeerMessage,
};
use sablewire_scenario::{NodeIndex, Scenario, Topology};
use sablewire_sim::{Payload, World, WorldConfig};

pub const TICK_MS: u64 = 50;
pub const AMOUNT: Msat = Msat(1_000_000);
pub const DEPOSIT: Msat = Msat(1_000_000_000);
/// The route A-B-C of [`start_line`].
pub const A: NodeIndex = 0;
pub const B: NodeIndex = 1;
pub const C: NodeIndex = 2;
pub const D: NodeIndex = 3;
pub const AB: Scid = Scid(1);
pub const BC: Scid = Scid(2);
/// The preimage of [`create_swap_invoice`].
pub const SWAP_PREIMAGE: Preimage = Preimage([1; 32]);

/// The channels have the scids 1, 2, and so on.
pub fn build_scenario(channel_ends: &[[NodeIndex; 2]]) -> Scenario {
    let build_channel = |(&nodes, scid)| sablewire_scenario::Channel {
        scid: Scid(scid),
        capacity_msat: DEPOSIT + DEPOSIT,
        nodes,
        policies: [ChannelPolicy::default(); 2],
    };
    let topology = Topology {
        aliases: (0..=*channel_ends.as_flattened().iter().max().unwrap()).map(|node| node.to_string()).collect(),
        channels: channel_ends.iter().zip(1..).map(build_channel).collect(),
    };
    Scenario { tick_ms: TICK_MS, topology, ..Scenario::default() }
}

pub fn start_network(channel_ends: &[[NodeIndex; 2]], configure: impl FnOnce(&mut WorldConfig)) -> World {
    let mut config = WorldConfig::new(TICK_MS, AdmissionConfig::default());
    (config.is_checked, config.switch.admission.policy) = (true, PolicyKind::UpfrontOnly);
    configure(&mut config);
    World::new(&build_scenario(channel_ends), config).unwrap()
}

pub fn start_line() -> World {
    start_network(&[[A, B], [B, C]], |_| {})
}

pub fn build_request(action: HoldAction, duration_ms: u64) -> InvoiceRequest {
    InvoiceRequest { amount_msat: AMOUNT, hold: Some(Hold { duration_ms, action }), ..InvoiceRequest::default() }
}

pub fn build_options(world: &World, path: &[NodeIndex], expiry_tick: Option<Tick>) -> PaymentOptions {
    let route = Some(path[1..].iter().map(|node| world.plan.node_ids[*node as usize]).collect());
    PaymentOptions { route, expiry_tick, fee_limit_msat: Some(MAX_AMOUNT), ..PaymentOptions::default() }
}

pub fn create_invoice(world: &mut World, receiver: NodeIndex, request: InvoiceRequest) -> Invoice {
    world.execute_command(receiver, |switch| switch.create_invoice(request)).unwrap().unwrap().invoice
}

pub fn create_swap_invoice(world: &mut World, receiver: NodeIndex, action: HoldAction) -> Invoice {
    let payment_hash = Some(SWAP_PREIMAGE.compute_hash());
    create_invoice(world, receiver, InvoiceRequest { payment_hash, ..build_request(action, 0) })
}

pub fn get_invoice_status(world: &World, receiver: NodeIndex, invoice: &Invoice) -> InvoiceStatus {
    world.find_switch(receiver).unwrap().find_invoice(&invoice.payment_hash).unwrap().status
}

/// Has no effect if the sender crashes first.
pub fn pay_invoice(world: &mut World, path: &[NodeIndex], invoice: &Invoice, expiry_tick: Option<Tick>) {
    let options = build_options(world, path, expiry_tick);
    world.execute_command(path[0], |switch| switch.send_payment(invoice.clone(), options).unwrap());
}

/// Starts a payment of [`AMOUNT`] and runs until its adds have arrived.
pub fn send_payment(world: &mut World, path: &[NodeIndex], action: HoldAction, hold_ms: u64) -> PaymentHash {
    let invoice = create_invoice(world, path[path.len() - 1], build_request(action, hold_ms));
    pay_invoice(world, path, &invoice, None);
    world.run_for(20);
    invoice.payment_hash
}

pub fn get_status(world: &World, sender: NodeIndex, payment_hash: PaymentHash) -> PaymentStatus {
    world.find_switch(sender).unwrap().find_payment_by_hash(&payment_hash).unwrap().status
}

pub fn get_totals(world: &World, node: NodeIndex) -> Totals {
    *world.find_switch(node).unwrap().totals()
}

pub fn get_channel(world: &World, node: NodeIndex, scid: Scid) -> Channel {
    world.find_switch(node).unwrap().find_channel_state(scid).unwrap().clone()
}

/// Returns the payout once the channel is closed.
pub fn get_balance(world: &World, node: NodeIndex, scid: Scid) -> Msat {
    world.find_switch(node).unwrap().find_channel(scid).unwrap().local_balance_msat
}

pub fn sign_evidence(world: &World, node: NodeIndex, scid: Scid) -> ChannelEvidence {
    get_channel(world, node, scid).sign_evidence(&world.get_keyring(node), &world.network_id)
}

pub fn get_dispute_window_ms(world: &World) -> u64 {
    world.config.ledger.dispute_window_ticks * TICK_MS
}

pub fn is_open(world: &World, scid: Scid) -> bool {
    world.get_ledger_state().get_channel(scid).unwrap().status == ChannelStatus::Open
}

pub fn is_closed(world: &World, scid: Scid) -> bool {
    matches!(world.get_ledger_state().get_channel(scid).unwrap().status, ChannelStatus::Closed { .. })
}

/// Drops the messages from `source` to `target`, and returns the list to which every delivered peer message is added.
pub fn drop_messages(world: &mut World, source: NodeIndex, target: NodeIndex) -> Rc<RefCell<Vec<PeerMessage>>> {
    let delivered_messages = Rc::new(RefCell::new(Vec::new()));
    let messages = delivered_messages.clone();
    world.set_interceptor(move |_, envelope| {
        let is_delivered = (envelope.source, envelope.target) != (source, target);
        if is_delivered && let Payload::Peer(message) = &envelope.payload {
            messages.borrow_mut().push(message.clone());
        }
        is_delivered
    });
    delivered_messages
}

/// Removes the interceptor and replaces the connection that it has damaged.
pub fn reconnect_hosts(world: &mut World, first: NodeIndex, second: NodeIndex) {
    world.set_interceptor(|_, _| true);
    world.partition_hosts(first, second, 0);
}

/// Drains the network and asserts that the checker has found no violation.
#[track_caller]
pub fn assert_promises(world: &mut World) {
    world.run_for(1000);
    assert_eq!(world.drain_and_verify(600_000), Ok(()));
}
