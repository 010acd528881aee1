//! The check that a payer which reaches the ledger decides an HTLC soon after its claim deadline, whatever its payee does.

use sablewire_api::HtlcState;
use sablewire_proto::{Tick, proof::HashLock};

use super::{CheckResult, Checker, HtlcRecord, RECONNECT_MARGIN_MS};
use crate::{LEDGER, World};

/// A payer awaits the failure of a live payee for this long for each tick from the deadline to the expiry.
const WAIT_MS_PER_TICK: u64 = 10;
/// For the error of the payer's tick estimate, and for its query.
const QUERY_MARGIN_MS: u64 = 1000;
/// The wait of a payer does not grow beyond that for this many ticks.
const MAX_WAIT_TICK_COUNT: u64 = 500;
/// For the tick estimate of a forwarder, and for the block in which its wait ends.
const ANSWER_MARGIN_TICKS: u64 = 2;
/// A new add waits this long for the first session of its outgoing channel.
const MAX_CONNECT_WAIT_MS: u64 = 2000;

/// Reads the bytes of `lock` as docs/protocol.md describes them, and not with the code under test.
pub(super) fn decode_claim_deadline(lock: HashLock) -> Option<Tick> {
    let [b's', b'w', b'l', b'o', b'c', b'k', 1..=u8::MAX, rest @ ..] = lock.hash.0 else { return None };
    Some(Tick(rest[..5].iter().rev().fold(0, |tick, byte| tick << 8 | u64::from(*byte))))
}

/// Returns the tick from which a registration no longer makes an HTLC with `lock` owed.
pub(super) fn decode_deadline(lock: HashLock) -> Tick {
    decode_claim_deadline(lock).map_or(lock.expiry, |deadline| deadline.min(lock.expiry))
}

/// Returns `None` if `lock` has no claim deadline.
pub(super) fn compute_decision_tick(world: &World, lock: HashLock) -> Option<Tick> {
    let deadline = decode_claim_deadline(lock)?;
    let delay_ms = lock.expiry.ticks_since(deadline) * WAIT_MS_PER_TICK + QUERY_MARGIN_MS;
    Some(deadline.max(world.get_ledger_state().tick()).saturating_add(delay_ms.div_ceil(world.config.ledger.tick_ms)))
}

impl Checker {
    /// Returns whether the payer of the forward `record` has removed it at or after its claim deadline, while its payee could
    /// still be awaiting the next hop.
    pub(super) fn is_removed_before_answer_was_due(&self, world: &World, record: &HtlcRecord) -> bool {
        let Some((deadline, removal_tick)) = decode_claim_deadline(record.htlc.lock).zip(record.removed_at_tick) else {
            return false;
        };
        let tick_ms = world.config.ledger.tick_ms;
        let next_expiry = self.find_htlcs(record.next_onion_id).map(|(_, successor)| successor.htlc.lock.expiry).max();
        let wait_ms = next_expiry.map_or(0, |expiry| expiry.ticks_since(deadline).min(MAX_WAIT_TICK_COUNT))
            * WAIT_MS_PER_TICK.min(tick_ms / 2);
        // The forwarder's query and its answer.
        let latency_ms = (2 * world.config.max_latency_us).div_ceil(1000);
        let due_tick = deadline.saturating_add((wait_ms + latency_ms).div_ceil(tick_ms) + ANSWER_MARGIN_TICKS);
        let may_be_connecting = next_expiry.is_none()
            && record.removed_at_ms <= Some(record.added_at_ms + MAX_CONNECT_WAIT_MS + RECONNECT_MARGIN_MS);
        record.removal_sequence.is_some() && deadline <= removal_tick && (removal_tick <= due_tick || may_be_connecting)
    }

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
