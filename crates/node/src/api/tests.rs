//! The timeouts and the limits on outstanding work, against a driver that never answers.

use std::path::Path;

use futures_util::FutureExt;
use sablewire_api::{ErrorCode, PipelineCommand, PipelineRequest, PipelineResponse};
use sablewire_http::ndjson::OutgoingBody;
use sablewire_transport::{ConnectionTable, bind_listener};
use serde_json::json;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::mpsc,
};

use super::*;
use crate::{
    config::{LedgerEndpoint, TlsConfig},
    tls::{ServerIdentity, create_acceptor},
};

const SHORT_TIMEOUT: Duration = Duration::from_millis(500);

fn create_api(directory: &Path, driver: DriverHandle) -> Api {
    let (seed, ledger) = ([1; 32], LedgerEndpoint::new(NodeId([2; 32]), Vec::new()));
    let mut config = NodeConfig::new(String::new(), ([127, 0, 0, 1], 0).into(), ledger);
    (config.data_directory, config.seed_file) = (directory.to_owned(), directory.join("seed"));
    std::fs::create_dir_all(crate::get_history_directory(directory)).unwrap();
    let keyring = Arc::new(Keys::from_seed(&seed));
    let pair = crate::standby::Pair::open(&config, Arc::clone(&keyring), false).unwrap();
    let tokens = TokenStore::new(seed, directory.join("node.toml"), &config);
    tokens.issue_tokens(0, true, false).unwrap();
    Api::new(&config, keyring, tokens, None, driver, pair)
}

fn encode_invoice_command(invoice_count: usize) -> Vec<u8> {
    let batch = serde_json::from_value(json!({"requests": vec![json!({"amount_msat": 1}); invoice_count]})).unwrap();
    serde_json::to_vec(&PipelineRequest { id: 0, command: PipelineCommand::CreateInvoices(batch) }).unwrap()
}

#[tokio::test]
async fn pipeline_refuses_items_beyond_the_limit_and_waits_for_the_call_queue() {
    let (directory, (calls, mut call_receiver)) = (tempfile::tempdir().unwrap(), mpsc::channel(MAX_CALL_COUNT));
    let api = create_api(directory.path(), DriverHandle { calls });
    let [batch_line, single_line] = [MAX_PIPELINED_ITEM_COUNT / MAX_CALL_COUNT, 1].map(encode_invoice_command);
    let mut outstanding = Vec::new();
    for _ in 0..MAX_CALL_COUNT {
        outstanding.push(api.enqueue_command(&batch_line, crate::Scope::Invoice).await.unwrap());
    }
    let enqueue_single = || api.enqueue_command(&single_line, crate::Scope::Invoice);
    assert_eq!(enqueue_single().await.err().map(|error| error.code), Some(ErrorCode::Unavailable));
    assert!(
        api.enqueue_command(&single_line, crate::Scope::Admin).now_or_never().is_none(),
        "it awaits the call queue"
    );

    outstanding.pop();
    assert!(timeout(Duration::from_millis(20), enqueue_single()).await.is_err(), "the call queue is full");
    call_receiver.recv().await;
    assert!(enqueue_single().await.is_ok());
}

