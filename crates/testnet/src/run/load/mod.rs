//! The open-loop load generator, an ordinary client of the nodes' API.
//!
//! One task starts each row at its time, whatever has happened to earlier rows. The work in flight is therefore bounded
//! only by the scenario's row count. A *position* is an index into the rows that this host holds.

mod batches;
mod collection;
mod invoices;
mod payment;

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicUsize, Ordering},
};

use anyhow::Result;
use batches::{Batch, BatchPlan};
use invoices::REMOTE_BATCH_SHAPE;
pub use invoices::{InvoiceIssuer, InvoiceResult};
use sablewire_audit::PaymentResult;
use sablewire_proto::PaymentHash;
use sablewire_scenario::Payment;
use tokio::{task::JoinSet, time::timeout};

use crate::{
    deployment::{Barrier, HostGroup},
    network::{LocalNode, Network, RESPONSE_TIMEOUT},
    run::{clock::ScenarioClock, workload::Workload},
};

/// A row that is this late is not sent. After a pause of its launcher, a minute's rows would otherwise start at once.
const MAX_START_DELAY_MS: u64 = 5000;
const LAUNCHER_STALLED_REASON: &str = "launcher_stalled";

#[derive(Clone, Debug)]
pub struct RowRecord {
    pub row_index: usize,
    pub result: PaymentResult,
    /// Of the invoice that the sender was asked to pay.
    pub payment_hash: Option<PaymentHash>,
}

#[derive(Clone, Copy)]
pub struct LoadProgress {
    pub row_count: usize,
    pub started_count: usize,
    pub finished_count: usize,
    pub settled_count: usize,
}

/// Plays the rows whose sender runs on this host, and issues the invoices of those whose receiver does.
pub struct LoadGenerator {
    workload: Arc<Workload>,
    network: Arc<Network>,
    hosts: Option<Arc<HostGroup>>,
    issuer: Arc<InvoiceIssuer>,
    /// The rows with a remote receiver, by its host.
    remote_plan: BatchPlan,
    /// In the order of sending.
    rows: Vec<Row>,
    /// The first rows, which were due under an earlier process of this launcher.
    inherited_count: AtomicUsize,
    started_count: AtomicUsize,
    finished_count: AtomicUsize,
    settled_count: AtomicUsize,
}

struct Row {
    position: usize,
    record: OnceLock<RowRecord>,
}

/// Selects one of the generator's two plans.
#[derive(Clone, Copy)]
enum Receivers {
    Local,
    Remote,
}

impl LoadGenerator {
    pub fn new(
        workload: Arc<Workload>,
        network: Arc<Network>,
        hosts: Option<Arc<HostGroup>>,
        issuer: Arc<InvoiceIssuer>,
    ) -> Arc<Self> {
        let scenario = &workload.scenario;
        let rows: Vec<_> = (scenario.list_rows_by_time().into_iter())
            .filter(|&position| network.get_node(scenario.payments[position].sender).local.is_some())
            .map(|position| Row { position, record: OnceLock::new() })
            .collect();
        let find_remote_host = |row: &Row| {
            let receiver = network.get_node(scenario.payments[row.position].receiver);
            receiver.local.is_none().then_some((row.position, receiver.host_index as u32))
        };
        let remote_plan = BatchPlan::new(scenario, REMOTE_BATCH_SHAPE, rows.iter().filter_map(find_remote_host));
        let [inherited_count, started_count, finished_count, settled_count] = Default::default();
        Arc::new(Self {
            workload,
            network,
            hosts,
            issuer,
            remote_plan,
            rows,
            inherited_count,
            started_count,
            finished_count,
            settled_count,
        })
    }

    /// Does the work that is due before time 0: connects to the senders and obtains the first invoices.
    pub async fn prepare_rows(self: &Arc<Self>, barrier: &mut Barrier) -> Result<()> {
        let mut is_sender = vec![false; self.network.nodes.len()];
        for row in &self.rows {
            is_sender[self.get_payment(row.position).sender as usize] = true;
        }
        let connect_sender = |node: Arc<LocalNode>| {
            let is_sender = is_sender[node.index as usize];
            async move { if is_sender { Ok(node.get_pipeline().await.map(drop)?) } else { Ok(()) } }
        };
        self.network.query_local_nodes("Connecting wallets", connect_sender).await?;
        for receivers in [Receivers::Local, Receivers::Remote] {
            let batch_indices = 0..self.get_plan(receivers).count_first_batches();
            let tasks: JoinSet<_> =
                batch_indices.map(|index| Arc::clone(self).request_batch(receivers, index)).collect();
            timeout(RESPONSE_TIMEOUT, tasks.join_all()).await?;
            barrier.wait_for_all().await?;
        }
        Ok(())
    }

    /// Takes the place of `prepare_rows` in a resumed launcher. The senders alone know the results of the rows before `time_ms`.
    pub fn inherit_rows(&self, time_ms: u64) {
        let count = self.rows.partition_point(|row| self.get_payment(row.position).time_ms < time_ms);
        for counter in [&self.inherited_count, &self.started_count, &self.finished_count] {
            counter.store(count, Ordering::Relaxed);
        }
        for plan in [&self.issuer.plan, &self.remote_plan] {
            plan.batches[..plan.count_first_batches()].iter().for_each(|batch| batch.set_invoices(Vec::new()));
        }
    }

