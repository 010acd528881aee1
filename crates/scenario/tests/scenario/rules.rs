use sablewire_admission::PolicyKind;
use sablewire_api::{Hold, HoldAction};
use sablewire_proto::{Msat, Scid, crypto::Keys};
use sablewire_scenario::{Channel, NetworkPlan, Outcome, Payment, PaymentClass, parse_idempotency_key};

use crate::read_example;

#[test]
fn victims_are_endorsed_honest_rows_that_depend_on_a_target() {
    let mut scenario = read_example();
    let victim = scenario.payments[0].clone();
    scenario.payments = vec![
        victim.clone(),
        Payment { sender: 2, receiver: 0, route: Some([1, 0].into()), ..victim.clone() },
        Payment { receiver: 1, ..victim.clone() },
        Payment { receiver: 1, route: Some([1].into()), ..victim.clone() },
        Payment { endorsed: Some(false), ..victim.clone() },
        Payment { outcome: Outcome::Fail, ..victim.clone() },
        Payment { class: PaymentClass::Swap, endorsed: Some(true), ..victim },
    ];
    assert_eq!(scenario.find_victims(), [true, true, false, false, false, false, false]);

    let bypass = Channel { scid: Scid(4), nodes: [0, 3], ..scenario.topology.channels[0].clone() };
    scenario.topology.channels.push(bypass);
    assert_eq!(scenario.find_victims()[..2], [false, true]);
}

#[test]
fn the_wallet_derives_holds_and_options_from_a_row() {
    let scenario = read_example();
    let plan = NetworkPlan::new(&scenario, PolicyKind::Headroom, Keys::from_seed, |_| String::new());
    for (row_index, hold, is_endorsed, route) in [
        (0, None, true, None),
        (1, Some(Hold { duration_ms: 0, action: HoldAction::Wait }), true, Some(plan.node_ids[1..].to_vec())),
        (2, Some(Hold { duration_ms: 800, action: HoldAction::Settle }), false, None),
    ] {
        let payment = &scenario.payments[row_index];
        let options = payment.build_payment_options(row_index, &plan.node_ids);
        assert_eq!(
            (payment.build_invoice_request(scenario.tick_ms).hold, options.endorsed, options.route),
            (hold, Some(is_endorsed), route)
        );
        assert_eq!(parse_idempotency_key(&options.idempotency_key.unwrap()), Some(row_index));
    }
}

#[test]
fn the_plan_follows_the_policy() {
    for (policy, attacker_policy, upfront_fee_ppm) in
        [(PolicyKind::Headroom, PolicyKind::UpfrontOnly, 10_000), (PolicyKind::None, PolicyKind::None, 0)]
    {
        let plan = NetworkPlan::new(&read_example(), policy, Keys::from_seed, |node| format!("node{node}:1"));
        assert_eq!(plan.node_policies, [policy, policy, policy, attacker_policy]);
        assert_eq!(plan.genesis.channels[0].policies[1].upfront_fee_ppm, upfront_fee_ppm);
        assert_eq!(plan.genesis.channels[0].deposits, [Msat(500_001), Msat(500_000)]);
        assert_eq!(plan.build_graph_snapshot().channels[2].nodes, plan.node_ids[2..]);
    }
}
