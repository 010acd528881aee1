//! Attacks on the accounts of honest forwarders that a customer shares with the attacker.

mod known_issues;
mod repeated_jams;
mod shared_backlogs;

use sablewire_admission::*;

use crate::support::{LIMIT_MSAT, build_link, build_request};

const CUSTOMER_PAYMENT_COUNT: usize = 200;
const PAYMENT_INTERVALS_MS: [u64; 3] = [100, 1000, 10_000];
const PAYMENT_REPUTATION_MSAT: i64 = 1000;
/// A failure after this time forfeits the whole collateral.
const FULL_HOLD_MS: u64 = 300_000;

/// Forwarder `i` lies between the channels `i` and `i + 1` of the customer's route.
struct Network {
    forwarders: Vec<Admission>,
    now_ms: u64,
}

/// A route that enters at the forwarder `first_index` and leaves at the forwarder `last_index`.
#[derive(Clone, Copy)]
struct Route {
    sender_id: u64,
    first_index: usize,
    last_index: usize,
    receiver_id: u64,
}

/// The grants of an HTLC, by forwarder index.
type Htlc = Vec<(usize, Grant)>;

impl Network {
    fn new(hop_count: usize) -> Self {
        let build_forwarder = |_| Admission::new(AdmissionConfig::default(), Reputation::default());
        let mut network = Self { forwarders: (1..hop_count).map(build_forwarder).collect(), now_ms: 0 };
        network.settle_payments(network.get_customer_route(), CUSTOMER_PAYMENT_COUNT);
        network
    }

    fn get_customer_route(&self) -> Route {
        let forwarder_count = self.forwarders.len();
        Route { sender_id: 0, first_index: 0, last_index: forwarder_count - 1, receiver_id: forwarder_count as u64 }
    }

    fn add_htlc(&mut self, route: Route, template: &Request) -> Result<Htlc, Refusal> {
        self.add_looped_htlc(route, template, None)
    }

    /// Both links of the forwarder `loop_index` have the same peer, so it removes the endorsement.
    fn add_looped_htlc(
        &mut self,
        route: Route,
        template: &Request,
        loop_index: Option<usize>,
    ) -> Result<Htlc, Refusal> {
        self.now_ms += 1;
        let (mut request, mut htlc) = (Request { now_ms: self.now_ms, tick_ms: 1000, ..template.clone() }, Htlc::new());
        for index in route.first_index..=route.last_index {
            let incoming_id = if index == route.first_index { route.sender_id } else { index as u64 };
            let outgoing_id = if index == route.last_index { route.receiver_id } else { index as u64 + 1 };
            (request.incoming, request.outgoing) = (Some(build_link(incoming_id)), build_link(outgoing_id));
            if loop_index == Some(index) {
                request.outgoing.peer = build_link(incoming_id).peer;
            }
            let grant = self.forwarders[index].evaluate(&request)?;
            (request.is_endorsed, request.headroom) = (grant.is_endorsed, grant.headroom);
            htlc.push((index, grant));
        }
        htlc.iter().for_each(|(index, grant)| self.forwarders[*index].occupy(grant));
        Ok(htlc)
    }

    fn resolve_htlc(&mut self, htlc: &Htlc, hold_ms: u64, is_fulfilled: bool) {
        let now_ms = self.now_ms;
        for (index, grant) in htlc {
            let forwarder = &mut self.forwarders[*index];
            forwarder.resolve(grant, &Resolution { now_ms, hold_ms, is_fulfilled, was_peer_offline: false });
            if is_fulfilled {
                let settlement = Settlement { now_ms, delay_ms: 0, is_paid: true, was_peer_offline: false };
                forwarder.record_settlement(grant, &settlement);
            }
        }
    }

    fn settle_payment(&mut self, route: Route) -> Result<(), Refusal> {
        self.add_htlc(route, &build_request()).map(|htlc| self.resolve_htlc(&htlc, 0, true))
    }

    fn settle_payments(&mut self, route: Route, payment_count: usize) {
        (0..payment_count).for_each(|_| self.settle_payment(route).unwrap());
    }

