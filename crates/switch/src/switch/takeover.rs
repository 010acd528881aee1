//! Keeps forwards from failing in the moments in which a standby that has taken over connects to its peers.

use sablewire_proto::Scid;

use super::Switch;
use crate::{circuit::HtlcKey, link::TAKEOVER_GRACE_MS, waits::Task};

impl Switch {
    pub(super) fn start_takeover_grace(&mut self) {
        self.takeover_forwards = Some(Vec::new());
        self.context.schedule_after(Task::EndTakeoverGrace, TAKEOVER_GRACE_MS);
    }

    /// Returns whether the new HTLC `key` waits for the first session of `outgoing_scid`, as a retransmitted one does.
    pub(super) fn defer_takeover_forward(&mut self, key: HtlcKey, outgoing_scid: Scid) -> bool {
        let keys = self.takeover_forwards.as_mut().filter(|_| !self.state.recovery.is_verified(outgoing_scid));
        keys.map(|keys| keys.push(key)).is_some()
    }

    /// Refuses the HTLCs that still wait. No earlier process has seen them, so none has a hidden successor.
    pub(super) fn end_takeover_grace(&mut self) {
        for key in self.takeover_forwards.take().unwrap_or_default() {
            self.forward_stored_offer(key, |_, _| true);
        }
    }
}
