//! Handlers for the node as a whole.

use std::time::Duration;

use sablewire_api::*;
use tokio::sync::oneshot;

use super::{Api, ApiResult};

/// Lets pending responses and settles reach their sockets.
const STOP_DELAY: Duration = Duration::from_millis(200);
use crate::{driver::DriverHandle, termination::stop_process};

impl Api {
    pub(super) async fn get_info(&self) -> ApiResult<NodeInfo> {
        let (info, warning) = self.driver.call(|driver| Ok((driver.switch.get_info(), driver.check_witness()))).await?;
        let standby = self.pair.is_member().then(|| self.pair.get_status());
        Ok(NodeInfo { witness_warning: DriverHandle::receive_reply(warning).await?, standby, ..info })
    }

    pub(super) async fn set_draining(&self, request: DrainRequest) -> ApiResult<NodeInfo> {
        let call = self.driver.call(move |driver| {
            driver.switch.set_draining(request.is_draining);
            Ok(driver.switch.get_info())
        });
        call.await
    }

    pub(super) async fn stop_member(&self) -> ApiResult<StandbyStatus> {
        if !self.pair.is_member() {
            return Err(ApiError::new(ErrorCode::NotFound, "the node has no standby"));
        }
        tracing::info!("stopping on request");
        let (status, stop) = (self.pair.get_status(), stop_process(self.driver.clone(), self.pair.clone()));
        tokio::spawn(async move {
            tokio::time::sleep(STOP_DELAY).await;
            stop.await
        });
        self.wait_for_clean_stop().await.map(|()| status)
    }

    /// The stop starts before anything awaits the driver, which may be unable to commit.
    pub(super) async fn stop_node(&self) -> ApiResult<NodeInfo> {
        let (standby, (sender, info)) = (self.pair.is_member().then(|| self.pair.get_status()), oneshot::channel());
        let (is_member, driver, pair) = (standby.is_some(), self.driver.clone(), self.pair.clone());
        tracing::info!("stopping on request");
        pair.request_stop();
        tokio::spawn(async move {
            let call = driver.enqueue_call(move |driver| {
                if !is_member {
                    driver.switch.set_draining(true);
                }
                _ = sender.send(NodeInfo { standby, ..driver.switch.get_info() });
            });
            drop(call.await);
            tokio::time::sleep(STOP_DELAY).await;
            if is_member {
                stop_process(driver, pair).await
            } else {
                drop(driver.enqueue_call(|driver| driver.is_stopping = true).await)
            }
        });
        self.wait_for_clean_stop().await?;
        DriverHandle::receive_reply(info).await
    }

    async fn wait_for_clean_stop(&self) -> ApiResult<()> {
        let message = "the node could not stop cleanly; see its log";
        if self.pair.wait_for_stop().await { Ok(()) } else { Err(ApiError::new(ErrorCode::Internal, message)) }
    }

    pub(super) async fn get_trace(&self) -> ApiResult<sablewire_api::Trace> {
        self.driver.call(|driver| Ok(driver.tracer.get_trace().clone())).await
    }

    pub(super) async fn set_isolated(&self, isolation: Isolation) -> ApiResult<Isolation> {
        if !self.is_fault_injection_enabled {
            return Err(ApiError::new(ErrorCode::PermissionDenied, "testing.enable_fault_injection is false"));
        }
        self.pair.set_isolated(isolation.is_isolated);
        if self.pair.is_member() {
            // The reply would wait for the other member.
            drop(self.driver.enqueue_call(move |driver| driver.set_isolated(isolation.is_isolated)).await);
            return Ok(isolation);
        }
        let call = self.driver.call(move |driver| {
            driver.set_isolated(isolation.is_isolated);
            Ok(isolation)
        });
        call.await
    }
}
