//! A transaction's way from its submission to the mempool, and its receipt.

use sablewire_proto::{
    NodeId,
    ledger::{LedgerEvent, Operation, Receipt, Transaction},
    proof::Signed,
};

use super::LedgerService;
use crate::{
    ConnectionId, SignatureResult,
    claim_queue::Admission,
    mempool::{NodeSetting, TransactionClass},
    signatures::Verification,
};

impl LedgerService {
    /// Makes every check that needs no signature.
    pub(super) fn check_submission(&self, submitter: NodeId, transaction: &Transaction) -> Result<(), Receipt> {
        let author = transaction.author;
        // Since only the author can submit, nobody else can replay a transaction whose nonce has been pruned.
        if submitter != author && !self.state.is_dispute_response(transaction) {
            return Err(Receipt::Rejected(format!("submitter {submitter} differs from author {author}")));
        }
        // A queued transaction can still be applied, so its resubmission must await the same receipt.
        if !self.submitters.contains_key(&(author, transaction.nonce)) {
            self.state.check_pending_transaction(transaction)?;
        }
        Ok(())
    }

    pub(super) fn verify_submission(
        &self,
        submitter: NodeId,
        signed: &Signed<Transaction>,
        prepared: SignatureResult,
    ) -> Result<(), Receipt> {
        self.check_submission(submitter, &signed.body)?;
        let verify = |verification: Verification| verification.execute(signed, &*self.keyring);
        (prepared.verification)
            .unwrap_or_else(|| self.state.plan_verification(&signed.body)?.map_or(Ok(()), verify))
            .map_err(Receipt::Rejected)
    }

    pub(super) fn enqueue_transaction(&mut self, connection_id: ConnectionId, transaction: Transaction) {
        let submitters = self.submitters.entry((transaction.author, transaction.nonce)).or_default();
        let is_pending = !submitters.is_empty();
        submitters.retain(|id| *id != connection_id && self.connections.contains_key(id));
        submitters.push(connection_id);
        if !is_pending {
            if let Operation::RegisterPreimages(_) | Operation::SettleLateInChannel { .. } = transaction.operation {
                self.pending_registrations.insert((transaction.author, transaction.nonce));
            }
            self.insert_into_mempool(transaction);
        }
    }

    pub(super) fn drop_queued_setting(&mut self, author: NodeId, setting: NodeSetting) {
        if let Some(transaction) = self.mempool.remove_setting(author, setting) {
            let reason = format!("a newer transaction or process of author {author} has replaced this one");
            self.deliver_receipt(author, transaction.nonce, Receipt::Rejected(reason));
        }
    }

    /// The new process of `author` may lack these closes, and submits those that its disk has. Responses in a dispute stay.
    pub(super) fn drop_queued_force_closes(&mut self, author: NodeId) {
        if self.submitters.range((author, 0)..=(author, u64::MAX)).next().is_none() {
            return;
        }
        let is_close = |pending: &Transaction| {
            pending.author == author && matches!(pending.operation, Operation::ForceClose { .. })
        };
        for transaction in self.mempool.extract_general(is_close) {
            let reason = format!("a newer process of author {author} has superseded the submitter");
            self.deliver_receipt(author, transaction.nonce, Receipt::Rejected(reason));
        }
    }

    pub(super) fn insert_into_mempool(&mut self, transaction: Transaction) {
        if let Some(setting) = NodeSetting::from_operation(&transaction.operation) {
            self.drop_queued_setting(transaction.author, setting);
        }
        let class = match transaction.operation {
            Operation::RegisterPreimages(_) => {
                if let Admission::Duplicate(deferred) | Admission::Excess(deferred) = self.admit_claims(transaction) {
                    self.insert_into_class(TransactionClass::DeferredRegistration, deferred);
                }
                return;
            }
            Operation::SetChannelRules(_) if self.state.has_free_rules(&transaction.author) => {
                TransactionClass::FreeRules
            }
            _ if self.state.is_dispute_response(&transaction) => TransactionClass::DisputeResponse,
            _ => TransactionClass::General,
        };
        self.insert_into_class(class, transaction);
    }

    /// Delivers the receipt of a transaction that its author cannot pay.
    fn admit_claims(&mut self, transaction: Transaction) -> Admission {
        let (author, nonce) = (transaction.author, transaction.nonce);
        let admission = self.claims.admit_transaction(&self.state, transaction);
        if let Admission::Unpaid(receipt) = &admission {
            self.deliver_receipt(author, nonce, receipt.clone());
        }
        admission
    }

    /// Answers the duplicates of the claims that a block has registered, and fills the next block from the excess.
    pub(super) fn review_deferred_registrations(&mut self) {
        let mut deferred_transactions = Vec::new();
        while let Some(transaction) = self.mempool.pop_deferred_registration() {
            if let Err(receipt) = self.state.check_pending_transaction(&transaction) {
                self.deliver_receipt(transaction.author, transaction.nonce, receipt);
                continue;
            }
            match self.admit_claims(transaction) {
                Admission::Queued | Admission::Unpaid(_) => {}
                Admission::Duplicate(transaction) => deferred_transactions.push(transaction),
                Admission::Excess(transaction) => {
                    deferred_transactions.push(transaction);
                    break;
                }
            }
        }
        for transaction in deferred_transactions {
            self.insert_into_class(TransactionClass::DeferredRegistration, transaction);
        }
    }

    fn insert_into_class(&mut self, class: TransactionClass, transaction: Transaction) {
        for evicted in self.mempool.insert(class, transaction) {
            let reason = format!("the mempool is full and author {} has the largest backlog", evicted.author);
            self.deliver_receipt(evicted.author, evicted.nonce, Receipt::Rejected(reason));
        }
    }

    pub(super) fn deliver_receipt(&mut self, author: NodeId, nonce: u64, receipt: Receipt) {
        self.pending_registrations.remove(&(author, nonce));
        for connection_id in self.submitters.remove(&(author, nonce)).unwrap_or_default() {
            self.events.push_back((connection_id, LedgerEvent::Receipt { nonce, receipt: receipt.clone() }));
        }
    }
}
