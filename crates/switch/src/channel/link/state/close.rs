//! The phases in which a link closes, cooperatively or by force.

use sablewire_proto::{
    MAX_PROOF_HTLC_COUNT, Side,
    crypto::Signable,
    ledger::{ChannelStatus, CloseReason, Operation, RecentUpdates},
    proof::{CloseAgreement, Signed},
    wire::PeerMessage,
};

use super::{Link, Session};
use crate::{
    channel::link::info::{CloseWait, LinkPhase},
    forwarding::CircuitMap,
    runtime::Context,
};

/// Orders this node's value and the peer's by side.
fn order_by_side<T>(side: Side, local: T, remote: T) -> [T; 2] {
    if side == Side::First { [local, remote] } else { [remote, local] }
}

impl Link {
    pub fn set_phase(&mut self, phase: LinkPhase) {
        self.info_mut().phase = phase;
        self.close_wait = None;
    }

    pub fn close_wait(&self) -> Option<CloseWait> {
        self.close_wait
    }

    pub fn set_close_wait(&mut self, wait: CloseWait) {
        self.close_wait = Some(wait);
    }

    pub fn has_agreed_to_close(&self) -> bool {
        matches!(self.info.phase, LinkPhase::Agreed { .. })
    }

    pub fn close_reason(&self) -> Option<CloseReason> {
        match (self.info.record.status, self.info.phase) {
            (ChannelStatus::Closing { reason, .. } | ChannelStatus::Closed { reason, .. }, _)
            | (_, LinkPhase::Frozen(reason)) => Some(reason),
            (_, LinkPhase::CloseRequested { .. } | LinkPhase::ShuttingDown { .. } | LinkPhase::Agreed { .. }) => {
                Some(CloseReason::Cooperative)
            }
            (_, LinkPhase::ForceRequested { .. }) => Some(CloseReason::OperatorRequest),
            (_, LinkPhase::Open | LinkPhase::PaidOut) => None,
        }
    }

    pub fn is_close_initiator(&self) -> Option<bool> {
        match (self.info.record.status, self.info.phase) {
            (ChannelStatus::Closing { initiator, .. } | ChannelStatus::Closed { initiator, .. }, _) => {
                Some(initiator == self.info.side)
            }
            (_, LinkPhase::ShuttingDown { is_initiator } | LinkPhase::Agreed { is_initiator }) => Some(is_initiator),
            (_, phase) => (phase != LinkPhase::Open).then_some(true),
        }
    }

    /// The ledger has this node's signature on the close.
    pub fn has_submitted(&self) -> bool {
        self.has_side_submitted(self.info.side)
    }

    pub fn has_peer_submitted(&self) -> bool {
        self.has_side_submitted(self.info.side.opposite())
    }

    fn has_side_submitted(&self, side: Side) -> bool {
        matches!(self.info.record.status, ChannelStatus::Closing { has_submitted, .. } | ChannelStatus::Closed { has_submitted, .. }
            if has_submitted[side.index()])
    }

    /// A `Shutdown` counts for one session, because a stale disk can lose it. One that precedes the `Reestablish` also
    /// precedes the peer's retransmitted adds.
    pub fn receive_shutdown(&mut self) {
        if let Session::Active { has_peer_shut_down, .. } = &mut self.session {
            *has_peer_shut_down = true;
        }
    }

    /// Signs the payouts once neither side can change the balances.
    pub fn advance_cooperative_close(&mut self, context: &mut Context) {
        if let LinkPhase::ShuttingDown { is_initiator } = self.info.phase
            && let Session::Active { has_peer_shut_down: true, .. } = self.session
            && self.has_caught_up()
            && self.channel.incoming.proof.htlcs.is_empty()
            && self.channel.outgoing.proof.htlcs.is_empty()
        {
            self.send_agreement(context);
            self.set_phase(LinkPhase::Agreed { is_initiator });
        }
    }

    /// Returns the closing transaction, if the peer has signed the same payouts as this node.
    pub fn build_cooperative_close(&self, context: &Context, signed: &Signed<CloseAgreement>) -> Option<Operation> {
        let agreement = signed.body;
        (self.has_agreed_to_close() && agreement == self.build_agreement()).then(|| {
            let signature = agreement.compute_signature(&*context.keyring, &context.identity.network_id);
            Operation::CooperativeClose {
                agreement,
                signatures: order_by_side(self.info.side, signature, signed.signature),
            }
        })
    }

    /// Returns the transaction that starts the dispute window, or responds in it.
    pub fn build_force_close(
        &self,
        context: &Context,
        circuits: &CircuitMap,
        is_stale: bool,
        reason: CloseReason,
    ) -> Operation {
        let adds = self.channel.unacknowledged_updates().iter().rev().flat_map(|update| &update.delta.adds);
        let recent_updates = RecentUpdates {
            acknowledged_sequence: self.channel.acknowledged_sequence(),
            settles: self.settle_log.list_settles(),
            upfront_fees: adds.map(|add| (add.htlc.id, add.upfront_fee)).take(MAX_PROOF_HTLC_COUNT).collect(),
        };
        let evidence = Box::new(self.channel.sign_evidence(&*context.keyring, &context.identity.network_id));
        let mut circuit_tags = self.list_tags(circuits, self.info.side.opposite());
        // A tag has the size of an `upfront_fees` entry, so their shared limit keeps the transaction below 1 MiB.
        let max_sent_tag_count = MAX_PROOF_HTLC_COUNT - recent_updates.upfront_fees.len();
        circuit_tags.extend(self.list_tags(circuits, self.info.side).into_iter().take(max_sent_tag_count));
        Operation::ForceClose { scid: self.scid(), reason, evidence, recent_updates, circuit_tags, is_stale }
    }

    pub(super) fn resend_close_messages(&self, context: &mut Context) {
        if let LinkPhase::ShuttingDown { .. } | LinkPhase::Agreed { .. } = self.info.phase {
            self.send_message(context, PeerMessage::Shutdown { scid: self.scid() });
        }
        if self.has_agreed_to_close() {
            self.send_agreement(context);
        }
    }

    fn send_agreement(&self, context: &mut Context) {
        self.send_message(context, PeerMessage::CloseSigned(Signed::without_signature(self.build_agreement())));
    }

    fn build_agreement(&self) -> CloseAgreement {
        CloseAgreement { scid: self.scid(), payouts: self.channel.compute_agreed_payouts() }
    }
}
