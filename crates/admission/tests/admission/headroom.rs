use sablewire_admission::*;

use crate::support::*;

/// The victim and the sink share every channel but the last.
const VICTIM_ROUTE: [u64; 4] = [1, TARGET, 3, 4];
const SINK_ROUTE: [u64; 4] = [1, TARGET, 3, 5];

#[test]
fn victim_passes_a_jam_from_300_sybils_behind_its_relay() {
    for (slot_limit, amount_msat) in [(483, 1000), (15, 1000), (483, LIMIT_MSAT / 100)] {
        let mut line = Line::new(PolicyKind::Headroom);
        line.settle_payments(&VICTIM_ROUTE, 20);
        let jam = Request { slot_limit, amount_msat, ..build_request() };
        (100..400).for_each(|sink| drop(line.fill_route(&[9, TARGET, 3, sink], &jam)));
        let usage = line.0[0].list_occupants()[0].usage;
        assert!(usage.htlc_count < slot_limit * 7 / 10 && usage.amount_msat < LIMIT_MSAT * 7 / 10, "{usage:?}");
        let grants = line.add_htlc(&VICTIM_ROUTE, &Request { slot_limit, ..build_request() }).unwrap();
        assert_eq!(grants[0].bucket, Bucket::Protected);
    }
}

#[test]
fn prepaid_sink_locks_and_forfeits_only_its_own_reputation() {
    let mut line = Line::new(PolicyKind::Headroom);
    line.settle_payments(&VICTIM_ROUTE, 100);
    line.settle_payments(&SINK_ROUTE, 1000);
    let jam = Request { remaining_ticks: 600, ..build_request() };
    let jam_counts = [(); 20].map(|()| {
        let jams = line.fill_route(&SINK_ROUTE, &jam);
        assert_eq!(line.add_htlc(&SINK_ROUTE, &jam).unwrap_err().rule, Rule::Collateral);
        line.settle_payments(&VICTIM_ROUTE, 1);
        jams.iter().for_each(|grants| line.resolve_htlc(grants, 15_000, false));
        jams.len()
    });
    assert!(jam_counts[0] > 300 && jam_counts[19] < 230, "{jam_counts:?}");
    assert!(line.0[2].describe_peer([5], 0).outgoing_fees_msat < 10_000);
    assert!(line.0[1].describe_peer([3], 0).outgoing_fees_msat >= 120_000);
}

#[test]
fn quiet_channels_carry_half_the_cap_for_a_newcomer() {
    for liquidity_limit_msat in [LIMIT_MSAT, LIMIT_MSAT * 6 / 10] {
        let request =
            Request { amount_msat: LIMIT_MSAT / 2, liquidity_limit_msat, remaining_ticks: 1000, ..build_request() };
        Line::new(PolicyKind::Headroom).add_htlc(&VICTIM_ROUTE, &request).unwrap();
    }
}

#[test]
fn settled_swap_costs_no_reputation_on_a_congested_channel() {
    let mut line = Line::new(PolicyKind::Headroom);
    line.settle_payments(&VICTIM_ROUTE, 100);
    let swaps =
        line.fill_route(&VICTIM_ROUTE, &Request { is_endorsed: false, remaining_ticks: 2100, ..build_request() });
    let before = line.0[2].describe_peer([4], 0);
    assert!(before.outgoing_locked_msat > 0);
    swaps.iter().for_each(|grants| line.resolve_htlc(grants, 50_000, true));
    let after = line.0[2].describe_peer([3, 4], 0);
    assert_eq!((after.incoming_penalty_msat, after.outgoing_penalty_msat, after.allowance), (0, 0, before.allowance));
}

#[test]
fn one_pair_cannot_fill_a_channel_whose_peer_ignores_the_signal() {
    let mut line = Line::new(PolicyKind::Headroom);
    line.settle_payments(&[1, TARGET], 1);
    line.settle_payments(&[9, TARGET], 1000);
    line.fill_route(&[9, TARGET], &build_request());
    assert_eq!(line.add_htlc(&[9, TARGET], &build_request()).unwrap_err().rule, Rule::PairLimit);
    line.add_htlc(&[1, TARGET], &build_request()).unwrap();
}

#[test]
fn own_payments_are_priced_by_slots_and_never_refused() {
    let Line([mut node, ..]) = Line::new(PolicyKind::Headroom);
    let request = Request { incoming: None, slot_limit: 15, amount_msat: LIMIT_MSAT, ..build_request() };
    for pending_count in 0..15 {
        let grant = node.evaluate(&request).unwrap();
        assert_eq!(grant.headroom == Headroom::UNLIMITED, pending_count < 6);
        node.occupy(&grant);
    }
}

#[test]
fn small_payment_may_empty_a_depleted_channel() {
    let request = Request { amount_msat: 1_000_000, liquidity_limit_msat: 1_000_000, ..build_request() };
    Line::new(PolicyKind::Headroom).add_htlc(&VICTIM_ROUTE, &request).unwrap();
}

#[test]
fn small_receiver_keeps_its_allowance_beside_a_prepaid_sink() {
    let mut line = Line::new(PolicyKind::Headroom);
    for (receiver, payment_count) in [(4, 3), (5, 5000), (6, 5000)] {
        line.settle_payments(&[1, TARGET, 3, receiver], payment_count);
    }
    line.fill_route(&SINK_ROUTE, &Request { remaining_ticks: 2000, ..build_request() });
    line.add_htlc(&VICTIM_ROUTE, &build_request()).unwrap();
}

#[test]
fn large_payment_passes_a_pending_swap_within_the_total_limit() {
    for (swap_percent, is_admitted) in [(15, true), (25, false)] {
        let mut line = Line::new(PolicyKind::Headroom);
        let swap = Request {
            amount_msat: LIMIT_MSAT * swap_percent / 100,
            is_endorsed: false,
            remaining_ticks: 2000,
            ..build_request()
        };
        line.add_htlc(&SINK_ROUTE, &swap).unwrap();
        let payment = Request { amount_msat: LIMIT_MSAT / 2, ..build_request() };
        assert_eq!(line.add_htlc(&VICTIM_ROUTE, &payment).is_ok(), is_admitted);
    }
}

#[test]
fn freed_general_slot_is_reused_once_without_a_price() {
    let mut line = Line::new(PolicyKind::Headroom);
    line.settle_payments(&VICTIM_ROUTE, 100);
    let request = Request { slot_limit: 30, ..build_request() };
    let pending = [(); 16].map(|()| line.add_htlc(&VICTIM_ROUTE, &request).unwrap());
    line.resolve_htlc(&pending[0], 10, true);
    let unendorsed = Request { is_endorsed: false, ..request.clone() };
    assert_eq!(line.0[0].evaluate(&unendorsed).unwrap().bucket, Bucket::Congestion);
    let buckets = [(); 2].map(|()| line.add_htlc(&VICTIM_ROUTE, &request).unwrap()[0].bucket);
    assert_eq!(buckets, [Bucket::General, Bucket::Protected]);
}

#[test]
fn idle_pair_with_history_covers_one_slot_of_a_small_channel() {
    let mut line = Line::new(PolicyKind::Headroom);
    let (victim_route, sink_route) = ([1, TARGET, 4], [9, TARGET, 5]);
    line.settle_payments(&victim_route, 30);
    line.settle_payments(&sink_route, 1000);
    let request = Request { slot_limit: 30, ..build_request() };
    line.fill_route(&sink_route, &request);
    assert_eq!(line.add_htlc(&[1, TARGET, 6], &request).unwrap_err().rule, Rule::Collateral);
    assert_eq!(line.fill_route(&victim_route, &request).len(), 1);
}
