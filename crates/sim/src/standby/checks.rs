//! The clients, and the comparison of all that any member has confirmed to them with the final state.

use std::collections::BTreeMap;

use rand::Rng;
use sablewire_api::{
    ChannelState, ForwardEvent, Hold, HoldAction, InvoiceRequest, InvoiceStatus, PaymentOptions, PaymentStatus,
    PaymentView,
};
use sablewire_proto::{Msat, PaymentHash, invoice::Invoice};
use sablewire_switch::{Output, Switch};

use super::{MachineIndex, PAIR_COUNT, STEP_MS, Simulation};

const MEAN_PAYMENT_INTERVAL_MS: u32 = 60;
/// A client repeats a request that has had no answer for this long, at either member.
const RETRY_INTERVAL_MS: u64 = 300;

pub(super) enum Reply {
    Invoice { row_index: usize, invoice: Invoice },
    Payment(PaymentView),
}

struct Row {
    sender: usize,
    receiver: usize,
    request: InvoiceRequest,
    /// The first confirmed one is paid.
    invoices: Vec<Invoice>,
    payment: Option<PaymentView>,
    retry_time_ms: u64,
}

#[derive(Default)]
pub(super) struct Observations {
    rows: Vec<Row>,
    final_invoice_statuses: BTreeMap<PaymentHash, InvoiceStatus>,
    /// By node and index.
    forwards: BTreeMap<(usize, u64), ForwardEvent>,
}

fn require_equal<T: PartialEq + std::fmt::Debug>(subject: &str, actual: T, expected: T) -> Result<(), String> {
    if actual == expected { Ok(()) } else { Err(format!("{subject} is {actual:?}, expected {expected:?}")) }
}

impl Observations {
    pub fn record_reply(&mut self, reply: Reply) -> Result<(), String> {
        match reply {
            Reply::Invoice { row_index, invoice } => self.rows[row_index].invoices.push(invoice),
            Reply::Payment(view) => {
                let row = &mut self.rows[view.idempotency_key.parse::<usize>().expect("the key is a row index")];
                match row.payment.as_ref().filter(|earlier| earlier.status != PaymentStatus::Pending) {
                    Some(earlier) if view.status != PaymentStatus::Pending => {
                        require_equal("a payment", &view, earlier)?
                    }
                    Some(_) => {}
                    None => row.payment = Some(view),
                }
            }
        }
        Ok(())
    }

    pub fn record_output(&mut self, node: usize, output: Output) -> Result<(), String> {
        match output {
            Output::PaymentResolved(view) => self.record_reply(Reply::Payment(*view)),
            Output::InvoiceUpdated(view)
                if matches!(view.status, InvoiceStatus::Settled | InvoiceStatus::Cancelled) =>
            {
                let earlier = self.final_invoice_statuses.entry(view.invoice.payment_hash).or_insert(view.status);
                require_equal("an invoice's status", view.status, *earlier)
            }
            Output::Forward(event) => {
                let earlier = self.forwards.entry((node, event.index)).or_insert_with(|| ForwardEvent::clone(&event));
                require_equal("a forward", &*event, earlier)
            }
            Output::Alert(alert) => Err(format!("node {node} reports: {alert}")),
            _ => Ok(()),
        }
    }
}

impl Simulation {
    pub(super) fn add_random_payment(&mut self) {
        if !self.rng.random_ratio(STEP_MS as u32, MEAN_PAYMENT_INTERVAL_MS) {
            return;
        }
        let sender = self.rng.random_range(0..PAIR_COUNT);
        let receiver = (sender + [1, 2, 2, 3][self.rng.random_range(0..4)]) % PAIR_COUNT;
        let action = if self.rng.random() { HoldAction::Settle } else { HoldAction::Fail };
        let hold = self.rng.random_bool(0.3).then(|| Hold { duration_ms: self.rng.random_range(1..1500), action });
        let request =
            InvoiceRequest { amount_msat: Msat(self.rng.random_range(1000..5_000_000)), hold, ..Default::default() };
        self.observations.rows.push(Row {
            sender,
            receiver,
            request,
            invoices: Vec::new(),
            payment: None,
            retry_time_ms: 0,
        });
    }

