use sablewire_admission::*;

use crate::support::*;

/// The victim and the sink share every channel but the last.
const VICTIM_ROUTE: [u64; 4] = [1, TARGET, 3, 4];
const SINK_ROUTE: [u64; 4] = [1, TARGET, 3, 5];

#[test]
fn victim_passes_a_jam_from_300_sybils_behind_its_relay() {
    for (slot_limit, amount_msat) in [(483, 1000), (15, 1000), (483, LIMIT_MSAT / 100)] {
        let mut line = Line::new(PolicyKind::Headroom);
        // Enough demand for the largest liquidity reserve.
        line.settle_payments_with_amount(&VICTIM_ROUTE, 20, LIMIT_MSAT / 1000);
        let jam = Request { slot_limit, amount_msat, ..build_request() };
        (100..400).for_each(|sink| drop(line.fill_route(&[9, TARGET, 3, sink], &jam)));
        let usage = line.0[0].describe_peer([TARGET], 0).outgoing_usage;
        assert!(usage.htlc_count < slot_limit * 9 / 10 && usage.amount_msat < LIMIT_MSAT * 9 / 10, "{usage:?}");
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
    for balance_msat in [LIMIT_MSAT, LIMIT_MSAT * 6 / 10] {
        let request = Request { amount_msat: LIMIT_MSAT / 2, balance_msat, remaining_ticks: 1000, ..build_request() };
        Line::new(PolicyKind::Headroom).add_htlc(&VICTIM_ROUTE, &request).unwrap();
    }
}

#[test]
fn settled_swap_costs_no_reputation_on_a_congested_channel() {
    let mut line = Line::new(PolicyKind::Headroom);
    line.settle_payments(&VICTIM_ROUTE, 100);
    let (request, mut swaps) = (Request { is_endorsed: false, remaining_ticks: 2100, ..build_request() }, Vec::new());
    while let Ok(grants) = line.add_htlc(&VICTIM_ROUTE, &request) {
        swaps.push(grants);
        // A pair that has stalled could not afford any collateral.
        line.settle_payments(&VICTIM_ROUTE, 1);
    }
    let before = line.0[2].describe_peer([4], 0);
    assert!(before.outgoing_locked_msat > 0);
    // Each settle earns credit, so a check after the last one would miss a lost allowance.
    for grants in &swaps {
        line.resolve_htlc(grants, 50_000, true);
        let after = line.0[2].describe_peer([3, 4], 0);
        assert_eq!(
            (after.incoming_penalty_msat, after.outgoing_penalty_msat, after.allowance),
            (0, 0, before.allowance)
        );
    }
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
        assert_eq!(grant.headroom != Headroom::UNLIMITED, pending_count >= 6);
        node.occupy(&grant);
    }
}

