//! Holds everything that clients can observe until a step of the pipeline is complete.

use std::{
    collections::{HashMap, VecDeque},
    convert::Infallible,
    sync::Arc,
};

use sablewire_ledger_client::protocol::{CheckpointStatement, EventMessage};
use sablewire_ledger_core::{ConnectionId, LedgerService};
use sablewire_proto::{crypto::Keyring, encode, proof::Signed};
use tokio::sync::{mpsc, oneshot};

/// Beyond this, a connection sends no request until its answers are released.
const MAX_HELD_BYTES: usize = 256 << 10;

/// The sequencer's end of a session. Dropping it ends the session at once, even during a blocked write.
pub(in crate::server) struct EventSender {
    pub queue: mpsc::Sender<Vec<u8>>,
    /// Of the last checkpoint among the session's messages.
    sent_height: Option<u64>,
    held_byte_count: usize,
    _close_guard: oneshot::Sender<Infallible>,
}

impl EventSender {
    pub fn new(queue: mpsc::Sender<Vec<u8>>, close_guard: oneshot::Sender<Infallible>) -> Self {
        Self { queue, sent_height: None, held_byte_count: 0, _close_guard: close_guard }
    }
}

pub(super) enum Output {
    Message(ConnectionId, Vec<u8>),
    BatchDone(oneshot::Sender<()>),
    AdminResponse(oneshot::Sender<Vec<u8>>, Vec<u8>),
}

pub(in crate::server) struct Outputs {
    keyring: Arc<dyn Keyring>,
    event_senders: HashMap<ConnectionId, EventSender>,
    /// With the step that each awaits, which ascends.
    held_outputs: VecDeque<(u64, Output)>,
    /// Cached, so that a block costs one signature.
    statement: Option<Signed<CheckpointStatement>>,
    pub reset_count: u64,
}

impl Outputs {
    pub fn new(keyring: Arc<dyn Keyring>) -> Self {
        Self { keyring, event_senders: HashMap::new(), held_outputs: VecDeque::new(), statement: None, reset_count: 0 }
    }

    pub fn add_connection(&mut self, connection_id: ConnectionId, event_sender: EventSender) {
        self.event_senders.insert(connection_id, event_sender);
    }

    pub fn remove_connection(&mut self, connection_id: ConnectionId) {
        self.event_senders.remove(&connection_id);
    }

    /// Returns the step that the newest held output awaits.
    pub fn get_last_step(&self) -> Option<u64> {
        self.held_outputs.back().map(|(step, _)| *step)
    }

    pub(super) fn hold_output(&mut self, step: u64, output: Output) {
        if let Output::Message(connection_id, bytes) = &output {
            let Some(sender) = self.event_senders.get_mut(connection_id) else { return };
            sender.held_byte_count += bytes.len();
        }
        self.held_outputs.push_back((step, output));
    }

    /// Takes the events of `service`. Call it before the next block is applied.
    pub fn hold_events(&mut self, service: &mut LedgerService, step: u64) {
        let body = CheckpointStatement {
            checkpoint: service.state().checkpoints().get_latest(),
            reset_count: self.reset_count,
        };
        self.statement.take_if(|statement| statement.body != body);
        while let Some((connection_id, event)) = service.poll_event() {
            let Some(sender) = self.event_senders.get_mut(&connection_id) else { continue };
            let sign_statement = || Signed::new(body, &*self.keyring, &self.keyring.node_id());
            let statement = (sender.sent_height.replace(body.checkpoint.height) != Some(body.checkpoint.height))
                .then(|| self.statement.get_or_insert_with(sign_statement).clone());
            self.hold_output(step, Output::Message(connection_id, encode(&EventMessage { statement, event })));
        }
        while let Some(connection_id) = service.poll_evicted_connection() {
            self.remove_connection(connection_id);
        }
    }

    /// Lets the connection continue at once unless too much is held for it, so that its claims wait for no confirmation.
    pub fn finish_batch(&mut self, connection_id: ConnectionId, done_sender: oneshot::Sender<()>, step: u64) {
        if self.event_senders.get(&connection_id).is_some_and(|sender| sender.held_byte_count > MAX_HELD_BYTES) {
            self.hold_output(step, Output::BatchDone(done_sender));
        } else {
            let _ = done_sender.send(());
        }
    }

    /// A connection whose queue is full is closed, because it must not continue after a missed event.
    pub fn release_through(&mut self, service: &mut LedgerService, completed_step: u64) {
        let released_count = self.held_outputs.partition_point(|(step, _)| *step <= completed_step);
        for (_, output) in self.held_outputs.drain(..released_count) {
            match output {
                Output::Message(connection_id, bytes) => {
                    let Some(sender) = self.event_senders.get_mut(&connection_id) else { continue };
                    sender.held_byte_count -= bytes.len();
                    if sender.queue.try_send(bytes).is_err() {
                        self.event_senders.remove(&connection_id);
                        service.close_connection(connection_id);
                    }
                }
                Output::BatchDone(done_sender) => _ = done_sender.send(()),
                Output::AdminResponse(response_sender, bytes) => _ = response_sender.send(bytes),
            }
        }
    }
}
