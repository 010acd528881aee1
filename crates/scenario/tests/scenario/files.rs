use sablewire_proto::{Msat, Tick};
use sablewire_scenario::{
    Fault, FaultAction, FaultTarget, Outcome, Payment, PaymentClass, PhaseName, Topology, files::values::parse_integer,
};

use crate::{format_topology, read_edited_example, read_example, write_and_read};

#[test]
fn read_returns_every_field() {
    let scenario = read_example();
    let expected = Payment {
        time_ms: 1200,
        sender: 0,
        receiver: 3,
        amount_msat: Msat(7000),
        class: PaymentClass::Attack,
        outcome: Outcome::Timeout,
        hold_ms: 0,
        endorsed: Some(true),
        expiry_tick: Some(Tick(2000)),
        route: Some([1, 2, 3].into()),
    };
    assert_eq!(scenario.payments[1], expected);
    let expected =
        Fault { time_ms: 500, action: FaultAction::PowerLoss, target: FaultTarget::Node(1), duration_ms: 300 };
    assert_eq!((scenario.faults[0], scenario.faults[1].target), (expected, FaultTarget::Ledger));
    assert_eq!(scenario.find_phase_range(PhaseName::Attack), Some(1000..3000));
    assert_eq!(scenario.list_rows_by_time(), [0, 2, 1]);
    assert_eq!(scenario.list_target_nodes(), [1, 2]);
}

#[test]
fn write_preserves_unusual_aliases() {
    let mut scenario = read_example();
    scenario.topology.aliases = ["=1+1", "<b>\"x\", y</b>", "'=1+1", "-d"].map(String::from).to_vec();
    assert_eq!(write_and_read(&scenario), scenario);
}

#[test]
fn spreadsheet_variants_give_the_same_scenario() {
    type Edit = fn(&str) -> String;
    let variants: [(&str, Edit); 11] = [
        ("byte order mark", |text| format!("\u{feff}{text}")),
        ("CRLF", |text| text.replace('\n', "\r\n")),
        ("CR", |text| text.replace('\n', "\r")),
        ("semicolons", |text| text.replace(',', ";")),
        ("tabs", |text| text.replace(',', "\t")),
        ("spaces", |text| text.replace(',', " , ").replace('>', " > ")),
        ("upper case", str::to_uppercase),
        ("empty rows", |text| text.replace('\n', "\n\n,,,\n")),
        ("title rows", |text| format!("Export of March, draft\n\n{text}")),
        ("extra column", |text| text.replace('\n', ",note\n")),
        ("decimals", |text| text.replace("000,", "000.0,")),
    ];
    for (case_name, edit) in variants {
        let scenario = read_edited_example(|name, text| if name.ends_with(".csv") { edit(text) } else { text.into() });
        assert_eq!(scenario, Ok(read_example()), "{case_name}");
    }
}

