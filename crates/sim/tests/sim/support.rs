//! Small checked networks for directed tests. Set `SABLEWIRE_SIM_TRACE` to print every message and fault.

use std::{
    cell::{Cell, RefCell},
    fmt::Debug,
    rc::Rc,
};

use sablewire_admission::{AdmissionConfig, PolicyKind};
use sablewire_api::{
    ChannelState, CommandError, Hold, HoldAction, InvoiceRequest, InvoiceStatus, NodeInfo, PaymentOptions,
    PaymentStatus, PaymentView, Totals,
};
use sablewire_proto::{
    LockHash, MAX_AMOUNT, Msat, PaymentHash, Preimage, Scid, Tick,
    channel::Channel,
    graph::ChannelPolicy,
    invoice::Invoice,
    ledger::ChannelStatus,
    proof::{ChannelEvidence, HashLock, ProofHeader},
    wire::PeerMessage,
};
use sablewire_scenario::{FaultAction, INITIAL_ACCOUNT_BALANCE, NodeIndex, Scenario, Topology};
use sablewire_sim::{Envelope, LEDGER, Payload, World, WorldConfig, campaign::cheater::register_preimages};

pub const TICK_MS: u64 = 50;
/// Exceeds the longest delay of a reconnection.
pub const RECONNECT_TIMEOUT_MS: u64 = 210;
/// Short enough that a restored node need not wait for its predecessor beyond a reconnection.
const LEASE_MS: u64 = 20;
pub const AMOUNT: Msat = Msat(1_000_000);
pub const DEPOSIT: Msat = Msat(1_000_000_000);
/// The route A-B-C of [`start_line`].
pub const A: NodeIndex = 0;
pub const B: NodeIndex = 1;
pub const C: NodeIndex = 2;
pub const D: NodeIndex = 3;
pub const E: NodeIndex = 4;
/// Later than every fault in these tests.
pub const EXPIRY: Tick = Tick(1000);
/// A `claim_deadline_ms` beyond every default expiry.
pub const NO_DEADLINE_MS: u64 = 3_600_000;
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
    /// The whole machine is rolled back before the ledger has a newer token of its disk, so only a peer or a close can reveal that.
    HiddenRollback,
}

