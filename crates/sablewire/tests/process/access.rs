//! Set-up, tokens and TLS.

use std::{
    fs::{self, File},
    net::TcpListener,
    os::unix::fs::PermissionsExt,
    path::Path,
};

use sablewire_node::{NodeConfig, Scope, config::TlsConfig};
use serde_json::{Value, json};

use crate::network::*;

#[test]
fn init_writes_private_files_and_recovers_a_node_id_from_its_phrase() {
    let directory = tempfile::tempdir().unwrap();
    let (path, network_id) = (directory.path(), "11".repeat(32));
    let list_arguments = |name| ["init", name, "--json", "--alias", "a\"\n[b]", "--network-id", &network_id];
    let created: Value = serde_json::from_str(&run_command(path, &list_arguments("first"))).unwrap();
    assert_command_fails(path, &list_arguments("first"), 2, "never overwrites");
    for file_name in ["first", "first/seed", "first/node.toml"] {
        assert_eq!(fs::metadata(path.join(file_name)).unwrap().permissions().mode() & 0o077, 0, "{file_name}");
    }
    assert_eq!(NodeConfig::load(&path.join("first/node.toml")).unwrap().alias, "a\"\n[b]");

    let mut command = create_command(path, &list_arguments("second"));
    let output = command.arg("--recover").stdin(File::open(path.join("first/seed")).unwrap()).output().unwrap();
    assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["node_id"], created["node_id"]);
}

#[test]
fn configuration_errors_name_the_key() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    run_command(path, &["init", ".", "--alias", "a", "--network-id", &"11".repeat(32)]);
    // Without a seed the node cannot start, even if a mistake were accepted.
    fs::remove_file(path.join("seed")).unwrap();
    let text = fs::read_to_string(path.join("node.toml")).unwrap();
    let windows_text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    assert_eq!(NodeConfig::parse(&windows_text).unwrap(), NodeConfig::parse(&text).unwrap());
    for (original, replacement, expected_message) in [
        ("# fee_rate_ppm = 100", "fee_rate_ppm = -1", "switch.default_policy.fee_rate_ppm: TOML parse error at line"),
        ("# max_size_mib = 2048", "max_size_mib = 0", "history.max_size_mib 0"),
        ("[history]", "[switch]\npeer_timeout_ms = 0\n[history]", "switch.peer_timeout_ms 0 is outside"),
        (
            "[history]",
            "[switch]\nregistration_timeout_ms = 9223372036854775807\n[history]",
            "switch.registration_timeout_ms 9223372036854775807 is outside",
        ),
        ("# max_age_days", "max_days", "unknown field `max_days`"),
        ("# max_htlc_count = 483", "max_htlc_count = 500", "switch.default_policy: max_htlc_count 500"),
        ("127.0.0.1:9736", "0.0.0.0:9736", "api.tls is required"),
        ("127.0.0.1:9735", "0.0.0.0:9735", "announced_address is required"),
        ("127.0.0.1:9730", "ledger", "ledger.addresses \"ledger\""),
        ("# seed_file", "seed_file", "seed_file"),
    ] {
        fs::write(path.join("node.toml"), text.replace(original, replacement)).unwrap();
        assert_command_fails(path, &["node"], 2, expected_message);
    }
}

