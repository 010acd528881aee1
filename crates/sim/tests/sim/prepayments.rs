//! Quotes and prepayments. The forwarder Q has a congested channel to R, and the senders' other routes are longer.

use sablewire_admission::PolicyKind;
use sablewire_api::{ForwardError, HoldAction, InvoiceRequest, PaymentOptions, PaymentStatus, PaymentView};
use sablewire_proto::{
    Msat, Tick,
    onion::{FailureCode, FailurePacket},
    prepayment::Quote,
    wire::PeerMessage,
};
use sablewire_scenario::{FaultAction, NodeIndex};
use sablewire_sim::{Payload, World, WorldConfig};

use crate::support::*;

pub const SENDER: NodeIndex = 0;
pub const UPSTREAM: NodeIndex = 1;
pub const Q: NodeIndex = 2;
pub const R: NodeIndex = 3;
pub const JAMMER: NodeIndex = 4;
pub const LAST: NodeIndex = 5;
const DETOUR: NodeIndex = 6;
const PATH: [NodeIndex; 4] = [SENDER, UPSTREAM, Q, R];
/// Of each forwarder, for `AMOUNT`.
pub const SUCCESS_FEE: Msat = Msat(1100);
const UPFRONT_FEE: Msat = Msat(11);
pub const PREPAYMENT: Msat = Msat(550);
/// 1% of 483 slots.
const GENERAL_SLOT_COUNT: usize = 5;

pub fn start_congested_network(has_detour: bool, configure: impl FnOnce(&mut WorldConfig)) -> World {
    let ends = [[SENDER, UPSTREAM], [UPSTREAM, Q], [Q, R], [JAMMER, Q], [R, LAST]];
    let detour = [[UPSTREAM, DETOUR], [DETOUR, DETOUR + 1], [DETOUR + 1, R]];
    let mut world = start_network(&[&ends[..], if has_detour { &detour } else { &[] }].concat(), |config| {
        let admission = &mut config.switch.admission;
        (admission.policy, admission.general_slot_percent, admission.burst_percent) = (PolicyKind::Headroom, 1, 1);
        admission.min_prepaid_slot_count = 0;
        configure(config);
    });
    for _ in 0..GENERAL_SLOT_COUNT {
        let invoice = create_invoice(&mut world, R, build_request(HoldAction::Wait, 0));
        pay_invoice(&mut world, &[JAMMER, Q, R], &invoice, Some(Tick(2000)));
    }
    world.run_for(100);
    world
}

pub fn complete_payment(world: &mut World, options: PaymentOptions, action: HoldAction, hold_ms: u64) -> PaymentView {
    let invoice = create_invoice(world, R, build_request(action, hold_ms));
    let payment_hash = invoice.payment_hash;
    world.execute_command(SENDER, |switch| switch.send_payment(invoice, options).unwrap());
    wait_until(world, |world| get_status(world, SENDER, payment_hash) != PaymentStatus::Pending);
    world.find_switch(SENDER).unwrap().find_payment_by_hash(&payment_hash).unwrap()
}

fn pay_on_path(world: &mut World) -> PaymentView {
    complete_payment(world, build_options(world, &PATH, None), HoldAction::Settle, 0)
}

pub fn summarize_result(view: &PaymentView) -> (PaymentStatus, u32, Option<&str>) {
    (view.status, view.attempt_count, view.failure_reason.as_deref())
}

