//! Tells the admission policy how the HTLCs that it has admitted end.

use sablewire_admission::{Resolution, Settlement};

use crate::{
    Switch,
    forwarding::{HtlcKey, OutgoingHtlc, OutgoingState},
    policy::AdmissionEvent,
};

impl Switch {
    pub(crate) fn free_slot(&mut self, key: HtlcKey, is_fulfilled: bool) {
        let Some(outgoing) = self.state.circuits.get_outgoing(key).filter(|outgoing| outgoing.holds_slot()) else {
            return;
        };
        let now = self.context.now();
        if let Some(grant) = outgoing.grant.clone() {
            let mut hold_ms = self.context.clock.measure_uptime_since(outgoing.added_at);
            // A receiver fails a reservation in order to grant it, and a part after it has waited for the others.
            if !is_fulfilled && (outgoing.htlc.lock.hash.is_reservation() || outgoing.htlc.lock.hash.is_part()) {
                hold_ms = self.admission().convert_reservation_hold_ms(hold_ms);
            }
            let resolution = Resolution {
                now_ms: now.0,
                hold_ms,
                is_fulfilled,
                was_peer_offline: self.state.links.get(key.scid).was_offline_since(outgoing.added_at, now),
            };
            self.state.admission_control.log_event(AdmissionEvent::SlotFreed(grant, resolution));
        }
        self.state.circuits.update_outgoing(key, |outgoing| {
            (outgoing.state, outgoing.fulfilled_at) = (OutgoingState::Answered, is_fulfilled.then_some(now));
        });
    }

    pub(crate) fn observe_settlement(&mut self, key: HtlcKey, outgoing_key: HtlcKey, is_paid: bool) {
        if let Some(&OutgoingHtlc { grant: Some(ref grant), fulfilled_at: Some(fulfilled_at), .. }) =
            self.state.circuits.get_outgoing(outgoing_key)
        {
            let now = self.context.now();
            let settlement = Settlement {
                now_ms: now.0,
                delay_ms: self.context.clock.measure_uptime_since(fulfilled_at),
                is_paid,
                was_peer_offline: self.state.links.get(key.scid).was_offline_since(fulfilled_at, now),
            };
            self.state.admission_control.log_event(AdmissionEvent::SettlementObserved(grant.clone(), settlement));
        }
    }
}
