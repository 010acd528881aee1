//! Moves funds between two own channels, by two splices or by a payment around a circle, whichever is cheaper.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, Weak},
};

use sablewire_api::{
    ApiError, ErrorCode, InvoiceRequest, PaymentOptions, PaymentStatus, PaymentView, RebalanceMethod, RebalanceRequest,
    RebalanceResult,
};
use sablewire_proto::{MAX_AMOUNT, Msat, NodeId, crypto::Keyring, ledger::Receipt, splice::Splice};
use sablewire_switch::Switch;

use super::{Api, ApiResult, channels::get_channel, ledger::choose_nonce, request::reject_argument};
use crate::driver::DriverHandle;

const INVOICE_DESCRIPTION: &str = "rebalance";

/// A request, with the keys of its steps. Each step takes effect once for each `idempotency_key`.
struct Rebalance {
    request: RebalanceRequest,
    withdrawal_nonce: u64,
    deposit_nonce: u64,
    payment_key: String,
    /// The two ledger fees.
    splice_fee: Msat,
}

/// Serializes the requests with one nonce. Concurrent ones could each choose another method, or take each other's receipts.
#[derive(Default)]
pub(super) struct RebalanceLocks(Mutex<BTreeMap<u64, Weak<tokio::sync::Mutex<()>>>>);

impl RebalanceLocks {
    fn get_lock(&self, nonce: u64) -> Arc<tokio::sync::Mutex<()>> {
        let mut locks = self.0.lock().unwrap();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(&nonce).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(nonce, Arc::downgrade(&lock));
        lock
    }
}

fn create_conflict(message: String) -> ApiError {
    ApiError::new(ErrorCode::Conflict, message)
}

impl Api {
    pub(super) async fn rebalance_channels(self: Arc<Self>, request: RebalanceRequest) -> ApiResult<RebalanceResult> {
        let RebalanceRequest { from_scid, to_scid, amount_msat, .. } = request;
        if from_scid == to_scid {
            return Err(reject_argument(format!("from_scid and to_scid are both {from_scid}")));
        }
        if !(Msat(1)..=MAX_AMOUNT).contains(&amount_msat) {
            return Err(reject_argument(format!("amount_msat {amount_msat} is outside 1 to {MAX_AMOUNT}")));
        }
        let nonce = choose_nonce("sablewire 1 rebalance nonce", request.idempotency_key.as_deref())?;
        // A client that disconnects must not leave the funds in the account.
        let task = tokio::spawn(async move {
            let _guard = self.rebalance_locks.get_lock(nonce).lock_owned().await;
            let (method, fee_msat) = self.execute_rebalance(request, nonce).await?;
            let call = self.driver.call(move |driver| {
                let (from, to) = (get_channel(&driver.switch, from_scid)?, get_channel(&driver.switch, to_scid)?);
                Ok(RebalanceResult { method, amount_msat, fee_msat, from, to })
            });
            call.await
        });
        task.await.map_err(|error| ApiError::new(ErrorCode::Internal, error))?
    }

