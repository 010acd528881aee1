//! What automatic liquidity management earns a forwarder under one-way traffic, and what an attacker can make it spend.

use rand::{Rng, SeedableRng, rngs::StdRng};
use sablewire_proto::Msat;
use sablewire_scenario::{NodeIndex, Outcome, Payment, Phase, PhaseName, Scenario};

use super::{Experiment, ExperimentResult, Measurement};

const TICK_MS: u64 = 1000;
/// Amounts are spread evenly over half to one and a half times this.
const MEAN_AMOUNT_MSAT: u64 = 1_000_000;
/// Of the channels of the attacked forwarders. One payment of half of it earns less than a refill costs, and four earn twice that.
const ATTACKED_BALANCE_MSAT: u64 = 20_000_000;
const BALANCED_AMOUNT: Msat = Msat(10_000);
const ATTACK_INTERVAL_MS: u64 = 3000;
const AUTOMATIC: &str = "switch.liquidity.automatic_rebalance = true";
const FOLLOWING_FEES: &str = "switch.liquidity.max_fee_multiplier = 4";
const MIN_INCOME_RATIO: f64 = 2.0;

/// The nodes of a separate network, from the payer to the receiver.
type Line = [NodeIndex; 3];

#[derive(Clone, Copy, Debug)]
enum Attack {
    /// Moves most of the balance back and forth in this many payments, so that each direction looks drained in turn.
    Oscillation { payment_count: u64 },
    /// Drains the outgoing channel again after each refill, in this many payments.
    Drain { payment_count: u64 },
    /// Holds most of the balance, and then fails.
    Hold,
}

const ATTACKS: [Attack; 6] = [
    Attack::Oscillation { payment_count: 1 },
    Attack::Oscillation { payment_count: 3 },
    Attack::Drain { payment_count: 1 },
    Attack::Drain { payment_count: 3 },
    Attack::Drain { payment_count: 8 },
    Attack::Hold,
];

impl Experiment {
    pub(super) async fn measure_one_way_traffic(&self) -> ExperimentResult {
        let (duration_ms, rate) = (self.duration_ms.unwrap_or(600_000), self.rate.unwrap_or(10.0));
        let phases = vec![Phase { name: PhaseName::Baseline, duration_ms }];
        let mut scenario = Scenario { seed: self.seed.into(), tick_ms: TICK_MS, phases, ..Scenario::default() };
        let mut rng = StdRng::seed_from_u64(self.seed.into());
        let times_ms =
            (0..(duration_ms as f64 * rate / 1000.0) as u64).map(|index| (index as f64 * 1000.0 / rate) as u64);
        let traffic: Vec<_> = times_ms
            .map(|time_ms| (time_ms, rng.random_range(MEAN_AMOUNT_MSAT / 2..=3 * MEAN_AMOUNT_MSAT / 2)))
            .collect();
        let payer_balance_msat =
            (2 * traffic.len() as u64 * MEAN_AMOUNT_MSAT).max(duration_ms * ATTACKED_BALANCE_MSAT / 1000);
        let mut settings = Vec::new();
        let mut add_line = |scenario: &mut Scenario, name: &str, balance_msat, line_settings: &[&str]| {
            let line = add_line(scenario, name, payer_balance_msat, balance_msat);
            settings.push((line[1], line_settings.iter().map(|setting| setting.to_string()).collect()));
            line
        };

        let modes =
            [("off", &[][..]), ("fees", &[FOLLOWING_FEES]), ("automatic", &[AUTOMATIC])].map(|(name, settings)| {
                let line = add_line(&mut scenario, name, self.get_count(1000) as u64 * MEAN_AMOUNT_MSAT, settings);
                traffic
                    .iter()
                    .for_each(|&(time_ms, amount_msat)| add_payment(&mut scenario, time_ms, line, amount_msat));
                (name, line)
            });
        // The attacked forwarders have balanced honest traffic, whose income the attacker would like them to spend.
        let mut add_balanced_line = |name: &str, settings: &[&str], attack| {
            let line = add_line(&mut scenario, name, ATTACKED_BALANCE_MSAT, settings);
            for time_ms in (0..duration_ms - 500).step_by(1000) {
                add_payment(&mut scenario, time_ms, line, BALANCED_AMOUNT.0);
                add_payment(&mut scenario, time_ms + 500, reverse_line(line), BALANCED_AMOUNT.0);
            }
            Option::into_iter(attack).for_each(|attack| add_attack(&mut scenario, line, attack, duration_ms));
            line
        };
        let control = add_balanced_line("control", &[], None);
        let attacked: Vec<_> = (ATTACKS.into_iter().enumerate())
            .map(|(index, attack)| {
                (attack, add_balanced_line(&format!("attack{index}"), &[AUTOMATIC, FOLLOWING_FEES], Some(attack)))
            })
            .collect();

        let mut run = self.create_run(scenario);
        run.options.individual_node_settings.extend(settings);
        let mut measurement = Measurement::execute_run(run).await?;
        let net_incomes = modes.map(|(name, line)| {
            let (net_msat, _, description) = describe_income(&measurement, line);
            measurement.add_figure(format!("One-way traffic, {name}"), description);
            net_msat
        });
        let ratio = net_incomes[2] as f64 / net_incomes[0] as f64;
        let label = format!("Automatic mode earns {MIN_INCOME_RATIO} times as much, net");
        measurement.add_verdict(label, ratio >= MIN_INCOME_RATIO, format!("{ratio:.2} times"));
        let (.., description) = describe_income(&measurement, control);
        measurement.add_figure("Balanced traffic, off, no attacker", description);
        for (attack, line) in attacked {
            let (_, spent, description) = describe_income(&measurement, line);
            let attack_rows = measurement
                .list_rows()
                .filter(|(payment, _)| line.contains(&payment.sender) && payment.amount_msat != BALANCED_AMOUNT);
            let paid: Msat = attack_rows.map(|(_, result)| result.success_fee_msat + result.upfront_fee_msat).sum();
            let value = format!("the attacker paid {paid} msat; {description}");
            let label = format!("{attack:?} earns twice what it makes the mode spend");
            measurement.add_verdict(label, paid >= spent + spent, value);
        }
        measurement.add_ledger_figures();
        Ok(measurement)
    }
}

