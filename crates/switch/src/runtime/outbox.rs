//! What a switch asks of its driver, and the commit queue that holds each output until its record is durable.

use std::collections::VecDeque;

use sablewire_api::{ForwardEvent, InvoiceView, PaymentView};
use sablewire_proto::{
    NodeId, Scid,
    ledger::{CloseReason, LedgerRequest, Receipt},
    wire::PeerMessage,
};

/// An empty queue frees the capacity that a larger burst has left.
const MAX_RETAINED_OUTPUT_COUNT: usize = 1024;

#[derive(Clone, Debug, PartialEq)]
pub enum Output {
    /// Pass `message` through [`crate::MessageCodec::sign`] and send it on the connection that the switch last heard of.
    Message {
        peer: NodeId,
        message: PeerMessage,
    },
    /// Close the connection. The switch already treats the peer as disconnected.
    Disconnect {
        peer: NodeId,
        reason: String,
    },
    /// Dial the connected peer once. Its connection stays until a new one replaces it.
    Redial(NodeId),
    Ledger(LedgerRequest),
    /// The result of [`crate::Switch::open_channel`], [`crate::Switch::transfer_funds`] or a splice.
    Receipt {
        nonce: u64,
        receipt: Receipt,
    },
    PaymentResolved(Box<PaymentView>),
    /// The status of an invoice has changed.
    InvoiceUpdated(Box<InvoiceView>),
    Forward(Box<ForwardEvent>),
    Reservation(ReservationEvent),
    Alert(Alert),
}

/// What a forwarder sees of a reservation. Its request always fails, and a plain lock follows only if it was granted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReservationEvent {
    /// Precedes the request's [`Output::Forward`].
    RequestFailed {
        forward_index: u64,
    },
    PlainLockForwarded {
        incoming_scid: Scid,
        outgoing_scid: Scid,
    },
    /// Precedes the plain lock's [`Output::Forward`].
    PlainLockFailed {
        forward_index: u64,
    },
}

/// An event that needs the operator's attention.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Alert {
    #[error(
        "the stored state is out of date, because {evidence}; its open invoices now have the status outcome_unknown"
    )]
    StaleDisk { evidence: String },
    #[error("channel {scid} shows that this node has lost data; the channel is rebuilt from its peer or the ledger")]
    DataLoss { scid: Scid },
    #[error("the peer of channel {scid} claims without proof that this node has lost updates; its balance was adopted")]
    UnprovenDataLoss { scid: Scid },
    #[error("the peer of channel {scid} violated the protocol: {description}")]
    ProtocolViolation { scid: Scid, description: String },
    #[error("channel {scid} is being force-closed, reason {reason:?}")]
    ForceClose { scid: Scid, reason: CloseReason },
    #[error(
        "the ledger rejected the transaction {transaction}: {reason}; the node retries it; if the balance is the cause, fund the ledger account with a transfer or the payout of a channel"
    )]
    TransactionRejected { transaction: String, reason: String },
    #[error(
        "the ledger rejected the automatic deposit into channel {scid}; its {amount} msat stay in the ledger account"
    )]
    RefillFailed { scid: Scid, amount: sablewire_proto::Msat },
}

/// The number of a WAL record in the life of a node's disk. It starts at 1, and continues across snapshots and restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Sequence(pub u64);

#[derive(Default)]
pub(crate) struct Outbox {
    immediate: VecDeque<Output>,
    /// Each with the record that it awaits, in ascending order.
    queued: VecDeque<(Sequence, Output)>,
    last_sequence: Sequence,
    durable_sequence: Sequence,
    is_commit_required: bool,
}

impl Outbox {
    /// Continues after the stored records, whose replayed notifications are then due.
    pub fn resume_after(&mut self, sequence: Sequence) {
        (self.last_sequence, self.durable_sequence) = (sequence, sequence);
        self.queued.iter_mut().for_each(|(awaited, _)| *awaited = sequence);
    }

    /// The sequence of the record that will hold the unsaved changes.
    pub fn next_sequence(&self) -> Sequence {
        Sequence(self.last_sequence.0 + 1)
    }

    pub fn is_durable(&self, sequence: Sequence) -> bool {
        sequence <= self.durable_sequence
    }

    /// Emits `output` at once. It overtakes the outputs that await a record.
    pub fn push_immediate(&mut self, output: Output) {
        self.immediate.push_back(output);
    }

    /// Emits `output` after every change so far is durable.
    pub fn push_durable(&mut self, output: Output) {
        self.is_commit_required = true;
        self.push_notification(output);
    }

    /// As `push_durable`, without causing a record in this cycle.
    pub fn push_notification(&mut self, output: Output) {
        self.queued.push_back((self.next_sequence(), output));
    }

    /// Emits `output` after those of every finished commit, and needs no record of its own.
    pub fn push_after_committed(&mut self, output: Output) {
        let index = self.queued.partition_point(|(awaited, _)| *awaited <= self.last_sequence);
        self.queued.insert(index, (self.last_sequence, output));
    }

