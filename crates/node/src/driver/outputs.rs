//! Routes the switch's outputs to connections, waiting API calls, the history and the event stream.

use sablewire_api::{EventKind, PaymentView};
use sablewire_switch::Output;
use tokio::{
    sync::{oneshot, watch},
    time::Instant,
};

use super::Driver;
use crate::{alerts::Incident, api::ApiResult, events::EventBuffer};

pub type PaymentWaiter = oneshot::Sender<ApiResult<PaymentView>>;

impl Driver {
    /// Returns whether there were any.
    pub(super) fn dispatch_outputs(&mut self) -> bool {
        self.queue_committed_messages();
        let (mut dispatch_time, mut has_outputs) = (None, false);
        while let Some(output) = self.switch.poll_output() {
            has_outputs = true;
            self.tracer.observe_output(&output);
            match output {
                Output::Message { .. } | Output::Disconnect { .. } | Output::Ledger(_)
                    if self.network.is_isolated() => {}
                Output::Message { peer, message } if self.hosted.contains(&peer) => {
                    self.hosted.queue_message(peer, message, self.storage.replication.is_active())
                }
                Output::Message { peer, message } => {
                    self.send_to_peer(peer, (*dispatch_time.get_or_insert_with(Instant::now), message))
                }
                Output::Disconnect { peer, reason } => self.disconnect_peer(peer, &reason),
                Output::Redial(peer) => self.peers.schedule_replacement_dial(peer, self.now),
                Output::Ledger(request) => self.ledger.get_client().send_request(&request),
                Output::Receipt { nonce, receipt } => self.receipts.add_receipt(nonce, &receipt),
                Output::PaymentResolved(payment) => {
                    for waiter in self.payment_waiters.remove(&payment.index).unwrap_or_default() {
                        let _ = waiter.send(Ok(PaymentView::clone(&payment)));
                    }
                    self.events.publish(|| EventKind::Payment(payment));
                }
                Output::InvoiceUpdated(invoice) => self.events.publish(|| EventKind::Invoice(invoice)),
                Output::Forward(event) => {
                    if let Some(incident) = self.detector.record_event(&event, &self.switch) {
                        self.publish_incident(&incident);
                    }
                    self.storage.append_event(*event);
                }
                Output::Reservation(event) => self.detector.record_reservation(event),
                Output::Alert(alert) => {
                    tracing::warn!("{alert}");
                    self.events.publish(|| EventKind::Warning { message: alert.to_string() });
                }
            }
        }
        self.send_hosted_messages();
        has_outputs
    }

    pub fn publish_warning(&self, message: &str) {
        self.events.publish(|| EventKind::Warning { message: message.into() });
    }

    pub(super) fn publish_incident(&mut self, incident: &Incident) {
        let Some(alert) = self.describe_incident(incident) else { return };
        if alert.kind == sablewire_api::AlertKind::Depleted {
            let message = format!(
                "channel {} lacks the balance for its forwards; refill it with rebalance or splicein",
                alert.scid
            );
            tracing::warn!("{message}");
            return self.publish_warning(&message);
        }
        let sources: Vec<_> = alert.sources.iter().map(|source| source.peer.to_string()).collect();
        let (scid, peer, kind) = (alert.scid.0, alert.peer, serde_json::json!(alert.kind));
        tracing::warn!(scid, %peer, kind = kind.as_str(), ?sources, "possible attack");
        self.events.publish(|| EventKind::Attack(Box::new(alert)));
    }

    /// Sends `result` once it is durable. With `wait`, it sends the final state of a pending payment instead.
    pub fn report_payment(&mut self, result: ApiResult<PaymentView>, wait: bool, sender: PaymentWaiter) {
        result.iter().for_each(|payment| self.tracer.observe_request(payment));
        match result {
            Ok(payment) if wait && payment.resolved_at_ms.is_none() => {
                let waiters = self.payment_waiters.entry(payment.index).or_default();
                waiters.retain(|waiter| !waiter.is_closed());
                waiters.push(sender);
            }
            result => self.queue_reply(sender, result),
        }
    }

    pub fn subscribe_to_events(&mut self) -> watch::Receiver<EventBuffer> {
        if !self.events.is_enabled() {
            self.published_states = self.switch.list_ledger_states().collect();
        }
        self.events.subscribe(self.wall_time)
    }

    pub(super) fn publish_channel_changes(&mut self) {
        if !self.events.is_enabled() {
            return;
        }
        for (scid, state) in self.switch.list_ledger_states() {
            if self.published_states.insert(scid, state) != Some(state)
                && let Some(channel) = self.switch.find_channel(scid)
            {
                self.events.publish(|| EventKind::Channel(Box::new(channel)));
            }
        }
    }
}