/// Makes Q refuse every HTLC of the sender, with the failure that `select_quote` gives for its upfront fee.
fn corrupt_forwarder(world: &mut World, select_quote: impl Fn(Msat) -> Option<Quote> + 'static) {
    let (keyring, mut packets) = (world.get_keyring(Q), Vec::new());
    world.set_interceptor(move |_, envelope| {
        match (envelope.source, envelope.target, &mut envelope.payload) {
            (UPSTREAM, Q, Payload::Peer(PeerMessage::Update(update))) => {
                for (add, routing) in update.delta.adds.iter().zip(&mut update.routing) {
                    let secret = routing.onion.peel(&keyring, &add.htlc.lock.hash).unwrap().secret;
                    packets.push(select_quote(add.upfront_fee).map_or_else(
                        || FailurePacket::new(&secret, FailureCode::ChannelCongested),
                        |quote| FailurePacket::from_quote(&secret, quote),
                    ));
                    routing.headroom = [0; 4];
                }
            }
            (Q, UPSTREAM, Payload::Peer(PeerMessage::Release { failures, .. })) => {
                failures.iter_mut().for_each(|(_, packet)| *packet = packets.remove(0));
            }
            _ => {}
        }
        true
    });
}

#[test]
fn given_route_is_repeated_with_the_prepayment_which_later_payments_remember() {
    let mut world = start_congested_network(false, |_| {});
    let [first, second] = [(); 2].map(|()| pay_on_path(&mut world));
    assert_eq!(summarize_result(&first), (PaymentStatus::Settled, 2, None));
    assert!(matches!(world.refusals[..], [(Q, ForwardError::PrepaymentRequired { required_msat: PREPAYMENT, .. })]));
    assert_eq!(summarize_result(&second), (PaymentStatus::Settled, 1, None));
    assert_eq!(second.upfront_fee_msat, PREPAYMENT + UPFRONT_FEE + UPFRONT_FEE);
    assert_eq!(second.success_fee_msat, SUCCESS_FEE + SUCCESS_FEE - PREPAYMENT - Msat(PREPAYMENT.0 / 10));
    // The discount exceeds the upfront fees of the quoted attempt.
    assert!(first.success_fee_msat + first.upfront_fee_msat < Msat(2 * (SUCCESS_FEE + UPFRONT_FEE).0));
    assert_promises(&mut world);
}

#[test]
fn forwarder_before_a_prepaid_one_gets_only_its_advertised_fee() {
    let mut world = start_congested_network(false, |_| {});
    let mut policy = world.find_switch(UPSTREAM).unwrap().find_channel(BC).unwrap().policy;
    (policy.base_fee_msat, policy.fee_rate_ppm) = (Msat(0), 0);
    world.execute_command(UPSTREAM, |switch| switch.set_channel_policy(BC, policy).unwrap());
    world.run_for(10_000);
    assert_eq!(pay_on_path(&mut world).status, PaymentStatus::Settled);
    assert_eq!(get_totals(&world, UPSTREAM).success_fee_earned_msat, Msat::ZERO);
}

#[test]
fn quote_that_the_payment_may_not_pay_is_an_ordinary_refusal() {
    let expected = (PaymentStatus::Failed, 1, Some("prepayment_required"));
    let mut world = start_congested_network(false, |config| config.switch.pays_quotes = false);
    assert_eq!(summarize_result(&pay_on_path(&mut world)), expected);
    let mut world = start_congested_network(true, |config| config.switch.pays_quotes = false);
    let view = complete_payment(&mut world, PaymentOptions::default(), HoldAction::Settle, 0);
    assert_eq!((view.status, view.attempt_count, view.hop_count), (PaymentStatus::Settled, 2, 4));

    let mut world = start_congested_network(false, |_| {});
    let options = PaymentOptions { max_attempt_count: Some(1), ..build_options(&world, &PATH, None) };
    assert_eq!(summarize_result(&complete_payment(&mut world, options, HoldAction::Settle, 0)), expected);
}

