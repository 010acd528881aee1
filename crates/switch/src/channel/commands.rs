//! The operator's commands for channels and funds.

use sablewire_api::CommandError;
use sablewire_proto::{
    MAX_AMOUNT, Msat, NodeId, Scid,
    graph::ChannelPolicy,
    ledger::{CloseReason, Operation},
};

use crate::{
    Switch,
    channel::{Link, LinkPhase},
    config::validate_policy,
    ledger::Purpose,
};

impl Switch {
    /// Applies and publishes `policy`. Limits apply at once; the previous fees are still accepted for ten minutes.
    pub fn set_channel_policy(&mut self, scid: Scid, policy: ChannelPolicy) -> Result<(), CommandError> {
        validate_policy(&policy)?;
        if !self.find_link(scid)?.is_open() {
            return Err(CommandError::Conflict(format!("channel {scid} is closing or closed")));
        }
        self.state.links.get_mut(scid).set_policy(policy, self.context.now());
        self.advance_link(scid);
        Ok(())
    }

    /// Funds a channel from this node's ledger account. An [`crate::Output::Receipt`] with `nonce` follows. For a repeated
    /// `nonce` it names the first request's channel, whatever the other arguments are.
    pub fn open_channel(
        &mut self,
        nonce: u64,
        peer: NodeId,
        capacity: Msat,
        push: Msat,
        allows_unknown_peer: bool,
    ) -> Result<(), CommandError> {
        validate_amount("capacity_msat", capacity)?;
        if push > capacity {
            return Err(CommandError::InvalidArgument(format!("push_msat {push} exceeds capacity_msat {capacity}")));
        }
        let policy = self.context.config.default_policy;
        self.submit_command(
            nonce,
            ("peer", peer),
            Operation::OpenChannel { peer, capacity, push, policy, allows_unknown_peer },
        )
    }

    /// Moves `amount` from this node's ledger account to that of `payee`, once for each `nonce`. An
    /// [`crate::Output::Receipt`] with `nonce` follows.
    pub fn transfer_funds(&mut self, nonce: u64, payee: NodeId, amount: Msat) -> Result<(), CommandError> {
        validate_amount("amount_msat", amount)?;
        self.submit_command(nonce, ("node_id", payee), Operation::Transfer { payee, amount })
    }

    /// Starts a close. A cooperative one completes once the peer is connected and no HTLC is pending.
    pub fn close_channel(&mut self, scid: Scid, is_forced: bool) -> Result<(), CommandError> {
        match self.find_link(scid)?.info().phase {
            LinkPhase::ForceRequested { .. } | LinkPhase::Frozen(_) | LinkPhase::PaidOut => {}
            LinkPhase::Open if !is_forced => self.request_close(scid),
            _ if !is_forced => {}
            LinkPhase::Agreed { .. } => self.freeze_link(scid, CloseReason::OperatorRequest),
            LinkPhase::Open | LinkPhase::CloseRequested { .. } | LinkPhase::ShuttingDown { .. } => {
                self.state
                    .links
                    .get_mut(scid)
                    .set_phase(LinkPhase::ForceRequested { requested_at: self.context.now() });
                self.advance_link(scid);
            }
        }
        Ok(())
    }

    fn submit_command(
        &mut self,
        nonce: u64,
        (field, node_id): (&str, NodeId),
        operation: Operation,
    ) -> Result<(), CommandError> {
        if node_id == self.context.node_id {
            return Err(CommandError::InvalidArgument(format!("{field} {node_id} is this node")));
        }
        self.submit_for_operator(nonce, Purpose::Command { nonce }, operation)
    }

    pub(super) fn submit_for_operator(
        &mut self,
        nonce: u64,
        purpose: Purpose,
        operation: Operation,
    ) -> Result<(), CommandError> {
        let is_pending = self.submissions.has_nonce(nonce)
            || self.state.links.iter().filter_map(Link::get_withdrawal_request).any(|(other, _)| *other == nonce);
        if !self.ledger.is_subscribed() && !is_pending {
            return Err(CommandError::Unavailable("the ledger is unreachable".into()));
        }
        // Every unanswered request with `nonce` gets the receipt of the newest submission.
        self.context.outbox.discard_rejection(nonce);
        if !is_pending {
            self.submissions.submit(&mut self.context, purpose, operation);
        }
        Ok(())
    }

    pub(super) fn find_link(&self, scid: Scid) -> Result<&Link, CommandError> {
        self.state
            .links
            .find(scid)
            .ok_or_else(|| CommandError::NotFound(format!("this node has no channel with scid {scid}")))
    }
}

pub(super) fn validate_amount(field: &str, amount: Msat) -> Result<(), CommandError> {
    if (Msat(1)..=MAX_AMOUNT).contains(&amount) {
        return Ok(());
    }
    Err(CommandError::InvalidArgument(format!("{field} {amount} is outside 1 to {MAX_AMOUNT}")))
}
