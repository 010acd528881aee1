//! The transitions of an outgoing HTLC.

use std::mem::take;

use sablewire_proto::lock::LockKind;
use sablewire_switch::resolution::{Circuit, Decision, SyncState, Upstream, View};

use super::{Node, get_answer, get_sync_state};
use crate::{
    rules::Rule,
    state::{
        LinkPhase, OutgoingHtlc, OutgoingState, PAYER, PayerEnd, Proof, RegistryProgress, Release, Source, Status,
        Successor, Task,
    },
};

impl Node<'_> {
    /// Signs the staged removal, if there is one.
    pub fn sign_updates(&mut self, hop: usize) {
        let PayerEnd { link, htlc, .. } = &mut self.state.payers[hop];
        (link.proof, *htlc) = match htlc.task {
            Task::Settle => (Proof::Settled, OutgoingHtlc::default()),
            Task::Remove => (Proof::Removed, OutgoingHtlc::default()),
            Task::Detach => (Proof::Detached, OutgoingHtlc { is_detached: true, task: Task::None, ..*htlc }),
            _ => return,
        };
    }

    pub fn reach_stall_timeout(&mut self, hop: usize) {
        self.advance_outgoing(hop, true);
        self.sign_updates(hop);
    }

    /// The ledger applies one late settle for each HTLC, so a crash before the receipt changes nothing.
    pub fn settle_late(&mut self, hop: usize) {
        self.state.channels[hop].has_late_settle = true;
        self.delete_outgoing(hop);
    }

    /// Adds the HTLC of `hop`. Returns false if its channel is unusable.
    pub(super) fn offer_htlc(&mut self, hop: usize, source: Source) -> bool {
        let PayerEnd { link, htlc, .. } = &mut self.state.payers[hop];
        // Two processes that no peer fences can both forward one add, and a hop has only one HTLC.
        let is_repeated = self.state.has_superseded_process
            && self.configuration.removed_rule.is_some()
            && link.proof != Proof::Initial;
        let is_usable = link.is_active && !self.state.channels[hop].is_closed && !is_repeated;
        if is_usable {
            assert_eq!(link.proof, Proof::Initial, "hop {hop} is offered twice");
            link.proof = Proof::Added;
            *htlc = OutgoingHtlc { state: OutgoingState::Offered, source, is_added_since_start: true, ..*htlc };
        }
        is_usable
    }

    pub(super) fn advance_outgoing(&mut self, hop: usize, has_stalled: bool) {
        if !self.state.payers[hop].htlc.exists() {
            return;
        }
        self.pay_orphan(hop);
        self.state.payers[hop].htlc.task = Task::None;
        let PayerEnd { link, htlc: outgoing, .. } = self.state.payers[hop];
        let is_released = (outgoing.is_detached || link.release == Release::Named) && !self.awaits_registration(hop);
        if outgoing.is_undecided() && (is_released || outgoing.registry == RegistryProgress::Expired) {
            return self.fail_outgoing(hop);
        }
        let circuit = Circuit {
            view: View::Outgoing { upstream: self.describe_upstream(hop, has_stalled), is_released },
            deadline: self.get_deadline(hop),
            sync_state: match get_sync_state(&link) {
                SyncState::Verified if link.is_frozen() => SyncState::Unverified,
                sync_state => sync_state,
            },
            is_endpoint: outgoing.source == Source::Payment,
        };
        match self.resolve_circuit(circuit, get_answer(outgoing.registry)) {
            Decision::Settle if outgoing.state == OutgoingState::Settling => self.remove_outgoing(hop, Task::Settle),
            Decision::Settle => self.settle_outgoing(hop),
            Decision::Fail => self.remove_outgoing(hop, Task::Remove),
            Decision::Detach => self.remove_outgoing(hop, Task::Detach),
            Decision::Ask(_) => self.state.payers[hop].htlc.task = Task::Query,
            Decision::Wait => self.state.payers[hop].htlc.task = Task::AwaitStallTimeout,
        }
    }

    pub(super) fn fulfill_outgoing(&mut self, hop: usize) {
        let outgoing = self.state.payers[hop].htlc;
        if !outgoing.is_undecided() {
            return;
        }
        self.state.payers[hop].htlc.is_fulfilled = true;
        match outgoing.source {
            Source::Forward if self.has_rule(Rule::SettleFollowsUpstream) => self.fulfill_incoming(hop - 1),
            Source::Payment
                if self.configuration.is_registered_swap_leg(hop) && self.has_rule(Rule::SwapLegAwaitsRegistration) =>
            {
                self.claim_htlc(hop, PAYER)
            }
            Source::Payment
                if self.state.endpoints[self.get_payment_index(hop)].is_restored
                    && self.has_rule(Rule::RestoredPaymentAwaitsRegistration) =>
            {
                self.claim_htlc(hop, PAYER)
            }
            Source::Payment
                if self.configuration.has_deadlines
                    && self.state.endpoints[self.get_payment_index(hop)].is_stored
                    && self.state.tick >= self.configuration.hops[hop].deadline
                    && self.has_rule(Rule::RestartedSenderDeclinesLateFulfill) => {}
            Source::Payment if self.configuration.has_parts => self.settle_fulfilled_parts(hop),
            Source::Forward | Source::Payment => self.settle_outgoing(hop),
            Source::Unknown => self.claim_htlc(hop, PAYER),
            Source::None => {}
        }
    }

    pub(super) fn settle_outgoing(&mut self, hop: usize) {
        let outgoing = &mut self.state.payers[hop].htlc;
        if !outgoing.exists() {
            return;
        }
        outgoing.state = OutgoingState::Settling;
        match take(&mut outgoing.source) {
            Source::Forward => {
                self.state.payees[hop - 1].htlc.successor = Successor::Prepaid;
                self.fulfill_incoming(hop - 1);
            }
            Source::Payment => {
                self.set_status(self.get_payment_index(hop), Status::Settled);
                if self.configuration.is_registered_swap_leg(hop) && self.is_hold(hop - 1) {
                    let invoice_index = self.get_invoice_index(hop - 1);
                    self.state.histories[invoice_index].has_revealed_preimage = true;
                    self.fulfill_incoming(hop - 1);
                }
            }
            Source::Unknown | Source::None => {}
        }
    }

    pub(super) fn delete_outgoing(&mut self, hop: usize) {
        self.state.payers[hop].htlc = OutgoingHtlc::default();
    }

    pub(super) fn may_be_relayed(&self, hop: usize) -> bool {
        let outgoing = &self.state.payers[hop].htlc;
        outgoing.is_fulfilled || (!outgoing.is_added_since_start && self.has_rule(Rule::RestartAssumesRelay))
    }

    fn awaits_registration(&self, hop: usize) -> bool {
        let outgoing = &self.state.payers[hop].htlc;
        outgoing.source == Source::Payment
            && outgoing.is_fulfilled
            && self.configuration.lock_kind == LockKind::Plain
            && self.has_rule(Rule::FulfilledLegIgnoresRelease)
    }

    fn fail_outgoing(&mut self, hop: usize) {
        let outgoing = &mut self.state.payers[hop].htlc;
        outgoing.state = OutgoingState::Failed;
        if outgoing.source == Source::Payment {
            outgoing.source = Source::None;
            self.fail_attempt(hop);
        }
    }

    fn describe_upstream(&self, hop: usize, has_stalled: bool) -> Upstream {
        let outgoing = &self.state.payers[hop].htlc;
        let describe_undecided =
            |is_present: bool| if is_present && !has_stalled { Upstream::Undecided } else { Upstream::Absent };
        match outgoing.source {
            _ if outgoing.state == OutgoingState::Settling => Upstream::Paid,
            Source::Forward if self.may_be_relayed(hop) => {
                describe_undecided(self.state.payees[hop - 1].htlc.is_in_channel())
            }
            Source::Unknown => describe_undecided(self.may_have_orphan_source(hop)),
            Source::Payment if self.may_share_registration(hop, has_stalled) => Upstream::SharedLock,
            Source::Forward | Source::Payment | Source::None => Upstream::Unpaid,
        }
    }

    /// Omits the switch's estimate of the registration's age, which only makes a sender wait longer.
    fn may_share_registration(&self, hop: usize, has_stalled: bool) -> bool {
        let PayerEnd { link, htlc, acknowledged_sequence, .. } = &self.state.payers[hop];
        htlc.registry == RegistryProgress::Owed
            && self.configuration.lock_kind == LockKind::Plain
            && !htlc.is_fulfilled
            && (link.is_frozen() || (!has_stalled && *acknowledged_sequence == 0))
    }

    fn remove_outgoing(&mut self, hop: usize, removal: Task) {
        let PayerEnd { link, htlc, acknowledged_sequence, .. } = &mut self.state.payers[hop];
        let is_removal_acknowledged = !link.is_unverified && (link.proof.sequence() < 2 || *acknowledged_sequence == 2);
        match (htlc.is_detached, removal) {
            (false, _) if link.is_active => htlc.task = removal,
            (true, Task::Remove) => self.delete_outgoing(hop),
            (true, Task::Settle) if link.phase == LinkPhase::PaidOut || is_removal_acknowledged => {
                htlc.task = Task::SettleLate
            }
            _ => {}
        }
    }
}