/// The channels have the scids 1, 2, and so on.
pub fn build_scenario(channel_ends: &[[NodeIndex; 2]]) -> Scenario {
    let build_channel = |(&nodes, scid)| sablewire_scenario::Channel {
        scid: Scid(scid),
        capacity_msat: DEPOSIT + DEPOSIT,
        first_balance_msat: None,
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
    start_scenario(&build_scenario(channel_ends), configure)
}

pub fn start_scenario(scenario: &Scenario, configure: impl FnOnce(&mut WorldConfig)) -> World {
    let mut config = WorldConfig::new(TICK_MS, AdmissionConfig::default());
    (config.is_checked, config.switch.admission.policy) = (true, PolicyKind::UpfrontOnly);
    config.is_traced = std::env::var_os("SABLEWIRE_SIM_TRACE").is_some();
    config.lease_ms = LEASE_MS;
    configure(&mut config);
    World::new(scenario, config).unwrap()
}

pub fn start_line() -> World {
    start_network(&[[A, B], [B, C]], |_| {})
}

/// Starts the route D-A-B-C, and the cheater E beside it for [`register_swap_preimage`].
pub fn start_line_with_registrant(configure: impl FnOnce(&mut WorldConfig)) -> World {
    let mut world = start_network(&[[A, B], [B, C], [D, A], [E, E + 1]], configure);
    world.mark_cheater(E);
    world
}

/// Makes E register [`SWAP_PREIMAGE`], as any other payment with that hash could.
pub fn register_swap_preimage(world: &mut World) {
    register_preimages(world, E, [SWAP_PREIMAGE]);
    let lock_hash = LockHash::plain(SWAP_PREIMAGE.compute_hash());
    wait_until(world, |world| world.get_ledger_state().get_registration(&lock_hash).is_some());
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

/// Pays `invoice`, and runs until the sender has its reservation and has staged the HTLC with the plain lock.
pub fn stage_plain_lock(world: &mut World, path: &[NodeIndex], invoice: &Invoice, expiry_tick: Option<Tick>) {
    pay_invoice(world, path, invoice, expiry_tick);
    let lock_hash = LockHash::plain(invoice.payment_hash);
    wait_until(world, |world| {
        world.find_switch(path[0]).unwrap().list_htlcs().any(|view| !view.is_incoming && view.lock_hash == lock_hash)
    });
}

/// Pays `invoice` on routes that the sender chooses.
pub fn pay_with_retries(world: &mut World, sender: NodeIndex, invoice: &Invoice) -> Result<PaymentView, CommandError> {
    world.execute_command(sender, |switch| switch.send_payment(invoice.clone(), PaymentOptions::default())).unwrap()
}

pub fn cancel_invoice(world: &mut World, receiver: NodeIndex, payment_hash: PaymentHash) {
    let cancel =
        |world: &mut World| world.execute_command(receiver, |switch| switch.cancel_invoice(&payment_hash)).unwrap();
    // The refused command renews the lease.
    match cancel(world) {
        Err(CommandError::Unavailable(_)) => {
            world.run_for(5);
            cancel(world)
        }
        result => result,
    }
    .unwrap();
}

pub fn count_results(world: &World, status: PaymentStatus) -> usize {
    world.resolved_payments.iter().filter(|(_, _, view)| view.status == status).count()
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

/// Returns the header of the newest proof that `payer` has signed on the channel `scid`.
pub fn get_header(world: &World, payer: NodeIndex, scid: Scid) -> ProofHeader {
    get_channel(world, payer, scid).outgoing.proof.header.body
}

pub fn find_registration_tick(world: &World, lock: HashLock) -> Option<Tick> {
    world.get_ledger_state().get_registration(&lock.hash).map(|registration| registration.tick)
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

pub fn is_synced(world: &World, node: NodeIndex) -> bool {
    world.find_switch(node).is_some_and(|switch| switch.get_info().is_synced)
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

pub fn send_held_payment(world: &mut World, path: &[NodeIndex], hold_ms: u64) -> Invoice {
    let invoice = create_invoice(world, path[path.len() - 1], build_request(HoldAction::Settle, hold_ms));
    pay_invoice(world, path, &invoice, Some(EXPIRY));
    world.run_for(20);
    invoice
}

/// An acknowledged add is not retransmitted, so a payee that loses it also loses its onion.
pub fn wait_for_acknowledgement(world: &mut World, payer: NodeIndex, scid: Scid) {
    assert!(world.run_until(10_000, |world| get_channel(world, payer, scid).unacknowledged_updates().is_empty()));
}

/// Delivers every message, and counts the adds whose onion is zeroed.
pub fn count_invalid_onions(world: &mut World) -> Rc<Cell<usize>> {
    let onion_count = Rc::new(Cell::new(0));
    let counter = onion_count.clone();
    world.set_interceptor(move |_, envelope| {
        if let Payload::Peer(PeerMessage::Update(update)) = &envelope.payload {
            let zeroed = update.routing.iter().filter(|routing| routing.onion.0.iter().all(|byte| *byte == 0));
            counter.set(counter.get() + zeroed.count());
        }
        true
    });
    onion_count
}

/// Drops the messages that `is_dropped` selects, and returns the list to which they are added.
pub fn capture_messages(
    world: &mut World,
    is_dropped: impl Fn(&Envelope) -> bool + 'static,
) -> Rc<RefCell<Vec<Payload>>> {
    let dropped_payloads = Rc::new(RefCell::new(Vec::new()));
    let payloads = dropped_payloads.clone();
    world.set_interceptor(move |_, envelope| {
        let is_dropped = is_dropped(envelope);
        payloads.borrow_mut().extend(is_dropped.then(|| envelope.payload.clone()));
        !is_dropped
    });
    dropped_payloads
}

/// Delivers every message, and returns the list to which those from `source` to the peer `target` are added.
pub fn record_messages(world: &mut World, source: NodeIndex, target: NodeIndex) -> Rc<RefCell<Vec<PeerMessage>>> {
    let recorded_messages = Rc::new(RefCell::new(Vec::new()));
    let messages = recorded_messages.clone();
    world.set_interceptor(move |_, envelope| {
        if let Payload::Peer(message) = &envelope.payload
            && (envelope.source, envelope.target) == (source, target)
        {
            messages.borrow_mut().push(message.clone());
        }
        true
    });
    recorded_messages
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
            wait_until(world, |world| is_synced(world, node));
            world.roll_back_disk(node, outage_ms);
        }
        Restore::HiddenRollback => {
            world.discard_disk_tokens(node);
            world.roll_back_disk(node, outage_ms);
        }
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

#[track_caller]
pub fn wait_for_tick(world: &mut World, tick: Tick) {
    wait_until(world, |world| world.get_ledger_state().tick() >= tick);
}

#[track_caller]
pub fn wait_for_status(world: &mut World, sender: NodeIndex, payment_hash: PaymentHash, status: PaymentStatus) {
    wait_until(world, |world| world.find_switch(sender).is_some() && get_status(world, sender, payment_hash) == status);
}

/// Runs until `sender` has decided to pay, which precedes its settle.
#[track_caller]
pub fn wait_for_decision(world: &mut World, sender: NodeIndex, payment_hash: PaymentHash) {
    let find_preimage = |world: &World| world.find_switch(sender)?.find_payment_by_hash(&payment_hash)?.preimage;
    wait_until(world, |world| find_preimage(world).is_some());
}

/// Asserts that a new payment along `path` settles at once.
#[track_caller]
pub fn assert_route_is_usable(world: &mut World, path: &[NodeIndex]) {
    let payment_hash = send_payment(world, path, HoldAction::Settle, 0);
    assert_eq!(get_status(world, path[0], payment_hash), PaymentStatus::Settled);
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

/// Ends a cycle as if its record were durable at once. The disk never gets that record.
pub fn commit_and_take_outputs(switch: &mut sablewire_switch::Switch) -> Vec<sablewire_switch::Output> {
    let sequence = switch.commit(true).sequence;
    switch.set_durable_sequence(sequence);
    std::iter::from_fn(|| switch.poll_output()).collect()
}
