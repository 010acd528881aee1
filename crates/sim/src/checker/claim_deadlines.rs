//! The check that a payer which reaches the ledger decides an HTLC soon after its claim deadline, whatever its payee does.

use sablewire_api::HtlcState;
use sablewire_proto::{Tick, proof::HashLock};

use super::{CheckResult, Checker, RECONNECT_MARGIN_MS};
use crate::{LEDGER, World};

/// A payer awaits the failure of a live payee for this long for each tick from the deadline to the expiry.
const WAIT_MS_PER_TICK: u64 = 10;
/// For the error of the payer's tick estimate, and for its query.
const QUERY_MARGIN_MS: u64 = 1000;

/// Returns `None` if `lock` has no claim deadline.
pub(super) fn compute_decision_tick(world: &World, lock: HashLock) -> Option<Tick> {
    let deadline = lock.hash.claim_deadline()?.to_tick();
    let delay_ms = lock.expiry.ticks_since(deadline) * WAIT_MS_PER_TICK + QUERY_MARGIN_MS;
    Some(deadline.max(world.get_ledger_state().tick()).saturating_add(delay_ms.div_ceil(world.config.ledger.tick_ms)))
}

impl Checker {
    pub(super) fn check_claim_deadlines(&mut self, world: &World) -> CheckResult {
        while let Some(&(tick, direction_id, id)) = self.decision_ticks.first()
            && tick <= world.get_ledger_state().tick()
        {
            self.decision_ticks.pop_first();
            let direction = &self.directions[&direction_id];
            let (payer, scid) = (direction.payer, direction.scid);
            let Some(record) = direction.htlcs.get(id.0 as usize).filter(|record| record.removal_sequence.is_none())
            else {
                continue;
            };
            let start_ms = record.added_at_ms.saturating_sub(RECONNECT_MARGIN_MS);
            if !self.is_honest(payer) || self.has_lost_data(payer) || !world.is_stable_since(payer, LEDGER, start_ms) {
                continue;
            }
            let mut views = world.find_switch(payer).into_iter().flat_map(|switch| switch.list_channel_htlcs(scid));
            ensure!(
                !views.any(|view| !view.is_incoming && view.id == id && view.state == HtlcState::Pending),
                "claim deadline",
                "node {payer} has not decided {:?} on channel {scid}",
                record.htlc
            );
        }
        Ok(())
    }
}
