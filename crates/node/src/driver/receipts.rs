//! Answers an API call with its transaction's receipt, once `getinfo` shows the account after that transaction.

use foldhash::HashMap;
use sablewire_ledger_client::ClientEvent;
use sablewire_proto::ledger::{Heartbeat, LedgerEvent, Receipt};
use tokio::sync::oneshot;

#[derive(Default)]
pub struct ReceiptWaiters {
    /// By transaction nonce.
    waiters: HashMap<u64, Vec<oneshot::Sender<Receipt>>>,
    unsent_receipts: Vec<(oneshot::Sender<Receipt>, Receipt)>,
    /// The switch requests a heartbeat, which has the account, after each receipt.
    is_heartbeat_pending: bool,
}

impl ReceiptWaiters {
    pub fn watch_receipt(&mut self, nonce: u64) -> oneshot::Receiver<Receipt> {
        let (sender, receiver) = oneshot::channel();
        self.waiters.entry(nonce).or_default().push(sender);
        receiver
    }

    pub(super) fn observe_event(&mut self, event: &ClientEvent) {
        match event {
            ClientEvent::Event(LedgerEvent::Receipt { .. }) => self.is_heartbeat_pending = true,
            ClientEvent::Event(LedgerEvent::Heartbeat(Heartbeat { requested_at: Some(_), .. }))
            | ClientEvent::Disconnected => self.is_heartbeat_pending = false,
            _ => {}
        }
    }

    pub(super) fn add_receipt(&mut self, nonce: u64, receipt: &Receipt) {
        let waiters = self.waiters.remove(&nonce).into_iter().flatten();
        self.unsent_receipts.extend(waiters.map(|waiter| (waiter, receipt.clone())));
    }

    pub(super) fn send_receipts(&mut self) {
        if !self.is_heartbeat_pending {
            self.unsent_receipts.drain(..).for_each(|(waiter, receipt)| drop(waiter.send(receipt)));
        }
    }
}