#[test]
fn prepayment_stays_within_the_fee_limit_and_the_advertised_policy() {
    // Q advertises 3,000 msat for the largest amount that may price a slot.
    for (min_prepayment, fee_limit, is_paid) in [(1500, 5000, true), (1501, 5000, false), (1500, 2500, false)] {
        let mut world = start_congested_network(false, |_| {});
        corrupt_forwarder(&mut world, move |_| {
            Some(Quote { min_prepayment: Msat(min_prepayment), ..Quote::default() })
        });
        let options = PaymentOptions { fee_limit_msat: Some(Msat(fee_limit)), ..PaymentOptions::default() };
        let view = complete_payment(&mut world, options, HoldAction::Settle, 0);
        // A second quote is never paid.
        assert_eq!(
            summarize_result(&view),
            (PaymentStatus::Failed, 1 + u32::from(is_paid), Some("prepayment_required"))
        );
        assert_eq!(view.upfront_fee_msat.0 / 1500, u64::from(is_paid), "min_prepayment {min_prepayment}");
    }
}

#[test]
fn sender_avoids_a_forwarder_that_quotes_and_then_refuses() {
    let mut world = start_congested_network(true, |_| {});
    corrupt_forwarder(&mut world, |upfront_fee| (upfront_fee < PREPAYMENT).then(Quote::default));
    let attempt_counts = [(); 3].map(|()| {
        let view = complete_payment(&mut world, PaymentOptions::default(), HoldAction::Settle, 0);
        assert_eq!(view.status, PaymentStatus::Settled);
        // The penalty of an ordinary refusal ends after 10 s.
        world.run_for(30_000);
        view.attempt_count
    });
    assert_eq!(attempt_counts, [3, 1, 1]);
}

#[test]
fn receiver_that_fails_slowly_gets_one_prepayment_in_ten_seconds() {
    let mut world = start_congested_network(false, |_| {});
    let start_payment = |world: &mut World| {
        let paid_fees = get_totals(world, SENDER).upfront_fee_paid_msat;
        send_payment(world, &PATH, HoldAction::Wait, 0);
        world.run_for(2980);
        get_totals(world, SENDER).upfront_fee_paid_msat - paid_fees >= PREPAYMENT
    };
    let prepaid = [(); 7].map(|()| start_payment(&mut world));
    assert_eq!(prepaid, [true, true, false, false, false, true, false]);
    world.run_for(10_000);
    assert_eq!([(); 3].map(|()| pay_on_path(&mut world).status), [PaymentStatus::Settled; 3]);
}

/// A pays D in two parts, and B is congested. D refuses every part with `parts_timeout`.
#[test]
fn parts_that_time_out_are_prepaid_three_times() {
    let mut world = start_network(&[[A, B], [B, D], [A, C], [C, D], [E, B]], |config| {
        let admission = &mut config.switch.admission;
        (admission.policy, admission.general_slot_percent, admission.burst_percent) = (PolicyKind::Headroom, 1, 1);
        admission.min_prepaid_slot_count = 0;
    });
    for _ in 0..GENERAL_SLOT_COUNT {
        let invoice = create_invoice(&mut world, D, build_request(HoldAction::Wait, 0));
        pay_invoice(&mut world, &[E, B, D], &invoice, Some(Tick(2000)));
    }
    world.run_for(100);
    let (keyring, mut packets) = (world.get_keyring(D), [(); 3].map(|()| Vec::new()));
    let prepaid_count = std::rc::Rc::new(std::cell::Cell::new(0));
    let counter = prepaid_count.clone();
    world.set_interceptor(move |_, envelope| {
        match (envelope.source, envelope.target, &mut envelope.payload) {
            (A, B, Payload::Peer(PeerMessage::Update(update))) => {
                let prepaid_adds = update.delta.adds.iter().filter(|add| add.upfront_fee > Msat(10_000));
                counter.set(counter.get() + prepaid_adds.count());
            }
            (payer, D, Payload::Peer(PeerMessage::Update(update))) => {
                for (add, routing) in update.delta.adds.iter().zip(&mut update.routing) {
                    let secret = routing.onion.peel(&keyring, &add.htlc.lock.hash).unwrap().secret;
                    packets[payer as usize].push(FailurePacket::new(&secret, FailureCode::PartsTimeout));
                    std::sync::Arc::make_mut(&mut routing.onion.0).fill(0);
                }
            }
            (D, payer, Payload::Peer(PeerMessage::Release { failures, .. })) => {
                failures.iter_mut().for_each(|(_, packet)| *packet = packets[payer as usize].remove(0));
            }
            _ => {}
        }
        true
    });
    let request = InvoiceRequest { amount_msat: Msat(DEPOSIT.0 / 10 * 12), ..Default::default() };
    let invoice = create_invoice(&mut world, D, request);
    pay_with_retries(&mut world, A, &invoice).unwrap();
    wait_for_status(&mut world, A, invoice.payment_hash, PaymentStatus::Failed);
    assert_eq!(prepaid_count.get(), 3);
}

