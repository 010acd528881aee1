//! How API tasks run code on the driver.

use std::io;

use sablewire_api::{ApiError, ErrorCode};
use tokio::sync::{mpsc, oneshot};

use super::Driver;
use crate::history::HistoryPosition;

pub type Call = Box<dyn FnOnce(&mut Driver) + Send>;
/// Runs once a forced commit is durable. An error stops the node.
pub type Reply = Box<dyn FnOnce(&mut Driver) -> anyhow::Result<()> + Send>;

#[derive(Clone)]
pub struct DriverHandle {
    pub calls: mpsc::Sender<Call>,
}

impl Driver {
    /// Sends `result` once every change so far is durable.
    pub(super) fn queue_reply<T: Send + 'static>(&mut self, sender: oneshot::Sender<T>, result: T) {
        self.replies.push(Box::new(move |_| {
            let _ = sender.send(result);
            Ok(())
        }));
    }
}

impl DriverHandle {
    /// Returns the result of `function` once all that it changed or saw is durable.
    pub async fn call<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut Driver) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        Self::receive_reply(self.enqueue_call(function).await).await?
    }

    /// The first half of `call`. Calls run in the order in which they were enqueued.
    pub async fn enqueue_call<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut Driver) -> T + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (sender, receiver) = oneshot::channel();
        let call: Call = Box::new(move |driver| {
            let result = function(driver);
            driver.queue_reply(sender, result);
        });
        let _ = self.calls.send(call).await;
        receiver
    }

    /// Runs `function` when the switch has no unsaved change. Returns its result, and the end of the history, once that
    /// state is durable and the files hold every forward and replay tag of it.
    pub async fn read_committed_state<T: Send + 'static>(
        &self,
        function: impl FnOnce(&Driver) -> T + Send + 'static,
    ) -> Result<(T, io::Result<Option<HistoryPosition>>), ApiError> {
        let (sender, receiver) = oneshot::channel();
        let reader: Call = Box::new(move |driver| {
            let result = function(driver);
            driver.replies.push(Box::new(move |driver| {
                driver.storage.submit_reader_job(driver.dispatched_sequence, driver.switch.get_tick(), move |history| {
                    let _ = sender.send((result, history.get_end_position()));
                    Ok(())
                })
            }));
        });
        let _ = self.calls.send(Box::new(move |driver| driver.readers.push(reader))).await;
        Self::receive_reply(receiver).await
    }

    pub async fn receive_reply<T>(receiver: oneshot::Receiver<T>) -> Result<T, ApiError> {
        receiver.await.map_err(|_| ApiError::new(ErrorCode::Internal, "the node is stopping"))
    }
}