    /// Returns the tasks that start the rows and request their invoices.
    pub fn start_load(self: &Arc<Self>, clock: ScenarioClock) -> JoinSet<()> {
        let plans = [Receivers::Local, Receivers::Remote];
        let mut tasks = JoinSet::from_iter(plans.map(|receivers| Arc::clone(self).request_batches(receivers, clock)));
        tasks.spawn(Arc::clone(self).start_rows(clock));
        tasks
    }

    fn get_plan(&self, receivers: Receivers) -> &BatchPlan {
        match receivers {
            Receivers::Local => &self.issuer.plan,
            Receivers::Remote => &self.remote_plan,
        }
    }

    async fn request_batches(self: Arc<Self>, receivers: Receivers, clock: ScenarioClock) {
        let plan = self.get_plan(receivers);
        for (batch_index, batch) in plan.batches.iter().enumerate().skip(plan.count_first_batches()) {
            clock.sleep_until(batch.request_time_ms).await;
            let last_row = self.get_payment(batch.positions[batch.positions.len() - 1] as usize);
            if clock.get_time_ms() > last_row.time_ms + MAX_START_DELAY_MS {
                batch.set_invoices(Vec::new());
            } else {
                tokio::spawn(Arc::clone(&self).request_batch(receivers, batch_index));
            }
        }
    }

    async fn request_batch(self: Arc<Self>, receivers: Receivers, batch_index: usize) {
        let batch = &self.get_plan(receivers).batches[batch_index];
        match receivers {
            Receivers::Local => self.issuer.issue_batch(batch).await,
            Receivers::Remote => self.fetch_remote_batch(batch).await,
        }
    }

    async fn fetch_remote_batch(&self, batch: &Batch) {
        let positions = batch.positions.iter().map(|&position| position as usize);
        let get_availability = |position| self.network.get_node(self.get_payment(position).receiver).get_availability();
        let availabilities: Vec<_> = positions.clone().map(get_availability).collect();
        let row_indices = positions.map(|position| self.workload.get_row_index(position)).collect();
        let invoices = self.get_hosts().fetch_invoices(batch.group as usize, row_indices).await.unwrap_or_default();
        // The receiver's host may start a disk fault a moment later than this one does.
        let invoices = invoices.into_iter().zip(availabilities).map(|(invoice, availability)| {
            invoice.filter(|_| !availability.is_down).map(|invoice| (availability.disk_generation, invoice))
        });
        batch.set_invoices(invoices.collect());
    }

    /// Each call returns another invoice.
    async fn obtain_invoice(&self, position: usize) -> InvoiceResult {
        let receiver = self.network.get_node(self.get_payment(position).receiver);
        if receiver.local.is_some() {
            return self.issuer.obtain_invoice(position).await;
        }
        if let Some((disk_generation, invoice)) = self.remote_plan.take_invoice(position).await
            && disk_generation == receiver.get_availability().disk_generation
        {
            return Ok(invoice);
        }
        let request = self.get_hosts().obtain_invoice(receiver.host_index, self.workload.get_row_index(position));
        Box::pin(request).await.unwrap_or_else(|error| Err(format!("receiver_host_unreachable: {error:#}")))
    }

    async fn start_rows(self: Arc<Self>, clock: ScenarioClock) {
        for send_index in self.inherited_count.load(Ordering::Relaxed)..self.rows.len() {
            let position = self.rows[send_index].position;
            let time_ms = self.get_payment(position).time_ms;
            clock.sleep_until(time_ms).await;
            self.started_count.fetch_add(1, Ordering::Relaxed);
            let delay_ms = clock.get_time_ms() - time_ms;
            if delay_ms > MAX_START_DELAY_MS {
                let result = PaymentResult::not_started(LAUNCHER_STALLED_REASON, delay_ms);
                self.finish_row(
                    send_index,
                    RowRecord { row_index: self.workload.get_row_index(position), result, payment_hash: None },
                );
                continue;
            }
            let generator = Arc::clone(&self);
            tokio::spawn(async move { generator.finish_row(send_index, generator.play_row(position, clock).await) });
        }
    }

    fn finish_row(&self, send_index: usize, record: RowRecord) {
        self.settled_count.fetch_add(usize::from(record.result.is_settled()), Ordering::Relaxed);
        self.rows[send_index].record.set(record).expect("each row is played once");
        self.finished_count.fetch_add(1, Ordering::Release);
    }

    pub fn get_progress(&self) -> LoadProgress {
        LoadProgress {
            row_count: self.rows.len(),
            finished_count: self.finished_count.load(Ordering::Acquire),
            started_count: self.started_count.load(Ordering::Relaxed),
            settled_count: self.settled_count.load(Ordering::Relaxed),
        }
    }

    fn get_payment(&self, position: usize) -> &Payment {
        &self.workload.scenario.payments[position]
    }

    fn get_hosts(&self) -> &HostGroup {
        self.hosts.as_ref().expect("a run with a remote node has several hosts")
    }

    fn get_sender(&self, position: usize) -> &LocalNode {
        let sender = self.network.get_node(self.get_payment(position).sender);
        sender.local.as_ref().expect("the generator plays only rows with a local sender")
    }
}
