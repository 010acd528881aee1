use sablewire_scenario::{Assignment, FaultTarget, FileError, Placement, Scenario};

use crate::{read_edited_example, write_and_read};

const PLACEMENT_KEYS: &str = r#"regions = "regions.csv"
round_trip_ms = [[0, 85, 150], [85, 1, 260], [150, 260, 0]]
hosts = "hosts.csv"
"#;
const GROUP_FAULTS: &str = "1000,isolate,region:1,50\n1100,kill,host:west,60\n";

fn read_placed_example(edit: impl Fn(&str, &str) -> String) -> Result<Scenario, FileError> {
    read_edited_example(|name, text| match name {
        "scenario.toml" => edit(name, &format!("{PLACEMENT_KEYS}{text}")),
        "faults.csv" => edit(name, &format!("{text}{GROUP_FAULTS}")),
        _ => edit(name, text),
    })
}

#[test]
fn faults_of_a_region_and_a_host_hit_their_nodes_and_replicas() {
    let scenario = read_placed_example(|_, text| text.into()).unwrap();
    for scenario in [write_and_read(&scenario), scenario] {
        let hits: Vec<_> = scenario.list_node_faults().map(|(node, fault)| (fault.time_ms, node)).collect();
        assert_eq!(hits, [(500, 1), (1000, 1), (1000, 2), (1100, 2), (1100, 3)]);
        let list_replicas = |target| scenario.placement.list_replicas(target).collect::<Vec<_>>();
        assert_eq!([0, 1, 2].map(FaultTarget::Region).map(list_replicas), [vec![], vec![2], vec![0, 1]]);
        assert!(!scenario.placement.contains_replica(scenario.faults[3].target));
        assert_eq!(scenario.placement.regions.unwrap().get_round_trip_ms(2, 1), 260);
    }
}

#[test]
fn spreadsheet_forms_give_the_same_placement() {
    let edit = |name: &str, text: &str| match name.ends_with(".csv") && name != "payments.csv" {
        true => format!("\u{feff}Title\r\n{}", text.replace(',', " ; ").replace('\n', "\r\n\r\n"))
            .replace("ledger-", "Ledger-")
            .replace("region:", "Region: ")
            .replace("host:west", "HOST:West"),
        false => text.into(),
    };
    assert_eq!(read_placed_example(edit), read_placed_example(|_, text| text.into()));
}

#[test]
fn errors_name_file_field_and_cause() {
    for (file_name, original, replacement, field, expected) in [
        ("regions.csv", "d,2", "d,3", "region", "line 5, field region, value \"3\": expected a region from 0 to 2"),
        ("regions.csv", "d,2", "d,", "region", "expected a region"),
        ("regions.csv", "d,2\n", "", "node", "value \"d\": every node needs a region"),
        ("regions.csv", "d,2", "e,2", "node", "no node with this alias"),
        ("regions.csv", "d,2", "d,2\na,1", "node", "an earlier row has another region"),
        ("regions.csv", "ledger-2", "ledger-5", "node", "expected ledger-0 to ledger-4"),
        ("hosts.csv", "d,west", "d,", "host", "expected the name of a host"),
        ("faults.csv", "region:1", "region:3", "node", "expected a region from 0 to 2"),
        ("faults.csv", "host:west", "host:south", "node", "lacks this host"),
        ("faults.csv", "isolate,region", "empty_disk,region", "action", "for a host or a region"),
        ("scenario.toml", "[85, 1, 260]", "[85, 1]", "round_trip_ms", "region 1 has 2 values, expected 3"),
        ("scenario.toml", "[85, 1, 260]", "[80, 1, 260]", "round_trip_ms", "regions 0 and 1 is 85, and 80"),
        ("scenario.toml", "[85, 1, 260]", "[85, 10001, 260]", "round_trip_ms", "expected 0 to 10000"),
        ("scenario.toml", "[85, 1, 260]", "[85, -1, 260]", "round_trip_ms", "-1"),
        ("scenario.toml", "regions = \"regions.csv\"", "", "round_trip_ms", "needs the key `regions`"),
    ] {
        let edit = |name: &str, text: &str| text.replacen(original, replacement, usize::from(name == file_name));
        let error = read_placed_example(edit).unwrap_err();
        assert!(error.path.ends_with(file_name) && error.to_string().contains(expected), "{error}");
        assert_eq!(error.field.as_deref(), Some(field), "{error}");
    }
}

#[test]
fn fault_of_a_host_needs_a_placement_with_that_host() {
    let mut scenario = read_placed_example(|_, text| text.replace("hosts = \"hosts.csv\"", "")).unwrap();
    assert!(scenario.check_host_faults().unwrap_err().to_string().contains("\"host:west\", and no node has a host"));
    let build_placement = |host_names: [&str; 2]| Placement {
        regions: None,
        host_names: host_names.map(String::from).into(),
        hosts: Some(Assignment { nodes: vec![1, 0, 0, 0], replicas: vec![1] }),
    };
    assert!(scenario.set_placement(build_placement(["east", "north"])).is_err());
    scenario.set_placement(build_placement(["east", "west"])).unwrap();
    let target = scenario.faults[3].target;
    assert_eq!((scenario.placement.list_nodes(target), scenario.placement.contains_replica(target)), (vec![0], true));
}
