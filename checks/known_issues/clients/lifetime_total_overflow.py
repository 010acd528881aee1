"""Two nodes pay the same funds back and forth, over two channels, until a lifetime total exceeds 2^64 msat.

Each payment has the largest valid amount, 2^50 msat, so 32,768 payments are needed: over a minute at the default
PAYMENTS_PER_SECOND of 500. With --control the amount is 2^49 msat, and the totals stay below 2^64.
"""

import os
import time

from harness import Network, run_check, wait_until

MAX_AMOUNT_MSAT = 1 << 50
PAYMENT_COUNT = 2 * (1 << 14) + 10
BATCH_SIZE = 500
PAYMENTS_PER_SECOND = float(os.environ.get("PAYMENTS_PER_SECOND", "500"))


def list_exited_nodes(network):
    return [name for name in network.names if network.processes[name].poll() is not None]


def detect_bug(is_control):
    amount_msat = MAX_AMOUNT_MSAT // 2 if is_control else MAX_AMOUNT_MSAT
    with Network("ab", balance_msat=3 * MAX_AMOUNT_MSAT, node_settings="[switch]\nsettle_delay_ms = 0\n") as network:
        # One channel stops just short of 2^64 msat.
        for _ in range(2):
            network.open_channel("a", "b", amount_msat, push_msat=0)
        network.wait_until_active("a", "b")
        invoices, start_time = {"a": [], "b": []}, time.monotonic()
        for index in range(PAYMENT_COUNT):
            sender, receiver = "ab" if index % 2 == 0 else "ba"
            time.sleep(max(0, start_time + index / PAYMENTS_PER_SECOND - time.monotonic()))
            for _ in range(100):
                if not invoices[receiver]:
                    request = {"requests": [{"amount_msat": amount_msat}] * BATCH_SIZE}
                    invoices[receiver] = network.call_api(receiver, "/v1/invoices/batch", request)
                status, payment = network.send_request(
                    sender, "/v1/payments", {"invoice": invoices[receiver][-1]["invoice"]}
                )
                if status != 200 or payment["status"] == "settled" or list_exited_nodes(network):
                    break
                time.sleep(0.01)
            invoices[receiver].pop()
            if status != 200 or payment["status"] != "settled":
                print(f"payment {index} of amount_msat {amount_msat} from {sender}: status {status}, {payment}")
                break
            if index % 4096 == 0:
                print(
                    f"payment {index}: sent_msat of node a is {network.get_info('a')['totals']['sent_msat']}",
                    flush=True,
                )
        else:
            return False
        exited_names = wait_until(lambda: list_exited_nodes(network), 10)
        for name in exited_names:
            panic_lines = [
                line for line in network.read_log(name).splitlines() if "panicked" in line or "overflow" in line
            ]
            print(f"node {name} exited with status {network.processes[name].returncode}: {panic_lines}")
        for restart_index in range(3):
            for name in list_exited_nodes(network):
                network.start_process(name)
            time.sleep(8)
            print(f"8 s after restart {restart_index + 1}, these nodes have exited: {list_exited_nodes(network)}")
        return True


run_check(detect_bug, __doc__)
