//! A backlog on a pair of honest forwarders, and the small customers behind it.

use super::*;

/// Returns whether a receiver with two payments is paid, after strangers have left 200 HTLCs on its forwarders' pair.
fn pay_behind_backlog(fulfilled_amount_msat: u64) -> bool {
    let mut network = Network::new(4);
    let route = network.get_customer_route();
    let small_route = Route { receiver_id: 300, ..route };
    network.settle_payments(small_route, 2);
    (0..200).for_each(|_| drop(network.add_htlc(Route { receiver_id: 301, ..route }, &build_request()).unwrap()));
    network.jam_channel(0, 460);
    // This ends the stalls.
    let htlc = network.add_htlc(route, &Request { amount_msat: fulfilled_amount_msat, ..build_request() }).unwrap();
    network.resolve_htlc(&htlc, 0, true);
    network.settle_payment(small_route).is_ok()
}

#[test]
fn backlog_raises_the_passed_allowance_price_only_on_a_pair_without_customers() {
    assert_eq!([1000, build_request().amount_msat].map(pay_behind_backlog), [false, true]);
}
