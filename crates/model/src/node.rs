//! The rules of an honest node. A method with the name of a `Switch` method restates that method.

use crate::{
    RouteModel, Rule, Step,
    state::{
        ChannelEnd, IncomingState, LAST_TICK, NodeState, OutgoingHtlc, Proof, RECEIVER, Release, SENDER, State,
        get_expiry,
    },
};

pub(crate) struct Node<'a> {
    model: &'a RouteModel,
    state: &'a mut State,
    /// Also the index of the outgoing channel. The incoming channel is `index - 1`.
    index: usize,
    memory: NodeState,
}

impl Node<'_> {
    /// A step and its WAL record are atomic, since a crash between them equals a crash before the step. The exception
    /// is a forwarder's fulfill, which is relayed without a write.
    pub fn execute_step(model: &RouteModel, state: &mut State, index: usize, step: Step) {
        let previous = state.nodes[index];
        let mut node = Node { model, state, index, memory: previous };
        node.dispatch_step(step);
        node.resume_htlcs();
        if node.memory == previous && !matches!(step, Step::Sync | Step::Crash) {
            return;
        }
        let is_durable = match step {
            Step::ReceiveFulfill => index == SENDER,
            Step::ReceiveAdd { .. } => model.has_rule(Rule::SyncBeforeSend),
            _ => true,
        };
        if is_durable && node.memory.incoming == Some(IncomingState::Fulfilled) {
            node.submit_claim(index - 1);
        }
        state.nodes[index] = node.memory;
        state.disks[index] = (!is_durable).then(|| state.disks[index].unwrap_or(previous));
    }

    fn dispatch_step(&mut self, step: Step) {
        match step {
            Step::ReceiveAdd { is_accepted } => self.accept_add(is_accepted),
            Step::ReceiveRemoval(proof) => self.handle_update(proof),
            Step::ReceiveFulfill => self.fulfill_outgoing(),
            Step::ReceiveRelease(release) => self.handle_release(release),
            Step::RevealPreimage => {
                self.memory.has_revealed_preimage = true;
                self.fulfill_incoming();
            }
            Step::CancelInvoice => self.fail_incoming(),
            Step::SendRelease => self.send_release(),
            Step::SendRemoval => self.schedule_removal(false),
            Step::ReachStallTimeout => self.schedule_removal(self.state.tick >= get_expiry(self.index)),
            Step::QueryIncoming => self.query_incoming(),
            Step::QueryOutgoing => self.query_outgoing(),
            Step::CloseUpstream => self.memory.upstream.submitted = Some(self.memory.upstream.evidence),
            Step::CloseDownstream => self.force_close(),
            Step::ReconcilePayout => self.reconcile_payout(),
            Step::Sync => {}
            Step::Crash => self.recover(),
        }
    }

    fn accepts_messages(&self, end: &ChannelEnd) -> bool {
        !end.is_frozen() || !self.model.has_rule(Rule::FreezeAtClose)
    }

    fn accept_add(&mut self, is_accepted: bool) {
        if !self.accepts_messages(&self.memory.upstream) {
            return;
        }
        self.memory.upstream.evidence.proof = Proof::Added;
        self.memory.incoming = Some(IncomingState::Pending);
        if !is_accepted || self.memory.downstream.is_frozen() {
            self.fail_incoming();
        } else if self.index != RECEIVER {
            self.memory.outgoing = Some(OutgoingHtlc::default());
            self.send_proof(Proof::Added);
        }
    }

    /// A violation is ignored here. The force-close that it causes is possible in every state anyway.
    fn handle_update(&mut self, proof: Proof) {
        let is_justified = proof == Proof::Settled
            || self.memory.upstream.evidence.release == Release::Named
            || self.state.is_expired(self.index - 1)
            || !self.model.has_rule(Rule::RemovalNeedsJustification);
        if is_justified && self.accepts_messages(&self.memory.upstream) {
            self.memory.upstream.evidence.proof = proof;
            if proof == Proof::Settled {
                self.credit_incoming();
            }
            self.remove_incoming();
        }
    }

    fn handle_release(&mut self, release: Release) {
        let held = self.memory.downstream.evidence;
        let is_next = match release {
            Release::Empty => held.release == Release::Named && !self.model.has_rule(Rule::ReleaseIsIrrevocable),
            Release::Named => held.release == Release::Empty,
            Release::Later => matches!(held.proof, Proof::Settled | Proof::Removed),
        };
        if is_next && self.accepts_messages(&self.memory.downstream) {
            self.memory.downstream.evidence.release = release;
            if release == Release::Named {
                self.fail_outgoing();
            }
        }
    }

    fn is_unclaimable(&self, outgoing: &OutgoingHtlc) -> bool {
        outgoing.has_statement || self.memory.downstream.evidence.release == Release::Named
    }

    fn fulfill_outgoing(&mut self) {
        if self.memory.outgoing.is_none_or(|outgoing| self.is_unclaimable(&outgoing) || outgoing.is_source_resolved) {
            return;
        }
        if self.index != SENDER {
            self.update_outgoing(|outgoing| outgoing.is_fulfilled = true);
            self.fulfill_incoming();
            if !self.model.has_rule(Rule::SettleFollowsUpstream) {
                self.settle_outgoing();
            }
        } else if self.memory.downstream.is_frozen() && self.model.has_rule(Rule::SenderAwaitsRegistration) {
            self.submit_claim(self.index);
        } else {
            self.settle_outgoing();
            self.memory.reported_success = Some(true);
        }
    }

    fn fulfill_incoming(&mut self) {
        if self.memory.incoming == Some(IncomingState::Pending) {
            self.memory.incoming = Some(IncomingState::Fulfilled);
        }
    }

    fn credit_incoming(&mut self) {
        match self.memory.incoming {
            None | Some(IncomingState::Owed) => return,
            Some(IncomingState::Failed) if !self.model.has_rule(Rule::SettleOverridesRelease) => return,
            Some(_) if self.index == RECEIVER => self.memory.reported_success = Some(true),
            Some(_) => self.settle_outgoing(),
        }
        self.memory.incoming = Some(IncomingState::Owed);
    }

    fn settle_outgoing(&mut self) {
        self.update_outgoing(|outgoing| (outgoing.will_settle, outgoing.is_source_resolved) = (true, true));
    }

    fn fail_outgoing(&mut self) {
        if self.memory.outgoing.is_none_or(|outgoing| outgoing.is_source_resolved) {
            return;
        }
        if self.index == SENDER {
            self.update_outgoing(|outgoing| outgoing.is_source_resolved = true);
            self.memory.reported_success = Some(false);
        } else {
            self.fail_incoming();
        }
    }

    fn fail_incoming(&mut self) {
        let is_fulfilled = self.memory.incoming == Some(IncomingState::Fulfilled);
        if self.memory.incoming == Some(IncomingState::Pending)
            || (is_fulfilled && !self.model.has_rule(Rule::FulfilledIsNeverFailed))
        {
            self.memory.incoming = Some(IncomingState::Failed);
        }
    }

    fn remove_incoming(&mut self) {
        match self.memory.incoming.take() {
            None | Some(IncomingState::Owed) => {}
            Some(_) if self.index == RECEIVER => self.memory.reported_success = Some(false),
            Some(_) => self.update_outgoing(|outgoing| outgoing.is_source_resolved = true),
        }
    }

    fn send_release(&mut self) {
        self.memory.upstream.evidence.release = Release::Named;
        self.state.sent[self.index - 1].has_release = true;
    }

    fn schedule_removal(&mut self, is_stall_timeout: bool) {
        let Some(outgoing) = self.memory.outgoing else { return };
        if !outgoing.will_settle {
            let must_wait = self.may_be_settled_upstream(&outgoing);
            if !self.is_unclaimable(&outgoing) || (must_wait && !is_stall_timeout) {
                return;
            }
            self.state.has_stalled |= must_wait && self.model.cheater.is_none();
        }
        self.memory.outgoing = None;
        if !self.memory.downstream.is_frozen() {
            self.send_proof(if outgoing.will_settle { Proof::Settled } else { Proof::Removed });
        } else if outgoing.will_settle {
            self.submit_claim(self.index);
        }
    }

    fn may_be_settled_upstream(&self, outgoing: &OutgoingHtlc) -> bool {
        !outgoing.is_source_resolved
            && ((outgoing.is_fulfilled && self.model.has_rule(Rule::KeepFulfilledCircuit))
                || (outgoing.is_recovered && self.model.has_rule(Rule::KeepRecoveredCircuit)))
    }

    /// The registry's answer about an incoming HTLC, or the receipt of its claim.
    fn query_incoming(&mut self) {
        let is_fulfilled = match self.memory.incoming {
            Some(IncomingState::Fulfilled) => true,
            Some(IncomingState::Pending) if self.memory.upstream.is_frozen() => false,
            _ => return,
        };
        if self.state.is_registered_in_time(self.index - 1) {
            self.credit_incoming();
        } else if self.state.is_expired(self.index - 1) {
            self.memory.incoming = Some(if is_fulfilled { IncomingState::Lapsed } else { IncomingState::Failed });
        }
    }

    /// The registry's answer about an outgoing HTLC.
    fn query_outgoing(&mut self) {
        let Some(outgoing) =
            self.memory.outgoing.filter(|outgoing| !outgoing.will_settle && !self.is_unclaimable(outgoing))
        else {
            return;
        };
        let is_expired_by_clock =
            !self.model.has_rule(Rule::ExpiryNeedsStatement) && self.state.tick >= get_expiry(self.index);
        if self.state.is_expired(self.index) || is_expired_by_clock {
            self.update_outgoing(|outgoing| outgoing.has_statement = true);
            self.fail_outgoing();
        } else if self.state.is_registered_in_time(self.index) {
            if self.index == SENDER && !outgoing.is_source_resolved {
                let Some(is_released) = self.is_released_on_ledger() else { return };
                if is_released {
                    self.fail_outgoing();
                    self.memory.outgoing = None;
                    return;
                }
                self.memory.reported_success = Some(true);
            } else if matches!(self.memory.incoming, Some(IncomingState::Pending | IncomingState::Fulfilled)) {
                self.credit_incoming();
            }
            self.settle_outgoing();
        }
    }

    /// Returns `None` until the peer of a closing channel has submitted its evidence. A cheater omits its release.
    fn is_released_on_ledger(&self) -> Option<bool> {
        if !self.memory.downstream.is_frozen()
            || !self.model.is_honest(self.index + 1)
            || !self.model.has_rule(Rule::SenderReadsFinalRelease)
        {
            return Some(false);
        }
        self.state.nodes[self.index + 1].upstream.submitted.map(|evidence| evidence.release == Release::Named)
    }

    fn force_close(&mut self) {
        if self.model.has_rule(Rule::SignSettlesAtClose)
            && self.memory.outgoing.is_some_and(|outgoing| outgoing.will_settle)
        {
            self.schedule_removal(false);
        }
        self.memory.downstream.submitted = Some(self.memory.downstream.evidence);
    }

    fn reconcile_payout(&mut self) {
        let payer_evidence = self.state.nodes[self.index - 1].downstream.submitted;
        if self.model.has_rule(Rule::ReconcilePayout)
            && payer_evidence.is_some_and(|evidence| evidence.proof == Proof::Settled)
            && self.model.compute_payout_range(self.state, self.index - 1).min > 0
        {
            self.credit_incoming();
        }
        self.remove_incoming();
    }

    /// Sends the fulfill, and drops the HTLCs whose result on a closing channel is final.
    fn resume_htlcs(&mut self) {
        match (self.memory.incoming, self.memory.upstream.is_frozen()) {
            (_, true) if self.memory.depends_on_settle() => {}
            (Some(IncomingState::Owed | IncomingState::Failed), true) => self.remove_incoming(),
            (Some(IncomingState::Fulfilled | IncomingState::Lapsed | IncomingState::Owed), false) => {
                self.state.sent[self.index - 1].has_fulfill = true;
            }
            _ => {}
        }
        if self.memory.downstream.is_frozen() {
            self.schedule_removal(false);
        }
    }

    fn recover(&mut self) {
        self.memory = self.state.disks[self.index].unwrap_or(self.memory);
        self.update_outgoing(|outgoing| (outgoing.has_statement, outgoing.is_recovered) = (false, true));
    }

    fn submit_claim(&mut self, channel_index: usize) {
        let deadline = if self.model.has_rule(Rule::ClaimHasDeadline) { get_expiry(channel_index) } else { LAST_TICK };
        self.state.claim_deadline = self.state.claim_deadline.max(deadline);
    }

    fn send_proof(&mut self, proof: Proof) {
        self.memory.downstream.evidence.proof = proof;
        self.state.sent[self.index].proof = proof;
    }

    fn update_outgoing(&mut self, update: impl FnOnce(&mut OutgoingHtlc)) {
        if let Some(outgoing) = &mut self.memory.outgoing {
            update(outgoing);
        }
    }
}