    /// Holds `slot_count` slots of the outgoing channel of the forwarder `index`, with receivers that have full credit.
    fn jam_channel(&mut self, index: usize, slot_count: u32) {
        let count_slots = |network: &Self| {
            network.forwarders[index].describe_peer([index as u64 + 1], network.now_ms).outgoing_usage.htlc_count
        };
        let routes = (1000..1040).map(|sender_id| Route {
            sender_id,
            first_index: index,
            last_index: index + 1,
            receiver_id: 1000 + sender_id,
        });
        for route in routes.clone() {
            self.settle_payments(route, 1);
            self.settle_payments(Route { first_index: index + 1, ..route }, 8);
        }
        for route in routes {
            while count_slots(self) < slot_count && self.add_htlc(route, &build_request()).is_ok() {}
            if count_slots(self) >= slot_count {
                return;
            }
        }
        panic!("the jam holds {} of {slot_count} slots", count_slots(self));
    }

    fn assert_customer_settles(&mut self, interval_ms: u64, label: &str) {
        for _ in 0..10 {
            self.now_ms += interval_ms;
            let result = self.settle_payment(self.get_customer_route());
            assert_eq!(result, Ok(()), "{} forwarders, interval_ms {interval_ms}, {label}", self.forwarders.len());
        }
    }

    /// Holds 12 HTLCs over the customer's forwarders, or as many as they admit.
    fn stall_route(&mut self, route: Route) {
        let add_htlc = |offset: u64| {
            self.add_htlc(Route { receiver_id: route.receiver_id + offset % 4, ..route }, &build_request())
        };
        assert_ne!((0..12).map(add_htlc).filter(Result::is_ok).count(), 0);
    }

    /// Returns a route over the customer's forwarders whose receiver, and the next three, have full credit.
    fn fund_holders(&mut self) -> Route {
        let route = Route { sender_id: 100, receiver_id: 200, ..self.get_customer_route() };
        (200..204).for_each(|receiver_id| self.settle_payments(Route { receiver_id, ..route }, 9));
        route
    }
}

/// Returns a request with the prices `2^allowance_exponent` and `2^collateral_exponent`.
fn forge_request(allowance_exponent: i32, collateral_exponent: i32) -> Request {
    let [allowance, collateral] = [allowance_exponent, collateral_exponent].map(|exponent| (48 - 8 * exponent) as u8);
    Request { headroom: Headroom([allowance, collateral, u8::MAX, u8::MAX]), ..build_request() }
}

#[test]
fn customer_passes_stalled_forwarders_after_a_jam() {
    for hop_count in 3..=6 {
        for interval_ms in PAYMENT_INTERVALS_MS {
            for slot_count in [410, 425, 445] {
                let mut network = Network::new(hop_count);
                let route = network.fund_holders();
                network.jam_channel(0, slot_count);
                network.stall_route(route);
                network.assert_customer_settles(interval_ms, &format!("slot_count {slot_count}"));
            }
        }
    }
}

#[test]
fn customer_passes_stalled_forwarders_with_a_small_share_of_the_jammed_channel() {
    for hop_count in 3..=6 {
        let mut network = Network::new(hop_count);
        let route = network.fund_holders();
        let other_route = Route { sender_id: 0, first_index: 0, last_index: 1, receiver_id: 50 };
        network.settle_payments(other_route, 50 * CUSTOMER_PAYMENT_COUNT);
        network.jam_channel(0, 425);
        network.stall_route(route);
        network.assert_customer_settles(1000, "a share of 2%");
    }
}

#[test]
fn customer_passes_stalled_forwarders_on_both_sides_of_a_jam() {
    for jammed_index in 1..=3 {
        for interval_ms in PAYMENT_INTERVALS_MS {
            let mut network = Network::new(6);
            let route = network.fund_holders();
            network.jam_channel(jammed_index, 445);
            network.stall_route(route);
            network.assert_customer_settles(interval_ms, &format!("jammed_index {jammed_index}"));
        }
    }
}

