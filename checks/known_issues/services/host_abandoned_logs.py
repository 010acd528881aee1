"""A host daemon never frees an abandoned log, and 16 of them lock their user out.

One node of another user is killed and loses its data directory 16 times. Expected: it starts each time.
--control keeps the data directory. The script must run as root, because it starts the node with uid and gid 65534.
"""

import os
import shutil

from network import Network, run_main, wait_until

NODE_USER_ID = 65534
NODE_CREDENTIALS = {"user": NODE_USER_ID, "group": NODE_USER_ID, "extra_groups": []}


class MultiUserNetwork(Network):
    def write_configurations(self):
        super().write_configurations()
        self.binary = shutil.copy(self.binary, self.directory)
        for path in (self.directory, self.directory / "host", self.binary):
            os.chmod(path, 0o755)
        self.host_directory.mkdir()
        os.chown(self.host_directory, 0, NODE_USER_ID)
        os.chmod(self.host_directory, 0o2750)
        self.machines = {name: "nodes" for name in self.nodes}
        (witness_directory := self.directory / "witness-nodes").mkdir(0o700)
        for directory in (witness_directory, *(self.directory / name for name in self.nodes)):
            for path in (directory, *directory.iterdir()):
                os.chown(path, NODE_USER_ID, NODE_USER_ID)

    def start_processes(self, *names):
        for name in names:
            super().start_processes(name, **(NODE_CREDENTIALS if name in self.nodes else {}))


def check_restarts(arguments):
    assert os.geteuid() == 0, "the script must run as root"
    with MultiUserNetwork(["alice"], hosted_nodes=["alice"]) as network:
        for restart_count in range(1, 17):
            assert network.call_api("alice", "invoices", {"amount_msat": 1000}, timeout_s=30)
            network.kill_processes("alice")
            if not arguments.control:
                shutil.rmtree(network.directory / "alice/data")
            network.start_processes("alice")
            wait_until(
                lambda: (
                    network.processes["alice"].poll() is not None
                    or network.call_api("alice", "getinfo").get("is_synced")
                )
            )
            if network.processes["alice"].poll() is not None:
                print(f"restart {restart_count} failed: {network.read_log('alice').splitlines()[-1]}")
                return True
        return False


run_main(check_restarts, __doc__)
