//! The inputs by which the driver and the operator restrict admission.

use sablewire_api::PeerLimits;
use sablewire_proto::NodeId;

use crate::{
    Switch,
    policy::{AdmissionEvent, Load},
};

impl Switch {
    pub fn set_load(&mut self, load: Load) {
        self.state.admission_control.set_load(load);
    }

    /// A draining node refuses new HTLCs and payments. A restart ends the drain.
    pub fn set_draining(&mut self, is_draining: bool) {
        self.state.admission_control.set_draining(is_draining);
    }

    /// Replaces the limits of `peer`. The default value removes them.
    pub fn set_peer_limits(&mut self, peer: NodeId, limits: PeerLimits) {
        self.state.admission_control.log_event(AdmissionEvent::PeerLimitsSet(peer, limits));
    }
}