#[test]
fn forged_prices_lock_no_more_than_the_attacker_has_staked() {
    for hop_count in 3..=6 {
        for interval_ms in PAYMENT_INTERVALS_MS {
            let mut network = Network::new(hop_count);
            let route = Route { sender_id: 100, receiver_id: 200, ..network.get_customer_route() };
            network.settle_payments(route, 20);
            for exponent in (-12..=2).rev().flat_map(|exponent| [exponent; 2]) {
                _ = network.add_htlc(route, &Request { is_endorsed: false, ..forge_request(exponent, -25) });
            }
            for exponent in (-20..0).rev().flat_map(|exponent| [exponent; 3]) {
                _ = network.add_htlc(Route { receiver_id: 201, ..route }, &forge_request(-11, exponent));
            }
            for (channel_id, forwarder) in (1..).zip(&network.forwarders) {
                // 20 payments, and the allowances 4 and 1.
                let locked_msat = forwarder.describe_peer([channel_id], network.now_ms).outgoing_locked_msat;
                assert!(locked_msat <= 25 * PAYMENT_REPUTATION_MSAT, "{hop_count} hops, locked_msat {locked_msat}");
            }
            network.jam_channel(0, 430);
            network.assert_customer_settles(interval_ms, "forged prices");
        }
    }
}

#[test]
fn forged_prices_forfeit_no_more_than_the_attacker_has_staked() {
    for hop_count in 3..=6 {
        for first_index in 0..hop_count - 2 {
            for (allowance_exponent, collateral_exponent) in
                [-7, -3, 0, 3].into_iter().flat_map(|allowance| (-16..0).map(move |collateral| (allowance, collateral)))
            {
                let mut network = Network::new(hop_count);
                let route = Route { sender_id: 100, first_index, receiver_id: 200, ..network.get_customer_route() };
                network.settle_payments(route, 1);
                // These use up the allowances, and stay pending.
                for receiver_id in 201..206 {
                    _ = network.add_htlc(
                        Route { receiver_id, ..route },
                        &Request { is_endorsed: false, ..forge_request(0, -25) },
                    );
                }
                if let Ok(htlc) = network.add_htlc(route, &forge_request(allowance_exponent, collateral_exponent)) {
                    network.resolve_htlc(&htlc, FULL_HOLD_MS, false);
                }
                for (channel_id, forwarder) in (1..).zip(&network.forwarders) {
                    let penalty_msat = forwarder.describe_peer([channel_id], network.now_ms).outgoing_penalty_msat;
                    assert!(penalty_msat <= PAYMENT_REPUTATION_MSAT, "{hop_count} hops, penalty_msat {penalty_msat}");
                }
            }
        }
    }
}

#[test]
fn customer_passes_forged_prices_to_300_new_receivers() {
    for hop_count in 4..=6 {
        let mut network = Network::new(hop_count);
        let route =
            Route { sender_id: 100, first_index: hop_count - 4, receiver_id: 200, ..network.get_customer_route() };
        network.settle_payments(Route { last_index: route.first_index, ..route }, 100);
        network.settle_payments(route, 1);
        let mut receiver_id = 300;
        for request in [0, -4]
            .into_iter()
            .flat_map(|allowance| (-24..-7).rev().map(move |collateral| forge_request(allowance, collateral)))
        {
            while receiver_id < 600 && network.add_htlc(Route { receiver_id, ..route }, &request).is_ok() {
                receiver_id += 1;
            }
        }
        let result = network.add_htlc(network.get_customer_route(), &forge_request(0, -10));
        assert_eq!(result.err(), None, "{hop_count} hops");
    }
}

#[test]
fn outage_of_a_distant_receiver_costs_no_standing() {
    for is_fulfilled in [false, true] {
        let mut network = Network::new(4);
        let request = Request { fee_rate_ppm: 100_000, ..build_request() };
        let htlc = network.add_htlc(network.get_customer_route(), &request).unwrap();
        assert!(htlc.iter().all(|(_, grant)| grant.is_endorsed));
        network.resolve_htlc(&htlc, 60_000, is_fulfilled);
        for (channel_id, forwarder) in (0..).zip(&network.forwarders) {
            assert_eq!(forwarder.describe_peer([channel_id], network.now_ms).incoming_penalty_msat, 0);
        }
    }
}

#[test]
fn settles_that_a_sender_withholds_cost_no_forwarder_its_standing() {
    let mut network = Network::new(3);
    let route = Route { sender_id: 100, receiver_id: 200, ..network.get_customer_route() };
    for _ in 0..5 * CUSTOMER_PAYMENT_COUNT {
        for (index, grant) in network.add_htlc(route, &build_request()).unwrap() {
            let (forwarder, now_ms) = (&mut network.forwarders[index], network.now_ms);
            forwarder.resolve(&grant, &Resolution { now_ms, hold_ms: 0, is_fulfilled: true, was_peer_offline: false });
            let settlement = Settlement { now_ms, delay_ms: 60_000, is_paid: false, was_peer_offline: index == 0 };
            forwarder.record_settlement(&grant, &settlement);
        }
    }
    assert!(network.forwarders[1].describe_peer([1], network.now_ms).is_in_good_standing);
}

