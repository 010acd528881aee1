//! The limits on outstanding work, against a driver that never answers.

use std::path::Path;

use sablewire_client::types::{ErrorCode, PipelineCommand, PipelineRequest};
use serde_json::json;
use tokio::sync::mpsc;

use super::*;

fn create_api(directory: &Path, driver: DriverHandle) -> Api {
    let seed = [1; 32];
    Api {
        driver,
        keyring: Arc::new(Keys::from_seed(&seed)),
        network_id: NodeId([2; 32]),
        tokens: TokenVerifier::issue_tokens(&seed, 0, directory).unwrap(),
        tls: None,
        history_directory: directory.to_owned(),
        is_fault_injection_enabled: false,
        pipeline_permits: Arc::new(Semaphore::new(MAX_PIPELINED_ITEM_COUNT)),
        download_permits: Arc::new(Semaphore::new(MAX_DOWNLOAD_COUNT)),
    }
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

    outstanding.pop();
    assert!(timeout(std::time::Duration::from_millis(20), enqueue_single()).await.is_err(), "the call queue is full");
    call_receiver.recv().await;
    assert!(enqueue_single().await.is_ok());
}

#[tokio::test]
async fn download_beyond_the_limit_is_refused_until_a_client_disconnects() {
    let directory = tempfile::tempdir().unwrap();
    let api = create_api(directory.path(), DriverHandle { calls: mpsc::channel(1).0 });
    let start_download =
        || api.start_download("text/csv", |_, write_chunk| (0..9).try_for_each(|_| write_chunk(vec![0])));
    let mut responses: Vec<_> = (0..MAX_DOWNLOAD_COUNT).map(|_| start_download().unwrap()).collect();
    assert_eq!(start_download().err().map(|error| error.code), Some(ErrorCode::Unavailable));

    responses.pop();
    drop(timeout(API_READ_TIMEOUT, api.download_permits.acquire()).await.expect("the aborted download ends"));
    assert!(start_download().is_ok());
}
