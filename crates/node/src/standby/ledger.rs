//! A member's own connection to the ledger, on which it reads and updates the standby record. A blocked driver does not
//! delay it.

use std::{sync::Arc, time::Duration};

use sablewire_ledger_client::{ClientEvent, LedgerClient};
use sablewire_proto::ledger::{LedgerEvent, LedgerRequest, StandbyEvent, StandbyRecord, StandbyRequest};
use tokio::time::{Instant, sleep_until};

use crate::token_store::TokenStore;

/// A connection that is silent for this long after a request is replaced, without waiting for TCP's backoff.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(1500);
/// Finds a dead connection before a failover needs it.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);

pub enum RecordEvent {
    Connected,
    Disconnected,
    Record(StandbyRecord),
}

pub struct RecordClient {
    client: LedgerClient,
    /// Set in a process that has no other connection to the ledger.
    pub tokens: Option<Arc<TokenStore>>,
    is_connected: bool,
    is_request_pending: bool,
    deadline: Instant,
}

impl RecordClient {
    pub fn new(client: LedgerClient) -> Self {
        Self { client, tokens: None, is_connected: false, is_request_pending: false, deadline: Instant::now() }
    }

    pub fn needs_relay(&self) -> bool {
        self.client.needs_relay()
    }

    /// Drops `request` while disconnected.
    pub fn send_request(&mut self, request: StandbyRequest) {
        if self.is_connected && !std::mem::replace(&mut self.is_request_pending, true) {
            self.deadline = Instant::now() + RESPONSE_TIMEOUT;
        }
        self.client.send_request(&LedgerRequest::Standby(Box::new(request)));
    }

    /// Cancel-safe.
    pub async fn receive_event(&mut self) -> RecordEvent {
        loop {
            let event = tokio::select! {
                biased;
                event = self.client.receive_event() => event,
                () = sleep_until(self.deadline), if self.is_connected => {
                    if !self.is_request_pending {
                        self.send_request(StandbyRequest::Query);
                        continue;
                    }
                    self.client.disconnect();
                    ClientEvent::Disconnected
                }
            };
            (self.is_connected, self.is_request_pending) = (event != ClientEvent::Disconnected, false);
            self.deadline = Instant::now() + KEEPALIVE_INTERVAL;
            if let Some(request) = self.tokens.as_ref().and_then(|tokens| tokens.observe_ledger_event(&event)) {
                self.client.send_request(&request);
            }
            match event {
                ClientEvent::Connected => return RecordEvent::Connected,
                ClientEvent::Event(LedgerEvent::Standby(event)) => {
                    if let StandbyEvent::Record(record) = *event {
                        return RecordEvent::Record(record);
                    }
                }
                ClientEvent::Disconnected => return RecordEvent::Disconnected,
                ClientEvent::Event(_) => {}
            }
        }
    }
}