#[test]
fn errors_name_file_line_field_and_value() {
    for (file_name, original, replacement, line, field, value) in [
        ("payments.csv", "5000", "5.000", 2, "amount_msat", "5.000"),
        ("payments.csv", "9000", "0", 4, "amount_msat", "\"0\""),
        ("payments.csv", "10,a", "-10,a", 2, "time_ms", "-10"),
        ("payments.csv", "20,b", "20,nobody", 4, "sender", "nobody"),
        ("payments.csv", "20,b", "20,a", 4, "receiver", "\"a\""),
        ("payments.csv", "swap", "gift", 4, "class", "gift"),
        ("payments.csv", "true", "maybe", 3, "endorsed", "maybe"),
        ("payments.csv", "2000", "2425", 3, "expiry_tick", "2425"),
        ("payments.csv", "b>c>d", "b>d", 3, "route", "b>d"),
        ("payments.csv", "b>c>d", "b>c", 3, "route", "b>c"),
        ("payments.csv", "b>c>d", "b>a>b>a>b>a>b>c>d", 3, "route", "at most 8 hops"),
        ("payments.csv", "outcome", "result", 1, "outcome", "lacks"),
        ("payments.csv", "10,a", "4294967295,a", 2, "time_ms", "4294967295"),
        ("faults.csv", "900", "123001", 3, "time_ms", "expected 0 to 123000"),
        ("faults.csv", "pause", "reboot", 3, "action", "reboot"),
        ("scenario.toml", "= 50", "= 0", 3, "tick_ms", "\"0\""),
        ("scenario.toml", "= 50", "= \"fast\"", 3, "tick_ms", "fast"),
        ("scenario.toml", "\"d\"", "\"e\"", 7, "attackers", "\"e\""),
        ("scenario.toml", "attackers", "atackers", 7, "atackers", "unknown field"),
        ("scenario.toml", "[2]", "[9]", 8, "target_channels", "\"9\""),
        ("scenario.toml", "\"attack\"", "\"warmup\"", 15, "phase.name", "warmup"),
        ("scenario.toml", "faults.csv", "absent.csv", 6, "faults", "absent.csv"),
        ("topology.json", "\"scid\": 3", "\"scid\": 2", 8, "sim_network[2].scid", "\"2\""),
        ("topology.json", "\"scid\": 2", "\"scid\": -2", 5, "sim_network[1].scid", "-2"),
        ("topology.json", "\"alias\": \"d\"", "\"alias\": \"a\"", 10, "sim_network[2].node_2.alias", "\"a\""),
        (
            "topology.json",
            "\"_comment\": []",
            "\"node_1_balance_msat\": 1000002",
            2,
            "sim_network[0].node_1_balance_msat",
            "0 to 1000001",
        ),
        ("topology.json", ": 15", ": 484", 3, "sim_network[0].node_1.max_htlc_count", "484"),
    ] {
        for (prefix, terminator) in [("", "\n"), ("\u{feff}", "\r\n")] {
            let error = read_edited_example(|name, text| {
                let text = if name == file_name { text.replacen(original, replacement, 1) } else { text.into() };
                prefix.to_owned() + &text.replace('\n', terminator)
            })
            .unwrap_err();
            assert!(error.path.ends_with(file_name) && error.to_string().contains(value), "{error}");
            assert_eq!((error.line, error.field.as_deref()), (Some(line), Some(field)), "{error}");
        }
    }
}

#[test]
fn an_unquoted_digit_separator_is_refused() {
    let error = read_edited_example(|_, text| text.replace("b,300", "b,1,300")).unwrap_err();
    assert_eq!((error.line, error.message.as_str()), (Some(2), "the row has 5 fields, and the header has 4"));
}

#[test]
fn parse_integer_accepts_only_unambiguous_formats() {
    for text in ["1234000", "1234000.00", "1,234,000", "1.234.000,0", "1\u{a0}234\u{a0}000"] {
        assert_eq!(parse_integer(text), Ok(1_234_000), "{text}");
    }
    for text in ["", "1,234", "1.000", "1.5", "1,234.000", "12,34,000", "1.23E+06", "-1", "18446744073709551616"] {
        assert!(parse_integer(text).is_err(), "{text}");
    }
}

#[test]
fn rows_may_follow_the_last_phase_by_the_longest_expiry_or_have_no_phases() {
    let scenario = read_edited_example(|_, text| text.replace("10,a", "123000,a")).unwrap();
    assert_eq!(scenario.compute_duration_ms(), 123_001);
    let scenario = read_edited_example(|_, text| text.split("[[phase]]").next().unwrap().replace("10,a", "900000,a"));
    assert_eq!(scenario.unwrap().compute_duration_ms(), 900_001);
}

#[test]
fn a_node_without_an_alias_is_named_after_its_pubkey() {
    let text = format_topology()
        .replace(r#""alias": "a", "#, "")
        .replacen(r#""alias": "b", "#, "", 1)
        .replace(r#""alias": "c""#, r#""alias": """#)
        .replace(r#""alias": "d""#, r#""alias": "node-02a""#);
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(file.path(), text).unwrap();
    assert_eq!(Topology::read(file.path()).unwrap().aliases, ["node-02a-2", "b", "node-02c", "node-02a"]);
}

#[test]
fn written_pubkeys_are_secp256k1_points() {
    let mut topology = read_example().topology;
    for index in 0..32 {
        topology.attach_node(format!("node{index}"), 0, Msat(1000));
    }
    let file = tempfile::NamedTempFile::new().unwrap();
    topology.write(file.path()).unwrap();
    let written: serde_json::Value = serde_json::from_slice(&std::fs::read(file.path()).unwrap()).unwrap();
    for index in 0..topology.channels.len() {
        let pubkey = written["sim_network"][index]["node_2"]["pubkey"].as_str().unwrap();
        assert!(pubkey.parse::<secp256k1::PublicKey>().is_ok(), "{pubkey}");
    }
}