#[test]
fn restored_htlc_does_not_stall_its_pair() {
    let mut network = Network::new(3);
    let route = network.get_customer_route();
    let htlc = network.add_htlc(route, &build_request()).unwrap();
    network.now_ms += 10_000;
    network.settle_payments(route, 1);
    for (index, grant) in htlc {
        let forwarder = &mut network.forwarders[index];
        forwarder.reset_state(AdmissionConfig::default(), forwarder.reputation().clone());
        forwarder.restore_grant(&grant);
    }
    assert_eq!(network.add_htlc(route, &forge_request(3, -4)).err(), None);
}

#[test]
fn htlcs_that_lose_their_endorsement_forfeit_no_more_than_the_attacker_has_paid() {
    for is_fulfilled in [false, true] {
        let mut total_penalty_msat = 0;
        for collateral_exponent in -12..0 {
            let mut network = Network::new(4);
            let route = Route { sender_id: 100, receiver_id: 200, ..network.get_customer_route() };
            let mut payment_count = 20;
            network.settle_payments(route, payment_count);
            for _ in 0..50 {
                let first_route = Route { last_index: 1, receiver_id: 2, ..route };
                let Ok(mut htlc) = network.add_htlc(first_route, &forge_request(3, collateral_exponent)) else { break };
                // The last forwarder removes the endorsement, because both links have the same peer.
                let request = Request {
                    now_ms: network.now_ms,
                    tick_ms: 1000,
                    incoming: Some(build_link(2)),
                    outgoing: Link { channel_id: route.receiver_id, ..build_link(2) },
                    headroom: htlc[1].1.headroom,
                    ..build_request()
                };
                let Ok(grant) = network.forwarders[2].evaluate(&request) else { break };
                assert!(htlc[1].1.is_endorsed && !grant.is_endorsed);
                network.forwarders[2].occupy(&grant);
                htlc.push((2, grant));
                network.resolve_htlc(&htlc, FULL_HOLD_MS, is_fulfilled);
                payment_count += usize::from(is_fulfilled);
            }
            let penalty_msat = network.forwarders[1].describe_peer([2], network.now_ms).outgoing_penalty_msat;
            let max_penalty_msat = payment_count as i64 * PAYMENT_REPUTATION_MSAT;
            assert!(penalty_msat <= max_penalty_msat, "is_fulfilled {is_fulfilled}, penalty_msat {penalty_msat}");
            total_penalty_msat += penalty_msat;
        }
        assert_ne!(total_penalty_msat, 0);
    }
}

#[test]
fn long_holds_forfeit_no_more_than_the_attacker_has_paid_wherever_a_forwarder_removes_the_endorsement() {
    for hop_count in 3..=6 {
        for loop_index in 1..hop_count - 1 {
            let mut max_penalty_msat = 0;
            for collateral_exponent in -12..0 {
                let mut network = Network::new(hop_count);
                let route = Route { sender_id: 100, receiver_id: 200, ..network.get_customer_route() };
                network.settle_payments(route, 20);
                let request = forge_request(3, collateral_exponent);
                for _ in 0..200 {
                    let Ok(htlc) = network.add_looped_htlc(route, &request, Some(loop_index)) else { break };
                    assert!(htlc.iter().all(|(index, grant)| grant.is_endorsed == (*index < loop_index)));
                    network.resolve_htlc(&htlc, FULL_HOLD_MS, false);
                }
                for (channel_id, forwarder) in (1..).zip(&network.forwarders[..route.last_index]) {
                    let penalty_msat = forwarder.describe_peer([channel_id], network.now_ms).outgoing_penalty_msat;
                    max_penalty_msat = max_penalty_msat.max(penalty_msat);
                }
            }
            assert!(
                (1..=20 * PAYMENT_REPUTATION_MSAT).contains(&max_penalty_msat),
                "{hop_count} hops, loop_index {loop_index}, max_penalty_msat {max_penalty_msat}"
            );
        }
    }
}

