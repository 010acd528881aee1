"""Check the responses to splices. `check_balances` and `check_payouts` check their amounts."""

from collections.abc import Iterator

from record import Record


def check_splice_results(record: Record) -> Iterator[str]:
    for splice in record.entries["splice"]:
        if splice["statuses"] not in ([409], [200, 200]):
            yield f"a splice and its repeat have the statuses {splice['statuses']}: {splice}"


def count_splice_events(record: Record) -> dict[str, int]:
    splices = record.entries["splice"]
    applied = [splice for splice in splices if splice["statuses"][0] == 200]
    checkpoint = record.get_last_checkpoint()
    return {
        "deposits": sum(splice["change_msat"] > 0 for splice in applied),
        "withdrawals": sum(splice["change_msat"] < 0 for splice in applied),
        "rejected splices": len(splices) - len(applied),
        "interrupted splice requests": sum(
            "/splice" in request["path"] and request["status"] == 0 for request in record.entries["request"]
        ),
        **{
            f"splices in {name}": len(record.filter_by_interval(name, applied))
            for name in ("process_faults", "disk_faults", "takeovers", "force_close")
        },
        "settled payments": sum(checkpoint.is_settled(intent) for intent in record.intents),
    }
