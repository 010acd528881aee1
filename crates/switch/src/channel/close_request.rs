//! The operator's cooperative close, until the channel is empty and the peer is told.
//!
//! A `Shutdown` is final, and a held HTLC would leave the channel unusable behind it. The channel therefore stays in
//! service until its pending HTLCs have ended, and then refuses new ones briefly. If another hold has entered meanwhile,
//! that repeats.

use sablewire_api::CommandError;
use sablewire_proto::{HtlcId, MAX_EXPIRY_TICKS, Scid, Tick};

use crate::{
    Switch,
    channel::{CloseWait, LinkPhase},
    runtime::Task,
};

const POLL_INTERVAL_MS: u64 = 200;
/// An HTLC that outlasts this refusal of new ones is a hold.
const REFUSAL_DURATION_MS: u64 = 5000;

impl Switch {
    /// Withdraws a cooperative close that still waits for HTLCs. It does nothing to an open channel.
    pub fn cancel_close(&mut self, scid: Scid) -> Result<(), CommandError> {
        let (LinkPhase::Open | LinkPhase::CloseRequested { .. }) = self.find_link(scid)?.info().phase else {
            return Err(CommandError::Conflict(format!(
                "the close of channel {scid} is forced or known to the peer, and cannot be cancelled"
            )));
        };
        self.state.links.get_mut(scid).set_phase(LinkPhase::Open);
        Ok(())
    }

    pub(super) fn request_close(&mut self, scid: Scid) {
        // Before the first heartbeat, only the HTLCs show the tick.
        let expiries = self.list_channel_htlcs(scid).map(|htlc| htlc.expiry_tick);
        let service_end = expiries.fold(self.context.tick().saturating_add(MAX_EXPIRY_TICKS), Tick::max);
        self.state.links.get_mut(scid).set_phase(LinkPhase::CloseRequested { service_end });
        self.advance_close_request(scid, service_end);
    }

    pub(super) fn advance_close_request(&mut self, scid: Scid, service_end: Tick) {
        // A failed HTLC counts too, because its payer can retain it for a late settle.
        let htlcs: Vec<_> = self.list_channel_htlcs(scid).collect();
        if htlcs.is_empty() {
            return self.start_shutdown(scid, true);
        }
        let (link, now) = (self.state.links.get_mut(scid), self.context.now());
        let has_older_htlc = |ids: [HtlcId; 2]| htlcs.iter().any(|htlc| htlc.id < ids[usize::from(htlc.is_incoming)]);
        let directions = [&link.channel().outgoing, &link.channel().incoming];
        let wait = match link.close_wait() {
            _ if self.context.tick() >= service_end => CloseWait::Refusing { until: now },
            Some(wait @ CloseWait::Serving { next_ids }) if has_older_htlc(next_ids) => wait,
            Some(CloseWait::Serving { .. }) => CloseWait::Refusing { until: now.add_ms(REFUSAL_DURATION_MS) },
            Some(wait @ CloseWait::Refusing { until }) if now < until => wait,
            Some(CloseWait::Refusing { .. }) | None => {
                CloseWait::Serving { next_ids: directions.map(|direction| direction.proof.header.body.next_htlc_id) }
            }
        };
        link.set_close_wait(wait);
        self.context.schedule_after(Task::Link(scid), POLL_INTERVAL_MS);
    }
}