/// Checks what an honest peer forfeits for HTLCs that reach the last forwarder unendorsed, and end after `hold_ms`.
fn assert_unendorsed_penalty_bound(hold_ms: u64) {
    for is_fulfilled in [false, true] {
        let mut network = Network::new(4);
        let route = Route { sender_id: 100, receiver_id: 200, ..network.get_customer_route() };
        let mut payment_count = 20;
        network.settle_payments(route, payment_count);
        for _ in 0..50 {
            let Ok(mut htlc) =
                network.add_htlc(Route { last_index: 1, receiver_id: 2, ..route }, &forge_request(3, -6))
            else {
                break;
            };
            let request = Request { is_endorsed: false, headroom: htlc[1].1.headroom, ..build_request() };
            let Ok(last_hop) = network.add_htlc(Route { first_index: 2, sender_id: 2, ..route }, &request) else {
                break;
            };
            htlc.extend(last_hop);
            network.resolve_htlc(&htlc, hold_ms, is_fulfilled);
            payment_count += usize::from(is_fulfilled);
        }
        let penalty_msat = network.forwarders[1].describe_peer([2], network.now_ms).outgoing_penalty_msat;
        let max_penalty_msat = payment_count as i64 * PAYMENT_REPUTATION_MSAT;
        assert!(
            (1..=max_penalty_msat).contains(&penalty_msat),
            "hold_ms {hold_ms}, is_fulfilled {is_fulfilled}, penalty_msat {penalty_msat}"
        );
    }
}

#[test]
fn short_holds_that_arrive_unendorsed_forfeit_no_more_than_the_attacker_has_paid() {
    assert_unendorsed_penalty_bound(5000);
}

#[test]
fn long_holds_that_arrive_unendorsed_forfeit_no_more_than_the_attacker_has_paid() {
    assert_unendorsed_penalty_bound(FULL_HOLD_MS);
}

#[test]
fn large_holds_do_not_use_up_the_standing_of_a_forwarder() {
    let mut network = Network::new(3);
    let route = Route { sender_id: 1, first_index: 1, last_index: 1, receiver_id: 200 };
    for exponent in (0..20).rev() {
        network.add_htlc(route, &Request { base_fee_msat: 1 << exponent, ..build_request() }).unwrap();
    }
    let peer = network.forwarders[1].describe_peer([1], network.now_ms);
    assert!(peer.incoming_risk_msat >= peer.incoming_fees_msat - 1, "{peer:?}");
    let htlc = network.add_htlc(network.get_customer_route(), &build_request()).unwrap();
    assert!(htlc.iter().all(|(_, grant)| grant.is_endorsed));
}

#[test]
fn prepaid_pair_that_settles_beside_each_hold_leaves_slots_for_a_small_receiver() {
    let mut network = Network::new(3);
    let route = Route { sender_id: 100, receiver_id: 200, ..network.get_customer_route() };
    let small_route = Route { receiver_id: 300, ..network.get_customer_route() };
    network.settle_payments(route, CUSTOMER_PAYMENT_COUNT);
    network.settle_payments(small_route, 1);
    let mut held_count = 0;
    while held_count < 483 && network.add_htlc(route, &build_request()).is_ok() {
        held_count += 1;
        _ = network.settle_payment(route);
    }
    assert_eq!(network.settle_payment(small_route), Ok(()), "held_count {held_count}");
}

#[test]
fn cancelled_swap_forfeits_at_most_one_payment_and_can_be_repeated() {
    for hold_ms in [3000, 400_000] {
        let mut network = Network::new(4);
        let route = Route { receiver_id: 200, ..network.get_customer_route() };
        network.settle_payments(route, 35);
        let swap = Request { is_endorsed: false, ..forge_request(3, -5) };
        let htlc = network.add_htlc(route, &swap).unwrap();
        assert!(network.forwarders[2].describe_peer([200], network.now_ms).outgoing_locked_msat > 10_000);
        network.resolve_htlc(&htlc, hold_ms, false);
        for (forwarder, channel_id) in network.forwarders.iter().zip([1, 2, 200]) {
            let penalty_msat = forwarder.describe_peer([channel_id], network.now_ms).outgoing_penalty_msat;
            assert!(penalty_msat <= PAYMENT_REPUTATION_MSAT, "hold_ms {hold_ms}, penalty_msat {penalty_msat}");
        }
        assert_eq!(network.add_htlc(route, &swap).err(), None);
    }
}