#[test]
fn errors_quote_no_secret_in_the_wrong_file_or_field() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    run_command(path, &["init", ".", "--alias", "a", "--network-id", &"11".repeat(32)]);
    let [phrase, text] = ["seed", "node.toml"].map(|name| fs::read_to_string(path.join(name)).unwrap());
    let (phrase, token) = (phrase.trim(), &"ab".repeat(32));
    for (name, content) in [
        ("token", token.clone()),
        ("joined.key", format!("-----BEGIN PRIVATE KEY----- {token} -----END PRIVATE KEY-----")),
        ("tls.crt", String::new()),
        ("unknown.toml", format!("seed = {phrase:?}\n{text}")),
        ("type.toml", format!("worker_threads = {token:?}\n{text}")),
        ("path.toml", format!("seed_file = {:?}\n{text}", &phrase[..90])),
        ("tls.toml", text.replace("# tls", "tls").replace("tls.key", "joined.key")),
        (
            "pem.toml",
            text.replace("# tls", "tls").replace("tls.key", &format!("-----BEGIN PRIVATE KEY-----\\n{token}/a")),
        ),
        ("key.toml", text.replace("# tls", "tls").replace("tls.key", token)),
        ("base64.toml", text.replace("# tls", "tls").replace("tls.key", &format!("{0}/{0}+", &token[..31]))),
        ("graph.toml", format!("graph_file = {token:?}\n{text}")),
    ] {
        fs::write(path.join(name), content).unwrap();
    }
    for (arguments, expected_message) in [
        (&["node", "--config", "seed"][..], "seed: TOML parse error at line 1"),
        (&["getinfo", "--config", "token"], "token: TOML parse error at line 1"),
        (&["ledger", "--config", "token"], "token: TOML parse error at line 1"),
        (&["attacks", "--output-directory", "output", "--admission-config", "seed"], "TOML parse error at line 1"),
        (&["node", "unknown.toml"], "unknown field `seed`"),
        (&["node", "type.toml"], "worker_threads: TOML parse error at line 1, column 18"),
        (&["node", "path.toml"], "seed_file"),
        (&["node", "tls.toml"], "joined.key: the file is not valid PEM"),
        (&["node", "pem.toml"], "api.tls.key_file"),
        (&["node", "key.toml"], "api.tls.key_file"),
        (&["node", "base64.toml"], "api.tls.key_file"),
        (&["node", "graph.toml"], "graph_file"),
        (&["getinfo", "--token-file", token], "cannot read the token file"),
    ] {
        let message = String::from_utf8(create_command(path, arguments).output().unwrap().stderr).unwrap();
        let has_secret = message.contains(&phrase[..20]) || message.contains(&token[..20]);
        assert!(message.contains(expected_message) && !has_secret, "{arguments:?}: {message}");
    }
}

/// Checks that `value` has exactly the fields of `schema`, recursively.
fn assert_matches_schema(value: &Value, schema: &Value, document: &Value, path: &str) {
    let schema = schema["$ref"].as_str().map_or(schema, |reference| document.pointer(&reference[1..]).unwrap());
    let is_nullable = schema["anyOf"][1] == json!({"type": "null"}) || schema["type"][1] == "null";
    match value {
        Value::Null => assert!(is_nullable, "{path} is not nullable"),
        _ if is_nullable && schema["anyOf"].is_array() => {
            assert_matches_schema(value, &schema["anyOf"][0], document, path)
        }
        Value::String(_) if schema["oneOf"].is_array() => {
            let has_value = |variant: &Value| {
                variant["const"] == *value || variant["enum"].as_array().is_some_and(|values| values.contains(value))
            };
            assert!(schema["oneOf"].as_array().unwrap().iter().any(has_value), "{path}: {value}")
        }
        Value::Object(fields) if schema["properties"].is_object() => {
            // This is the only field that is omitted, and not null, if it has no value.
            let is_expected = |name: &&String| *name != "superseded_index" || fields.contains_key(*name);
            assert!(
                fields.keys().eq(schema["properties"].as_object().unwrap().keys().filter(is_expected)),
                "{path}: {value}"
            );
            for (name, field) in fields {
                assert_matches_schema(field, &schema["properties"][name], document, &format!("{path}.{name}"));
            }
        }
        Value::Object(_) => assert!(schema["type"] == "object", "{path}: {value} has the schema {schema}"),
        Value::Array(items) => {
            items.iter().for_each(|item| assert_matches_schema(item, &schema["items"], document, path))
        }
        _ => assert!(schema["enum"].as_array().is_none_or(|values| values.contains(value)), "{path}: {value}"),
    }
}

/// The router and the OpenAPI document come from one list, so the rule of docs/api.md is stated here again.
fn get_expected_scope(method: &str, path: &str) -> Scope {
    match method {
        "GET" if path != "/v1/backup" => Scope::ReadOnly,
        "POST" if path.starts_with("/v1/invoices") || path == "/v1/pipeline" => Scope::Invoice,
        _ => Scope::Admin,
    }
}