#[test]
fn prompt_rejections_do_not_stop_prepayments_to_a_receiver() {
    let mut world = start_congested_network(false, |_| {});
    for _ in 0..3 {
        let options = build_options(&world, &PATH, None);
        assert_eq!(complete_payment(&mut world, options, HoldAction::Fail, 0).status, PaymentStatus::Failed);
        world.run_for(3000);
    }
    assert_eq!(pay_on_path(&mut world).status, PaymentStatus::Settled);
}

#[test]
fn prepayment_is_credited_once_whichever_node_restarts() {
    for (node, delay_ms) in combine_cases(PATH, 0..12) {
        let mut world = start_congested_network(false, |_| {});
        let invoice = create_invoice(&mut world, R, build_request(HoldAction::Settle, 5));
        pay_with_retries(&mut world, SENDER, &invoice).unwrap();
        world.run_for(delay_ms);
        world.inject_fault(node, FaultAction::PowerLoss, 50);
        assert_promises(&mut world);
    }
}

#[test]
fn payment_takes_a_short_deadline_when_long_htlcs_hold_half_of_the_slots() {
    let mut world = start_congested_network(false, |config| {
        config.switch.final_expiry_ticks = 130;
        config.switch.admission.general_slot_percent = 40;
    });
    for jammer in [JAMMER, UPSTREAM].repeat(125) {
        let invoice = create_invoice(&mut world, R, build_request(HoldAction::Wait, 0));
        pay_invoice(&mut world, &[jammer, Q, R], &invoice, Some(Tick(2000)));
    }
    world.run_for(100);
    // With that claim window the default deadline would follow the last hop's expiry.
    let request = InvoiceRequest { amount_msat: Msat(1000), min_claim_window_ms: Some(3000), ..Default::default() };
    let (invoice, path) = (create_invoice(&mut world, LAST, request), [SENDER, UPSTREAM, Q, R, LAST]);
    world.refusals.clear();
    pay_invoice(&mut world, &path, &invoice, None);
    wait_for_status(&mut world, SENDER, invoice.payment_hash, PaymentStatus::Settled);
    assert!(matches!(world.refusals[..], [(Q, ForwardError::LongHoldLimit { .. })]), "{:?}", world.refusals);
}

#[test]
fn swap_deducts_the_prepayment_of_its_reservation_from_its_plain_lock() {
    let mut world = start_congested_network(false, |_| {});
    let invoice = create_swap_invoice(&mut world, R, HoldAction::Wait);
    stage_plain_lock(&mut world, &PATH, &invoice, None);
    world.run_for(100);
    settle_swap_invoice(&mut world, R);
    wait_for_status(&mut world, SENDER, invoice.payment_hash, PaymentStatus::Settled);
    assert_eq!(get_totals(&world, SENDER).upfront_fee_paid_msat.0 / PREPAYMENT.0, 1);
    assert_promises(&mut world);
}

