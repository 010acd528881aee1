//! Keeps forwards from failing in the moments in which a restarted node, or a standby that has taken over, connects to its peers.

use crate::{
    Switch,
    channel::TAKEOVER_GRACE_MS,
    forwarding::{HtlcKey, Offer},
    resolution::SyncState,
    runtime::Task,
};

impl Switch {
    /// Returns whether the disk started empty, and no process of it has had a grant. Another member may then have the node.
    pub fn is_awaiting_first_grant(&self) -> bool {
        // A copy of that disk is stale, which clears `may_be_new_node`.
        let has_no_records = self.state.invoices.history().next_index() == 0
            && self.state.payments.history().next_index() == 0
            && self.next_forward_index() == 0;
        self.get_disk_incarnation() == 0
            && self.is_disk_unconfirmed()
            && (self.state.recovery.record().may_be_new_node || has_no_records)
    }

    pub(crate) fn start_takeover_grace(&mut self) {
        self.recovery_session.takeover_forwards.get_or_insert_default();
        self.context.schedule_after(Task::EndTakeoverGrace, TAKEOVER_GRACE_MS);
    }

    /// Returns whether the new HTLC `key` waits for the first session of the channel of `offer`, as a retransmitted one does.
    pub(crate) fn defer_takeover_forward(&mut self, key: HtlcKey, offer: &Offer) -> bool {
        let may_wait = self.state.recovery.get_sync_state(offer.scid) == SyncState::Unverified
            && !self.is_channel_full(offer.scid, offer);
        if may_wait
            && self.recovery_session.takeover_forwards.is_none()
            && self.state.links.get(offer.scid).find_connect_deadline(self.context.now()).is_some()
        {
            self.start_takeover_grace();
        }
        let keys = self.recovery_session.takeover_forwards.as_mut().filter(|_| may_wait);
        keys.map(|keys| keys.push(key)).is_some()
    }

    /// Refuses the HTLCs that still wait. No earlier process has seen them, so none has a hidden successor.
    pub(crate) fn end_takeover_grace(&mut self) {
        for key in self.recovery_session.takeover_forwards.take().unwrap_or_default() {
            self.forward_stored_offer(key, |_, _| true);
        }
    }
}
