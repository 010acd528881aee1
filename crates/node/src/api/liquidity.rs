//! Handlers that move funds between the ledger account and the channels.

use sablewire_api::{ApiError, ChannelView, ErrorCode, SpliceRequest};
use sablewire_proto::{Scid, ledger::Receipt, splice::Splice};
use sablewire_switch::Switch;

use super::{Api, ApiResult, channels::get_channel, ledger::choose_nonce};

impl Api {
    pub(super) async fn splice_channel(
        &self,
        scid: Scid,
        is_withdrawal: bool,
        request: SpliceRequest,
    ) -> ApiResult<ChannelView> {
        let nonce = choose_nonce("sablewire 1 splice nonce", request.idempotency_key.as_deref())?;
        self.execute_splice(nonce, Splice { scid, amount: request.amount_msat, is_withdrawal }).await?;
        self.driver.call(move |driver| get_channel(&driver.switch, scid)).await
    }

    pub(super) async fn execute_splice(&self, nonce: u64, splice: Splice) -> ApiResult<()> {
        let submit = move |switch: &mut Switch| Ok(switch.splice_channel(nonce, splice)?);
        match self.submit_transaction(nonce, submit).await? {
            Receipt::Spliced(applied) if applied == splice => Ok(()),
            Receipt::Spliced(Splice { scid, amount, is_withdrawal }) => {
                let command = if is_withdrawal { "spliceout" } else { "splicein" };
                let message =
                    format!("idempotency_key belongs to a {command} of amount_msat {amount} in channel {scid}");
                Err(ApiError::new(ErrorCode::Conflict, message))
            }
            Receipt::Rejected(reason) => {
                Err(ApiError::new(ErrorCode::Conflict, format!("the splice failed: {reason}")))
            }
            receipt => Err(ApiError::new(ErrorCode::Internal, format!("unexpected ledger receipt {receipt:?}"))),
        }
    }
}
