//! The size of the liquidity reserve, with the in-flight cap and the ticks of `sablewire init`.

use sablewire_admission::*;

use crate::support::*;

const INIT_CAP_MSAT: u64 = 1 << 50;
const PAYMENT_MSAT: u64 = LIMIT_MSAT / 2000;
const CUSTOMER_ROUTE: [u64; 3] = [1, TARGET, 3];
const STRANGER_ROUTE: [u64; 3] = [9, TARGET, 5];

fn build_init_request(now_ms: u64, amount_msat: u64) -> Request {
    Request { now_ms, amount_msat, tick_ms: 1000, max_in_flight_msat: INIT_CAP_MSAT, ..build_request() }
}

/// Returns a line on which a customer has paid 50 times, and the time of the last fulfill.
fn create_line_with_customer(interval_ms: u64, hold_ms: u64) -> (Line, u64) {
    create_line_with_payments(50, interval_ms, hold_ms)
}

fn create_line_with_payments(payment_count: u64, interval_ms: u64, hold_ms: u64) -> (Line, u64) {
    let mut line = Line::new(PolicyKind::Headroom);
    for now_ms in (1..=payment_count).map(|index| index * interval_ms) {
        let request = Request { is_endorsed: hold_ms < 1000, ..build_init_request(now_ms, PAYMENT_MSAT) };
        let grants = line.add_htlc(&CUSTOMER_ROUTE, &request).unwrap();
        line.resolve_htlc_at(&grants, now_ms + hold_ms, hold_ms, true);
    }
    (line, payment_count * interval_ms + hold_ms)
}

/// Sends HTLCs for 800 ticks in descending amounts, and returns the liquidity that stays free.
fn jam_liquidity(line: &mut Line, route: &[u64], now_ms: u64) -> u64 {
    for permille in (1..=1000).rev() {
        let jam = Request { remaining_ticks: 800, ..build_init_request(now_ms, LIMIT_MSAT / 1000 * permille) };
        line.fill_route(route, &jam);
    }
    LIMIT_MSAT - line.0[0].describe_peer([TARGET], now_ms).outgoing_usage.amount_msat
}

/// Returns the part of the target's balance that one HTLC cannot take without a price.
fn find_reserve_permille(line: &Line, now_ms: u64, remaining_ticks: u64) -> usize {
    let is_priced = |permille: &u64| {
        let request = Request { remaining_ticks, ..build_init_request(now_ms, LIMIT_MSAT / 1000 * permille) };
        !line.0[0].evaluate(&request).is_ok_and(|grant| grant.bucket == Bucket::General)
    };
    (1..=1000).filter(is_priced).count()
}

#[test]
fn customer_keeps_paying_while_a_stranger_holds_large_htlcs() {
    for (interval_ms, hold_ms) in [(100, 10), (16_000, 10), (200_000, 10), (16_000, 60_000)] {
        let (mut line, start_ms) = create_line_with_customer(interval_ms, hold_ms);
        let free_msat = jam_liquidity(&mut line, &STRANGER_ROUTE, start_ms);
        let payment_count = (800_000 / interval_ms).min(200);
        assert!(free_msat >= payment_count * PAYMENT_MSAT, "interval_ms {interval_ms}: free_msat is {free_msat}");
        for index in 0..payment_count {
            let request = Request {
                balance_msat: LIMIT_MSAT - index * PAYMENT_MSAT,
                is_endorsed: hold_ms < 1000,
                ..build_init_request(start_ms + index * interval_ms, PAYMENT_MSAT)
            };
            let grants = line
                .add_htlc(&CUSTOMER_ROUTE, &request)
                .unwrap_or_else(|refusal| panic!("interval_ms {interval_ms}, payment {index}: {refusal}"));
            line.resolve_htlc_at(&grants, request.now_ms + hold_ms, hold_ms, true);
        }
    }
}

