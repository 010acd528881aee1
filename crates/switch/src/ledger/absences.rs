//! What a node does with the ledger's list of absent nodes. See journal/absences.md.

use sablewire_proto::{Scid, ledger::AbsenceChange};

use crate::Switch;

impl Switch {
    pub(super) fn handle_absence_changes(&mut self, changes: &[AbsenceChange]) {
        changes.iter().for_each(|change| self.router.apply_absence_change(change));
        self.state.payments.wake_returned_receivers(&mut self.context, &self.router);
    }

    /// Pings the peers of the channels `scids`. Only a missing answer keeps HTLCs from them.
    pub(super) fn probe_absent_peers(&mut self, scids: Vec<Scid>) {
        for scid in scids {
            if self.state.links.find(scid).is_some() {
                self.state.links.get_mut(scid).probe_peer(&mut self.context);
            }
        }
    }
}
