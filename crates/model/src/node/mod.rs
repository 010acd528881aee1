//! An honest node. It describes each HTLC to the switch's own `resolve`, and carries out the decision.
//!
//! A method with the name of a `Switch` method restates that method. The parameter `hop` is the index of a hop.

mod close;
mod incoming;
mod orphans;
mod outgoing;
mod parts;
mod peer;
mod rebuild;
mod restart;
mod wallet;

pub use peer::Reestablish;
use sablewire_proto::Tick;
use sablewire_switch::resolution::{Answer, Circuit, Decision, SyncState, resolve};

use crate::{
    configuration::Configuration,
    rules::Rule,
    state::{Link, Recovery, RegistryProgress, Source, State},
};

pub(crate) struct Node<'a> {
    pub configuration: &'a Configuration,
    pub state: &'a mut State,
    pub index: usize,
}

fn get_sync_state(link: &Link) -> SyncState {
    match (link.is_stale, link.is_unverified) {
        (true, _) => SyncState::Stale,
        (false, true) => SyncState::Unverified,
        (false, false) => SyncState::Verified,
    }
}

fn get_answer(progress: RegistryProgress) -> Option<Answer> {
    match progress {
        RegistryProgress::Idle => None,
        RegistryProgress::Owed => Some(Answer::Owed),
        RegistryProgress::Expired => Some(Answer::Expired),
    }
}

impl<'a> Node<'a> {
    /// Examines every HTLC until nothing changes. The switch examines only those that it has woken.
    pub fn run_ready_tasks(&mut self) {
        loop {
            let previous = *self.state;
            for &hop in self.incoming_hops() {
                self.advance_incoming(hop, None);
            }
            for &hop in self.outgoing_hops() {
                self.advance_outgoing(hop, false);
            }
            if *self.state == previous {
                return self.prune_orphan_settles();
            }
        }
    }

    pub fn query_incoming(&mut self, hop: usize) {
        self.apply_registration_to_outgoing_orphans(hop);
        if self.is_answer_provisional(hop) && self.has_rule(Rule::ForeignClaimDelaysIncoming) {
            return;
        }
        self.state.payees[hop].htlc.registry = self.query_registry(hop);
        self.advance_incoming(hop, Some(Answer::Open(Tick(self.state.tick.into()))));
    }

    pub fn query_outgoing(&mut self, hop: usize) {
        if self.state.payers[hop].htlc.source == Source::Unknown {
            self.apply_registration_to_incoming_orphans(hop);
            self.apply_registration_to_outgoing_orphans(hop);
        }
        if self.state.payers[hop].htlc.source == Source::Forward && self.is_owed(hop - 1) {
            self.state.payees[hop - 1].htlc.registry = RegistryProgress::Owed;
        }
        if self.is_answer_provisional(hop) && self.has_rule(Rule::ForeignClaimDelaysOutgoing) {
            return;
        }
        self.state.payers[hop].htlc.registry = self.query_registry(hop);
    }

    fn incoming_hops(&self) -> &'a [usize] {
        &self.configuration.incoming_hops[self.index]
    }

    fn outgoing_hops(&self) -> &'a [usize] {
        &self.configuration.outgoing_hops[self.index]
    }

    fn endpoints(&self) -> &'a [usize] {
        &self.configuration.node_endpoints[self.index]
    }

    fn can_roll_back(&self) -> bool {
        self.configuration.can_roll_back(self.index)
    }

    fn get_recovery(&self) -> Recovery {
        if self.can_roll_back() { self.state.recovery } else { Recovery::default() }
    }

    fn has_rule(&self, rule: Rule) -> bool {
        self.configuration.has_rule(rule)
    }

    fn get_expiry(&self, hop: usize) -> Tick {
        Tick(self.configuration.hops[hop].expiry.into())
    }

    fn get_deadline(&self, hop: usize) -> Tick {
        Tick(self.configuration.hops[hop].deadline.into())
    }

    fn has_same_lock(&self, hop: usize, other_hop: usize) -> bool {
        self.configuration.hops[hop].lock_index == self.configuration.hops[other_hop].lock_index
    }

    fn resolve_circuit(&self, circuit: Circuit, answer: Option<Answer>) -> Decision {
        let decision = resolve(circuit, answer);
        match self.configuration.removed_rule {
            Some(rule) => rule.mutate_decision(circuit, answer, decision),
            None => decision,
        }
    }

    fn query_registry(&self, hop: usize) -> RegistryProgress {
        let hop = &self.configuration.hops[hop];
        if self.state.is_expired(hop) || (self.state.tick >= hop.deadline && !self.has_rule(Rule::ExpiryNeedsStatement))
        {
            RegistryProgress::Expired
        } else if self.state.is_registered_in_time(hop) {
            RegistryProgress::Owed
        } else {
            RegistryProgress::Idle
        }
    }

    /// Returns whether the answer for `hop` has `has_foreign_submission` and no timely registration.
    fn is_answer_provisional(&self, hop: usize) -> bool {
        self.can_roll_back()
            && (0..self.configuration.hops.len()).any(|other| self.state.channels[other].has_foreign_claim)
            && !self.is_owed(hop)
    }

    fn is_owed(&self, hop: usize) -> bool {
        self.query_registry(hop) == RegistryProgress::Owed
    }

    fn apply_registration_to_incoming_orphans(&mut self, queried_hop: usize) {
        for &hop in self.incoming_hops() {
            if self.is_incoming_orphan(hop, queried_hop) && self.is_owed(hop) {
                self.state.payees[hop].htlc.registry = RegistryProgress::Owed;
            }
        }
    }

    fn apply_registration_to_outgoing_orphans(&mut self, queried_hop: usize) {
        for &hop in self.outgoing_hops() {
            if self.is_outgoing_orphan(hop, queried_hop) && self.is_owed(hop) {
                self.state.payers[hop].htlc.registry = RegistryProgress::Owed;
            }
        }
    }

    /// Submits a claim. It reaches a block at any later tick before its deadline, or never, which includes its delay.
    fn claim_htlc(&mut self, hop: usize, side: usize) {
        if !self.get_recovery().is_superseded || !self.has_rule(Rule::LedgerRefusesSupersededProcess) {
            self.state.channels[hop].has_queued_claim[side] = self.configuration.is_claim_timely(self.state, hop);
        }
    }
}