    async fn execute_rebalance(&self, request: RebalanceRequest, nonce: u64) -> ApiResult<(RebalanceMethod, Msat)> {
        let RebalanceRequest { from_scid, to_scid, method, .. } = request;
        let query = move |switch: &mut Switch| {
            [from_scid, to_scid].into_iter().try_for_each(|scid| get_channel(switch, scid).map(drop))?;
            Ok(switch.query_receipt(nonce)?)
        };
        let has_withdrawn = matches!(self.submit_transaction(nonce, query).await?, Receipt::Spliced(_));
        let payment_key = format!("rebalance-{nonce:016x}");
        let key = payment_key.clone();
        let call = self.driver.call(move |driver| {
            let switch = &driver.switch;
            Ok((
                switch.get_transaction_fee(),
                switch.find_payment(&key).is_some(),
                switch.find_unsettled_balance(to_scid),
            ))
        });
        let (transaction_fee, has_payment, target_balance) = call.await?;
        let splice_fee = transaction_fee + transaction_fee;
        let fee_limit = request.fee_limit_msat.unwrap_or(splice_fee);
        let rebalance = Rebalance {
            request,
            withdrawal_nonce: nonce,
            deposit_nonce: nonce.wrapping_add(1),
            payment_key,
            splice_fee,
        };
        if !has_withdrawn && !has_payment && target_balance.is_none() {
            return Err(create_conflict(format!("channel {to_scid} is not open")));
        }

        let may_splice = method != Some(RebalanceMethod::Circular);
        let mut payment = None;
        if has_payment {
            payment = Some(self.get_payment(rebalance.payment_key.clone(), true).await?);
        } else if !has_withdrawn && method != Some(RebalanceMethod::Splice) {
            if rebalance.request.idempotency_key.is_some() {
                let (scids, created_at) = ([from_scid, to_scid], rebalance.request.key_created_at_ms);
                self.driver
                    .call(move |driver| Ok(driver.switch.check_unknown_circular_key(scids, created_at)?))
                    .await?;
            }
            let limit = if may_splice { fee_limit.min(splice_fee.saturating_sub(Msat(1))) } else { fee_limit };
            payment = self.pay_circular_route(&rebalance, limit).await?;
        }
        let spent = payment.as_ref().map_or(Msat::ZERO, |view| view.success_fee_msat + view.upfront_fee_msat);
        let failure = match payment {
            Some(view) if view.amount_msat != rebalance.request.amount_msat => {
                let message = format!("idempotency_key belongs to a rebalance of amount_msat {}", view.amount_msat);
                return Err(create_conflict(message));
            }
            Some(PaymentView { routes, .. })
                if has_payment
                    && routes.iter().any(|route| {
                        (route.scids.first(), route.scids.last()) != (Some(&from_scid), Some(&to_scid))
                    }) =>
            {
                return Err(create_conflict("idempotency_key belongs to a rebalance of other channels".into()));
            }
            Some(PaymentView { status: PaymentStatus::Settled, .. }) => return Ok((RebalanceMethod::Circular, spent)),
            Some(PaymentView { status: PaymentStatus::Pending, .. }) => {
                let message = format!("the outcome of payment {} is unknown", rebalance.payment_key);
                return Err(ApiError::new(ErrorCode::Internal, message));
            }
            Some(view) => format!(
                "the circular payment failed with {} after {spent} msat of upfront fees",
                view.failure_reason.unwrap_or_default()
            ),
            None => "no circular route is within the limit".into(),
        };
        if has_withdrawn || (may_splice && spent + splice_fee <= fee_limit) {
            self.execute_splices(&rebalance).await?;
            return Ok((RebalanceMethod::Splice, spent + splice_fee));
        }
        Err(create_conflict(match method {
            Some(RebalanceMethod::Splice) => {
                format!("splices cost {splice_fee} msat, above fee_limit_msat {fee_limit}")
            }
            _ => format!("fee_limit_msat is {fee_limit}, splices cost {splice_fee} msat, and {failure}"),
        }))
    }

    /// The source channel pays the fees, as in a circular payment, so the account needs no funds.
    async fn execute_splices(&self, rebalance: &Rebalance) -> ApiResult<()> {
        let RebalanceRequest { from_scid, to_scid, amount_msat: amount, .. } = rebalance.request;
        let withdrawal = Splice { scid: from_scid, amount: amount + rebalance.splice_fee, is_withdrawal: true };
        self.execute_splice(rebalance.withdrawal_nonce, withdrawal).await?;
        let result =
            self.execute_splice(rebalance.deposit_nonce, Splice { scid: to_scid, amount, is_withdrawal: false });
        result.await.map_err(|error| {
            // 503 would say that the request has had no effect.
            let code = if error.code == ErrorCode::Conflict { error.code } else { ErrorCode::Internal };
            ApiError::new(code, format!("amount_msat {amount} has reached the ledger account, but {}", error.message))
        })
    }

    /// Returns `None` if no route costs at most `fee_limit`.
    async fn pay_circular_route(&self, rebalance: &Rebalance, fee_limit: Msat) -> ApiResult<Option<PaymentView>> {
        let RebalanceRequest { from_scid, to_scid, amount_msat, .. } = rebalance.request;
        let quote =
            self.compute_quote(move |switch| switch.prepare_circular_quote(from_scid, to_scid, amount_msat, fee_limit));
        let Some(route) = quote.await?.and_then(|mut quote| quote.routes.pop()) else { return Ok(None) };
        let route: Vec<NodeId> = route.hops.iter().map(|hop| hop.node_id).chain([self.keyring.node_id()]).collect();
        let key = rebalance.payment_key.clone();
        let reply = self.watch_payment(true, move |driver| {
            if let Some(payment) = driver.switch.find_payment(&key) {
                return Ok(payment);
            }
            let request = InvoiceRequest { amount_msat, description: INVOICE_DESCRIPTION.into(), ..Default::default() };
            let invoice = driver.switch.create_invoice(request)?.invoice;
            let options = PaymentOptions {
                idempotency_key: Some(key),
                fee_limit_msat: Some(fee_limit),
                route: Some(route),
                ..PaymentOptions::default()
            };
            Ok(driver.switch.send_payment(invoice, options)?)
        });
        DriverHandle::receive_reply(reply.await).await?.map(Some)
    }
}