/// The forwarder starts with `balance_msat` towards each neighbour.
fn add_line(scenario: &mut Scenario, name: &str, payer_balance_msat: u64, balance_msat: u64) -> Line {
    let topology = &mut scenario.topology;
    let line = ["payer", "forwarder", "receiver"].map(|role| topology.add_node(format!("{name}-{role}")));
    for (neighbor, neighbor_balance_msat) in [(line[0], payer_balance_msat), (line[2], balance_msat)] {
        let channel = topology.connect_nodes([line[1], neighbor], Msat(balance_msat + neighbor_balance_msat));
        channel.first_balance_msat = Some(Msat(balance_msat));
    }
    line
}

fn reverse_line([payer, forwarder, receiver]: Line) -> Line {
    [receiver, forwarder, payer]
}

fn add_payment(scenario: &mut Scenario, time_ms: u64, [sender, _, receiver]: Line, amount_msat: u64) {
    scenario.payments.push(Payment { time_ms, sender, receiver, amount_msat: Msat(amount_msat), ..Payment::default() });
}

fn add_attack(scenario: &mut Scenario, line: Line, attack: Attack, duration_ms: u64) {
    let amount_msat = ATTACKED_BALANCE_MSAT * 7 / 10;
    for round in 0..duration_ms / ATTACK_INTERVAL_MS {
        let (line, payment_count) = match attack {
            Attack::Oscillation { payment_count } if round % 2 == 1 => (reverse_line(line), payment_count),
            Attack::Oscillation { payment_count } | Attack::Drain { payment_count } => (line, payment_count),
            Attack::Hold => (line, 1),
        };
        for index in 0..payment_count {
            add_payment(scenario, round * ATTACK_INTERVAL_MS + 20 * index, line, amount_msat / payment_count);
            if let (Attack::Hold, Some(payment)) = (attack, scenario.payments.last_mut()) {
                (payment.outcome, payment.hold_ms) = (Outcome::Fail, ATTACK_INTERVAL_MS - 500);
            }
        }
    }
}

/// Returns the forwarder's fee income less its ledger fees, those fees, and a description.
fn describe_income(measurement: &Measurement, line: Line) -> (i128, Msat, String) {
    let record = measurement.output.records.nodes.iter().find(|record| record.node == line[1]);
    let record = record.expect("a run on one machine has a record of each node");
    let earned = record.totals.success_fee_earned_msat + record.totals.upfront_fee_earned_msat;
    let net_msat = i128::from(earned.0) - i128::from(record.ledger_fee_paid_msat.0);
    let rows: Vec<_> = measurement.list_rows().filter(|(payment, _)| line.contains(&payment.sender)).collect();
    let settled_count = rows.iter().filter(|(_, result)| result.is_settled()).count();
    let description = format!(
        "{net_msat} msat net: {earned} earned, {} spent; {settled_count} of {} payments settled",
        record.ledger_fee_paid_msat,
        rows.len()
    );
    (net_msat, record.ledger_fee_paid_msat, description)
}
