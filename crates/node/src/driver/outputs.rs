//! Routes the switch's outputs to connections, waiting API calls, the history and the event stream.

use sablewire_api::{EventKind, PaymentView};
use sablewire_switch::Output;
use tokio::{
    sync::{oneshot, watch},
    time::Instant,
};

use super::Driver;
use crate::{alerts::Incident, events::EventBuffer};

impl Driver {
    /// Returns whether there were any.
    pub(super) fn dispatch_outputs(&mut self) -> bool {
        let mut dispatch_time = None;
        while let Some(output) = self.switch.poll_output() {
            let queued_at = *dispatch_time.get_or_insert_with(Instant::now);
            match output {
                Output::Message { .. } | Output::Disconnect { .. } | Output::Ledger(_)
                    if self.network.is_isolated() => {}
                Output::Message { peer, message } => self.send_to_peer(peer, (queued_at, message)),
                Output::Disconnect { peer, reason } => self.disconnect_peer(peer, &reason),
                Output::Ledger(request) => self.ledger.send_request(&request),
                Output::Receipt { nonce, receipt } => self.receipts.add_receipt(nonce, &receipt),
                Output::PaymentResolved(payment) => {
                    for waiter in self.payment_waiters.remove(&payment.index).unwrap_or_default() {
                        let _ = waiter.send(PaymentView::clone(&payment));
                    }
                    self.events.publish(|| EventKind::Payment(payment));
                }
                Output::InvoiceUpdated(invoice) => self.events.publish(|| EventKind::Invoice(invoice)),
                Output::Forward(event) => {
                    if let Some(incident) = self.detector.record_event(&event) {
                        self.publish_incident(&incident);
                    }
                    self.storage.append_event(*event);
                }
                Output::Alert(alert) => {
                    tracing::warn!("{alert}");
                    self.events.publish(|| EventKind::Warning { message: alert.to_string() });
                }
            }
        }
        dispatch_time.is_some()
    }

    pub fn publish_warning(&self, message: &str) {
        self.events.publish(|| EventKind::Warning { message: message.into() });
    }

    pub(super) fn publish_incident(&mut self, incident: &Incident) {
        let Some(alert) = self.describe_incident(incident) else { return };
        let sources: Vec<_> = alert.sources.iter().map(|source| source.peer.to_string()).collect();
        let (scid, peer, kind) = (alert.scid.0, alert.peer, serde_json::json!(alert.kind));
        tracing::warn!(scid, %peer, kind = kind.as_str(), ?sources, "possible attack");
        self.events.publish(|| EventKind::Attack(Box::new(alert)));
    }

    /// Returns a receiver of the final state of `payment`, unless it is already resolved.
    pub fn watch_payment(&mut self, payment: &PaymentView) -> Option<oneshot::Receiver<PaymentView>> {
        payment.resolved_at_ms.is_none().then(|| {
            let (sender, receiver) = oneshot::channel();
            let waiters = self.payment_waiters.entry(payment.index).or_default();
            waiters.retain(|waiter| !waiter.is_closed());
            waiters.push(sender);
            receiver
        })
    }

    pub fn subscribe_to_events(&mut self) -> watch::Receiver<EventBuffer> {
        if !self.events.is_enabled() {
            self.published_states = self.switch.list_channels().map(|channel| (channel.scid, channel.state)).collect();
        }
        self.events.subscribe(self.wall_time)
    }

    pub(super) fn publish_channel_changes(&mut self) {
        if !self.events.is_enabled() {
            return;
        }
        for channel in self.switch.list_channels() {
            if self.published_states.insert(channel.scid, channel.state) != Some(channel.state) {
                self.events.publish(|| EventKind::Channel(Box::new(channel)));
            }
        }
    }
}
