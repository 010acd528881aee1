"""A SIGHUP kills a member that is changing from primary to standby.

The primary gets a SIGHUP every 20 ms during each of up to 8 switchovers. Expected: both members keep running.
--control sends the same signals after each switchover.
"""

import signal
import threading
import time

from pair_network import Network, run_script


def check_behavior(is_control):
    with Network(settings={name: {"standby": {"failure_timeout_ms": 3000}} for name in ("bob", "bob2")}) as network:
        network.start_network()
        for index in range(8):
            primary, _ = network.wait_for_sync()
            thread = threading.Thread(
                target=lambda primary=primary: network.run_command(primary, "standby", "switchover", is_required=False)
            )
            thread.start()
            if is_control:
                thread.join()
                network.wait_for_sync()
            for _ in range(50):
                network.send_signal(primary, signal.SIGHUP)
                time.sleep(0.02)
            thread.join()
            if (exit_status := network.processes[primary].poll()) is not None:
                print(f"switchover {index}: the exit status of {primary} is {exit_status}")
                return exit_status == -signal.SIGHUP
        return False


run_script(check_behavior)
