"""S8, K252: `switchover` must hand over to an in-sync standby whose ledger session a follower relays, or have no effect.

The standby cannot reach the leader of three replicas, and reaches both followers. All settings are the defaults.
--control cuts it off from a follower instead.
"""

import json
import time

from pair_network import Network, run_script

ATTEMPT_COUNT = 3


def check_behavior(is_control):
    with Network(replica_count=3, has_proxies=True) as network:
        network.start_network()
        addresses = [f"--address={network.get_address(replica, 'listen')}" for replica in network.replicas]
        failure_count = 0
        for _ in range(ATTEMPT_COUNT):
            primary, standby = network.wait_for_sync()
            leader_index = json.loads(network.run_command("ledger0", "ledger", "status", "--json", *addresses).stdout)[
                "leader_index"
            ]
            proxy = network.ledger_proxies[standby][(leader_index + is_control) % 3]
            proxy.set_forwarding(False)
            proxy.close_connections()
            time.sleep(6)
            print("before:", network.call_api(primary, "standby"))
            start_time = time.monotonic()
            status, response = network.send_request(primary, "standby/switchover", {})
            print(f"switchover: {status} {response.get('message', '')!r} after {time.monotonic() - start_time:.1f} s")
            network.wait_for_sync()
            print(f"in sync again after {time.monotonic() - start_time:.1f} s")
            failure_count += "did not take over" in response.get("message", "")
            proxy.set_forwarding(True)
        return failure_count >= ATTEMPT_COUNT - 1


run_script(check_behavior)
