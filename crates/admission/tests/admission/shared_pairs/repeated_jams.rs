//! Payments that settle, but are too small or too slow to earn what they take.

use super::*;

#[test]
fn tiny_receipts_do_not_raise_the_collateral_of_forwards() {
    let (mut network, request) = (Network::new(2), forge_request(3, -1));
    let control = network.add_htlc(network.get_customer_route(), &request).unwrap();
    network.resolve_htlc(&control, 0, false);
    let receipt = Receipt { now_ms: network.now_ms, tick_ms: 1000, channel_id: 0, amount_msat: 1000 };
    (0..10 * CUSTOMER_PAYMENT_COUNT).for_each(|_| network.forwarders[0].record_receipt(&receipt));
    assert_eq!(network.add_htlc(network.get_customer_route(), &request).err(), None);
}

/// Returns how many priced HTLCs a prepaid receiver holds at first, and the most after 5 s, if it holds each for `HOLD_MS`.
fn count_renewed_htlcs(is_fulfilled: bool) -> [usize; 2] {
    const HOLD_MS: u64 = 950;
    let (mut network, request) = (Network::new(2), Request { amount_msat: 10_000, ..forge_request(3, -8) });
    let route = Route { receiver_id: 200, ..network.get_customer_route() };
    network.settle_payments(route, 20);
    let mut pending_htlcs = std::collections::VecDeque::<(u64, Htlc)>::new();
    let mut peak_counts = [0; 2];
    for now_ms in (1000..21_000).step_by(25) {
        network.now_ms = now_ms;
        while pending_htlcs.front().is_some_and(|(added_at_ms, _)| added_at_ms + HOLD_MS <= now_ms) {
            let (_, htlc) = pending_htlcs.pop_front().unwrap();
            network.resolve_htlc(&htlc, HOLD_MS, is_fulfilled);
        }
        pending_htlcs.extend(network.add_htlc(route, &request).map(|htlc| (now_ms, htlc)));
        let peak_count = &mut peak_counts[usize::from(now_ms > 6000)];
        *peak_count = pending_htlcs.len().max(*peak_count);
    }
    peak_counts
}

#[test]
fn receiver_that_fulfills_slowly_holds_no_more_than_twice_as_much_as_one_that_fails() {
    let [[first_failing, later_failing], [first_fulfilling, later_fulfilling]] = [false, true].map(count_renewed_htlcs);
    assert!(first_failing > 0 && first_fulfilling > 0, "{first_failing} and {first_fulfilling} HTLCs at first");
    assert!(later_fulfilling <= 2 * later_failing, "{later_fulfilling} HTLCs against {later_failing}");
}
