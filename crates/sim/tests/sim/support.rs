//! Small checked networks for directed tests. Set `SABLEWIRE_SIM_TRACE` to print every message and fault.

use std::{cell::RefCell, fmt::Debug, rc::Rc};

use sablewire_admission::{AdmissionConfig, PolicyKind};
use sablewire_api::{
    ChannelState, Hold, HoldAction, InvoiceRequest, InvoiceStatus, NodeInfo, PaymentOptions, PaymentStatus, Totals,
};
use sablewire_proto::{
    MAX_AMOUNT, Msat, PaymentHash, Preimage, Scid, Tick,
    channel::Channel,
    graph::ChannelPolicy,
    invoice::Invoice,
    ledger::ChannelStatus,
    proof::{ChannelEvidence, HashLock},
    wire::PeerMessage,
};
use sablewire_scenario::{FaultAction, INITIAL_ACCOUNT_BALANCE, NodeIndex, Scenario, Topology};
use sablewire_sim::{LEDGER, Payload, World, WorldConfig};

pub const TICK_MS: u64 = 50;
/// Exceeds the longest delay of a reconnection.
pub const RECONNECT_TIMEOUT_MS: u64 = 210;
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

/// How a node returns to the contents of [`World::back_up_disk`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Restore {
    /// The node knows at its start that its disk is stale.
    Backup,
    /// The whole machine is rolled back, and the ledger reveals that because the node has restarted since the backup.
    RollbackAcrossRestart,
    /// The whole machine is rolled back, and only a peer or a close can reveal that.
    HiddenRollback,
}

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
    config.is_traced = std::env::var_os("SABLEWIRE_SIM_TRACE").is_some();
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

pub fn settle_swap_invoice(world: &mut World, receiver: NodeIndex) {
    let payment_hash = SWAP_PREIMAGE.compute_hash();
    world
        .execute_command(receiver, |switch| switch.settle_invoice(&payment_hash, Some(SWAP_PREIMAGE)))
        .unwrap()
        .unwrap();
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

pub fn get_info(world: &World, node: NodeIndex) -> NodeInfo {
    world.find_switch(node).unwrap().get_info()
}

pub fn get_totals(world: &World, node: NodeIndex) -> Totals {
    *world.find_switch(node).unwrap().totals()
}

/// Returns what `node` has booked as success fees and as surplus.
pub fn get_income(world: &World, node: NodeIndex) -> Msat {
    get_totals(world, node).success_fee_earned_msat + get_totals(world, node).surplus_msat
}

pub fn get_channel(world: &World, node: NodeIndex, scid: Scid) -> Channel {
    world.find_switch(node).unwrap().find_channel_state(scid).unwrap().clone()
}

/// Returns the lock of the oldest HTLC that `payer` offers on the channel `scid`.
pub fn get_lock(world: &World, payer: NodeIndex, scid: Scid) -> HashLock {
    get_channel(world, payer, scid).outgoing.proof.htlcs[0].lock
}

/// Returns the payout once the channel is closed.
pub fn get_balance(world: &World, node: NodeIndex, scid: Scid) -> Msat {
    world.find_switch(node).unwrap().find_channel(scid).unwrap().local_balance_msat
}

/// Returns the change of all funds of `node` in msat, ledger fees aside.
pub fn compute_gain(world: &World, node: NodeIndex) -> i64 {
    let account = world.get_ledger_state().get_account(world.plan.node_ids[node as usize]);
    let channels: Vec<_> = world.find_switch(node).unwrap().list_channels().collect();
    let balances =
        channels.iter().filter(|view| view.state != ChannelState::Closed).map(|view| view.local_balance_msat);
    let funds = account.balance_msat + account.fee_paid_msat + balances.sum();
    funds.0.cast_signed() - (INITIAL_ACCOUNT_BALANCE.0 + DEPOSIT.0 * channels.len() as u64).cast_signed()
}

/// Asserts that the funds of `node` have changed by `payment_count` times [`AMOUNT`].
#[track_caller]
pub fn assert_gain(world: &World, node: NodeIndex, payment_count: i64) {
    assert_eq!(compute_gain(world, node), payment_count * AMOUNT.0.cast_signed());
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

/// Prints each case as it starts, like [`combine_cases`].
pub fn list_restores() -> impl Iterator<Item = Restore> + Clone {
    [Restore::Backup, Restore::RollbackAcrossRestart, Restore::HiddenRollback]
        .into_iter()
        .inspect(|restore| println!("case {restore:?}"))
}

/// Returns the restores that the node knows of before any peer answers.
pub fn list_revealed_restores() -> impl Iterator<Item = Restore> + Clone {
    list_restores().take(2)
}

pub fn restore_disk(world: &mut World, node: NodeIndex, restore: Restore, outage_ms: u64) {
    match restore {
        Restore::Backup => world.inject_fault(node, FaultAction::StaleDisk, outage_ms),
        Restore::RollbackAcrossRestart => {
            for peer in world.list_neighbors(node).to_vec().into_iter().filter(|host| *host != LEDGER) {
                world.partition_hosts(node, peer, RECONNECT_TIMEOUT_MS);
            }
            world.inject_fault(node, FaultAction::Kill, 0);
            wait_until(world, |world| world.find_switch(node).is_some_and(|switch| switch.get_info().is_synced));
            world.roll_back_disk(node, outage_ms);
        }
        Restore::HiddenRollback => world.roll_back_disk(node, outage_ms),
    }
}

/// Returns the Cartesian product. Each case is printed as it starts, so the output of a failed test ends with its case.
pub fn combine_cases<T: Copy + Debug, U: Debug>(
    first: impl IntoIterator<Item = T>,
    second: impl IntoIterator<Item = U> + Clone,
) -> impl Iterator<Item = (T, U)> {
    let cases = first.into_iter().flat_map(move |first| second.clone().into_iter().map(move |second| (first, second)));
    cases.inspect(|case| println!("case {case:?}"))
}

#[track_caller]
pub fn wait_until(world: &mut World, condition: impl FnMut(&World) -> bool) {
    assert!(world.run_until(300_000, condition), "the condition is false after 300 s");
}

/// Asserts that the ledger has paid `payee` exactly `expected_count` late settles, each of [`AMOUNT`].
#[track_caller]
pub fn assert_late_settles(world: &World, payee: NodeIndex, expected_count: usize) {
    let settles = world.get_ledger_state().late_settles(world.plan.node_ids[payee as usize]);
    assert_eq!(settles.iter().map(|settle| settle.htlc.amount).collect::<Vec<_>>(), vec![AMOUNT; expected_count]);
}

/// Drains the network and asserts that the checker has found no violation.
#[track_caller]
pub fn assert_promises(world: &mut World) {
    world.run_for(1000);
    assert_eq!(world.drain_and_verify(600_000), Ok(()));
}

#[track_caller]
pub fn assert_result(world: &World, sender: NodeIndex, payment_hash: PaymentHash, status: PaymentStatus, reason: &str) {
    let view = world.find_switch(sender).unwrap().find_payment_by_hash(&payment_hash).unwrap();
    assert_eq!((view.status, view.failure_reason.as_deref()), (status, Some(reason)));
}
