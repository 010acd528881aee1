use sablewire_admission::AdmissionConfig;
use sablewire_audit::audit_records;
use sablewire_proto::ledger::DEFAULT_LEASE_MS;
use sablewire_scenario::{Fault, FaultAction::*, FaultTarget, Outcome, Payment, Phase, PhaseName};
use sablewire_sim::simulate_scenario;

use crate::support::*;

#[test]
fn scenario_passes_the_audit_under_each_fault_and_repeats_exactly() {
    let mut scenario = build_scenario(&[[A, B], [B, C], [C, 3]]);
    scenario.phases = vec![Phase { name: PhaseName::Baseline, duration_ms: 4000 + DEFAULT_LEASE_MS }];
    for row_index in 0..60 {
        let (sender, receiver) = if row_index % 2 == 0 { (A, 3) } else { (3, A) };
        let outcome = [Outcome::Settle, Outcome::Settle, Outcome::Settle, Outcome::Fail, Outcome::Timeout]
            [row_index as usize % 5];
        let (time_ms, hold_ms) = (row_index * 60, row_index % 3 * 200);
        scenario.payments.push(Payment {
            time_ms,
            sender,
            receiver,
            amount_msat: AMOUNT,
            outcome,
            hold_ms,
            ..Payment::default()
        });
    }
    for action in [Kill, Pause, Isolate, PowerLoss, StaleDisk, EmptyDisk] {
        for target in [FaultTarget::Node(A), FaultTarget::Node(B), FaultTarget::Ledger] {
            // A process that cannot prove its predecessor's end waits for the lease.
            let awaits_lease = target != FaultTarget::Ledger && matches!(action, PowerLoss | StaleDisk | EmptyDisk);
            for (payment, row_index) in scenario.payments.iter_mut().zip(0..).skip(45) {
                payment.time_ms = row_index * 60 + u64::from(awaits_lease) * DEFAULT_LEASE_MS;
            }
            scenario.faults = vec![Fault { time_ms: 1500, action, target, duration_ms: 500 }];
            let records = simulate_scenario(&scenario, &AdmissionConfig::default(), |_| {}).unwrap();
            let audit = audit_records(&scenario, &records);
            assert!(!audit.has_violation(), "{action:?} of {target:?}: {audit}");
            for row_index in (0..15).chain(45..60) {
                let expected = scenario.payments[row_index].outcome == Outcome::Settle;
                assert_eq!(
                    records.results[row_index].is_settled(),
                    expected,
                    "{action:?} of {target:?}, row {row_index}"
                );
            }
            assert!(records == simulate_scenario(&scenario, &AdmissionConfig::default(), |_| {}).unwrap());
        }
    }
}
