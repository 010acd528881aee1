//! Rows whose invoices are obtained together, ahead of their time.

use std::sync::Mutex;

use foldhash::HashMap;
use sablewire_proto::invoice::Invoice;
use sablewire_scenario::Scenario;
use tokio::sync::SetOnce;

/// Coprime to every `window_ms`, so that the groups' windows start at different times.
const WINDOW_STAGGER_MS: u64 = 1543;

#[derive(Clone, Copy)]
pub struct BatchShape {
    /// How long before its first row a batch is requested.
    pub lead_time_ms: u64,
    /// The range of `time_ms` in one batch.
    pub window_ms: u64,
    pub max_length: usize,
}

/// With the disk generation of its receiver from before the request.
pub type IssuedInvoice = (u32, Invoice);

pub struct Batch {
    /// What its rows have in common: a receiver or a host.
    pub group: u32,
    pub request_time_ms: u64,
    /// Indices into `Scenario::payments`, in the order of time.
    pub positions: Vec<u32>,
    /// The invoices that no row has taken yet, and their count.
    invoices: SetOnce<Mutex<(Vec<Option<IssuedInvoice>>, usize)>>,
}

pub struct BatchPlan {
    /// In the order of request.
    pub batches: Vec<Batch>,
    /// By position: the index of its batch, and its index in that batch.
    locations: Vec<Option<(u32, u16)>>,
}

impl Batch {
    /// `invoices` are in the order of `positions`. It may be empty.
    pub fn set_invoices(&self, invoices: Vec<Option<IssuedInvoice>>) {
        let count = invoices.iter().flatten().count();
        assert!(self.invoices.set(Mutex::new((invoices, count))).is_ok(), "a batch is requested once");
    }
}

impl BatchPlan {
    /// `rows` has positions in the order of time, each with its group.
    pub fn new(scenario: &Scenario, shape: BatchShape, rows: impl Iterator<Item = (usize, u32)>) -> Self {
        let (mut batches, mut locations) = (Vec::<Batch>::new(), vec![None; scenario.payments.len()]);
        let mut open_batches = HashMap::<u32, (u64, usize)>::default();
        for (position, group) in rows {
            let time_ms = scenario.payments[position].time_ms;
            let window = (time_ms + u64::from(group) * WINDOW_STAGGER_MS) / shape.window_ms;
            let batch_index = match open_batches.get(&group) {
                Some(&(open_window, index))
                    if open_window == window && batches[index].positions.len() < shape.max_length =>
                {
                    index
                }
                _ => {
                    open_batches.insert(group, (window, batches.len()));
                    let request_time_ms = time_ms.saturating_sub(shape.lead_time_ms);
                    batches.push(Batch { group, request_time_ms, positions: Vec::new(), invoices: SetOnce::new() });
                    batches.len() - 1
                }
            };
            locations[position] = Some((batch_index as u32, batches[batch_index].positions.len() as u16));
            batches[batch_index].positions.push(position as u32);
        }
        Self { batches, locations }
    }

    /// Returns the number of batches that are due before time 0.
    pub fn count_first_batches(&self) -> usize {
        self.batches.partition_point(|batch| batch.request_time_ms == 0)
    }

    /// Waits for the row's batch. Only the first call gets its invoice.
    pub async fn take_invoice(&self, position: usize) -> Option<IssuedInvoice> {
        let (batch_index, index) = self.locations[position]?;
        let invoices = self.batches[batch_index as usize].invoices.wait().await;
        let (invoices, count) = &mut *invoices.lock().expect("no thread panics while it holds the invoices");
        let invoice = invoices.get_mut(usize::from(index))?.take()?;
        *count -= 1;
        if *count == 0 {
            *invoices = Vec::new();
        }
        Some(invoice)
    }
}

#[cfg(test)]
mod tests {
    use sablewire_scenario::Payment;

    use super::*;

    #[test]
    fn plan_covers_each_row_once_and_ahead_of_its_time() {
        let create_payment =
            |time_ms| Payment { time_ms, receiver: u32::from(time_ms % 500 == 0), ..Payment::default() };
        let scenario = Scenario { payments: (0..20_000).map(create_payment).collect(), ..Scenario::default() };
        let shape = BatchShape { lead_time_ms: 1000, window_ms: 4000, max_length: 128 };
        let rows = scenario.payments.iter().map(|payment| payment.receiver).enumerate();
        let BatchPlan { batches, locations } = BatchPlan::new(&scenario, shape, rows);
        assert!(batches.len() < 200);
        assert!(batches.is_sorted_by_key(|batch| batch.request_time_ms));
        assert!(batches.iter().all(|batch| batch.positions.len() <= 128));
        assert_eq!(batches.iter().map(|batch| batch.positions.len()).sum::<usize>(), 20_000);
        for (position, (payment, location)) in scenario.payments.iter().zip(locations).enumerate() {
            let (batch_index, index) = location.unwrap();
            let batch = &batches[batch_index as usize];
            assert_eq!((batch.positions[usize::from(index)], batch.group), (position as u32, payment.receiver));
            assert!(payment.time_ms - batch.request_time_ms < 5000);
        }
    }
}