#[tokio::test]
async fn unread_pipeline_stops_at_its_limit_and_loses_no_result() {
    let directory = tempfile::tempdir().unwrap();
    let api = Arc::new(create_api(directory.path(), DriverHandle { calls: mpsc::channel(1).0 }));
    let ids = 0..2 * MAX_UNSENT_RESULT_COUNT as u64;
    // A line without a command gets an error result, which needs no driver.
    let body = ids.clone().map(|id| json!({"id": id}).to_string()).collect::<Vec<_>>().join("\n");
    let (mut client, server) = tokio::io::duplex(MAX_BODY_BYTES);
    let request = format!("POST / HTTP/1.1\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    client.write_all(request.as_bytes()).await.unwrap();

    // The test takes the response body in place of the socket.
    let (responses, mut response_receiver) = mpsc::channel(1);
    let service = service_fn(move |request| {
        let response = Arc::clone(&api).open_pipeline(request, crate::Scope::Invoice).now_or_never().unwrap();
        assert!(responses.try_send(response).is_ok());
        std::future::pending::<Result<response::Response, Infallible>>()
    });
    tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(server), service));
    let OutgoingBody::Lines(mut lines) = response_receiver.recv().await.unwrap().into_body() else {
        panic!("expected a streamed body")
    };
    let started_at = std::time::Instant::now();
    while lines.len() < MAX_UNSENT_RESULT_COUNT && started_at.elapsed() < API_READ_TIMEOUT {
        tokio::task::yield_now().await;
    }
    assert_eq!((lines.len(), lines.capacity()), (MAX_UNSENT_RESULT_COUNT, 0));
    for id in ids {
        let response: PipelineResponse = serde_json::from_slice(&lines.recv().await.unwrap()).unwrap();
        assert_eq!(response.id, Some(id));
    }
}

#[tokio::test]
async fn download_beyond_the_limit_is_refused_until_a_client_disconnects() {
    let directory = tempfile::tempdir().unwrap();
    let api = create_api(directory.path(), DriverHandle { calls: mpsc::channel(1).0 });
    let start_download =
        || {
            let download = Api::reserve_download(&api.export_permits, false)?;
            ApiResult::Ok(api.start_download(download, "text/csv", |_, write_chunk| {
                write_chunk(vec![0]).map(|()| Default::default())
            }))
        };
    let mut responses: Vec<_> = (0..MAX_DOWNLOAD_COUNT).map(|_| start_download().unwrap()).collect();
    assert_eq!(start_download().err().map(|error| error.code), Some(ErrorCode::Unavailable));

    responses.pop();
    drop(timeout(API_READ_TIMEOUT, api.export_permits.acquire()).await.expect("the aborted download ends"));
    assert!(start_download().is_ok());
}

/// Starts `request` and drops it, as a client that disconnects does.
async fn abandon_request<T>(request: impl Future<Output = T>) {
    tokio::select! { biased; _ = request => panic!("the request has finished"), () = tokio::task::yield_now() => {} }
}

#[tokio::test]
async fn abandoned_history_queries_count_until_they_finish() {
    let directory = tempfile::tempdir().unwrap();
    let api = create_api(directory.path(), DriverHandle { calls: mpsc::channel(1).0 });
    let mut finish_senders = Vec::new();
    for _ in 0..MAX_HISTORY_QUERY_COUNT {
        let (finish_sender, finish_receiver) = std::sync::mpsc::channel::<()>();
        abandon_request(api.run_history_query(Default::default(), move |_| Ok(finish_receiver.recv()))).await;
        finish_senders.push(finish_sender);
    }
    assert!(timeout(SHORT_TIMEOUT, api.run_history_query(Default::default(), |_| Ok(()))).await.is_err());
    finish_senders.pop();
    api.run_history_query(Default::default(), |_| Ok(())).await.unwrap();
}

#[tokio::test]
async fn abandoned_requests_to_open_a_channel_count_against_the_limit() {
    let (directory, (calls, _call_receiver)) = (tempfile::tempdir().unwrap(), mpsc::channel(MAX_CALL_COUNT));
    let api = create_api(directory.path(), DriverHandle { calls });
    let request = json!({"peer": NodeId([3; 32]), "capacity_msat": 1});
    let open_channel = || api.open_channel(serde_json::from_value(request.clone()).unwrap());
    for _ in 0..MAX_PENDING_TRANSACTION_COUNT {
        abandon_request(open_channel()).await;
    }
    let result = timeout(API_READ_TIMEOUT, open_channel()).await.expect("the request is refused at once");
    assert_eq!(result.unwrap_err().code, ErrorCode::Unavailable);
}

