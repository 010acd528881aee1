//! `GET /v1/watchtower`.

use std::sync::Arc;

use sablewire_api::WatchtowerResponses;
use sablewire_proto::{crypto::Keyring, encode, proof::Signed};
use tokio::task;

use super::{Api, ApiResult, history::convert_internal_error};

impl Api {
    pub(super) async fn get_watchtower_responses(&self) -> ApiResult<WatchtowerResponses> {
        let permit = Arc::clone(&self.history_permits).acquire_owned().await.map_err(convert_internal_error)?;
        let transactions = self.scan_driver(|driver| Ok(driver.switch.list_watchtower_responses())).await?;
        let (keyring, network_id) = (Arc::clone(&self.keyring), self.network_id);
        let task = task::spawn_blocking(move || {
            // The task outlives a client that disconnects.
            let _permit = permit;
            let signed = transactions.into_iter().map(|transaction| Signed::new(transaction, &*keyring, &network_id));
            let transactions = signed.map(|transaction| const_hex::encode(encode(&transaction))).collect();
            WatchtowerResponses { node_id: keyring.node_id(), network_id, transactions }
        });
        task.await.map_err(convert_internal_error)
    }
}