/// Makes the first `refusal_count` HTLCs that `refuser` receives with at least `min_upfront_fee` fail with `code`.
pub fn refuse_attempts(
    world: &mut World,
    refuser: NodeIndex,
    min_upfront_fee: Msat,
    mut refusal_count: usize,
    code: FailureCode,
) {
    let (keyring, mut packets) = (world.get_keyring(refuser), std::collections::HashMap::new());
    world.set_interceptor(move |_, envelope| {
        match &mut envelope.payload {
            Payload::Peer(PeerMessage::Update(update)) if envelope.target == refuser => {
                for (add, routing) in update.delta.adds.iter().zip(&mut update.routing) {
                    if refusal_count > 0 && (add.upfront_fee >= min_upfront_fee || !packets.is_empty()) {
                        let secret = routing.onion.peel(&keyring, &add.htlc.lock.hash).unwrap().secret;
                        packets.insert(add.htlc.id, FailurePacket::new(&secret, code));
                        (routing.headroom, refusal_count) = ([0; 4], refusal_count - 1);
                    }
                }
            }
            Payload::Peer(PeerMessage::Release { failures, .. }) if envelope.source == refuser => {
                for (id, packet) in failures {
                    *packet = packets.get(id).unwrap_or(packet).clone();
                }
            }
            _ => {}
        }
        true
    });
}

pub fn sum_earnings(world: &World, node: NodeIndex) -> Msat {
    get_totals(world, node).success_fee_earned_msat + get_totals(world, node).upfront_fee_earned_msat
}

#[test]
fn only_forwarder_earns_less_than_its_fee_by_refusing_prepaid_attempts() {
    for refusal_count in 0..3 {
        let mut world = start_congested_network(false, |_| {});
        refuse_attempts(&mut world, Q, PREPAYMENT, refusal_count, FailureCode::NodeOverloaded);
        let view = complete_payment(&mut world, PaymentOptions::default(), HoldAction::Settle, 0);
        assert_eq!(summarize_result(&view), (PaymentStatus::Settled, 2 + refusal_count as u32, None));
        world.run_for(1000);
        assert!(sum_earnings(&world, Q) <= SUCCESS_FEE, "refusal_count {refusal_count}: {}", sum_earnings(&world, Q));
        assert_promises(&mut world);
    }
}

#[test]
fn voucher_survives_a_restart_of_its_forwarder() {
    let mut world = start_congested_network(false, |_| {});
    refuse_attempts(&mut world, Q, PREPAYMENT, 1, FailureCode::NodeOverloaded);
    let invoice = create_invoice(&mut world, R, build_request(HoldAction::Settle, 0));
    pay_with_retries(&mut world, SENDER, &invoice).unwrap();
    world.run_for(50);
    assert_eq!((world.refusals.len(), get_totals(&world, Q).success_fee_earned_msat), (2, Msat::ZERO));
    world.inject_fault(Q, FaultAction::Kill, 0);
    wait_for_status(&mut world, SENDER, invoice.payment_hash, PaymentStatus::Settled);
    assert_eq!(get_totals(&world, SENDER).upfront_fee_paid_msat.0 / PREPAYMENT.0, 1);
    assert_promises(&mut world);
}

#[test]
fn two_congested_channels_in_series_are_each_prepaid_once() {
    let mut world = start_congested_network(false, |_| {});
    for _ in 0..GENERAL_SLOT_COUNT {
        let invoice = create_invoice(&mut world, LAST, build_request(HoldAction::Wait, 0));
        pay_invoice(&mut world, &[R, LAST], &invoice, Some(Tick(2000)));
    }
    world.run_for(100);
    let invoice = create_invoice(&mut world, LAST, build_request(HoldAction::Settle, 0));
    pay_invoice(&mut world, &[SENDER, UPSTREAM, Q, R, LAST], &invoice, None);
    wait_for_status(&mut world, SENDER, invoice.payment_hash, PaymentStatus::Settled);
    let view = world.find_switch(SENDER).unwrap().find_payment_by_hash(&invoice.payment_hash).unwrap();
    assert_eq!((view.attempt_count, view.upfront_fee_msat.0 / PREPAYMENT.0), (3, 2));
    assert!(view.success_fee_msat + view.upfront_fee_msat < Msat(3 * (SUCCESS_FEE + UPFRONT_FEE).0));
    assert_promises(&mut world);
}
