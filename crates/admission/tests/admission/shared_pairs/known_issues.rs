//! Expected failures for the README's known issues. Only the last assertion of each test names its issue.

use super::*;

#[test]
#[should_panic(expected = "K140:")]
fn stalled_forwarders_admit_a_customers_htlc_with_a_high_price() {
    let (mut network, request) = (Network::new(4), forge_request(3, -6));
    let route = network.fund_holders();
    let control = network.add_htlc(network.get_customer_route(), &request).unwrap();
    network.resolve_htlc(&control, 0, true);
    network.stall_route(route);
    network.now_ms += 1000;
    assert_eq!(network.add_htlc(network.get_customer_route(), &request).err(), None, "K140: the customer is refused");
}

#[test]
#[should_panic(expected = "K141:")]
fn forged_prices_to_new_receivers_leave_collateral_for_a_customers_high_price() {
    let (mut network, request) = (Network::new(4), forge_request(3, -6));
    let route = Route { sender_id: 100, receiver_id: 200, ..network.get_customer_route() };
    network.settle_payments(Route { last_index: 0, ..route }, 100);
    network.settle_payments(route, 1);
    let control = network.add_htlc(network.get_customer_route(), &request).unwrap();
    network.resolve_htlc(&control, 0, true);
    let mut receiver_id = 300;
    for forged_request in (-24..-7).rev().map(|collateral_exponent| forge_request(0, collateral_exponent)) {
        while receiver_id < 600 && network.add_htlc(Route { receiver_id, ..route }, &forged_request).is_ok() {
            receiver_id += 1;
        }
    }
    // This ends the stalls.
    network.settle_payments(network.get_customer_route(), 1);
    assert_eq!(network.add_htlc(network.get_customer_route(), &request).err(), None, "K141: the customer is refused");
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
