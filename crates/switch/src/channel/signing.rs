//! Turns a channel's staged changes into proofs, and ends the HTLCs that those remove.

use sablewire_proto::{Scid, wire::RemovalKind};

use crate::{Switch, accounting::Counter, forwarding::HtlcKey};

impl Switch {
    /// Creates the proofs for a link's staged adds and removals.
    pub(crate) fn sign_updates(&mut self, scid: Scid) {
        let mut has_own_settle = false;
        while let Some(removals) =
            self.state.links.get_mut(scid).sign_next_update(&mut self.context, &self.state.circuits)
        {
            self.state.accounting.increment(Counter::SignedProof);
            for removal in removals {
                let key = HtlcKey { scid, id: removal.id };
                has_own_settle |= self.state.own_settles.get(key).is_some();
                if removal.kind == RemovalKind::Detached {
                    self.detach_outgoing(key)
                } else {
                    self.delete_outgoing(key)
                }
            }
        }
        if has_own_settle {
            self.state.links.get_mut(scid).request_acknowledgement(&mut self.context);
        }
    }
}