#[test]
fn each_documented_endpoint_exists_and_requires_its_scope() {
    let network = Network::start();
    network.pay(1000);
    network.start_held_payment(1000);
    let bob = &network.bob;
    let document: Value = serde_json::from_str(&bob.send_request("", "GET", "/openapi.json", "").1).unwrap();
    let table_rows = include_str!("../../../../docs/api.md").lines().filter_map(|line| line.strip_prefix("| "));
    for request in table_rows.flat_map(|row| row.split(" | ").next().unwrap().split('`')) {
        if let Some((method @ ("GET" | "POST"), template)) = request.split_once(' ') {
            assert!(document["paths"][template][method.to_lowercase()].is_object(), "{request} is missing");
        }
    }
    for (template, operations) in document["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            let (method, path) = (method.to_uppercase(), template.replace(['{', '}'], ""));
            assert_eq!(bob.send_request("invalid", &method, &path, "").0, 401, "{method} {path}");
            let required_scope = get_expected_scope(&method, &path);
            assert_eq!(operation["x-scope"], required_scope.name(), "{method} {path}");
            for scope in Scope::ALL.into_iter().filter(|scope| *scope < required_scope) {
                assert_eq!(bob.send_request(&bob.read_token(scope), &method, &path, "").0, 403, "{method} {path}");
            }
            let (status, body) =
                bob.send_request(&bob.read_token(required_scope), &method, &format!("{path}?misspelled=1"), "");
            assert!(status == 400 && body.contains("misspelled"), "{method} {path}: {status} {body}");
            if path == "/v1/stop" || path == "/v1/events" {
                continue;
            }
            for node in network.nodes() {
                let (status, body) = node.send_request(&node.read_token(required_scope), &method, &path, "");
                assert!(matches!(status, 200 | 400 | 404) && !body.contains("no endpoint"), "{method} {path}: {body}");
                if let (200, Some(schema)) =
                    (status, operation.pointer("/responses/200/content/application~1json/schema"))
                {
                    assert_matches_schema(&serde_json::from_str(&body).unwrap(), schema, &document, &path);
                }
            }
        }
    }

    let invoice = &network.carol.post("/v1/invoices", json!({"amount_msat": 1000}))["invoice"];
    let line = json!({"id": 1, "command": {"pay": {"invoice": invoice}}}).to_string();
    let (_, body) = bob.send_request(&bob.read_token(Scope::Invoice), "POST", "/v1/pipeline", &line);
    assert!(body.contains("permission_denied"), "{body}");
}

#[test]
fn tls_is_verified_and_a_new_token_generation_revokes_old_tokens() {
    let mut network = Network::start();
    let alice = &mut network.alice;
    let fixtures = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/tls"));
    fs::write(alice.directory.join("old.token"), alice.read_token(Scope::Admin)).unwrap();
    alice.edit_config(|config| {
        config.api.listen_address = TcpListener::bind("127.0.0.2:0").unwrap().local_addr().unwrap();
        config.api.tls =
            Some(TlsConfig { certificate_file: fixtures.join("test.crt"), key_file: fixtures.join("test.key") });
        config.api.token_generation = 1;
    });
    alice.restart();
    assert_eq!(alice.run_json_command(&["getinfo"])["alias"], "alice");

    assert_command_fails(&alice.directory, &["getinfo", "--token-file", "old.token"], 2, "token is invalid");
    fs::write(alice.directory.join("edited.token"), format!("\u{feff}{}\r\n", alice.read_token(Scope::Admin))).unwrap();
    alice.run_command(&["getinfo", "--token-file", "edited.token"]);
    assert_command_fails(&alice.directory, &["getinfo", "--token-file", "seed"], 2, "seed holds no API token");
    let other_certificate = fixtures.join("other.crt");
    assert_command_fails(
        &alice.directory,
        &["getinfo", "--certificate-file", other_certificate.to_str().unwrap()],
        3,
        "certificate",
    );
    let address = alice.config.api.listen_address.to_string();
    let plaintext_arguments = ["getinfo", "--api-address", &address, "--token-file", "data/admin.token"];
    assert_command_fails(&alice.directory, &plaintext_arguments, 3, "ended before the response");
}
