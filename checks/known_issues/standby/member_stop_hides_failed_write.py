"""`stop` of a pair's member exits with 0 although its final write fails.

The standby is stopped. The idle primary's writes then fail (RLIMIT_FSIZE 0), and it gets `stop`.
Expected: `stop` fails if the node does. --control does the same to a node without a standby.
"""

import resource
import time

from pair_network import Network, SetupError, run_script, wait_until


def check_behavior(is_control):
    with Network() as network:
        network.start_network(has_standby=not is_control)
        primary = "bob"
        if not is_control:
            primary, standby = network.wait_for_sync()
            network.run_command(standby, "stop")
        wait_until(lambda: network.call_api(primary, "invoices", {"amount_msat": 1000}), "an invoice")
        process = network.processes[primary]
        time.sleep(2)  # The writes of the start complete.
        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (0, 0))
        command_status, node_status = (
            network.run_command(primary, "stop", is_required=False).returncode,
            process.wait(30),
        )
        print(f"stop exited with {command_status}, and the node with {node_status}")
        if node_status == 0:
            raise SetupError("no write failed despite RLIMIT_FSIZE 0")
        return command_status == 0


run_script(check_behavior)
