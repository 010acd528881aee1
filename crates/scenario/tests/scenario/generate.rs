use std::collections::{BTreeSet, VecDeque};

use sablewire_scenario::{
    FaultAction, FaultTarget, NodeIndex, Outcome, Payment, PaymentClass, Scenario,
    generate::{Parameters, Preset, generate_scenario},
};

use crate::write_and_read;

/// Returns the hop count of the shortest path between each pair of nodes.
fn compute_distances(scenario: &Scenario) -> Vec<Vec<Option<usize>>> {
    let mut neighbors = vec![Vec::new(); scenario.topology.node_count()];
    for [first, second] in scenario.topology.channels.iter().map(|channel| channel.nodes.map(|node| node as usize)) {
        neighbors[first].push(second);
        neighbors[second].push(first);
    }
    let search_from = |source| {
        let (mut distances, mut queue) = (vec![None; neighbors.len()], VecDeque::<(usize, _)>::from([(source, 0)]));
        while let Some((node, distance)) = queue.pop_front() {
            if distances[node].is_none() {
                distances[node] = Some(distance);
                queue.extend(neighbors[node].iter().map(|&neighbor| (neighbor, distance + 1)));
            }
        }
        distances
    };
    (0..neighbors.len()).map(search_from).collect()
}

#[test]
fn every_preset_writes_valid_files() {
    for preset in Preset::ALL {
        let scenario = generate_scenario(&preset.build_parameters(20, 3)).unwrap();
        let copy = write_and_read(&scenario);
        assert_eq!((copy.topology.node_count(), copy.find_victims()), (20, scenario.find_victims()), "{preset:?}");
    }
}

#[test]
fn mission_has_its_shape_at_each_size() {
    for node_count in [16, 20, 50, 100, 400] {
        let parameters = Parameters { attack_ms: 2000, ..Preset::Mission.build_parameters(node_count, 7) };
        let scenario = generate_scenario(&parameters).unwrap();
        assert_eq!((scenario.topology.node_count(), scenario.topology.channels.len()), (node_count, 8 * node_count));
        let distances = compute_distances(&scenario);
        assert!(distances[0].iter().all(Option::is_some), "{node_count} nodes are not connected");
        let honest: Vec<_> = scenario.payments.iter().filter(|row| row.class != PaymentClass::Attack).collect();
        assert_eq!(honest.len(), 4 * node_count * 25);
        for payment in &honest {
            let distance = distances[payment.sender as usize][payment.receiver as usize];
            assert!(matches!(distance, Some(3..=6)) && payment.route.is_none(), "{payment:?}");
        }
        let victim_count = scenario.find_victims().into_iter().filter(|&is_victim| is_victim).count();
        assert!(victim_count > honest.len() / 15, "{node_count} nodes have {victim_count} victims");
        let expiry_ticks: BTreeSet<_> = scenario.payments.iter().filter_map(|row| Some(row.expiry_tick?.0)).collect();
        assert_eq!(expiry_ticks, [19_000 / 25 + 2000].into());
    }
}

#[test]
fn global_has_regions_hot_nodes_and_renewed_holds() {
    for node_count in [16, 100, 800] {
        let parameters =
            Parameters { attack_ms: 9500, honest_rate: 400.0, ..Preset::Global.build_parameters(node_count, 7) };
        let scenario = write_and_read(&generate_scenario(&parameters).unwrap());
        assert_eq!((scenario.topology.node_count(), scenario.topology.channels.len()), (node_count, 8 * node_count));
        let regions = scenario.placement.regions.as_ref().unwrap();
        assert_eq!(BTreeSet::from_iter(regions.assignment.nodes.clone()), (0..5).collect());
        assert_eq!(regions.assignment.replicas, [0, 1, 2]);
        let (honest, jams): (Vec<_>, Vec<_>) =
            scenario.payments.iter().partition(|row| row.class != PaymentClass::Attack);
        let get_alias = |node| scenario.topology.get_alias(node);
        let merchant_count = honest.iter().filter(|row| get_alias(row.receiver) == "hot-merchant").count();
        let sender_count = honest.iter().filter(|row| get_alias(row.sender) == "hot-sender").count();
        for (count, expected_share) in [(merchant_count, 0.2), (sender_count, 0.12)] {
            assert!((count as f64 / honest.len() as f64 - expected_share).abs() < 0.015, "{node_count}: {count}");
        }
        let held_count =
            jams.iter().filter(|row| row.hold_ms == 950 && (20_000..20_950).contains(&row.time_ms)).count();
        assert_eq!(held_count, 100 * scenario.target_channels.len());
    }
}

/// Moves up to `amount_msat` along augmenting paths, and returns what remains.
fn push_flow(balances_msat: &mut [Vec<u64>], [source, sink]: [usize; 2], mut amount_msat: u64) -> u64 {
    while amount_msat > 0 {
        let (mut parents, mut queue) = (vec![None; balances_msat.len()], VecDeque::from([source]));
        while let Some(node) = queue.pop_front().filter(|_| parents[sink].is_none()) {
            for peer in (0..balances_msat.len()).filter(|&peer| peer != source && balances_msat[node][peer] > 0) {
                if parents[peer].is_none() {
                    parents[peer] = Some(node);
                    queue.push_back(peer);
                }
            }
        }
        let nodes = std::iter::successors(Some(sink), |&node| parents[node]);
        let hops: Vec<_> = nodes.filter_map(|node| Some((parents[node]?, node))).collect();
        let Some(part_msat) = hops.iter().map(|&(payer, payee)| balances_msat[payer][payee].min(amount_msat)).min()
        else {
            break;
        };
        for (payer, payee) in hops {
            balances_msat[payer][payee] -= part_msat;
            balances_msat[payee][payer] += part_msat;
        }
        amount_msat -= part_msat;
    }
    amount_msat
}

