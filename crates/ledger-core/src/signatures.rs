//! The public-key operations of a request. They need no state, so a driver can run them on other threads.

use sablewire_proto::{
    NodeId, Side,
    crypto::{Keyring, Signable},
    ledger::{LedgerRequest, Operation, Transaction},
    proof::{ExpiryStatement, HashLock, MAX_STATEMENT_LOCK_COUNT, Signed},
};

use crate::LedgerState;

/// From [`crate::LedgerService::prepare_request`].
pub struct SignatureTask(pub(crate) Task);

/// For [`crate::LedgerService::handle_prepared_request`], with the request of its task.
#[derive(Default)]
pub struct SignatureResult {
    pub(crate) verification: Option<Result<(), String>>,
    pub(crate) statement: Option<Signed<ExpiryStatement>>,
}

pub(crate) enum Task {
    Verify(Verification),
    Sign(ExpiryStatement),
}

/// Of a transaction that moves funds. Its session is not enough: a node that returns to a memory snapshot repeats the
/// session's nonces, after which a relay can forge its messages.
pub(crate) struct Verification {
    /// The ends of the channel and the author's side, if the operation has signatures of those ends.
    channel: Option<([NodeId; 2], Side)>,
}

impl SignatureTask {
    /// `keyring` is the ledger's, and `request` the one for which the task was prepared.
    pub fn execute(self, request: &LedgerRequest, keyring: &dyn Keyring) -> SignatureResult {
        let mut result = SignatureResult::default();
        match (self.0, request) {
            (Task::Verify(verification), LedgerRequest::Submit(transaction)) => {
                result.verification = Some(verification.execute(transaction, keyring));
            }
            (Task::Verify(_), _) => {}
            (Task::Sign(statement), _) => result.statement = Some(Signed::new(statement, keyring, &keyring.node_id())),
        }
        result
    }
}

impl LedgerState {
    /// Returns `None` if `transaction` moves no funds. Only its author can submit such a transaction.
    pub(crate) fn plan_verification(&self, transaction: &Transaction) -> Result<Option<Verification>, String> {
        let scid = match &transaction.operation {
            Operation::SettleLateInChannel { settle, .. } => settle.scid,
            Operation::CooperativeClose { agreement, .. } => agreement.scid,
            Operation::ForceClose { scid, .. } | Operation::WatchtowerResponse { scid, .. } => *scid,
            Operation::Withdraw(consent) => consent.body.withdrawal.scid,
            Operation::OpenChannel { .. }
            | Operation::Deposit { .. }
            | Operation::Transfer { .. }
            | Operation::SettleLate(_) => {
                return Ok(Some(Verification { channel: None }));
            }
            Operation::RegisterPreimages(_)
            | Operation::QueryReceipt
            | Operation::AnnounceNode(_)
            | Operation::UpdatePolicy { .. }
            | Operation::SetChannelRules(_) => return Ok(None),
        };
        let (channel, author_side) = self.find_own_channel(&transaction.author, scid)?;
        Ok(Some(Verification { channel: Some((channel.nodes, author_side)) }))
    }

    /// Returns the statement about those of `locks` that have expired unregistered, if there are any.
    pub(crate) fn build_expiry_statement(&self, locks: &[HashLock]) -> Option<ExpiryStatement> {
        let locks = locks.iter().take(MAX_STATEMENT_LOCK_COUNT).copied();
        let locks: Vec<_> =
            locks.filter(|lock| lock.deadline() <= self.tick && !self.is_registered_in_time(lock)).collect();
        (!locks.is_empty()).then_some(ExpiryStatement { locks })
    }
}

impl Verification {
    pub fn execute(&self, signed: &Signed<Transaction>, keyring: &dyn Keyring) -> Result<(), String> {
        let (author, network_id) = (&signed.body.author, &keyring.node_id());
        if !signed.is_signed_by(author, keyring, network_id) {
            return Err(format!("invalid transaction signature for author {author}"));
        }
        let Some((nodes, author_side)) = &self.channel else { return Ok(()) };
        let peer = &nodes[author_side.opposite().index()];
        match &signed.body.operation {
            Operation::SettleLateInChannel { settle, receipt, .. }
                if !receipt.is_signed_by(peer, keyring, network_id) =>
            {
                return Err(format!("invalid carrier receipt of node {peer} for channel {}", settle.scid));
            }
            Operation::Withdraw(consent) if !consent.is_signed_by(peer, keyring, network_id) => {
                return Err(format!("invalid consent of node {peer} for channel {}", consent.body.withdrawal.scid));
            }
            _ => {}
        }
        for (side, signer) in Side::BOTH.into_iter().zip(nodes) {
            match &signed.body.operation {
                Operation::CooperativeClose { agreement, signatures }
                    if !agreement.is_signed_by(signer, &signatures[side.index()], keyring, network_id) =>
                {
                    return Err(format!("invalid close signature of node {signer} for channel {}", agreement.scid));
                }
                Operation::WatchtowerResponse { scid, evidence }
                    if !evidence.to_channel_evidence(*author_side)[side.index()]
                        .is_valid(*scid, side, nodes, keyring, network_id) =>
                {
                    return Err(format!("invalid evidence of node {peer} for channel {scid}"));
                }
                Operation::ForceClose { scid, evidence, .. }
                    if !evidence[side.index()].is_valid(*scid, side, nodes, keyring, network_id) =>
                {
                    return Err(format!("invalid evidence for payer {signer} of channel {scid}"));
                }
                _ => {}
            }
        }
        Ok(())
    }
}