    /// Drops what was meant for a connection to `disconnected_peer` that no longer exists.
    pub fn discard_peer_outputs(&mut self, disconnected_peer: &NodeId) {
        self.discard_outputs(|output| {
            matches!(output, Output::Message { peer, .. } | Output::Disconnect { peer, .. } if peer == disconnected_peer)
        });
    }

    pub fn discard_ledger_requests(&mut self) {
        self.discard_outputs(|output| matches!(output, Output::Ledger(_)));
    }

    /// Drops the rejection of the command with `nonce`, if it still awaits a record.
    pub fn discard_rejection(&mut self, nonce: u64) {
        self.discard_outputs(|output| {
            matches!(output, Output::Receipt { nonce: other, receipt: Receipt::Rejected(_) } if *other == nonce)
        });
    }

    pub fn require_commit(&mut self) {
        self.is_commit_required = true;
    }

    pub fn is_commit_required(&self) -> bool {
        self.is_commit_required
    }

    /// Ends a commit that leaves no unsaved change, and returns the sequence of the newest record.
    pub fn end_commit(&mut self, has_record: bool) -> Sequence {
        self.is_commit_required = false;
        if has_record {
            self.last_sequence = self.next_sequence();
        }
        let newest = self.queued.iter_mut().rev().take_while(|(awaited, _)| *awaited > self.last_sequence);
        newest.for_each(|(awaited, _)| *awaited = self.last_sequence);
        self.last_sequence
    }

    pub fn set_durable_sequence(&mut self, sequence: Sequence) {
        assert!(sequence <= self.last_sequence, "{sequence:?} is durable before it was committed");
        self.durable_sequence = self.durable_sequence.max(sequence);
    }

    pub fn get_durable_sequence(&self) -> Sequence {
        self.durable_sequence
    }

    pub fn pop_output(&mut self) -> Option<Output> {
        if let Some(output) = self.immediate.pop_front() {
            return Some(output);
        }
        match self.queued.front() {
            Some((awaited, _)) if self.is_durable(*awaited) => self.queued.pop_front().map(|(_, output)| output),
            Some(_) => None,
            None => {
                self.immediate.shrink_to(MAX_RETAINED_OUTPUT_COUNT);
                self.queued.shrink_to(MAX_RETAINED_OUTPUT_COUNT);
                None
            }
        }
    }

    /// Removes the messages to the `is_selected` peers that await only committed records, and appends them to `messages`.
    pub fn take_committed_messages(
        &mut self,
        is_selected: impl Fn(&NodeId) -> bool,
        messages: &mut Vec<(NodeId, PeerMessage)>,
    ) {
        let is_message = |output: &Output| matches!(output, Output::Message { .. });
        if self.find_awaited_sequence(is_message).is_none() {
            return;
        }
        for _ in 0..self.queued.len() {
            match self.queued.pop_front().expect("each output is visited once") {
                (awaited, Output::Message { peer, message }) if awaited <= self.last_sequence && is_selected(&peer) => {
                    messages.push((peer, message));
                }
                entry => self.queued.push_back(entry),
            }
        }
    }

    pub fn find_awaited_sequence(&self, is_selected: impl Fn(&Output) -> bool) -> Option<Sequence> {
        let mut committed = self.queued.iter().take_while(|(awaited, _)| *awaited <= self.last_sequence);
        committed.find(|(_, output)| is_selected(output)).map(|(awaited, _)| *awaited)
    }

    fn discard_outputs(&mut self, is_discarded: impl Fn(&Output) -> bool) {
        self.immediate.retain(|output| !is_discarded(output));
        self.queued.retain(|(_, output)| !is_discarded(output));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_message(index: u8) -> Output {
        Output::Message { peer: NodeId([index; 32]), message: PeerMessage::Shutdown { scid: Scid(1) } }
    }

    #[test]
    fn output_waits_for_its_own_record_and_every_earlier_one() {
        let mut outbox = Outbox::default();
        outbox.resume_after(Sequence(10));
        for (index, has_record, expected) in [(1, true, 11), (2, false, 11), (3, true, 12), (4, true, 13)] {
            outbox.push_durable(create_message(index));
            assert_eq!(outbox.end_commit(has_record), Sequence(expected));
        }
        outbox.push_notification(create_message(5));
        outbox.push_immediate(create_message(6));
        outbox.push_after_committed(create_message(7));
        outbox.discard_peer_outputs(&NodeId([3; 32]));
        for (sequence, expected) in [(10, &[6][..]), (11, &[1, 2]), (12, &[]), (13, &[4, 7])] {
            outbox.set_durable_sequence(Sequence(sequence));
            let outputs = Vec::from_iter(std::iter::from_fn(|| outbox.pop_output()));
            assert_eq!(outputs, Vec::from_iter(expected.iter().copied().map(create_message)), "sequence {sequence}");
        }
    }
}
