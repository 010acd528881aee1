//! What a switch asks of its driver, ordered around the durable write of a cycle.

use std::mem::take;

use sablewire_api::{ForwardEvent, InvoiceView, PaymentView};
use sablewire_proto::{
    NodeId, Scid,
    ledger::{CloseReason, LedgerRequest, Receipt},
    wire::PeerMessage,
};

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
    Ledger(LedgerRequest),
    /// The result of [`crate::Switch::open_channel`] or [`crate::Switch::transfer_funds`].
    Receipt {
        nonce: u64,
        receipt: Receipt,
    },
    PaymentResolved(Box<PaymentView>),
    /// The status of an invoice has changed.
    InvoiceUpdated(Box<InvoiceView>),
    Forward(Box<ForwardEvent>),
    Alert(Alert),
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
}

#[derive(Default)]
pub(crate) struct Outbox {
    immediate: Vec<Output>,
    after_commit: Vec<Output>,
    is_commit_required: bool,
}

impl Outbox {
    pub fn push_immediate(&mut self, output: Output) {
        self.immediate.push(output);
    }

    /// Emits `output` in this cycle, after every change so far is durable.
    pub fn push_durable(&mut self, output: Output) {
        self.is_commit_required = true;
        self.after_commit.push(output);
    }

    /// Emits `output` after the next record, without causing one in this cycle.
    pub fn push_notification(&mut self, output: Output) {
        self.after_commit.push(output);
    }

    /// Drops what was meant for a connection to `disconnected_peer` that no longer exists.
    pub fn discard_peer_outputs(&mut self, disconnected_peer: &NodeId) {
        for outputs in [&mut self.immediate, &mut self.after_commit] {
            outputs.retain(|output| match output {
                Output::Message { peer, .. } | Output::Disconnect { peer, .. } => peer != disconnected_peer,
                _ => true,
            });
        }
    }

    pub fn discard_ledger_requests(&mut self) {
        for outputs in [&mut self.immediate, &mut self.after_commit] {
            outputs.retain(|output| !matches!(output, Output::Ledger(_)));
        }
    }

    pub fn require_commit(&mut self) {
        self.is_commit_required = true;
    }

    pub fn is_commit_required(&self) -> bool {
        self.is_commit_required
    }

    pub fn take_immediate(&mut self) -> Vec<Output> {
        take(&mut self.immediate)
    }

    pub fn take_committed(&mut self) -> Vec<Output> {
        self.is_commit_required = false;
        take(&mut self.after_commit)
    }
}
