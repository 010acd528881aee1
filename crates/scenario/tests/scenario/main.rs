mod files;
mod generate;
mod import;
mod placement;
mod rules;

use std::fs;

use sablewire_scenario::{FileError, Scenario};

const MANIFEST: &str = r#"name = "example"
seed = 1
tick_ms = 50
topology = "topology.json"
payments = "payments.csv"
faults = "faults.csv"
attackers = ["d"]
target_channels = [2]

[[phase]]
name = "baseline"
duration_ms = 1000

[[phase]]
name = "attack"
duration_ms = 2000
"#;

const PAYMENTS: &str = "time_ms,sender,receiver,amount_msat,class,outcome,hold_ms,endorsed,expiry_tick,route
10,a,c,5000,honest,settle,0,,,
1200,a,d,7000,attack,timeout,0,true,2000,b>c>d
20,b,a,9000,swap,settle,800,,,
";

const FAULTS: &str = "time_ms,action,node,duration_ms\n500,power_loss,b,300\n900,pause,ledger,100\n";

/// `MANIFEST` does not name these two files.
const REGIONS: &str = "node,region\na,0\nb,1\nc,1\nd,2\nledger-0,2\nledger-2,1\n";
const HOSTS: &str = "node,host\na,east\nb,east\nc,west\nd,west\nledger-0,north\n";

/// Returns the line a - b - c - d. Channel `i` starts on line `3 * i - 1`, followed by one line for each node.
fn format_topology() -> String {
    let format_node = |alias: &str| {
        format!(
            "{{\"pubkey\": \"02{alias}\", \"alias\": \"{alias}\", \"max_htlc_count\": 15, \"max_in_flight_msat\": 18446744073709551615, \
             \"min_htlc_size_msat\": 0, \"max_htlc_size_msat\": 900000, \"cltv_expiry_delta\": 40, \"base_fee\": 0, \
             \"fee_rate_prop\": 2147483647}}"
        )
    };
    let channels = [(1, "a", "b"), (2, "b", "c"), (3, "c", "d")].map(|(scid, first, second)| {
        let (first, second) = (format_node(first), format_node(second));
        format!("{{\"scid\": {scid}, \"capacity_msat\": 1000001, \"_comment\": [],\n\"node_1\": {first},\n\"node_2\": {second}}}")
    });
    format!("{{\"sim_network\": [\n{}]}}", channels.join(",\n"))
}

/// Reads the example after passing each file's name and text through `edit`.
fn read_edited_example(edit: impl Fn(&str, &str) -> String) -> Result<Scenario, FileError> {
    let directory = tempfile::tempdir().unwrap();
    for (name, text) in [
        ("scenario.toml", MANIFEST),
        ("topology.json", &format_topology()),
        ("payments.csv", PAYMENTS),
        ("faults.csv", FAULTS),
        ("regions.csv", REGIONS),
        ("hosts.csv", HOSTS),
    ] {
        fs::write(directory.path().join(name), edit(name, text)).unwrap();
    }
    Scenario::read(directory.path())
}

fn read_example() -> Scenario {
    read_edited_example(|_, text| text.to_owned()).unwrap()
}

fn write_and_read(scenario: &Scenario) -> Scenario {
    let directory = tempfile::tempdir().unwrap();
    scenario.write(directory.path()).unwrap();
    Scenario::read(directory.path()).unwrap()
}
