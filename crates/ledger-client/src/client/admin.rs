//! One-shot queries for launchers, audits and the command line.

use std::{sync::Arc, time::Duration};

use borsh::BorshDeserialize;
use sablewire_proto::{
    NodeId,
    crypto::Keyring,
    ledger::{AccountRecord, ChannelRecord},
};
use sablewire_transport::{Transport, TransportError};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{Replicas, open_session};
use crate::protocol::{AdminRequest, LedgerStatus, SessionRequest};

const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// The error is the reason for a refusal.
type Response<T> = Result<T, String>;

#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    #[error("no ledger replica answered within {timeout:?} ({})", .errors.join("; "))]
    Unavailable { timeout: Duration, errors: Vec<String> },
    #[error("the ledger refused the request: {0}")]
    Refused(String),
}

/// Each call asks all replicas at once until the leader answers or `timeout` elapses. Answers are linearizable.
#[derive(Clone)]
pub struct AdminClient {
    transport: Transport,
    addresses: Vec<String>,
    pub timeout: Duration,
}

impl AdminClient {
    /// [`Self::get_status`] and [`Self::get_account`] accept any `keyring`. The other calls require the ledger's own.
    pub fn new(keyring: Arc<dyn Keyring>, network_id: NodeId, addresses: Vec<String>) -> Self {
        let Replicas { transport, addresses } = Replicas::new(keyring, network_id, addresses);
        Self { transport, addresses, timeout: Duration::from_secs(30) }
    }

    pub async fn get_status(&self) -> Result<LedgerStatus, AdminError> {
        self.send_request(AdminRequest::GetStatus).await
    }

    pub async fn get_account(&self, node_id: NodeId) -> Result<AccountRecord, AdminError> {
        self.send_request(AdminRequest::GetAccount(node_id)).await
    }

    /// Ends `wait_for_start`. Returns once that is durable, which is the start of tick 0. Idempotent.
    pub async fn start_clock(&self) -> Result<(), AdminError> {
        self.send_request(AdminRequest::StartClock).await
    }

    pub async fn list_accounts(&self) -> Result<Vec<AccountRecord>, AdminError> {
        self.send_request(AdminRequest::ListAccounts).await
    }

    /// Returns every channel, closed ones too.
    pub async fn list_channels(&self) -> Result<Vec<ChannelRecord>, AdminError> {
        self.send_request(AdminRequest::ListChannels).await
    }

    async fn send_request<T: BorshDeserialize + Send + 'static>(&self, request: AdminRequest) -> Result<T, AdminError> {
        let mut queries: JoinSet<_> =
            self.addresses.iter().map(|address| self.clone().retry_query(address.clone(), request)).collect();
        let mut errors = Vec::new();
        while let Some(result) = queries.join_next().await {
            match result.unwrap_or_else(|error| Err(error.to_string())) {
                Ok(response) => return response.map_err(AdminError::Refused),
                Err(error) => errors.push(error),
            }
        }
        errors.sort();
        Err(AdminError::Unavailable { timeout: self.timeout, errors })
    }

    /// Returns the answer of the replica at `address`, or its last error once `timeout` has elapsed.
    async fn retry_query<T: BorshDeserialize>(
        self,
        address: String,
        request: AdminRequest,
    ) -> Result<Response<T>, String> {
        let mut last_error = "no response".to_owned();
        let retry_loop = async {
            loop {
                let error = match self.query_replica(&address, request).await {
                    Ok(response) => return response,
                    Err(error) => error,
                };
                last_error = error.to_string();
                sleep(if let TransportError::Busy(delay) = error { delay.max(RETRY_INTERVAL) } else { RETRY_INTERVAL })
                    .await;
            }
        };
        timeout(self.timeout, retry_loop).await.map_err(|_| format!("{address}: {last_error}"))
    }

    async fn query_replica<T: BorshDeserialize>(
        &self,
        address: &str,
        request: AdminRequest,
    ) -> Result<Response<T>, TransportError> {
        open_session(&self.transport, address, SessionRequest::Admin(request)).await?.reader.receive_value().await
    }
}
