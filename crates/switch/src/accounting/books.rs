//! Turns the changes of the node's funds into movements. See docs/books.md and journal/books.md.
//!
//! Fees are summed for each second, so a forward adds no record, and a jam at most one in each second. To book a new kind of
//! change, add a `MovementKind`, call [`Books::add_movement`] in the same cycle as the change, and make `reconciliation`
//! count the change while it is pending.

use std::{mem::take, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_api::{Movement, MovementKind, Totals};
use sablewire_archive::Directory;
use sablewire_proto::{
    Msat, NodeId, Timestamp,
    ledger::{Heartbeat, TransferTotals},
};

use super::movement_log::MovementLog;

const PERIOD_MS: u64 = 1000;

/// The totals that the movements include.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct BooksRecord {
    /// The last millisecond of the period in which the totals have exceeded `summed_totals`.
    period_end: Option<Timestamp>,
    /// The values of `list_summed_totals`.
    summed_totals: [Msat; 4],
    ledger_fees: Msat,
    transfers: TransferTotals,
    unpaid_forwards: Msat,
}

pub(crate) struct Books {
    pub log: MovementLog,
    record: BooksRecord,
    is_changed: bool,
    /// The wall time of this cycle.
    pub now: Timestamp,
    /// The payee and the amount of each own transfer since the last heartbeat.
    sent_transfers: Vec<(NodeId, Msat)>,
}

fn list_summed_totals(totals: &Totals) -> [Msat; 4] {
    [totals.success_fee_earned_msat, totals.upfront_fee_earned_msat, totals.upfront_fee_paid_msat, totals.surplus_msat]
}

/// No amount exceeds the supply, which fits.
pub(crate) fn to_signed(amount: Msat) -> i64 {
    amount.0.cast_signed()
}

impl Books {
    pub fn new(directory: &Arc<dyn Directory>, now: Timestamp) -> Self {
        let (record, is_changed, sent_transfers) = Default::default();
        Self { log: MovementLog::new(directory), record, is_changed, now, sent_transfers }
    }

    /// Call it before a change of one of `list_summed_totals`.
    pub fn prepare_period(&mut self, totals: &Totals) {
        let period_end = Timestamp(self.now.0 / PERIOD_MS * PERIOD_MS + PERIOD_MS - 1);
        if self.record.period_end != Some(period_end) {
            self.end_period(totals);
            (self.record.period_end, self.is_changed) = (Some(period_end), true);
        }
    }

    /// Adds the movements that sum the fees of the last period.
    pub fn end_period(&mut self, totals: &Totals) {
        let Some(period_end) = self.record.period_end.take() else { return };
        let (values, previous) = (list_summed_totals(totals), self.record.summed_totals);
        (self.record.summed_totals, self.is_changed) = (values, true);
        let [success_fee, upfront_fee, paid_fee, surplus] =
            std::array::from_fn(|index| values[index].saturating_sub(previous[index]));
        let time_ms = if period_end.ms_since(self.now) < PERIOD_MS { period_end.min(self.now) } else { period_end };
        for (kind, amount_msat, success_fee_msat, upfront_fee_msat) in [
            (MovementKind::RoutingIncome, to_signed(success_fee + upfront_fee), success_fee, upfront_fee),
            (MovementKind::AttemptFees, -to_signed(paid_fee), Msat::ZERO, paid_fee),
            (MovementKind::Surplus, to_signed(surplus), Msat::ZERO, Msat::ZERO),
        ] {
            if amount_msat != 0 && !self.log.is_empty() {
                let movement =
                    Movement { time_ms, kind, amount_msat, success_fee_msat, upfront_fee_msat, ..Movement::default() };
                self.log.append_movement(movement);
            }
        }
    }

    /// Dates and adds `movement`. The opening balance includes any that precedes it.
    pub fn add_movement(&mut self, totals: &Totals, movement: Movement) {
        if self.record.period_end.is_some_and(|end| end.0 / PERIOD_MS != self.now.0 / PERIOD_MS) {
            self.end_period(totals);
        }
        if !self.log.is_empty() {
            self.log.append_movement(Movement { time_ms: self.now, ..movement });
        }
    }

