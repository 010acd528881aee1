//! Sends the registry's requests, and passes its answers to the HTLCs.

use std::sync::Arc;

use sablewire_proto::{
    LockHash, Tick,
    ledger::{MAX_CLAIM_COUNT, Operation, Registration, RegistryAnswer},
    lock::LockKind,
};

use crate::{
    Switch,
    forwarding::{HtlcRef, RegistryProgress, Source},
    ledger::Purpose,
    runtime::{Deadline, Task},
};

pub(crate) type Registrations = foldhash::HashMap<LockHash, Registration>;

pub(crate) fn index_registrations(registrations: Vec<Registration>) -> Registrations {
    registrations.into_iter().map(|registration| (registration.opening.compute_lock_hash(), registration)).collect()
}

impl Switch {
    /// Asks the registry about `htlc` once the ledger has reached `tick`.
    pub(crate) fn ask_registry(&mut self, htlc: HtlcRef, tick: Tick) {
        if !self.ledger.is_ready() || self.context.tick() < tick {
            self.context.waits.schedule(Task::Htlc(htlc), Deadline::Tick(tick));
        } else if let Some((lock, _)) = self.state.circuits.get_progress_mut(htlc) {
            self.registry.queue_query(htlc, lock, tick);
        }
    }

    pub(crate) fn send_registry_requests(&mut self) {
        if self.ledger.is_ready() {
            self.registry.send_queries(&mut self.context);
            self.claim_overdue_forwards();
            for batch in self.registry.take_claims().chunks(MAX_CLAIM_COUNT) {
                let (htlcs, claims) = batch.iter().copied().unzip();
                self.submissions.submit(
                    &mut self.context,
                    Purpose::Claims(htlcs),
                    Operation::RegisterPreimages(claims),
                );
            }
        }
    }

    pub(crate) fn handle_registry_answer(&mut self, answer: RegistryAnswer) {
        let Some(query) = self.registry.take_query(answer.request_id) else { return };
        let now = self.context.now();
        self.context.ticks.observe_tick(answer.tick, query.sent_at, now);
        let (registrations, statement) = (index_registrations(answer.registrations), answer.statement.map(Arc::new));
        for (htlc, (queried_lock, due_tick)) in query.subjects {
            // The estimated tick overtakes a paused ledger. Until `due_tick`, a release can still void the registration
            // of another payment.
            if answer.tick < due_tick
                && queried_lock.hash.kind() == LockKind::Plain
                && registrations.contains_key(&queried_lock.hash)
            {
                self.context.waits.wake(Task::Htlc(htlc));
                continue;
            }
            self.apply_registration(htlc, &registrations);
            // The payee's evidence replaces its fulfill, because the payout will follow it.
            if let HtlcRef::Outgoing(key) = htlc
                && let Some(outgoing) = self.state.circuits.get_outgoing(key)
                && let (Source::Payment { .. }, Some(opening)) = (outgoing.source, outgoing.registry.opening())
                && answer.claimed_htlcs.contains(&(key.scid, outgoing.htlc))
            {
                self.fulfill_outgoing(key, opening);
            }
            // A rebuild during the request can assign the key to another HTLC.
            let Some((lock, progress)) =
                self.state.circuits.get_progress_mut(htlc).filter(|(lock, _)| *lock == queried_lock)
            else {
                continue;
            };
            if answer.has_foreign_submission && progress.to_answer().is_none() {
                self.context.waits.schedule(Task::Htlc(htlc), Deadline::Tick(answer.tick.saturating_add(1)));
                continue;
            }
            if let Some(statement) = statement.as_ref().filter(|statement| statement.body.locks.contains(&lock)) {
                *progress = RegistryProgress::Expired(statement.clone());
            }
            match htlc {
                HtlcRef::Incoming(key) => {
                    let registration = registrations.get(&lock.hash);
                    self.cancel_unpaid_hold(key, answer.tick, registration.map(|registration| registration.tick));
                    self.advance_incoming(key, Some(answer.tick))
                }
                HtlcRef::Outgoing(_) => self.context.waits.wake(Task::Htlc(htlc)),
            }
        }
    }

    /// Records a timely registration for `htlc`, and for the incoming HTLCs that pay for it. These expire later, so a
    /// registration can be timely for them alone.
    pub(crate) fn apply_registration(&mut self, htlc: HtlcRef, registrations: &Registrations) {
        if let HtlcRef::Outgoing(key) = htlc {
            self.confirm_registered_settle(key, registrations);
        }
        let circuits = &mut self.state.circuits;
        let Some((lock, _)) = circuits.get_progress_mut(htlc) else { return };
        let Some(&registration) = registrations.get(&lock.hash) else { return };
        let related: Vec<_> = match htlc {
            HtlcRef::Incoming(_) => {
                circuits.find_outgoing_orphans(lock.hash).map(|(_, key)| HtlcRef::Outgoing(key)).collect()
            }
            HtlcRef::Outgoing(key) => match circuits.get_outgoing(key).map(|outgoing| outgoing.source) {
                Some(Source::Forward(incoming_key)) => vec![HtlcRef::Incoming(incoming_key)],
                Some(Source::Unknown) => circuits.find_orphans(lock.hash).map(|(_, orphan)| orphan).collect(),
                _ => Vec::new(),
            },
        };
        for htlc in related.into_iter().chain([htlc]) {
            if let Some((_, progress)) =
                circuits.get_progress_mut(htlc).filter(|(lock, _)| registration.tick < lock.deadline())
            {
                *progress = RegistryProgress::Owed(registration);
                self.context.waits.wake(Task::Htlc(htlc));
            }
        }
    }
}
