//! When a node acts on an HTLC whose lock has a claim deadline. See journal/claim-deadlines.md.
//!
//! All hops of an attempt share that deadline. Their expiries still fall along the route, so the ticks between the two tell a
//! node roughly how many hops follow it.

use sablewire_proto::{Tick, proof::HashLock};

use crate::{
    Switch,
    forwarding::{HtlcKey, HtlcRef},
    runtime::{Context, Deadline, Task},
};

/// One tick for the error of the tick estimate, and one for the block that registers a claim.
const MARGIN_TICKS: u64 = 2;
/// For the claim's write and its way to the ledger.
const MARGIN_MS: u64 = 500;
/// Later expiries are not told apart.
const MAX_STAGGER_TICKS: u64 = 500;
/// With default deltas, each earlier hop registers 80 ms sooner.
const CLAIM_STAGGER_MS_PER_TICK: u64 = 2;
/// With default deltas, each earlier hop awaits its payee's failure 400 ms longer.
const QUERY_STAGGER_MS_PER_TICK: u64 = 10;

/// Returns the time until the claim margin of `deadline`, within which a registration can come too late.
pub(crate) fn measure_ms_until_margin(context: &Context, deadline: Tick) -> u64 {
    let margin_ms = context.ticks.to_ms(MARGIN_TICKS).saturating_add(MARGIN_MS);
    context.ticks.measure_ms_until(context.now(), deadline, 0).saturating_sub(margin_ms)
}

/// Returns by how much a slow ledger lengthens a receiver's claim window. The margin covers a round trip of half `MARGIN_MS`.
pub(crate) fn estimate_ledger_delay_ms(context: &Context) -> u64 {
    context.ticks.estimate_round_trip_ms().saturating_sub(MARGIN_MS / 2)
}

/// Returns whether `lock` has a claim deadline that follows its expiry, or leaves at most `required_ms` before its margin.
pub(crate) fn is_deadline_out_of_range(context: &Context, lock: HashLock, required_ms: u64) -> bool {
    lock.hash.claim_deadline().is_some_and(|deadline| {
        deadline.to_tick() > lock.expiry || measure_ms_until_margin(context, deadline.to_tick()) <= required_ms
    })
}

/// Returns how long a node may wait before it registers a lock with `deadline`, for an HTLC with `expiry`.
pub(super) fn compute_max_claim_delay_ms(context: &Context, deadline: Tick, expiry: Tick) -> u64 {
    let stagger_ms = expiry.ticks_since(deadline).min(MAX_STAGGER_TICKS) * CLAIM_STAGGER_MS_PER_TICK;
    measure_ms_until_margin(context, deadline).saturating_sub(stagger_ms)
}

/// Returns the tick at which the payer of an unanswered HTLC with `lock` first acts.
pub(crate) fn compute_first_action_tick(context: &Context, lock: HashLock) -> Tick {
    let Some(deadline) = lock.hash.claim_deadline() else { return lock.expiry };
    let lead_ticks = context.config.peer_timeout_ms.div_ceil(context.ticks.tick_ms);
    Tick(deadline.to_tick().0.saturating_sub(lead_ticks)).min(lock.expiry)
}

impl Switch {
    /// Returns whether the query for the unanswered outgoing HTLC `key` waits for a failure from its payee.
    ///
    /// If every payer took the ledger's statement at the deadline, each sender would blame its own first hop. So a payer pings
    /// its payee shortly before, and only that of a silent one asks at once. The others wait longer the nearer they are to the sender.
    pub(crate) fn delay_query(&mut self, key: HtlcKey) -> bool {
        let Self { context, state, .. } = self;
        let Some(outgoing) = state.circuits.get_outgoing(key).filter(|outgoing| outgoing.holds_slot()) else {
            return false;
        };
        let (lock, now, task) = (outgoing.htlc.lock, context.now(), Task::Htlc(HtlcRef::Outgoing(key)));
        if lock.hash.claim_deadline().is_none() || !state.links.get(key.scid).is_responsive(now) {
            return false;
        }
        let (probe_tick, deadline) = (compute_first_action_tick(context, lock), lock.deadline());
        if context.tick() < probe_tick {
            context.waits.schedule(task, Deadline::Tick(probe_tick));
        } else if context.tick() < deadline {
            state.links.get_mut(key.scid).probe_peer(context);
            context.waits.schedule(task, Deadline::Tick(deadline));
        } else {
            // The wait ends long before the expiry.
            let ms_per_tick = QUERY_STAGGER_MS_PER_TICK.min(context.ticks.tick_ms / 2);
            let stagger_ms = lock.expiry.ticks_since(deadline).min(MAX_STAGGER_TICKS) * ms_per_tick;
            match context.ticks.measure_ms_until(now, deadline, stagger_ms) {
                0 => return false,
                delay_ms => context.schedule_after(task, delay_ms),
            }
        }
        true
    }
}