    /// Returns the replies, which the clients get once the next commit is confirmed.
    pub(super) fn execute_requests(&mut self, machine: MachineIndex, switch: &mut Switch) -> Vec<Reply> {
        let (now_ms, mut replies) = (self.network.now_ms, Vec::new());
        for (row_index, row) in self.observations.rows.iter_mut().enumerate() {
            if row.payment.is_some()
                || now_ms < row.retry_time_ms
                || machine / 2 != if row.invoices.is_empty() { row.receiver } else { row.sender }
            {
                continue;
            }
            row.retry_time_ms = now_ms + RETRY_INTERVAL_MS;
            let options = PaymentOptions { idempotency_key: Some(row_index.to_string()), ..Default::default() };
            replies.extend(match row.invoices.first() {
                None => switch
                    .create_invoice(row.request.clone())
                    .map(|view| Reply::Invoice { row_index, invoice: view.invoice }),
                Some(invoice) => switch.send_payment(invoice.clone(), options).map(Reply::Payment),
            });
        }
        replies
    }

    pub(super) fn find_unfinished_work(&self) -> Option<String> {
        let describe_node = |node| {
            let Some(primary) = self.find_synced_primary(node) else {
                return Some(format!("node {node} is not in sync"));
            };
            let info = primary.switch.get_info();
            (info.pending_htlc_count + info.pending_payment_count > 0 || info.active_channel_count != 2)
                .then(|| format!("{info:?}"))
        };
        let unsent_index = self.observations.rows.iter().position(|row| row.payment.is_none());
        (0..PAIR_COUNT).find_map(describe_node).or(unsent_index.map(|index| format!("row {index} has not started")))
    }

    pub(super) fn check_final_state(&mut self) -> Result<(), String> {
        let switches: [_; PAIR_COUNT] =
            std::array::from_fn(|node| &self.find_synced_primary(node).expect("it is idle").switch);
        let mut net_received_msat = [0; PAIR_COUNT];
        let mut settled_count = 0;
        for (row_index, row) in self.observations.rows.iter().enumerate() {
            let payment = switches[row.sender].find_payment(&row_index.to_string());
            let payment = payment.filter(|payment| payment.status != PaymentStatus::Pending);
            let payment = payment.ok_or_else(|| format!("the confirmed payment of row {row_index} has no result"))?;
            if let Some(reported) = row.payment.as_ref().filter(|reported| reported.status != PaymentStatus::Pending) {
                require_equal("a payment", &payment, reported)?;
            }
            let is_settled = payment.status == PaymentStatus::Settled;
            for (index, Invoice { payment_hash, .. }) in row.invoices.iter().enumerate() {
                let invoice = switches[row.receiver].find_invoice(payment_hash);
                let status = invoice.ok_or_else(|| format!("a confirmed invoice of row {row_index} is lost"))?.status;
                let reported = self.observations.final_invoice_statuses.get(payment_hash);
                require_equal("an invoice's status", status, reported.copied().unwrap_or(status))?;
                let actual = [InvoiceStatus::Settled, InvoiceStatus::OutcomeUnknown].map(|other| status == other);
                require_equal("whether an invoice is settled or unknown", actual, [is_settled && index == 0, false])?;
            }
            let amount_msat = if is_settled { payment.amount_msat.0.cast_signed() } else { 0 };
            net_received_msat[row.receiver] += amount_msat;
            net_received_msat[row.sender] -=
                amount_msat + (payment.success_fee_msat + payment.upfront_fee_msat).0.cast_signed();
            settled_count += u64::from(is_settled);
        }
        for (node, switch) in switches.iter().enumerate() {
            let (info, mut gain_msat) = (switch.get_info(), 0);
            for channel in switch.list_channels() {
                let peer =
                    self.plan.node_ids.iter().position(|node_id| *node_id == channel.peer).expect("it is a node");
                let peer_balance = switches[peer].find_channel(channel.scid).map(|view| view.local_balance_msat);
                let expected = (ChannelState::Open, Some(channel.capacity_msat - channel.local_balance_msat));
                require_equal("a channel's state and remote balance", (channel.state, peer_balance), expected)?;
                gain_msat += channel.local_balance_msat.0.cast_signed() - channel.capacity_msat.0.cast_signed() / 2;
            }
            let earned_msat =
                (info.totals.success_fee_earned_msat + info.totals.upfront_fee_earned_msat).0.cast_signed();
            require_equal("a node's gain in msat", gain_msat, net_received_msat[node] + earned_msat)?;
            require_equal("has_lost_data", info.has_lost_data, false)?;
            let lost_forward =
                self.observations.forwards.range((node, switch.next_forward_index())..(node + 1, 0)).next();
            require_equal("the first lost forward", lost_forward, None)?;
        }
        self.coverage.settled_payment_count = settled_count;
        Ok(())
    }
}
