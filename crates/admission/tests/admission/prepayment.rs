//! Prepayments, the credit that replaces them, and the limit on long HTLCs.

use sablewire_admission::*;

use crate::support::{LIMIT_MSAT, Line, TARGET, build_link, build_request};

const CUSTOMER: u64 = 1;
const NEWCOMER: u64 = 9;
/// Half of the success fee of `build_request`.
const PREPAYMENT_MSAT: u64 = 500;
const UNPAID: PrepaymentTerms = PrepaymentTerms {
    prepaid_msat: 0,
    required_msat: PREPAYMENT_MSAT,
    max_slot_prepayment_msat: u64::MAX,
    claim_cost_msat: 0,
    withheld_load: None,
};
const PAID: PrepaymentTerms = PrepaymentTerms { prepaid_msat: PREPAYMENT_MSAT, ..UNPAID };
const QUOTE: PrepaymentRefusal =
    PrepaymentRefusal::Unpaid { required_msat: PREPAYMENT_MSAT, min_prepayment_msat: PREPAYMENT_MSAT };

/// Its expiry leaves the general limit at 40% of the slots.
fn build_forward(incoming_id: u64) -> Request {
    Request { incoming: Some(build_link(incoming_id)), remaining_ticks: 2000, ..build_request() }
}

fn build_long_forward(incoming_id: u64) -> Request {
    Request { max_hold_ticks: 2000, ..build_forward(incoming_id) }
}

fn add_htlc(node: &mut Admission, request: &Request, terms: PrepaymentTerms) -> Result<Grant, PrepaymentRefusal> {
    let mut grant = node.evaluate(request).unwrap();
    node.require_prepayment(request, terms, &mut grant)?;
    assert_eq!(borsh::from_slice::<Grant>(&borsh::to_vec(&grant).unwrap()).unwrap(), grant);
    node.occupy(&grant);
    Ok(grant)
}

/// Returns a node whose customer has paid 100 times, and the number of HTLCs like `jam` that it takes without a prepayment.
fn jam_target(jam: &Request) -> (Admission, usize) {
    let mut line = Line::new(PolicyKind::Headroom);
    line.settle_payments(&[CUSTOMER, TARGET], 100);
    let [mut node, ..] = line.0;
    let unpaid_count = std::iter::from_fn(|| add_htlc(&mut node, jam, UNPAID).ok()).count();
    (node, unpaid_count)
}

#[test]
fn only_the_reserve_requires_a_prepayment() {
    let request = build_forward(NEWCOMER);
    let (mut node, unpaid_count) = jam_target(&request);
    assert_eq!(unpaid_count, 194);
    assert_eq!(add_htlc(&mut node, &request, PrepaymentTerms { prepaid_msat: 499, ..PAID }), Err(QUOTE));
    assert_eq!(add_htlc(&mut node, &request, PAID).unwrap().bucket, Bucket::Congestion);
}

#[test]
fn tiny_htlc_prepays_for_a_slot_like_a_typical_payment() {
    let mut line = Line::new(PolicyKind::Headroom);
    let request = Request { base_fee_msat: 0, fee_rate_ppm: 1000, ..build_forward(NEWCOMER) };
    line.settle_payments_with_amount(&[CUSTOMER, TARGET], 100, 1 << 20);
    line.settle_payments_with_amount(&[NEWCOMER, TARGET], 10, 1);
    let (node, tiny) = (&mut line.0[0], Request { amount_msat: 1000, ..request });
    let terms = PrepaymentTerms { prepaid_msat: 1, required_msat: 1, ..UNPAID };
    let refusal = std::iter::repeat_with(|| add_htlc(node, &tiny, terms)).find_map(Result::err);
    assert_eq!(refusal, Some(PrepaymentRefusal::Unpaid { required_msat: 525, min_prepayment_msat: 525 }));
    let refusal = add_htlc(node, &tiny, PrepaymentTerms { max_slot_prepayment_msat: 100, ..terms }).err();
    assert_eq!(refusal, Some(PrepaymentRefusal::Unpaid { required_msat: 100, min_prepayment_msat: 100 }));
}

#[test]
fn credit_replaces_prepayments_until_slow_failures_use_it_up() {
    let (mut node, _) = jam_target(&build_forward(NEWCOMER));
    let request = build_forward(CUSTOMER);
    // The previous hop has given a stranger the rank 4,096.
    let stranger = Request { headroom: Headroom([u8::MAX, u8::MAX, u8::MAX - 12 * 8, u8::MAX]), ..request.clone() };
    assert_eq!(add_htlc(&mut node, &stranger, UNPAID), Err(QUOTE));
    let mut count_round = |hold_ms, is_fulfilled| {
        let grants: Vec<_> = std::iter::from_fn(|| add_htlc(&mut node, &request, UNPAID).ok()).collect();
        let resolution = Resolution { now_ms: 0, hold_ms, is_fulfilled, was_peer_offline: false };
        grants.iter().for_each(|grant| node.resolve(grant, &resolution));
        grants.len()
    };
    // 3% of 100 fees are six prepayments. A hold of half the short limit forfeits half of its lock.
    let counts = [count_round(500, true), count_round(7000, false), count_round(14_000, true), count_round(0, false)];
    assert_eq!(counts, [6, 6, 3, 0]);
}