#[test]
fn standing_bounds_the_number_of_endorsed_htlcs() {
    let mut network = Network::new(2);
    let route = Route { sender_id: 100, ..network.get_customer_route() };
    network.settle_payments(route, 66);
    let endorsed_count =
        (0..400).filter(|_| network.add_htlc(route, &build_request()).unwrap()[0].1.is_endorsed).count();
    assert!((260..=4 * 66).contains(&endorsed_count), "endorsed_count {endorsed_count}");
}

#[test]
fn peer_whose_endorsement_passes_is_shown_in_good_standing() {
    let mut network = Network::new(2);
    for base_fee_msat in [799_000, 1000, 1000, 1000] {
        let htlc = network.add_htlc(network.get_customer_route(), &Request { base_fee_msat, ..build_request() });
        assert!(htlc.unwrap()[0].1.is_endorsed);
        assert!(network.forwarders[0].describe_peer([0], network.now_ms).is_in_good_standing);
    }
}

/// Returns what the shop forfeits if it fails a stranger's HTLC with a forged price after `hold_ms`.
fn measure_pause_penalty_msat(hold_ms: u64) -> i64 {
    let mut network = Network::new(3);
    let route = Route { sender_id: 100, ..network.get_customer_route() };
    network.settle_payments(route, 1);
    let htlc = network.add_htlc(route, &forge_request(3, -1)).unwrap();
    network.resolve_htlc(&htlc, hold_ms, false);
    network.forwarders[1].describe_peer([2], network.now_ms).outgoing_penalty_msat
}

#[test]
fn short_pause_beside_a_forged_price_forfeits_at_most_one_payment() {
    let penalty_msat = measure_pause_penalty_msat(1500);
    assert!(penalty_msat <= PAYMENT_REPUTATION_MSAT, "penalty_msat {penalty_msat}");
}

#[test]
fn long_hold_of_a_forged_price_forfeits_no_more_than_its_sender_has_staked() {
    let penalty_msat = measure_pause_penalty_msat(100_000);
    assert!(penalty_msat <= PAYMENT_REPUTATION_MSAT, "penalty_msat {penalty_msat}");
}

/// Returns the most that a shop forfeits for one hold of a receiver behind it, which has had one payment.
/// The shop first receives 8 payments of `other_amount_msat` from another peer.
fn measure_shop_penalty_msat(other_amount_msat: u64) -> i64 {
    let measure_penalty_msat = |collateral_exponent| {
        let mut network = Network::new(3);
        let mut shop = Admission::new(AdmissionConfig::default(), Reputation::default());
        let receipt = Receipt { now_ms: 0, tick_ms: 1000, channel_id: 2, amount_msat: build_request().amount_msat };
        (0..8)
            .for_each(|_| shop.record_receipt(&Receipt { channel_id: 50, amount_msat: other_amount_msat, ..receipt }));
        (0..CUSTOMER_PAYMENT_COUNT).for_each(|_| shop.record_receipt(&receipt));
        network.forwarders.push(shop);
        let route = Route { receiver_id: 200, ..network.get_customer_route() };
        let htlc = network.add_htlc(route, &Request { amount_msat: other_amount_msat, ..build_request() }).unwrap();
        network.resolve_htlc(&htlc, 0, true);
        if let Ok(htlc) = network.add_htlc(route, &forge_request(3, collateral_exponent)) {
            network.resolve_htlc(&htlc, FULL_HOLD_MS, false);
        }
        network.forwarders[1].describe_peer([2], network.now_ms).outgoing_penalty_msat
    };
    (-16..0).map(measure_penalty_msat).max().unwrap()
}

#[test]
fn receiver_behind_a_shop_costs_it_at_most_three_times_its_stake() {
    for amount_msat in [1, 1000].map(|factor| factor * build_request().amount_msat) {
        let penalty_msat = measure_shop_penalty_msat(amount_msat);
        assert!(penalty_msat <= 3 * PAYMENT_REPUTATION_MSAT, "amount_msat {amount_msat}, penalty_msat {penalty_msat}");
    }
}

