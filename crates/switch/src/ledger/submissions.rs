//! Transactions that await a receipt. Each is sent again on every connection, and after a rejection.

use std::collections::BTreeMap;

use rand::Rng;
use sablewire_proto::{
    Msat, Scid,
    ledger::{LedgerRequest, Operation, Receipt, Transaction},
    proof::Signed,
};

use crate::{
    forwarding::{HtlcKey, HtlcRef},
    runtime::{Alert, Context, Output, Task},
};

/// The delay before a rejected transaction is submitted again. It doubles with each rejection.
const RESUBMIT_DELAY_MS: u64 = 50;
const MAX_RESUBMIT_DOUBLING_COUNT: u32 = 5;

/// At most one transaction is pending for each purpose, so an older one cannot be applied after a newer one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Purpose {
    /// The operator's request, which is answered instead of retried.
    Command {
        nonce: u64,
    },
    /// Precedes the operator's withdrawal of `amount`, and asks whether the ledger has applied `nonce`.
    WithdrawalQuery {
        nonce: u64,
        scid: Scid,
        amount: Msat,
    },
    /// Asks the same before a withdrawal is reported as failed.
    WithdrawalRejection {
        nonce: u64,
        reason: String,
    },
    Announcement,
    ChannelRules,
    Policy(Scid),
    CooperativeClose(Scid),
    Evidence(Scid),
    Claims(Vec<HtlcRef>),
    LostPayments {
        scid: Scid,
        batch_index: usize,
    },
    LateSettle(HtlcKey),
    /// The late settle of this HTLC by a carrier. The ledger applies only one of the two kinds.
    CarriedSettle(HtlcKey),
}

impl Purpose {
    fn get_command_nonce(&self) -> Option<u64> {
        match *self {
            Self::Command { nonce } | Self::WithdrawalQuery { nonce, .. } | Self::WithdrawalRejection { nonce, .. } => {
                Some(nonce)
            }
            _ => None,
        }
    }
}

struct Submission {
    purpose: Purpose,
    operation: Operation,
    rejection_count: u32,
}

#[derive(Default)]
pub(crate) struct Submissions {
    pending: BTreeMap<u64, Submission>,
    nonces: BTreeMap<Purpose, u64>,
    is_connected: bool,
}

impl Submissions {
    pub fn is_pending(&self, purpose: &Purpose) -> bool {
        self.nonces.contains_key(purpose)
    }

    pub fn has_nonce(&self, nonce: u64) -> bool {
        self.pending.contains_key(&nonce)
    }

    pub fn has_claims(&self) -> bool {
        matches!(self.nonces.range(Purpose::Claims(Vec::new())..).next(), Some((Purpose::Claims(_), _)))
    }

    /// Submits `operation` after this cycle's record, unless a transaction with `purpose` is pending.
    pub fn submit(&mut self, context: &mut Context, purpose: Purpose, operation: Operation) {
        if let Some(nonce) = self.insert(context, purpose, operation) {
            self.send_transaction(context, nonce);
        }
    }

    pub fn submit_after(&mut self, context: &mut Context, purpose: Purpose, operation: Operation, delay_ms: u64) {
        if let Some(nonce) = self.insert(context, purpose, operation) {
            context.schedule_after(Task::Submission { nonce }, delay_ms);
        }
    }

    pub fn cancel(&mut self, purpose: &Purpose) {
        if let Some(nonce) = self.nonces.remove(purpose) {
            self.pending.remove(&nonce);
        }
    }

    pub fn set_connected(&mut self, context: &mut Context, is_connected: bool) {
        self.is_connected = is_connected;
        self.pending.keys().for_each(|nonce| self.send_transaction(context, *nonce));
    }

    pub fn send_transaction(&self, context: &mut Context, nonce: u64) {
        if let Some(submission) = self.pending.get(&nonce).filter(|_| self.is_connected) {
            let transaction = Transaction { author: context.node_id, nonce, operation: submission.operation.clone() };
            let transaction = Signed::new(transaction, &*context.keyring, &context.identity.network_id);
            context.outbox.push_durable(Output::Ledger(LedgerRequest::Submit(Box::new(transaction))));
        }
    }

    /// Returns the transaction that `receipt` finishes, or `None` if it is retried or unknown.
    pub fn handle_receipt(
        &mut self,
        context: &mut Context,
        nonce: u64,
        receipt: &Receipt,
    ) -> Option<(Purpose, Operation)> {
        let submission = self.pending.get_mut(&nonce)?;
        if let Receipt::Rejected(reason) = receipt
            && submission.purpose.get_command_nonce().is_none()
        {
            if submission.rejection_count == 0 {
                let transaction = describe_purpose(&submission.purpose);
                context.raise_alert(Alert::TransactionRejected { transaction, reason: reason.clone() });
            }
            let delay_ms = RESUBMIT_DELAY_MS << submission.rejection_count.min(MAX_RESUBMIT_DOUBLING_COUNT);
            submission.rejection_count = submission.rejection_count.saturating_add(1);
            context.schedule_after(Task::Submission { nonce }, delay_ms);
            return None;
        }
        let Submission { purpose, operation, .. } = self.pending.remove(&nonce)?;
        self.nonces.remove(&purpose);
        Some((purpose, operation))
    }

    fn insert(&mut self, context: &mut Context, purpose: Purpose, operation: Operation) -> Option<u64> {
        if self.is_pending(&purpose) {
            return None;
        }
        let nonce = purpose.get_command_nonce().unwrap_or_else(|| context.rng.random());
        self.nonces.insert(purpose.clone(), nonce);
        self.pending.insert(nonce, Submission { purpose, operation, rejection_count: 0 });
        Some(nonce)
    }
}

fn describe_purpose(purpose: &Purpose) -> String {
    match purpose {
        Purpose::Command { nonce }
        | Purpose::WithdrawalQuery { nonce, .. }
        | Purpose::WithdrawalRejection { nonce, .. } => format!("with nonce {nonce}"),
        Purpose::Announcement => "announce_node".into(),
        Purpose::ChannelRules => "set_channel_rules".into(),
        Purpose::Policy(scid) => format!("update_policy of channel {scid}"),
        Purpose::CooperativeClose(scid) => format!("cooperative_close of channel {scid}"),
        Purpose::Evidence(scid) => format!("force_close of channel {scid}"),
        Purpose::Claims(htlcs) => format!("register_preimages with {} claims", htlcs.len()),
        Purpose::LostPayments { scid, .. } => format!("register_preimages for the lost payments of channel {scid}"),
        Purpose::LateSettle(key) | Purpose::CarriedSettle(key) => {
            format!("settle_late of HTLC {} of channel {}", key.id, key.scid)
        }
    }
}