#[test]
fn endorsed_htlc_cannot_take_the_whole_reserve_when_the_peer_ignores_prices() {
    let (mut line, now_ms) = create_line_with_customer(100, 10);
    line.settle_payments(&STRANGER_ROUTE[..2], 10);
    let refusal = line.add_htlc(&STRANGER_ROUTE[..2], &build_init_request(now_ms, LIMIT_MSAT)).unwrap_err();
    assert_eq!(refusal.rule, Rule::AmountLimit);
    line.add_htlc(&STRANGER_ROUTE[..2], &build_init_request(now_ms, refusal.limit)).unwrap();
    let free_msat = jam_liquidity(&mut line, &STRANGER_ROUTE[..2], now_ms);
    assert!(line.0[0].get_bucket_usage(TARGET).protected.htlc_count > 0);
    assert!(free_msat >= 100 * PAYMENT_MSAT, "free_msat is {free_msat}");
    line.add_htlc(&CUSTOMER_ROUTE[..2], &build_init_request(now_ms, PAYMENT_MSAT)).unwrap();
}

#[test]
fn idle_channel_takes_its_whole_balance_without_a_price() {
    for max_in_flight_msat in [LIMIT_MSAT, INIT_CAP_MSAT] {
        for (is_endorsed, remaining_ticks) in [(true, 200), (false, 2000)] {
            let request =
                Request { max_in_flight_msat, is_endorsed, remaining_ticks, ..build_init_request(0, LIMIT_MSAT) };
            let grants = Line::new(PolicyKind::Headroom).add_htlc(&STRANGER_ROUTE, &request).unwrap();
            assert_eq!(grants[1].headroom.0[..2], Headroom::UNLIMITED.0[..2]);
        }
    }
}

#[test]
fn reserve_follows_the_rate_and_the_expiry_and_decays() {
    // A payment is 0.5 permille of the balance. The reserve is 20 payments, plus twice those until the expiry.
    for (interval_ms, remaining_ticks, idle_ms, expected_permille) in [
        (10_000, 500, 0, 60..64),
        (10_000, 2000, 0, 210..220),
        (100_000, 500, 0, 14..18),
        (100, 500, 0, 449..451),
        (100, 500, 7 * 86_400_000, 0..2),
    ] {
        let (line, now_ms) = create_line_with_customer(interval_ms, 10);
        let permille = find_reserve_permille(&line, now_ms + idle_ms, remaining_ticks);
        assert!(expected_permille.contains(&permille), "{permille} permille, expected {expected_permille:?}");
    }
}

#[test]
fn own_payments_count_as_demand() {
    let mut line = Line::new(PolicyKind::Headroom);
    for _ in 0..50 {
        let grant = line.0[0].evaluate(&Request { incoming: None, ..build_init_request(0, PAYMENT_MSAT) }).unwrap();
        line.0[0].occupy(&grant);
        line.resolve_htlc(&[grant], 10, true);
    }
    assert!(jam_liquidity(&mut line, &STRANGER_ROUTE, 1000) >= 50 * PAYMENT_MSAT);
}

#[test]
fn one_large_payment_neither_creates_nor_removes_a_large_reserve() {
    for (mut line, remaining_ticks, expected_permille) in
        [(Line::new(PolicyKind::Headroom), 800, 0..70), (create_line_with_customer(100, 10).0, 500, 449..451)]
    {
        let grants = line.add_htlc(&STRANGER_ROUTE, &build_init_request(5000, LIMIT_MSAT * 2 / 5)).unwrap();
        line.resolve_htlc_at(&grants, 5010, 10, true);
        let permille = find_reserve_permille(&line, 6000, remaining_ticks);
        assert!(expected_permille.contains(&permille), "{permille} permille, expected {expected_permille:?}");
    }
}

#[test]
fn large_htlc_occupies_the_reserve_only_with_its_excess() {
    let (mut line, now_ms) = create_line_with_customer(100, 10);
    let grants = line.add_htlc(&STRANGER_ROUTE, &build_init_request(now_ms, LIMIT_MSAT / 100 * 56)).unwrap();
    assert_eq!(grants[0].bucket, Bucket::Congestion);
    line.add_htlc(&[8, TARGET, 6], &build_init_request(now_ms, PAYMENT_MSAT)).unwrap();
    // Only the first grant has an excess, so this covers both encodings.
    assert_eq!(borsh::from_slice::<Vec<Grant>>(&borsh::to_vec(&grants).unwrap()).unwrap(), grants);
}