#[test]
fn large_receipts_do_not_lower_the_reputation_of_forwards() {
    let mut forwarder = Admission::new(AdmissionConfig::default(), Reputation::default());
    let receipt = Receipt { now_ms: 0, tick_ms: 1000, channel_id: 50, amount_msat: 1000 * build_request().amount_msat };
    (0..8).for_each(|_| forwarder.record_receipt(&receipt));
    let mut network = Network { forwarders: vec![forwarder], now_ms: 0 };
    network.settle_payments(network.get_customer_route(), 10);
    let payment_count = network.forwarders[0].count_payments(1, network.now_ms);
    assert!(payment_count > 9.9, "payment_count {payment_count}");
}

#[test]
#[should_panic(expected = "K301:")]
fn receiver_behind_a_shop_costs_it_at_most_its_stake() {
    let penalty_msat = measure_shop_penalty_msat(build_request().amount_msat);
    assert!(penalty_msat <= PAYMENT_REPUTATION_MSAT, "K301: penalty_msat {penalty_msat}");
}

#[test]
fn htlcs_with_only_a_liquidity_price_do_not_raise_the_slot_price() {
    let [control_code, code] = [1, LIMIT_MSAT * 55 / 100].map(|amount_msat| {
        let mut network = Network::new(2);
        let route = Route { sender_id: 100, ..network.get_customer_route() };
        let mut add_hold = |amount_msat| network.add_htlc(route, &Request { amount_msat, ..build_request() }).unwrap();
        let first_hold = add_hold(amount_msat);
        let tiny_holds: Vec<_> = (0..390).flat_map(|_| add_hold(1)).collect();
        let grant = &tiny_holds[389].1;
        assert_eq!(grant.bucket == Bucket::General, amount_msat == 1);
        assert_eq!(borsh::from_slice::<Grant>(&borsh::to_vec(grant).unwrap()).unwrap(), *grant);
        network.resolve_htlc(&first_hold, 0, false);
        // The general limit for this expiry is 194 slots.
        let request = Request { remaining_ticks: 1000, amount_msat: 1, ..build_request() };
        network.add_htlc(network.get_customer_route(), &request).unwrap()[0].1.headroom.0[0]
    });
    assert_ne!(control_code, u8::MAX);
    assert_eq!(code, control_code);
}

#[test]
fn backlog_of_another_sender_does_not_multiply_a_customers_collateral() {
    let mut network = Network::new(4);
    let route = Route { sender_id: 100, receiver_id: 200, ..network.get_customer_route() };
    network.settle_payments(route, 100);
    (0..380).for_each(|_| drop(network.add_htlc(route, &build_request()).unwrap()));
    // This ends the stalls.
    network.settle_payments(network.get_customer_route(), 1);
    assert_eq!(network.add_htlc(network.get_customer_route(), &forge_request(3, -6)).err(), None);
}

/// Returns the allowance codes of a customer's own payment and of a stranger's forward, on the customer's jammed channel.
fn measure_allowance_codes() -> (u8, u8) {
    let mut customer = Admission::new(AdmissionConfig::default(), Reputation::default());
    let own_request = Request { incoming: None, outgoing: build_link(1), tick_ms: 1000, ..build_request() };
    for _ in 0..500 {
        let grant = customer.evaluate(&own_request).unwrap();
        customer.occupy(&grant);
        customer.resolve(&grant, &Resolution { now_ms: 0, hold_ms: 0, is_fulfilled: true, was_peer_offline: false });
    }
    let mut network = Network { forwarders: vec![customer], now_ms: 0 };
    let [jam_route, route] = [100, 101].map(|sender_id| Route { sender_id, ..network.get_customer_route() });
    network.settle_payments(route, 1);
    (0..438).for_each(|_| drop(network.add_htlc(jam_route, &build_request()).unwrap()));
    let own_code = network.forwarders[0].evaluate(&own_request).unwrap().headroom.0[0];
    let forward_code = network.add_htlc(route, &build_request()).unwrap()[0].1.headroom.0[0];
    (own_code, forward_code)
}

#[test]
fn own_payment_keeps_a_low_price_beside_held_forwards() {
    let (own_code, _) = measure_allowance_codes();
    assert!(own_code >= forge_request(-1, 0).headroom.0[0], "own_code {own_code}");
}

