//! Requests that wait for a ledger transaction.

use std::sync::Arc;

use sablewire_api::{ApiError, ErrorCode, Transfer, validate_idempotency_key};
use sablewire_proto::ledger::Receipt;
use sablewire_switch::Switch;

use super::{Api, ApiResult, request::reject_argument};
use crate::{driver::DriverHandle, limits::MAX_PENDING_TRANSACTION_COUNT};

/// The ledger applies one transaction for each nonce of a node and repeats its receipt, so a key also survives a data loss.
pub fn choose_nonce(domain: &str, idempotency_key: Option<&str>) -> ApiResult<u64> {
    let Some(key) = idempotency_key else {
        return Ok(rand::Rng::random(&mut rand::TryRngCore::unwrap_err(rand::rngs::OsRng)));
    };
    validate_idempotency_key(key).map_err(reject_argument)?;
    let hash = blake3::derive_key(domain, key.as_bytes());
    Ok(u64::from_le_bytes(*hash.first_chunk().expect("a hash is longer than a nonce")))
}

impl Api {
    /// `submit` must make the switch submit a transaction with `nonce`.
    pub(super) async fn submit_transaction(
        &self,
        nonce: u64,
        submit: impl FnOnce(&mut Switch) -> ApiResult<()> + Send + 'static,
    ) -> ApiResult<Receipt> {
        let permit = match Arc::clone(&self.transaction_permits).try_acquire_owned() {
            Ok(permit) => permit,
            // A refusal would suggest that the pending transaction has no effect.
            Err(_) if self.pending_nonces.lock().unwrap().contains(&nonce) => {
                Arc::clone(&self.transaction_permits).acquire_owned().await.expect("the semaphore is never closed")
            }
            Err(_) => {
                let message = format!(
                    "{MAX_PENDING_TRANSACTION_COUNT} channel opens, splices and transfers already await the ledger"
                );
                return Err(ApiError::new(ErrorCode::Unavailable, message));
            }
        };
        let pending_nonces = Arc::clone(&self.pending_nonces);
        pending_nonces.lock().unwrap().push(nonce);
        let handle = self.driver.clone();
        // The transaction stays pending if the client disconnects, so a task holds the permit.
        let submission = tokio::spawn(async move {
            let _permit = permit;
            let call = handle.call(move |driver| {
                submit(&mut driver.switch)?;
                Ok(driver.receipts.watch_receipt(nonce))
            });
            let result = async { DriverHandle::receive_reply(call.await?).await }.await;
            let mut nonces = pending_nonces.lock().unwrap();
            let index = nonces.iter().position(|other| *other == nonce).expect("this request added the nonce");
            nonces.swap_remove(index);
            result
        });
        submission.await.map_err(|error| ApiError::new(ErrorCode::Internal, error))?
    }

    pub(super) async fn transfer_funds(&self, transfer: Transfer) -> ApiResult<Transfer> {
        let Transfer { node_id, amount_msat, .. } = transfer;
        let nonce = choose_nonce("sablewire 1 transfer nonce", transfer.idempotency_key.as_deref())?;
        let submit = move |switch: &mut Switch| Ok(switch.transfer_funds(nonce, node_id, amount_msat)?);
        match self.submit_transaction(nonce, submit).await? {
            Receipt::Transferred { payee, amount } if (payee, amount) == (node_id, amount_msat) => Ok(transfer),
            Receipt::Transferred { payee, amount } => Err(ApiError::new(
                ErrorCode::Conflict,
                format!("idempotency_key belongs to a transfer of amount_msat {amount} to node_id {payee}"),
            )),
            Receipt::Rejected(reason) => {
                Err(ApiError::new(ErrorCode::Conflict, format!("the ledger rejected the transfer: {reason}")))
            }
            receipt => Err(ApiError::new(ErrorCode::Internal, format!("unexpected ledger receipt {receipt:?}"))),
        }
    }
}
