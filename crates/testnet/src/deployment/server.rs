//! What a launcher answers to the others.

use std::{
    sync::{Arc, Mutex, MutexGuard, OnceLock},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use sablewire_transport::{Connection, Transport};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::mpsc,
    task::{JoinSet, spawn_blocking},
    time::sleep,
};

use super::{
    observer::{Observer, ProgressReport, Verdict},
    rpc::{Request, serve_requests},
    upload::RecordStore,
};
use crate::run::{clock::ScenarioClock, load::InvoiceIssuer};

const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A few for each of 1,000 hosts.
const MAX_INCOMING_CONNECTION_COUNT: usize = 4000;

pub struct Server {
    pub transport: Transport,
    pub issuer: Arc<InvoiceIssuer>,
    pub joins: mpsc::Sender<(usize, Connection)>,
    /// The `run_id` and the clock, from time 0 on.
    pub run: OnceLock<(u64, ScenarioClock)>,
    /// Only the observers get reports.
    pub observer: Mutex<Observer>,
    pub records: RecordStore,
}

impl Server {
    pub fn lock_observer(&self) -> MutexGuard<'_, Observer> {
        self.observer.lock().expect("no thread panics while it holds the observer")
    }

    /// Returns `None` before time 0.
    pub fn record_report(&self, report: ProgressReport) -> Option<Verdict> {
        let (_, clock) = self.run.get()?;
        let mut observer = self.lock_observer();
        observer.record_report(report, clock.get_time_ms())
    }

    pub async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        let mut tasks = JoinSet::new();
        loop {
            tokio::select! {
                accepted = listener.accept(), if tasks.len() < MAX_INCOMING_CONNECTION_COUNT => match accepted {
                    Ok((stream, _)) => drop(tasks.spawn(Arc::clone(&self).serve_connection(stream))),
                    Err(_) => sleep(ACCEPT_RETRY_INTERVAL).await,
                },
                Some(_) = tasks.join_next() => {}
            }
        }
    }

    async fn serve_connection(self: Arc<Self>, stream: TcpStream) -> Result<()> {
        let mut connection = self.transport.accept(stream).await?;
        match connection.reader.receive_value().await? {
            (_, Request::Join { host_index }) => {
                self.joins.send((host_index, connection)).await.ok().context("all hosts have joined")
            }
            request => serve_requests(connection, request, |request| self.handle_request(request)).await.map(drop),
        }
    }

    fn handle_request(self: &Arc<Self>, request: Request) -> impl Future<Output = Result<Vec<u8>>> + use<> {
        // A host's reports must take effect in their order.
        let verdict =
            if let Request::ReportProgress(report) = &request { self.record_report(report.clone()) } else { None };
        let server = Arc::clone(self);
        async move {
            Ok(match request {
                Request::Join { .. } => bail!("only the first request of a connection may join"),
                Request::FindRunId => borsh::to_vec(&server.run.get().map(|(run_id, _)| *run_id)),
                Request::ReportProgress(_) => borsh::to_vec(&verdict),
                Request::FetchInvoices { row_indices } => {
                    borsh::to_vec(&server.issuer.take_ready_invoices(&row_indices).await?)
                }
                Request::ObtainInvoice { row_index } => {
                    borsh::to_vec(&server.issuer.obtain_invoice(server.issuer.find_row(row_index)?).await)
                }
                Request::StoreRecords { host_index, offset, bytes } => borsh::to_vec(
                    &spawn_blocking(move || server.records.write_chunk(host_index, offset, &bytes)).await??,
                ),
                Request::CompleteRecords { host_index, length } => {
                    borsh::to_vec(&spawn_blocking(move || server.records.complete_file(host_index, length)).await??)
                }
            }?)
        }
    }
}