    /// Returns the balance with the fees of the current period, or `None` before the books are opened.
    pub fn compute_balance_msat(&self, totals: &Totals) -> Option<i64> {
        let sum_totals = |[success_fee, upfront_fee, paid_fee, surplus]: [Msat; 4]| {
            success_fee.0.wrapping_add(upfront_fee.0).wrapping_add(surplus.0).wrapping_sub(paid_fee.0).cast_signed()
        };
        let change_msat = sum_totals(list_summed_totals(totals)).wrapping_sub(sum_totals(self.record.summed_totals));
        (!self.log.is_empty()).then(|| self.log.balance_msat().wrapping_add(change_msat))
    }

    pub fn open_books(&mut self, totals: &Totals, amount_msat: i64) {
        (self.record.summed_totals, self.record.period_end, self.is_changed) = (list_summed_totals(totals), None, true);
        let (time_ms, kind) = (self.now, MovementKind::OpeningBalance);
        self.log.append_movement(Movement { time_ms, kind, amount_msat, ..Movement::default() });
    }

    /// Call it at the receipt, which a repeat of the transfer gets too.
    pub fn record_transfer(&mut self, payee: NodeId, amount: Msat) {
        self.sent_transfers.push((payee, amount));
    }

    /// Books the fees and the transfers since the previous heartbeat. A loss of the ledger's blocks can lower their totals,
    /// which an adjustment then books.
    pub fn book_account(&mut self, totals: &Totals, heartbeat: &Heartbeat) {
        let (ledger_fees, transfers) = (heartbeat.account.fee_paid_msat, heartbeat.transfers);
        let (previous, sent_transfers) = (self.record.clone(), take(&mut self.sent_transfers));
        self.is_changed |= (previous.ledger_fees, previous.transfers) != (ledger_fees, transfers);
        (self.record.ledger_fees, self.record.transfers) = (ledger_fees, transfers);
        let compute_increase = |value: u64, previous: u64| value.wrapping_sub(previous).cast_signed().max(0);
        let mut add_movement = |kind, amount_msat, node_id| {
            if amount_msat != 0 {
                self.add_movement(totals, Movement { kind, amount_msat, node_id, ..Movement::default() });
            }
        };
        add_movement(
            MovementKind::TransferIn,
            compute_increase(transfers.received_msat, previous.transfers.received_msat),
            None,
        );
        let sent_msat = compute_increase(transfers.sent_msat, previous.transfers.sent_msat);
        if sent_transfers.iter().map(|(_, amount)| i128::from(amount.0)).sum::<i128>() == sent_msat.into() {
            for (payee, amount) in sent_transfers {
                add_movement(MovementKind::TransferOut, -to_signed(amount), Some(payee));
            }
        } else {
            add_movement(MovementKind::TransferOut, -sent_msat, None);
        }
        add_movement(MovementKind::LedgerFees, -compute_increase(ledger_fees.0, previous.ledger_fees.0), None);
    }

    /// `amount` is what the node has paid for the detached forwards that their payers still owe.
    pub fn book_unpaid_forwards(&mut self, totals: &Totals, amount: Msat) {
        let amount_msat = to_signed(self.record.unpaid_forwards) - to_signed(amount);
        if amount_msat != 0 {
            (self.record.unpaid_forwards, self.is_changed) = (amount, true);
            let kind = MovementKind::UnpaidForwards;
            self.add_movement(totals, Movement { kind, amount_msat, ..Movement::default() });
        }
    }

    pub fn record(&self) -> &BooksRecord {
        &self.record
    }

    pub fn restore_record(&mut self, record: BooksRecord) {
        self.record = record;
    }

    pub fn has_changes(&self) -> bool {
        self.is_changed || self.log.has_changes()
    }

    pub fn take_change(&mut self) -> Option<&BooksRecord> {
        take(&mut self.is_changed).then_some(&self.record)
    }
}
