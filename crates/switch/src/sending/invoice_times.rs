//! Leaves the creation time of each attempted invoice with the first hop. After a data loss, the latest of these times bounds
//! the invoices that the lost period can have paid, however the clocks of this node and of the receivers differ.

use sablewire_proto::{Scid, wire::PeerMessage};

use crate::{Switch, channel::Session, forwarding::Source, runtime::Output};

impl Switch {
    /// Call it before the add of the payment `index` is sent on the channel `scid`.
    pub(super) fn send_invoice_time(&mut self, scid: Scid, index: u64) {
        let link = self.state.links.get(scid);
        if let Some(active) = self.state.payments.get_active(index).filter(|_| link.session() != Session::Inactive) {
            let message = PeerMessage::InvoiceTime { scid, created_at: active.invoice.created_at_ms };
            self.context.outbox.push_durable(Output::Message { peer: link.peer(), message });
        }
    }

    /// Call it before the adds of the channel `scid` are retransmitted.
    pub(crate) fn repeat_invoice_times(&mut self, scid: Scid) {
        let link = self.state.links.get(scid);
        let indices = self.state.circuits.list_outgoing(scid).filter_map(|(key, outgoing)| match outgoing.source {
            Source::Payment { index } if !link.is_add_acknowledged(key.id) => Some(index),
            _ => None,
        });
        indices.collect::<Vec<_>>().into_iter().for_each(|index| self.send_invoice_time(scid, index));
    }
}