#[test]
fn small_payment_may_empty_a_depleted_channel() {
    let request = Request { amount_msat: 1_000_000, balance_msat: 1_000_000, ..build_request() };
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
    for (swap_percent, is_admitted) in [(15, true), (40, false)] {
        let mut line = Line::new(PolicyKind::Headroom);
        // Another customer's demand reserves a quarter of the target.
        line.settle_payments(&[1, TARGET, 3, 6], 35);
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
fn burst_to_a_newcomer_passes_unless_its_expiry_is_long_or_a_jam_was_recent() {
    let mut line = Line::new(PolicyKind::Headroom);
    let mut count_burst = |remaining_ticks, now_ms, is_fulfilled| {
        let htlcs = line.fill_route(&SINK_ROUTE, &Request { remaining_ticks, now_ms, ..build_request() });
        htlcs.iter().for_each(|grants| line.resolve_htlc(grants, 2000, is_fulfilled));
        htlcs.len()
    };
    assert!(count_burst(200, 0, false) > 400);
    assert!(count_burst(200, 0, false) < 250, "after a jam");
    assert!(count_burst(200, 25 * 30_000, false) > 400, "long after a jam");
    let slow_jam = Request { remaining_ticks: 2000, ..build_request() };
    assert!(Line::new(PolicyKind::Headroom).fill_route(&SINK_ROUTE, &slow_jam).len() < 250);
}

#[test]
fn forged_rank_is_replaced_and_other_senders_keep_theirs() {
    let mut line = Line::new(PolicyKind::Headroom);
    let (victim_route, jam_route) = ([8, 1, TARGET], [9, 1, TARGET]);
    line.settle_payments(&victim_route, 100);
    line.settle_payments(&jam_route, 100);
    // Every jam claims the best rank. Eight codes are one doubling, and a lower code is a higher rank.
    let jams = [(); 64].map(|()| line.add_htlc(&jam_route, &build_request()).unwrap());
    // 64 HTLCs, half of the reputation, and a stall of 16, which the second hop does not repeat.
    assert_eq!(jams[63][1].headroom.0[2], u8::MAX - 8 * (6 + 1 + 4));
    // Half of the reputation, and the stall of the shared pair.
    assert_eq!(line.add_htlc(&victim_route, &build_request()).unwrap()[1].headroom.0[2], u8::MAX - 8 * (1 + 4));
}

#[test]
fn stalled_pair_ranks_higher_until_its_next_fulfill() {
    let (mut line, route) = (Line::new(PolicyKind::Headroom), [1, TARGET]);
    line.settle_payments(&route, 100);
    let pending = [(); 2].map(|()| line.add_htlc(&route, &build_request()).unwrap());
    let get_rank_code =
        |line: &Line, now_ms| line.0[0].evaluate(&Request { now_ms, ..build_request() }).unwrap().headroom.0[2];
    let prompt_code = get_rank_code(&line, 0);
    assert!(get_rank_code(&line, 500) < prompt_code - 16);
    line.resolve_htlc(&pending[1], 500, true);
    assert!(get_rank_code(&line, 500) > prompt_code);
}

#[test]
fn large_payment_earns_no_more_than_a_typical_one_and_a_tiny_one_less() {
    let mut line = Line::new(PolicyKind::Headroom);
    line.settle_payments(&[1, TARGET], 100);
    for (channel_id, amount_msat, expected_msat) in [(3, 1_000_000_000, 1000), (4, 1_000_000, 1000), (5, 1000, 2)] {
        let grants = line.add_htlc(&[1, channel_id], &Request { amount_msat, ..build_request() }).unwrap();
        line.resolve_htlc(&grants, 10, true);
        assert_eq!(line.0[0].describe_peer([channel_id], 0).outgoing_fees_msat, expected_msat);
    }
}

#[test]
fn burst_takes_most_of_the_cap_only_if_the_balance_covers_the_demand() {
    for (balance_percent, is_endorsed, expected_percents) in
        [(200, false, 85..90), (200, true, 70..80), (90, false, 55..65)]
    {
        let mut line = Line::new(PolicyKind::Headroom);
        line.settle_payments(&VICTIM_ROUTE, 100);
        let balance_msat = LIMIT_MSAT * balance_percent / 100;
        let jam =
            Request { is_endorsed, balance_msat, amount_msat: balance_msat.min(LIMIT_MSAT) / 100, ..build_request() };
        let jam_count = line.fill_route(&[9, TARGET, 5], &jam).len();
        assert!(expected_percents.contains(&jam_count), "{jam_count} jams at {balance_percent}%");
    }
}

#[test]
fn slow_unendorsed_htlcs_stall_only_unendorsed_ones() {
    for (is_slow_endorsed, slow_count, is_next_endorsed, expected_stall) in
        [(true, 1, true, 16u32), (true, 7, false, 16), (false, 7, false, 16), (false, 7, true, 1)]
    {
        let (mut line, route) = (Line::new(PolicyKind::Headroom), [1, TARGET]);
        line.settle_payments(&route, 100);
        for _ in 0..slow_count {
            line.add_htlc(&route, &Request { is_endorsed: is_slow_endorsed, ..build_request() }).unwrap();
        }
        let next = Request { is_endorsed: is_next_endorsed, now_ms: 5000, ..build_request() };
        let rank_code = line.0[0].evaluate(&next).unwrap().headroom.0[2];
        assert_eq!(1 << ((u8::MAX - rank_code) / 8), (slow_count + 1) * expected_stall, "{slow_count} slow HTLCs");
    }
}

#[test]
fn new_receivers_cannot_fill_a_channel_whose_routine_load_reaches_its_limit() {
    for (is_sender_new, max_jam_count) in [(true, 21), (false, 27)] {
        let mut line = Line::new(PolicyKind::Headroom);
        // Holds of 40 ms, for a usual load of 18 slots.
        for _ in 0..2000 {
            let grants = line.add_htlc(&VICTIM_ROUTE, &build_request()).unwrap();
            line.resolve_htlc_at(&grants, 40, 40, true);
        }
        let request = Request { slot_limit: 30, now_ms: 40, ..build_request() };
        let mut jam_count = 0;
        for sink in 100..200 {
            jam_count += line.fill_route(&[if is_sender_new { 100 + sink } else { 1 }, TARGET, sink], &request).len();
        }
        assert!((12..=max_jam_count).contains(&jam_count), "{jam_count} jams");
        line.add_htlc(&VICTIM_ROUTE, &request).unwrap();
    }
}