#[test]
fn maximum_flow_carries_every_row_on_unpadded_channels() {
    let base = Preset::Global.build_parameters(40, 5);
    let parameters = Parameters { is_unpadded: true, honest_rate: 200.0, baseline_ms: 250_000, attack_ms: 0, ..base };
    let scenario = write_and_read(&generate_scenario(&parameters).unwrap());
    let (mut balances_msat, mut one_sided_count) = (vec![vec![0; 40]; 40], 0);
    for channel in &scenario.topology.channels {
        let ([first, second], deposits) = (channel.nodes.map(|node| node as usize), channel.compute_deposits());
        balances_msat[first][second] += deposits[0].0;
        balances_msat[second][first] += deposits[1].0;
        one_sided_count += usize::from(deposits[0].min(deposits[1]).0 <= channel.capacity_msat.0 / 20);
    }
    assert!(one_sided_count > scenario.topology.channels.len() * 2 / 3, "{one_sided_count}");
    let merchant = scenario.topology.aliases.iter().position(|alias| alias == "hot-merchant").unwrap();
    let inbound_msat: u64 = balances_msat.iter().map(|balances_msat| balances_msat[merchant]).sum();
    let rows = scenario.payments.iter().filter(|row| row.outcome == Outcome::Settle);
    for row in rows.clone() {
        let ends = [row.sender, row.receiver].map(|node| node as usize);
        assert_eq!(push_flow(&mut balances_msat, ends, row.amount_msat.0), 0, "{row:?}");
    }
    let received_msat: u64 =
        rows.clone().filter(|row| row.receiver as usize == merchant).map(|row| row.amount_msat.0).sum();
    assert!(received_msat > inbound_msat, "the merchant receives {received_msat} over {inbound_msat} msat of inbound");
    let exceeds_every_channel = |row: &&Payment| {
        let mut channels = scenario.topology.channels.iter().filter(|channel| channel.nodes.contains(&row.sender));
        channels.all(|channel| channel.capacity_msat < row.amount_msat)
    };
    assert!(rows.filter(exceeds_every_channel).count() > 0);
    assert!(scenario.payments.len() >= 200 * 263);
}

#[test]
fn honest_rows_depend_on_the_seed_and_not_on_the_attack() {
    let list_honest_rows = |preset: Preset, seed| {
        let parameters = Parameters { recovery_ms: 0, ..preset.build_parameters(20, seed) };
        let mut payments = generate_scenario(&parameters).unwrap().payments;
        payments.retain(|payment| payment.class != PaymentClass::Attack);
        payments
    };
    assert_eq!(list_honest_rows(Preset::QuickJam, 1), list_honest_rows(Preset::SlowJam, 1));
    assert_ne!(list_honest_rows(Preset::QuickJam, 1), list_honest_rows(Preset::QuickJam, 2));
}

#[test]
fn mass_expiry_holds_every_htlc_for_2000_ticks() {
    let scenario = generate_scenario(&Preset::MassExpiry.build_parameters(100, 1)).unwrap();
    let held: Vec<_> = scenario.payments.iter().filter(|row| row.outcome == Outcome::Timeout).collect();
    assert_eq!(held.len(), 10_000);
    assert!(held.iter().all(|row| row.expiry_tick == held[0].expiry_tick));
    assert!(held.iter().all(|row| row.expiry_tick.unwrap().0 >= row.time_ms / scenario.tick_ms + 2000));
}

#[test]
fn a_given_topology_gains_only_attackers() {
    let base = Parameters { target_count: 0, ..Preset::Peacetime.build_parameters(80, 1) };
    let topology = generate_scenario(&base).unwrap().topology;
    let parameters = Parameters {
        topology: Some(topology.clone()),
        target_node: Some("n1".into()),
        ..Preset::SlowJam.build_parameters(20, 2)
    };
    let scenario = generate_scenario(&parameters).unwrap();
    assert_eq!(scenario.topology.channels[..topology.channels.len()], topology.channels);
    assert_eq!(scenario.attackers.iter().copied().collect::<BTreeSet<NodeIndex>>(), (80..84).collect());
    assert!(scenario.list_target_nodes().contains(&1));
    assert!(write_and_read(&scenario).find_victims().contains(&true));
}

#[test]
fn faults_have_the_chosen_kinds_and_never_overlap_on_one_target() {
    let fault_actions = vec![FaultAction::PowerLoss, FaultAction::EmptyDisk];
    let parameters = Parameters { fault_count: 100, fault_actions, ..Preset::Demo.build_parameters(50, 1) };
    let faults = generate_scenario(&parameters).unwrap().faults;
    assert_eq!(faults.len(), 100);
    for (index, fault) in faults.iter().enumerate() {
        assert!(parameters.fault_actions.contains(&fault.action));
        assert!(fault.target != FaultTarget::Ledger || !fault.action.loses_history());
        let mut earlier_faults = faults[..index].iter().filter(|earlier| earlier.target == fault.target);
        assert!(earlier_faults.all(|earlier| earlier.time_ms + earlier.duration_ms < fault.time_ms));
    }
}

#[test]
fn impossible_parameters_are_named() {
    let base = Preset::Peacetime.build_parameters(20, 1);
    for (parameters, expected) in [
        (Parameters { node_count: 3, ..base.clone() }, "nodes is 3"),
        (Parameters { target_count: 5, ..base.clone() }, "5 targets need 48"),
        (Parameters { honest_rate: f64::NAN, ..base.clone() }, "rate is NaN"),
        (Parameters { fault_count: 1000, ..base }, "faults and outages fit"),
    ] {
        let error = generate_scenario(&parameters).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}
