"""Check closes and their payouts. Each check yields one message per violation."""

from collections.abc import Iterator

from accounting_checks import compare_values
from record import Record
from topology import CAPACITY_MSAT, CHANNELS, GENESIS_BALANCE_MSAT


def check_channel_states(record: Record) -> Iterator[str]:
    """Require that only the channels whose close was requested are closed."""
    for checkpoint in record.checkpoints.values():
        closed_channels = [set(close["nodes"]) for close in record.entries["close"] if close["time"] < checkpoint.time]
        for end, channel in checkpoint.channels.items():
            expected_state = "closed" if set(end) in closed_channels else "open"
            yield from compare_values(f"{checkpoint.name}: the state of {end}", channel["state"], expected_state)


def check_force_close(record: Record) -> Iterator[str]:
    """`check_balances` covers the payouts, which a closed channel shows as its balances."""
    yield from check_channel_states(record)
    if not (checkpoint := record.checkpoints.get("force_close")):
        return
    for intent in record.filter_by_interval("force_close", record.intents):
        status = checkpoint.invoices[intent["payment_hash"]]["status"]
        if (status == "settled") != checkpoint.is_settled(intent):
            yield f"{intent['key']} is {checkpoint.get_payment(intent)['status']}, but its invoice is {status}"


def check_payouts(record: Record) -> Iterator[str]:
    final_channels = {sample["node"]: sample["response"] for sample in record.channel_samples}
    for node, account in record.accounts.items():
        expected_msat = GENESIS_BALANCE_MSAT - account["fee_paid_msat"]
        expected_msat -= CAPACITY_MSAT * sum(opener == node for opener, _ in CHANNELS)
        for channel in final_channels[node]:
            end = node, record.aliases[channel["peer"]]
            balance_msat = record.get_last_checkpoint().channels[end]["local_balance_msat"]
            expected_msat += balance_msat - record.sum_splices()[end]
            actual = channel["state"], channel["local_balance_msat"]
            yield from compare_values(f"(state, payout) of {end}", actual, ("closed", balance_msat))
        yield from compare_values(f"ledger balance of {node}", account["balance_msat"], expected_msat)
