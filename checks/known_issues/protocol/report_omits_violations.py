"""report.html lists only the first violations of a promise, and does not give their number.

`sablewire run` ends with 37 held payments, because its drain timeout is short. Expected: the promise's row lists each
violation of report.json, or gives the total or the omitted number. --control holds one payment.
"""

import json
import os
import re
import subprocess
import tempfile
from pathlib import Path

from network import run_scenario

SCENARIO = """name = "holds"
seed = 1
tick_ms = 100
topology = "topology.json"
payments = "payments.csv"
[[phase]]
name = "baseline"
duration_ms = 1000
"""
POLICY = {
    "max_htlc_count": 483,
    "max_in_flight_msat": 10**9,
    "min_htlc_size_msat": 1,
    "max_htlc_size_msat": 10**9,
    "cltv_expiry_delta": 40,
    "base_fee": 1000,
    "fee_rate_prop": 100,
}


def check_report(is_control):
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        channel = {
            "scid": 1,
            "capacity_msat": 2 * 10**9,
            "node_1": POLICY | {"pubkey": "02aa", "alias": "a"},
            "node_2": POLICY | {"pubkey": "02bb", "alias": "b"},
        }
        (directory / "scenario.toml").write_text(SCENARIO)
        (directory / "topology.json").write_text(json.dumps({"sim_network": [channel]}))
        (directory / "payments.csv").write_text(
            "time_ms,sender,receiver,amount_msat,class,outcome,hold_ms,endorsed,expiry_tick,route\n"
            + "0,a,b,1000,honest,settle,60000,,,\n" * (1 if is_control else 37)
        )
        subprocess.run(
            [
                os.environ["SABLEWIRE_BINARY"],
                "run",
                name,
                f"--output-directory={name}/output",
                "--drain-timeout-ms=500",
            ],
            check=False,
        )
        promises = json.loads((directory / "output/report.json").read_text())["audit"]["promises"]
        promise = max(promises, key=lambda promise: promise["violation_count"])
        row = re.search(rf"<tr><td>{promise['number']}\. .*", (directory / "output/report.html").read_text())[0]
    total_count, listed_count = promise["violation_count"], row.count("<br>")
    assert total_count > 0
    print(f"report.html lists {listed_count} of {total_count} violations: {row}")
    return listed_count < total_count and not re.search(rf"\b({total_count} violations|\d+ (more|omitted))", row)


run_scenario(check_report)