#[test]
#[should_panic(expected = "K302:")]
fn stranger_with_one_payment_has_no_discount_on_a_customers_channel() {
    let (own_code, forward_code) = measure_allowance_codes();
    assert!(own_code > forward_code, "K302: own_code {own_code}, forward_code {forward_code}");
}

#[test]
fn backlog_of_a_burst_that_settles_does_not_multiply_its_collateral() {
    const HOLD_MS: u64 = 2000;
    let mut network = Network::new(2);
    let route = Route { receiver_id: 200, ..network.get_customer_route() };
    network.settle_payments(network.get_customer_route(), 3 * CUSTOMER_PAYMENT_COUNT);
    let htlcs: Vec<_> = (0..400).map(|_| network.add_htlc(route, &build_request()).unwrap()).collect();
    network.now_ms += HOLD_MS - 400;
    htlcs[..50].iter().for_each(|htlc| network.resolve_htlc(htlc, HOLD_MS, true));
    (0..50).for_each(|_| drop(network.add_htlc(route, &build_request()).unwrap()));
    for index in 0..10 {
        assert_eq!(network.add_htlc(route, &forge_request(1, -8)).err(), None, "index {index}");
    }
}

#[test]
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
    assert_eq!(network.add_htlc(network.get_customer_route(), &request).err(), None);
}

/// Returns the used slots of the first forwarder's channel after one prepaid pair has jammed its reserve, with descending
/// slot ranks if `is_forged`. The peer of the forwarder `last_index` holds the HTLCs.
fn jam_with_ranks(last_index: usize, payment_count: usize, is_forged: bool) -> u32 {
    let mut network = Network::new(3);
    let route = Route { sender_id: 100, first_index: 0, last_index, receiver_id: [1, 200][last_index] };
    network.settle_payments(route, payment_count);
    let filler_route = Route { sender_id: 101, receiver_id: 201, ..network.get_customer_route() };
    (0..400).for_each(|_| drop(network.add_htlc(filler_route, &build_request()).unwrap()));
    let mut free_count: u8 = 83;
    while free_count > 0 {
        // This ends the pair's stall.
        if let Ok(htlc) = network.add_htlc(route, &Request { amount_msat: 1000, ..build_request() }) {
            network.resolve_htlc(&htlc, 0, true);
        }
        let rank_class = if is_forged { 2 + free_count.min(12 + free_count.saturating_sub(7) / 6) } else { 0 };
        let headroom = Headroom([u8::MAX, u8::MAX, u8::MAX - 8 * rank_class, u8::MAX]);
        if network.add_htlc(route, &Request { headroom, ..build_request() }).is_err() {
            break;
        }
        free_count -= 1;
    }
    483 - u32::from(free_count)
}

#[test]
fn forged_ranks_do_not_hide_a_pair_from_the_pair_limit() {
    for payment_count in [25, CUSTOMER_PAYMENT_COUNT] {
        let [control_count, slot_count] = [false, true].map(|is_forged| jam_with_ranks(0, payment_count, is_forged));
        assert_eq!((control_count, slot_count), (471, 477), "payment_count {payment_count}");
    }
}

#[test]
fn forged_ranks_do_not_hide_a_pair_from_the_backlog_factor() {
    for payment_count in [CUSTOMER_PAYMENT_COUNT, 300] {
        let [control_count, slot_count] = [false, true].map(|is_forged| jam_with_ranks(1, payment_count, is_forged));
        assert!(slot_count <= control_count, "payment_count {payment_count}: {slot_count} for {control_count}");
    }
}

#[test]
fn customer_passes_a_pair_limit_that_a_jammer_behind_the_same_gateway_has_reached() {
    let mut network = Network::new(3);
    let route = Route { sender_id: 100, ..network.get_customer_route() };
    let other_route = Route { sender_id: 101, first_index: 1, ..route };
    network.settle_payments(other_route, 2 * CUSTOMER_PAYMENT_COUNT);
    network.settle_payments(route, 25);
    (0..400).for_each(|_| drop(network.add_htlc(Route { sender_id: 102, ..other_route }, &build_request()).unwrap()));
    let held_count = (0..83).filter(|_| network.add_htlc(route, &build_request()).is_ok()).count();
    assert_eq!(400 + held_count, 471);
    network.assert_customer_settles(1000, "a shared gateway");
}
