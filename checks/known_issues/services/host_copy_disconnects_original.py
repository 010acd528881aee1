"""Starting a copy of a hosted node's data directory disconnects the running original from its daemon and its peers.

Expected: the copy is refused, and the original keeps its connections. --control uses no host daemon.
"""

import shutil

from network import Network, run_main


def check_copy(arguments):
    with Network(["alice", "bob"], [("alice", "bob")], hosted_nodes=[] if arguments.control else ["alice"]) as network:
        network.set_paused("alice", True)
        shutil.copytree(network.directory / "alice", network.directory / "copy")
        network.set_paused("alice", False)
        path = network.directory / "copy/node.toml"
        for role in ("listen", "api"):
            path.write_text(
                path.read_text().replace(network.get_address("alice", role), network.get_address("copy", role))
            )
        log_offset = len(network.read_log("alice"))
        network.start_processes("copy")
        print(f"exit status of the copy: {network.wait_for_exit('copy', 10)}")
        exit_status = network.wait_for_exit("alice", 3)
        log = network.read_log("alice")[log_offset:]
        print(f"exit status of the original: {exit_status}; its log since the copy's start:\n{log}")
        return exit_status is not None or "peer connected" in log


run_main(check_copy, __doc__)
