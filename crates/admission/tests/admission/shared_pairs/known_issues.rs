//! Expected failures for the bugs of docs/known-issues.md. Only the last assertion of each test names its issue.

use super::*;

#[test]
#[should_panic(expected = "K140:")]
fn stalled_forwarders_admit_a_customers_htlc_with_a_high_price() {
    let (mut network, request) = (Network::new(4), forge_request(3, -5));
    let route = network.fund_holders();
    let control = network.add_htlc(network.get_customer_route(), &request).unwrap();
    network.resolve_htlc(&control, 0, true);
    network.stall_route(route);
    network.now_ms += 1000;
    assert_eq!(network.add_htlc(network.get_customer_route(), &request).err(), None, "K140: the customer is refused");
}

#[test]
#[should_panic(expected = "K142:")]
fn slow_failure_of_a_forged_price_leaves_an_honest_peer_the_allowance_of_a_newcomer() {
    let mut network = Network::new(4);
    let route = Route { sender_id: 100, receiver_id: 200, ..network.get_customer_route() };
    network.settle_payments(route, 1);
    let get_allowance = |network: &Network| network.forwarders[1].describe_peer([2], network.now_ms).allowance;
    assert!(get_allowance(&network) > 1.0);
    for receiver_id in 200..204 {
        if let Ok(htlc) = network.add_htlc(Route { receiver_id, ..route }, &forge_request(0, -25)) {
            network.resolve_htlc(&htlc, FULL_HOLD_MS, false);
        }
    }
    let allowance = get_allowance(&network);
    assert!(allowance >= 1.0, "K142: allowance {allowance}");
}

#[test]
#[should_panic(expected = "K267:")]
fn large_holds_do_not_remove_the_endorsement_of_a_large_fee() {
    let mut network = Network::new(3);
    let is_endorsement_kept = |network: &mut Network| {
        // The forwarder has paid 200 fees of 1,000 msat.
        let request = Request { base_fee_msat: 4000, ..build_request() };
        let htlc = network.add_htlc(network.get_customer_route(), &request).unwrap();
        network.resolve_htlc(&htlc, 0, false);
        htlc.iter().all(|(_, grant)| grant.is_endorsed)
    };
    assert!(is_endorsement_kept(&mut network));
    let route = Route { sender_id: 1, first_index: 1, last_index: 1, receiver_id: 200 };
    for exponent in (0..20).rev() {
        network.add_htlc(route, &Request { base_fee_msat: 1 << exponent, ..build_request() }).unwrap();
    }
    assert!(is_endorsement_kept(&mut network), "K267: the endorsement is removed");
}

#[test]
#[should_panic(expected = "K303:")]
fn prepaid_receiver_cannot_repeat_a_jam_of_large_unendorsed_htlcs() {
    let mut network = Network::new(3);
    let route = Route { sender_id: 100, receiver_id: 200, ..network.get_customer_route() };
    network.settle_payments(route, CUSTOMER_PAYMENT_COUNT);
    let request = Request { is_endorsed: false, amount_msat: LIMIT_MSAT / 10, ..build_request() };
    let reserve_counts = [(); 5].map(|()| {
        let htlcs: Vec<_> = std::iter::from_fn(|| network.add_htlc(route, &request).ok()).collect();
        htlcs.iter().for_each(|htlc| network.resolve_htlc(htlc, FULL_HOLD_MS, false));
        htlcs.iter().filter(|htlc| htlc[0].1.bucket != Bucket::General).count()
    });
    assert_ne!(reserve_counts[0], 0);
    assert!(reserve_counts[4] < reserve_counts[0], "K303: each jam has {reserve_counts:?} HTLCs in the reserve");
}

#[test]
#[should_panic(expected = "K304:")]
fn stall_does_not_multiply_what_a_forged_price_forfeits() {
    let mut network = Network::new(3);
    let route = Route { sender_id: 100, ..network.get_customer_route() };
    network.settle_payments(route, 1);
    network.add_htlc(route, &build_request()).unwrap();
    network.now_ms += 1000;
    if let Ok(htlc) = network.add_htlc(route, &forge_request(3, -5)) {
        network.resolve_htlc(&htlc, FULL_HOLD_MS, false);
    }
    let penalty_msat = network.forwarders[1].describe_peer([2], network.now_ms).outgoing_penalty_msat;
    assert!(penalty_msat <= 2 * PAYMENT_REPUTATION_MSAT, "K304: penalty_msat {penalty_msat}");
}

#[test]
#[should_panic(expected = "K141:")]
fn attacker_that_has_prepaid_on_other_routes_leaves_collateral_for_a_customer() {
    assert_customer_passes_forged_prices(465);
}

#[test]
fn customer_passes_forged_prices_beside_a_smaller_jam() {
    assert_customer_passes_forged_prices(445);
}

fn assert_customer_passes_forged_prices(slot_count: u32) {
    let mut network = Network::new(4);
    let route = Route { sender_id: 100, receiver_id: 200, ..network.get_customer_route() };
    let [first_route, last_route] =
        [Route { last_index: 1, receiver_id: 50, ..route }, Route { sender_id: 101, first_index: 1, ..route }];
    network.settle_payments(Route { sender_id: 7, ..first_route }, 2000);
    network.settle_payments(Route { receiver_id: 300, ..last_route }, 2000);
    network.settle_payments(last_route, 1500);
    network.settle_payments(Route { receiver_id: 51, ..first_route }, 1500);
    network.jam_channel(0, slot_count);
    for code in (50..100).step_by(2) {
        _ = network.add_htlc(route, &Request { headroom: Headroom([24, code, u8::MAX, u8::MAX]), ..build_request() });
        _ = network.settle_payment(route);
    }
    (400..440).for_each(|receiver_id| drop(network.add_htlc(Route { receiver_id, ..route }, &build_request())));
    assert_eq!(network.settle_payment(network.get_customer_route()), Ok(()), "K141: the customer is refused");
}