#[test]
fn endorsed_htlcs_share_the_credit_of_the_channel_until_their_pair_is_overdrawn() {
    let mut line = Line::new(PolicyKind::Headroom);
    line.settle_payments(&[CUSTOMER, TARGET + 1], 100);
    let node = &mut line.0[0];
    let jam = Request { remaining_ticks: 400, ..build_forward(NEWCOMER) };
    assert_eq!(std::iter::from_fn(|| add_htlc(node, &jam, UNPAID).ok()).count(), 403);
    // The customer has never used this channel.
    let request = Request { incoming: Some(build_link(CUSTOMER)), ..jam };
    let mut count_round = |hold_ms, is_fulfilled| {
        let grants: Vec<_> = std::iter::from_fn(|| add_htlc(node, &request, UNPAID).ok()).collect();
        let resolution = Resolution { now_ms: 0, hold_ms, is_fulfilled, was_peer_offline: false };
        grants.iter().for_each(|grant| node.resolve(grant, &resolution));
        grants.len()
    };
    assert_eq!(
        [count_round(5, true), count_round(5, false), count_round(14_000, false), count_round(5, true)],
        [4, 4, 4, 0]
    );
}

#[test]
fn long_htlcs_beyond_half_of_the_slots_need_a_sender_with_history() {
    let jam = build_long_forward(NEWCOMER);
    let (mut node, _) = jam_target(&jam);
    let refusal = std::iter::repeat_with(|| add_htlc(&mut node, &jam, PAID)).find_map(Result::err);
    let expected = PrepaymentRefusal::LongHold { long_count: 242, limit: 242, min_prepayment_msat: PREPAYMENT_MSAT };
    assert_eq!(refusal, Some(expected));
    assert!(add_htlc(&mut node, &build_forward(NEWCOMER), PAID).is_ok());
    // 2,000 ticks are 3.6 short holds.
    for (required_msat, is_admitted) in [(1750, false), (1800, true)] {
        let terms = PrepaymentTerms { prepaid_msat: required_msat, required_msat, ..PAID };
        assert_eq!(add_htlc(&mut node, &jam, terms).is_ok(), is_admitted, "required_msat {required_msat}");
    }
    let swap = Request { is_endorsed: false, ..build_long_forward(CUSTOMER) };
    let swap_count = std::iter::from_fn(|| add_htlc(&mut node, &swap, PAID).ok()).count();
    assert!((20..=49).contains(&swap_count), "{swap_count} swaps");
}

#[test]
fn large_payment_prepays_only_beside_other_large_holds() {
    for (held_percent, is_quoted) in [(20, false), (30, true)] {
        let mut line = Line::new(PolicyKind::Headroom);
        line.settle_payments_with_amount(&[CUSTOMER, TARGET], 100, LIMIT_MSAT / 100);
        let build_large = |percent: u64| Request { amount_msat: LIMIT_MSAT / 100 * percent, ..build_request() };
        add_htlc(&mut line.0[0], &build_large(held_percent), UNPAID).unwrap();
        let result = add_htlc(&mut line.0[0], &build_large(45), PrepaymentTerms { required_msat: 100_000, ..UNPAID });
        assert_eq!(result.map(|grant| grant.bucket).ok(), (!is_quoted).then_some(Bucket::Protected), "{held_percent}%");
    }
}

#[test]
fn small_channel_takes_prepayments_only_after_a_jam() {
    let request = Request { slot_limit: 30, ..build_forward(NEWCOMER) };
    let mut node = Admission::new(AdmissionConfig::default(), Reputation::default());
    let grants = [(); 20].map(|()| add_htlc(&mut node, &request, UNPAID).unwrap());
    let resolution = Resolution { now_ms: 0, hold_ms: 5000, is_fulfilled: false, was_peer_offline: false };
    grants.iter().for_each(|grant| node.resolve(grant, &resolution));
    assert_eq!(std::iter::from_fn(|| add_htlc(&mut node, &request, UNPAID).ok()).count(), 12);
}

/// Long HTLCs prepay once for the slots above 40%, which shorter ones take for free.
#[test]
fn long_htlcs_below_the_risen_general_limit_do_not_shut_out_newcomers() {
    for free_count in [0, 194] {
        let mut line = Line::new(PolicyKind::Headroom);
        line.settle_payments(&[CUSTOMER, TARGET], 100);
        let [mut node, ..] = line.0;
        let short = Request { incoming: Some(build_link(NEWCOMER)), is_endorsed: false, ..build_request() };
        let long = Request { is_endorsed: false, ..build_long_forward(NEWCOMER) };
        (0..free_count).for_each(|_| _ = add_htlc(&mut node, &short, UNPAID).unwrap());
        while node.evaluate(&long).is_ok() && add_htlc(&mut node, &long, PAID).is_ok() {}
        while node.evaluate(&short).is_ok() && add_htlc(&mut node, &short, UNPAID).is_ok() {}

        let newcomer = Request { incoming: Some(build_link(NEWCOMER + 1)), ..short };
        let headroom = add_htlc(&mut node, &newcomer, PAID).unwrap().headroom;
        let next_node = Admission::new(AdmissionConfig::default(), Reputation::default());
        assert_eq!(next_node.evaluate(&Request { headroom, ..newcomer }).err(), None, "free_count {free_count}");
    }
}
