//! The less common parts of HTTP, and clients and nodes that stop responding.

use std::{
    io::{self, BufRead, BufReader, Read, Write},
    net::{Shutdown, TcpStream},
};

use rustix::process::{Pid, Signal, kill_process};
use sablewire_node::{Scope, limits::*};
use serde_json::{Value, json};

use crate::network::*;

fn send_head(node: &Node, method: &str, path: &str, headers: &str) -> BufReader<TcpStream> {
    let mut stream = TcpStream::connect(node.config.api.listen_address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    let token = node.read_token(Scope::Admin);
    let head = format!("{method} {path} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n{headers}\r\n");
    stream.write_all(head.as_bytes()).unwrap();
    BufReader::new(stream)
}

fn read_status(reader: &mut impl BufRead) -> u16 {
    let line = reader.lines().next().expect("the node responds").unwrap();
    line.split(' ').nth(1).unwrap().parse().unwrap()
}

fn format_invoice_command(id: u64) -> String {
    json!({"id": id, "command": {"create_invoices": {"requests": [{"amount_msat": 1}]}}}).to_string()
}

#[test]
fn half_closed_client_gets_its_response() {
    let network = Network::start();
    let payment_hash = network.start_held_payment(1000);
    let reader = send_head(&network.alice, "GET", &format!("/v1/payments/{payment_hash}?wait=true"), "");
    reader.get_ref().shutdown(Shutdown::Write).unwrap();
    network.settle_held_payment(&payment_hash);
    let response = io::read_to_string(reader).unwrap();
    assert!(response.contains(r#""status":"settled""#), "{response}");
}

#[test]
fn clients_that_abandon_their_requests_do_not_exclude_others() {
    let network = Network::start();
    let payment_hash = network.start_held_payment(1000);
    for _ in 0..=MAX_API_CONNECTION_COUNT {
        send_head(&network.alice, "GET", &format!("/v1/payments/{payment_hash}?wait=true"), "");
    }
    assert_eq!(network.alice.get("/v1/getinfo")["pending_payment_count"], 1);
    let token = network.alice.read_token(Scope::Admin);
    wait_until("a request may wait", || {
        network.alice.send_request(&token, "GET", "/v1/payments/a?wait=true", "").0 == 404
    });
}

#[test]
fn requests_that_wait_leave_connections_for_those_that_do_not() {
    sablewire_node::files::raise_descriptor_limit().unwrap();
    let network = Network::start();
    let (alice, payment_hash) = (&network.alice, network.start_held_payment(1000));
    let path = format!("/v1/payments/{payment_hash}?wait=true");
    let mut readers: Vec<_> = (0..MAX_API_CONNECTION_COUNT + 100).map(|_| send_head(alice, "GET", &path, "")).collect();
    assert_eq!(read_status(&mut send_head(alice, "GET", "/v1/getinfo", "")), 200);

    let request = json!({"invoice": network.carol.create_invoice().text, "idempotency_key": "second"});
    let token = alice.read_token(Scope::Admin);
    assert_eq!(alice.send_request(&token, "POST", "/v1/payments", &request.to_string()).0, 503);
    assert_eq!(alice.send_request(&token, "GET", "/v1/payments/second", "").0, 404, "the refusal has no effect");
    alice.post("/v1/payments?wait=false", request);
    wait_until("the second payment settles", || alice.get("/v1/payments/second")["status"] == "settled");

    network.carol.run_command(&["settleinvoice", &payment_hash]);
    let statuses: Vec<_> = readers.iter_mut().map(read_status).collect();
    let count_status = |expected| statuses.iter().filter(|status| **status == expected).count();
    assert_eq!([200, 503].map(count_status), [512, readers.len() - 512]);
}

#[test]
fn head_is_get_without_a_body() {
    let network = Network::start();
    let token = network.bob.read_token(Scope::ReadOnly);
    for (path, expected_status) in
        [("/", 200), ("/v1/getinfo", 200), ("/v1/events", 200), ("/v1/forwards.csv", 200), ("/v1/backup", 403)]
    {
        assert_eq!(network.bob.send_request(&token, "HEAD", path, ""), (expected_status, String::new()), "{path}");
    }
}

#[test]
fn pipeline_sends_100_continue() {
    let (network, line) = (Network::start(), format_invoice_command(1));
    let headers = format!("Expect: 100-continue\r\nConnection: close\r\nContent-Length: {}\r\n", line.len());
    let mut reader = send_head(&network.bob, "POST", "/v1/pipeline", &headers);
    assert_eq!(read_status(&mut reader), 100);
    reader.get_mut().write_all(line.as_bytes()).unwrap();
    assert!(io::read_to_string(reader).unwrap().contains(r#"{"id":1,"result":{"invoices""#));
}

#[test]
fn pipeline_accepts_a_line_at_the_limit_and_continues_after_a_longer_one() {
    let network = Network::start();
    let pad_line = |(id, length): (u64, usize)| {
        let line = format_invoice_command(id);
        " ".repeat(length - line.len()) + &line + "\n"
    };
    let body = [(1, MAX_BODY_BYTES), (2, MAX_BODY_BYTES + 1), (3, 3 * MAX_BODY_BYTES), (4, 100)].map(pad_line).concat();
    let (_, text) = network.bob.send_request(&network.bob.read_token(Scope::Admin), "POST", "/v1/pipeline", &body);
    let mut ids: Vec<_> = text.lines().map(|line| line.parse::<Value>().unwrap()["id"].as_u64()).collect();
    ids.sort();
    assert_eq!((ids, text.matches("line length exceeds").count()), (vec![None, None, Some(1), Some(4)], 2), "{text}");
}

#[test]
fn unread_backups_count_against_the_download_limit() {
    let network = Network::start();
    let batch =
        json!({"requests": vec![json!({"amount_msat": 1, "description": "x".repeat(400)}); 1000], "omit_text": true});
    // The backup must exceed the socket buffers.
    for _ in 0..16 {
        network.bob.post("/v1/invoices/batch", batch.clone());
    }
    let request_backup = || {
        let mut reader = send_head(&network.bob, "GET", "/v1/backup", "");
        (read_status(&mut reader), reader)
    };
    let mut readers = Vec::new();
    for request_index in 0..2 * MAX_DOWNLOAD_COUNT {
        let (status, reader) = request_backup();
        assert_eq!(status, if request_index < MAX_DOWNLOAD_COUNT { 200 } else { 503 }, "request {request_index}");
        readers.push(reader);
    }
    drop(readers);
    wait_until("a backup is accepted", || request_backup().0 == 200);
}

#[test]
fn drain_and_stop_time_out_on_a_paused_node() {
    let network = Network::start();
    kill_process(Pid::from_child(&network.bob.process.as_ref().unwrap().child), Signal::STOP).unwrap();
    let processes = ["drain", "stop"].map(|name| {
        let command = create_command(&network.bob.directory, &[name, "--timeout-seconds", "2"]);
        Process::spawn(command, network.bob.directory.join(name))
    });
    for mut process in processes {
        wait_until("the command exits", || process.child.try_wait().unwrap().is_some());
        assert_eq!(process.child.wait().unwrap().code(), Some(3));
        assert!(process.read_log().contains("did not answer within timeout_seconds 2"));
    }
}

#[test]
fn closed_pipeline_still_starts_the_commands_that_have_arrived() {
    const COMMAND_COUNT: usize = 300;
    let (_testbed, [node]) = crate::testbed::Testbed::create_chain(["node"]);
    let mut stream = TcpStream::connect(node.config.api.listen_address).unwrap();
    let headers = format!("Authorization: Bearer {}\r\nTransfer-Encoding: chunked", node.read_token(Scope::Invoice));
    stream.write_all(format!("POST /v1/pipeline HTTP/1.1\r\n{headers}\r\n\r\n").as_bytes()).unwrap();
    // The unread rest of the response makes the close a reset.
    stream.read_exact(&mut [0]).unwrap();
    node.pause_process();
    let line = r#"{"id":1,"command":{"create_invoices":{"requests":[{"amount_msat":1}]}}}"#;
    stream.set_nodelay(true).unwrap();
    stream.write_all(format!("{:x}\r\n{line}\n\r\n", line.len() + 1).repeat(COMMAND_COUNT).as_bytes()).unwrap();
    drop(stream);
    node.resume_process();
    wait_until("all invoices exist", || {
        node.get("/v1/invoices?limit=1000")["items"].as_array().unwrap().len() == COMMAND_COUNT
    });
}
