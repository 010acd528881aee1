"""The dashboard labels a closing channel "active", and its filter matches an exact scid inside other ids.

Node.js renders the channel table with the node's dashboard.js, its API's data and a stub of the DOM.
By default, a cooperative close waits for a hold. Expected: the label agrees with the state. --control omits the close.
With --filter, the filter is the first of 11 scids. Expected: one row. --control opens only one channel.
"""

import json
import subprocess
import sys
from http.client import HTTPConnection

from network import Network, run_scenario, wait_until

DOM_STUB = """
const createStub = () => ({
  children: [], value: "", classList: { toggle() {} }, style: { setProperty() {} },
  append(...children) { this.children.push(...children); },
  replaceChildren(...children) { this.children = children; },
  createCaption: createStub, addEventListener() {}, setAttribute() {},
  toJSON() { return this.children; },
});
const stubs = {}, sessionStorage = {}, setTimeout = () => {};
const document = {
  createElement: createStub, createElementNS: createStub, getElementById: (id) => (stubs[id] ??= createStub()),
};
"""


def render_rows(network, filter_text):
    """Returns the scid and the state label of each row of alice's channel table."""
    connection = HTTPConnection(network.get_address("alice", "api"), timeout=10)
    connection.request("GET", "/dashboard.js")
    channels = [channel | {"scid": str(channel["scid"])} for channel in network.call_api("alice", "channels")]
    source = f"""{DOM_STUB}{connection.getresponse().read().decode()}
        getElement("filter").value = {json.dumps(filter_text)};
        renderChannels({json.dumps(channels)}, {{ channels: [] }});
        console.log(JSON.stringify(getElement("channels")));"""
    output = subprocess.check_output(["node", "--input-type=module"], input=source, text=True)
    rows = [(row[0][0], row[2][0][0]) for row in json.loads(output)[1:]]
    print(f"filter {filter_text!r}: {rows}")
    return rows


def check_label(is_control):
    with Network(["alice", "bob"], tick_ms=500) as network:
        network.start_nodes(*network.nodes)
        scid = network.open_channel("alice", "bob")
        network.wait_for_channels(*network.nodes)
        text, payment_hash = network.create_invoice("bob", 1000, hold={"duration_ms": 0, "action": "wait"})
        network.call_api("alice", "payments?wait=false", {"invoice": text})
        wait_until(lambda: network.get_invoice("bob", payment_hash)["status"] == "accepted", 15, "bob accepts")
        if not is_control:
            assert network.call_api("alice", f"channels/{scid}/close", {})["state"] == "closing"
        ((_, label),) = render_rows(network, "")
        return ("active" if is_control else "closing") not in label


def check_filter(is_control):
    with Network(["alice", "bob"]) as network:
        network.start_nodes(*network.nodes)
        scids = [network.open_channel("alice", "bob") for _ in range(1 if is_control else 11)]
        return len(render_rows(network, str(scids[0]))) != 1


run_scenario(check_filter if "--filter" in sys.argv else check_label)
