"""Check a record against each promise. The exit status is 1 if any check fails."""

import argparse
from pathlib import Path

from accounting_checks import check_atomicity, check_balances, check_capacity, check_upfront_fees
from admission_checks import check_channel_limits, check_jamming_resistance
from availability_checks import check_ledger_outages, check_restart_times, count_availability_events
from close_checks import check_channel_states, check_force_close, check_payouts
from coverage_counts import count_events
from durability_checks import check_disk_recovery, check_durability, check_idempotency, check_ledger
from event_checks import check_event_sequences, check_events
from fencing_checks import check_exits, check_fencing
from history_checks import check_forward_history, check_income_reports
from outage_checks import check_delivery, check_final_results, check_funds, check_income, count_outage_events
from ownership_checks import (
    check_intact_nodes,
    check_phase_funds,
    check_reservations,
    check_resolution,
    check_swaps,
    check_true_results,
    count_ownership_events,
)
from part_checks import check_final_funds, check_part_results, check_part_sums, check_part_totals, count_part_events
from record import Record
from refill_checks import check_refill_accounts, count_refill_events
from restore_checks import check_restores
from splice_checks import check_splice_results, count_splice_events
from standby_checks import check_known_outcomes, check_resumption, check_single_primary, count_standby_events
from timeout_checks import check_acknowledged_payments, check_free_timeouts
from verdicts import Check, CheckSuite

FAULT_CHECKS: dict[str, Check] = {
    "capacity": check_capacity,
    "acknowledged_payments": check_acknowledged_payments,
    "upfront_fees": check_upfront_fees,
    "channel_limits": check_channel_limits,
    "jamming_resistance": check_jamming_resistance,
    "free_timeouts": check_free_timeouts,
    "atomicity": check_atomicity,
    "balances": check_balances,
    "durability": check_durability,
    "idempotency": check_idempotency,
    "disk_recovery": check_disk_recovery,
    "restores": check_restores,
    "events": check_events,
    "forward_history": check_forward_history,
    "ledger": check_ledger,
    "force_close": check_force_close,
    "payouts": check_payouts,
}
OUTAGE_CHECKS: dict[str, Check] = {
    "capacity": check_capacity,
    "delivery": check_delivery,
    "final_results": check_final_results,
    "funds": check_funds,
    "income": check_income,
    "income_reports": check_income_reports,
    "channel_states": check_channel_states,
    "ledger": check_ledger,
}
OWNERSHIP_CHECKS: dict[str, Check] = {
    "capacity": check_capacity,
    "fencing": check_fencing,
    "exits": check_exits,
    "true_results": check_true_results,
    "resolution": check_resolution,
    "swaps": check_swaps,
    "reservations": check_reservations,
    "funds": check_phase_funds,
    "intact_nodes": check_intact_nodes,
    "channel_states": check_channel_states,
    "ledger": check_ledger,
}
AVAILABILITY_CHECKS: dict[str, Check] = {"restart_times": check_restart_times, "ledger_outages": check_ledger_outages}
STANDBY_CHECKS: dict[str, Check] = {
    **{
        name: check
        for name, check in FAULT_CHECKS.items()
        if name not in ("channel_limits", "jamming_resistance", "restores", "force_close")
    },
    "events": check_event_sequences,
    "known_outcomes": check_known_outcomes,
    "resumption": check_resumption,
    "single_primary": check_single_primary,
}
SPLICE_CHECKS: dict[str, Check] = {
    **{
        name: FAULT_CHECKS[name]
        for name in ("capacity", "upfront_fees", "balances", "atomicity", "force_close", "payouts")
    },
    "splice_results": check_splice_results,
}
PART_CHECKS: dict[str, Check] = {
    "capacity": check_capacity,
    "part_results": check_part_results,
    "part_sums": check_part_sums,
    "part_totals": check_part_totals,
    "funds": check_final_funds,
}
REFILL_CHECKS: dict[str, Check] = {
    **{name: PART_CHECKS[name] for name in ("part_results", "part_totals", "funds")},
    "refill_accounts": check_refill_accounts,
}
SUITES = {
    "faults": CheckSuite(FAULT_CHECKS, count_events),
    "outages": CheckSuite(OUTAGE_CHECKS, count_outage_events),
    "ownership": CheckSuite(OWNERSHIP_CHECKS, count_ownership_events),
    "availability": CheckSuite(AVAILABILITY_CHECKS, count_availability_events),
    "standby": CheckSuite(STANDBY_CHECKS, count_standby_events),
    "parts": CheckSuite(PART_CHECKS, count_part_events),
    "splices": CheckSuite(SPLICE_CHECKS, count_splice_events),
    "refills": CheckSuite(REFILL_CHECKS, count_refill_events),
}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record_file", type=Path)
    record = Record(parser.parse_args().record_file)
    return SUITES[record.scenario].check_record(record)


if __name__ == "__main__":
    raise SystemExit(main())