#[tokio::test]
async fn repeat_of_a_pending_transfer_is_not_refused_at_the_limit() {
    let (directory, (calls, _call_receiver)) = (tempfile::tempdir().unwrap(), mpsc::channel(MAX_CALL_COUNT));
    let api = create_api(directory.path(), DriverHandle { calls });
    let transfer_funds = |index: usize| {
        let request = json!({"node_id": NodeId([3; 32]), "amount_msat": 1, "idempotency_key": index.to_string()});
        api.transfer_funds(serde_json::from_value(request).unwrap()).now_or_never()
    };
    for index in (0..MAX_PENDING_TRANSACTION_COUNT).chain([0]) {
        assert!(transfer_funds(index).is_none(), "transfer {index} does not await the ledger");
    }
    assert_eq!(transfer_funds(MAX_PENDING_TRANSACTION_COUNT).unwrap().unwrap_err().code, ErrorCode::Unavailable);
}

#[tokio::test]
async fn read_timeout_ends_each_stage_of_a_request() {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("../sablewire/tests/fixtures/tls");
    let tls_config = TlsConfig { certificate_file: fixtures.join("test.crt"), key_file: fixtures.join("test.key") };
    let head =
        format!("HTTP/1.1\r\nAuthorization: Bearer {}\r\n", crate::derive_token(&[1; 32], crate::Scope::Admin, 0));
    for (stage, uses_tls, request, expected_text) in [
        ("TLS handshake", true, String::new(), ""),
        ("headers", false, format!("GET /v1/getinfo {head}"), ""),
        ("body", false, format!("POST /v1/invoices {head}Content-Length: 9\r\n\r\n{{"), "did not arrive within"),
        ("idle after a response", false, format!("GET /dashboard.css {head}\r\n"), "200 OK"),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let api = Arc::new(Api {
            read_timeout: SHORT_TIMEOUT,
            ..create_api(directory.path(), DriverHandle { calls: mpsc::channel(1).0 })
        });
        let identity = uses_tls.then(|| ServerIdentity::load(&tls_config).unwrap());
        api.set_acceptor(create_acceptor(identity.as_ref(), directory.path()).unwrap());
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let mut stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        stream.write_all(request.as_bytes()).await.unwrap();
        let (started_at, mut response) = (std::time::Instant::now(), String::new());
        let serve = move |stream, slot| Arc::clone(&api).serve_connection(stream, slot);
        tokio::spawn(ConnectionTable::new(1).accept_connections(listener, serve));
        // Shorter than hyper's own default of 30 s.
        timeout(Duration::from_secs(25), stream.read_to_string(&mut response)).await.expect(stage).unwrap();
        assert!(started_at.elapsed() >= SHORT_TIMEOUT && response.contains(expected_text), "{stage}: {response}");
    }
}

#[tokio::test]
async fn exports_do_not_exclude_a_backup() {
    let (directory, (calls, mut call_receiver)) = (tempfile::tempdir().unwrap(), mpsc::channel(1));
    let api = Arc::new(create_api(directory.path(), DriverHandle { calls }));
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let token = crate::derive_token(&[1; 32], crate::Scope::Admin, 0);
    let address = listener.local_addr().unwrap();
    let serve = move |stream, slot| Arc::clone(&api).serve_connection(stream, slot);
    tokio::spawn(ConnectionTable::new(MAX_API_CONNECTION_COUNT).accept_connections(listener, serve));
    let mut downloads = Vec::new();
    for name in ["forwards.csv"; MAX_DOWNLOAD_COUNT].into_iter().chain(["backup"]) {
        let mut stream = TcpStream::connect(address).await.unwrap();
        let request = format!("GET /v1/{name} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n");
        stream.write_all(request.as_bytes()).await.unwrap();
        let call = tokio::select! {
            call = call_receiver.recv() => call,
            _ = stream.read_u8() => panic!("{name} was refused"),
        };
        downloads.push((stream, call));
    }
}
