//! The lifetime totals and the forward history. One function books a fee in both.

use std::{io, mem::take, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_api::{ForwardEvent, ForwardStatus, Movement, MovementKind, SupersededForwards, Totals};
use sablewire_archive::Directory;
use sablewire_proto::{Msat, Timestamp};

use super::books::{Books, to_signed};
use crate::runtime::{Context, Output};

/// Bounds the state that a payer can cause by settling failed forwards.
const MAX_SUPERSEDED_FORWARD_COUNT: usize = 65_536;

#[derive(Clone, Copy)]
pub(crate) enum Counter {
    IncomingAdd,
    IncomingRemoval,
    OutgoingAdd,
    Expiry,
    LateFailure,
    SignedProof,
    WalRecord,
    ReceivedLateSettle,
}

/// The stored form of [`Totals`]: the values of `list_fields`. Missing ones are 0.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct TotalsRecord(pub Vec<u64>);

/// The index in `list_fields` and the new value of each total that has changed.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct TotalsDelta(Vec<(u8, u64)>);

pub(crate) struct Accounting {
    pub books: Books,
    pub(super) last_comparison_times_ms: [u64; 2],
    totals: Totals,
    next_forward_index: u64,
    /// The upfront fees of pending forwards that the totals of storage format 1 already include.
    prebooked_fee: Msat,
    superseded_forwards: Arc<SupersededForwards>,
    unsaved_events: Vec<ForwardEvent>,
}

/// The order is stored, so a new field goes last.
fn list_fields(totals: &mut Totals) -> [&mut u64; 18] {
    [
        &mut totals.success_fee_earned_msat.0,
        &mut totals.upfront_fee_earned_msat.0,
        &mut totals.success_fee_paid_msat.0,
        &mut totals.upfront_fee_paid_msat.0,
        &mut totals.sent_msat.0,
        &mut totals.received_msat.0,
        &mut totals.incoming_add_count,
        &mut totals.incoming_removed_count,
        &mut totals.outgoing_add_count,
        &mut totals.settled_forward_count,
        &mut totals.failed_forward_count,
        &mut totals.refused_forward_count,
        &mut totals.expired_htlc_count,
        &mut totals.late_failure_count,
        &mut totals.signed_proof_count,
        &mut totals.wal_record_count,
        &mut totals.surplus_msat.0,
        &mut totals.received_late_settle_count,
    ]
}

/// Saturates, because the same funds can circulate any number of times.
fn add_to_total(total: &mut Msat, amount: Msat) {
    *total = total.saturating_add(amount);
}

impl Accounting {
    pub fn new(result_directory: &Arc<dyn Directory>, now: Timestamp) -> Self {
        let (last_comparison_times_ms, totals, next_forward_index, prebooked_fee, superseded_forwards, unsaved_events) =
            Default::default();
        let books = Books::new(result_directory, now);
        Self {
            books,
            last_comparison_times_ms,
            totals,
            next_forward_index,
            prebooked_fee,
            superseded_forwards,
            unsaved_events,
        }
    }

    pub fn totals(&self) -> &Totals {
        &self.totals
    }

    pub fn next_forward_index(&self) -> u64 {
        self.next_forward_index
    }

    pub fn prebooked_fee(&self) -> Msat {
        self.prebooked_fee
    }

    pub fn increment(&mut self, counter: Counter) {
        let totals = &mut self.totals;
        *match counter {
            Counter::IncomingAdd => &mut totals.incoming_add_count,
            Counter::IncomingRemoval => &mut totals.incoming_removed_count,
            Counter::OutgoingAdd => &mut totals.outgoing_add_count,
            Counter::Expiry => &mut totals.expired_htlc_count,
            Counter::LateFailure => &mut totals.late_failure_count,
            Counter::SignedProof => &mut totals.signed_proof_count,
            Counter::WalRecord => &mut totals.wal_record_count,
            Counter::ReceivedLateSettle => &mut totals.received_late_settle_count,
        } += 1;
    }

    /// Adds a finished forward and its fees to the totals and the history, and returns it with its index and time.
    pub fn book_forward(&mut self, context: &mut Context, mut event: ForwardEvent) -> ForwardEvent {
        self.books.prepare_period(&self.totals);
        let totals = &mut self.totals;
        *match event.status {
            ForwardStatus::Settled => &mut totals.settled_forward_count,
            ForwardStatus::Failed => &mut totals.failed_forward_count,
            ForwardStatus::LocalFailed => &mut totals.refused_forward_count,
        } += 1;
        add_to_total(&mut totals.success_fee_earned_msat, event.success_fee_msat);
        add_to_total(&mut totals.upfront_fee_earned_msat, event.upfront_fee_msat.saturating_sub(self.prebooked_fee));
        (event.index, event.resolved_at_ms) = (self.next_forward_index, context.clock.wall_time());
        self.unsaved_events.push(event.clone());
        self.emit_forward(context, event.clone());
        event
    }

    /// Books the settled `event` in place of the same forward's `failed_event`.
    pub fn supersede_forward(&mut self, context: &mut Context, failed_event: ForwardEvent, event: ForwardEvent) {
        if self.superseded_forwards.len() >= MAX_SUPERSEDED_FORWARD_COUNT {
            self.book_forward(context, event);
            return;
        }
        let upfront_fee_msat = failed_event.upfront_fee_msat;
        let index = self.book_forward(context, ForwardEvent { upfront_fee_msat, ..event }).index;
        let totals = &mut self.totals;
        totals.failed_forward_count -= 1;
        totals.upfront_fee_earned_msat = totals.upfront_fee_earned_msat.saturating_sub(upfront_fee_msat);
        self.insert_superseded_forward(index, failed_event);
    }

    pub fn insert_superseded_forward(&mut self, settled_index: u64, failed_event: ForwardEvent) {
        Arc::make_mut(&mut self.superseded_forwards).insert(settled_index, failed_event);
    }

    pub fn get_superseded_forwards(&self) -> &Arc<SupersededForwards> {
        &self.superseded_forwards
    }

    /// Also replays a stored event, whose fees the stored totals include.
    pub fn emit_forward(&mut self, context: &mut Context, event: ForwardEvent) {
        self.restore_position(event.index + 1, self.prebooked_fee.saturating_sub(event.upfront_fee_msat));
        context.outbox.push_notification(Output::Forward(Box::new(event)));
    }

    pub fn book_attempt(&mut self, upfront_fee: Msat) {
        self.books.prepare_period(&self.totals);
        add_to_total(&mut self.totals.upfront_fee_paid_msat, upfront_fee);
    }

    /// `subject` has the fields that identify the payment.
    pub fn book_payment(&mut self, subject: Movement, amount: Msat, success_fee: Msat) {
        self.add_movement(Movement {
            kind: MovementKind::Payment,
            amount_msat: -to_signed(amount + success_fee),
            success_fee_msat: success_fee,
            ..subject
        });
        add_to_total(&mut self.totals.sent_msat, amount);
        add_to_total(&mut self.totals.success_fee_paid_msat, success_fee);
    }

    /// `subject` has the fields that identify the invoice.
    pub fn book_receipt(&mut self, subject: Movement, amount: Msat) {
        self.add_movement(Movement { kind: MovementKind::Receipt, amount_msat: to_signed(amount), ..subject });
        add_to_total(&mut self.totals.received_msat, amount);
    }

    pub fn book_surplus(&mut self, amount: Msat) {
        if amount > Msat::ZERO {
            self.books.prepare_period(&self.totals);
            add_to_total(&mut self.totals.surplus_msat, amount);
        }
    }

    pub fn add_movement(&mut self, movement: Movement) {
        self.books.add_movement(&self.totals, movement);
    }

    pub fn end_period(&mut self) {
        self.books.end_period(&self.totals);
    }

    pub fn encode_totals(&self) -> TotalsRecord {
        TotalsRecord(list_fields(&mut self.totals.clone()).map(|field| *field).into())
    }

    pub fn build_totals_delta(&self, mut previous: Totals) -> TotalsDelta {
        let mut totals = self.totals;
        let fields = (0..).zip(list_fields(&mut totals)).zip(list_fields(&mut previous));
        let mut changes = Vec::with_capacity(fields.size_hint().0);
        changes.extend(
            fields.filter(|((_, value), previous)| value != previous).map(|((index, value), _)| (index, *value)),
        );
        TotalsDelta(changes)
    }

    pub fn apply_totals_delta(&mut self, delta: TotalsDelta) -> io::Result<()> {
        let mut fields = list_fields(&mut self.totals);
        for (index, value) in delta.0 {
            let field = fields.get_mut(usize::from(index));
            **field.ok_or_else(|| io::Error::other(format!("total index {index} is unknown")))? = value;
        }
        Ok(())
    }

    pub fn restore_totals(&mut self, record: TotalsRecord) {
        list_fields(&mut self.totals).into_iter().zip(record.0).for_each(|(field, value)| *field = value);
    }

    pub fn restore_position(&mut self, next_forward_index: u64, prebooked_fee: Msat) {
        (self.next_forward_index, self.prebooked_fee) = (next_forward_index, prebooked_fee);
    }

    pub fn take_events(&mut self) -> Vec<ForwardEvent> {
        take(&mut self.unsaved_events)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lifetime_amounts_saturate() {
        let mut accounting = Accounting::new(
            &(Arc::new(sablewire_archive::MemoryDirectory::default()) as Arc<dyn Directory>),
            Timestamp(0),
        );
        let field_count = accounting.encode_totals().0.len();
        accounting.restore_totals(TotalsRecord(vec![u64::MAX; field_count]));
        accounting.book_attempt(Msat(1));
        accounting.book_payment(Movement::default(), Msat(1), Msat(1));
        accounting.book_receipt(Movement::default(), Msat(1));
        accounting.book_surplus(Msat(1));
        assert_eq!(accounting.encode_totals().0, vec![u64::MAX; field_count]);
    }
}