#[test]
fn reputation_of_version_0_1_0_decodes_with_a_reserve() {
    // The first node of `create_line_with_customer(100, 10)`, as that version encodes it.
    let reputation: Reputation = borsh::from_slice(include_bytes!("reputation-0.1.0.bin")).unwrap();
    assert_eq!(borsh::from_slice::<Reputation>(&borsh::to_vec(&reputation).unwrap()).unwrap(), reputation);
    let (mut line, now_ms) = create_line_with_customer(100, 10);
    let describe_state =
        |line: &Line| (line.0[0].describe_peer([1, TARGET], now_ms), find_reserve_permille(line, now_ms, 800));
    let expected = describe_state(&line);
    line.0[0] = Admission::new(AdmissionConfig::default(), reputation);
    assert_eq!(describe_state(&line), expected);
}

#[test]
fn grant_without_an_excess_has_the_encoding_of_version_0_1_0() {
    let signals = (true, Headroom::UNLIMITED, Bucket::General);
    let htlc = (Some(1u64), TARGET, 1_000_000u64, 1000f32, 25u32, LIMIT_MSAT as f32, 0u64);
    let (rank_classes, burst_share, charge_tag) = ([0u8; 2], 0f32, 0u8);
    let bytes = borsh::to_vec(&(signals, htlc, rank_classes, burst_share, charge_tag)).unwrap();
    let grant = Line::new(PolicyKind::None).0[0].evaluate(&build_request()).unwrap();
    assert_eq!(borsh::from_slice::<Grant>(&bytes).unwrap(), grant);
    assert_eq!(borsh::to_vec(&grant).unwrap(), bytes);
}

#[test]
fn long_hold_is_refused_only_if_the_net_outflow_needs_its_amount() {
    // With an interval of 625 ms, the customer pays 80% of the balance in 1,000 ticks.
    for (case_name, interval_ms, return_count, remaining_ticks, percent, expected_rule) in [
        ("draining channel", 100, 0, 1000, 11, Some(Rule::HoldLimit)),
        ("minimum share", 100, 0, 1000, 10, None),
        ("default expiry", 100, 0, 500, 50, None),
        ("balanced channel", 100, 100, 1000, 50, None),
        ("low rate", 10_000, 0, 1000, 50, None),
        ("within the unused balance", 625, 0, 1000, 17, None),
        ("above the unused balance", 625, 0, 1000, 21, Some(Rule::HoldLimit)),
    ] {
        let (mut line, now_ms) = create_line_with_payments(100, interval_ms, 10);
        for _ in 0..return_count {
            let grants = line.add_htlc(&[TARGET, 1], &build_init_request(now_ms, PAYMENT_MSAT)).unwrap();
            line.resolve_htlc_at(&grants, now_ms, 0, true);
        }
        let request = Request { remaining_ticks, ..build_init_request(now_ms, LIMIT_MSAT / 100 * percent) };
        let rule = line.add_htlc(&STRANGER_ROUTE, &request).err().map(|refusal| refusal.rule);
        assert_eq!(rule, expected_rule, "{case_name}");
    }
}

#[test]
fn small_long_holds_stop_near_the_hold_limit_and_a_long_route_still_works() {
    let (mut line, now_ms) = create_line_with_payments(100, 100, 10);
    let free_msat = jam_liquidity(&mut line, &STRANGER_ROUTE, now_ms);
    assert!(free_msat >= LIMIT_MSAT / 100 * 85, "free_msat is {free_msat}");
    line.add_htlc(&CUSTOMER_ROUTE, &Request { remaining_ticks: 800, ..build_init_request(now_ms, 10 * PAYMENT_MSAT) })
        .unwrap();
}
