//! Handlers for peers, channels and their policies.

use sablewire_api::*;
use sablewire_proto::{NodeId, Scid, ledger::Receipt};
use sablewire_switch::{Switch, validate_policy};

use super::{Api, ApiResult, ledger::choose_nonce, request::reject_argument};

pub(super) fn get_channel(switch: &Switch, scid: Scid) -> ApiResult<ChannelView> {
    let create_error = || ApiError::new(ErrorCode::NotFound, format!("this node has no channel with scid {scid}"));
    switch.find_channel(scid).ok_or_else(create_error)
}

/// Fails if an earlier request with the same key and other arguments opened `scid`.
fn get_opened_channel(switch: &Switch, scid: Scid, request: &OpenChannelRequest) -> ApiResult<ChannelView> {
    let channel = get_channel(switch, scid)?;
    let [own_deposit, push_msat] = switch.find_channel_state(scid).expect("get_channel found it").deposits;
    let (peer, capacity_msat) = (channel.peer, own_deposit + push_msat);
    if (peer, capacity_msat, push_msat) != (request.peer, request.capacity_msat, request.push_msat) {
        let message = format!(
            "idempotency_key opened channel {scid}: peer {peer}, capacity_msat {capacity_msat}, push_msat {push_msat}"
        );
        return Err(ApiError::new(ErrorCode::Conflict, message));
    }
    Ok(channel)
}

impl Api {
    pub(super) async fn list_peers(&self) -> ApiResult<Vec<PeerView>> {
        self.scan_driver(|driver| Ok(driver.list_peers())).await
    }

    pub(super) async fn set_peer_limits(&self, node_id: NodeId, limits: PeerLimits) -> ApiResult<PeerLimits> {
        let call = self.driver.call(move |driver| {
            // A former peer's limits can still be removed.
            if !driver.switch.peer_limits().contains_key(&node_id)
                && driver.switch.list_channel_peers().get(&node_id) != Some(&true)
            {
                let message = format!("node_id {node_id} has no open channel with this node");
                return Err(ApiError::new(ErrorCode::NotFound, message));
            }
            driver.switch.set_peer_limits(node_id, limits);
            Ok(limits)
        });
        call.await
    }

    pub(super) async fn list_channels(&self) -> ApiResult<Vec<ChannelView>> {
        self.scan_driver(|driver| Ok(driver.switch.list_channels().collect())).await
    }

    pub(super) async fn list_htlcs(&self, query: HtlcQuery) -> ApiResult<Vec<HtlcView>> {
        let call = self.scan_driver(move |driver| match query.scid {
            Some(scid) => get_channel(&driver.switch, scid).map(|_| driver.switch.list_channel_htlcs(scid).collect()),
            None => Ok(driver.switch.list_htlcs().collect()),
        });
        call.await
    }

    pub(super) async fn get_admission(&self) -> ApiResult<AdmissionView> {
        self.scan_driver(|driver| Ok(driver.describe_admission())).await
    }

    pub(super) async fn list_alerts(&self) -> ApiResult<Vec<AttackAlert>> {
        self.scan_driver(|driver| Ok(driver.list_alerts())).await
    }

    pub(super) async fn open_channel(&self, request: OpenChannelRequest) -> ApiResult<ChannelView> {
        let OpenChannelRequest { peer, capacity_msat, push_msat, allow_unknown_peer, .. } = request;
        let nonce = choose_nonce("sablewire 1 open channel nonce", request.idempotency_key.as_deref())?;
        let submit = move |switch: &mut Switch| {
            Ok(switch.open_channel(nonce, peer, capacity_msat, push_msat, allow_unknown_peer)?)
        };
        match self.submit_transaction(nonce, submit).await? {
            Receipt::ChannelOpened(scid) => {
                self.driver.call(move |driver| get_opened_channel(&driver.switch, scid, &request)).await
            }
            Receipt::Rejected(reason) => {
                Err(ApiError::new(ErrorCode::Conflict, format!("the ledger rejected the channel: {reason}")))
            }
            receipt => Err(ApiError::new(ErrorCode::Internal, format!("unexpected ledger receipt {receipt:?}"))),
        }
    }

    pub(super) async fn close_channel(&self, scid: Scid, request: CloseChannelRequest) -> ApiResult<ChannelView> {
        let call = self.driver.call(move |driver| {
            match (request.cancel, request.force) {
                (true, true) => return Err(reject_argument("cancel and force cannot both be true")),
                (true, false) => driver.switch.cancel_close(scid)?,
                (false, is_forced) => driver.switch.close_channel(scid, is_forced)?,
            }
            get_channel(&driver.switch, scid)
        });
        call.await
    }

    /// Changes all selected channels or none.
    pub(super) async fn update_policy(&self, update: PolicyUpdate) -> ApiResult<Vec<ChannelView>> {
        let call = self.driver.call(move |driver| {
            let mut channels = match update.scid {
                Some(scid) => vec![get_channel(&driver.switch, scid)?],
                None => driver.switch.list_channels().filter(|channel| channel.state == ChannelState::Open).collect(),
            };
            for ChannelView { scid, policy, .. } in &mut channels {
                *policy = update.apply_to(*policy);
                validate_policy(policy).map_err(|error| reject_argument(format!("channel {scid}: {error}")))?;
            }
            for channel in &channels {
                driver.switch.set_channel_policy(channel.scid, channel.policy)?;
            }
            Ok(channels)
        });
        call.await
    }
}
