//! Explains a refusal: its rule, its numbers, and what would have admitted the HTLC.

use sablewire_api::{Explanation, ForwardError, ForwardEvent, ForwardView, NEW_PEER_LIMIT_PREFIX};

pub fn describe_forward(event: ForwardEvent, superseded_index: Option<u64>) -> ForwardView {
    let explanation = event.refusal.as_ref().map(|error| Explanation {
        rule: get_rule_name(error).to_owned(),
        reason: error.to_string(),
        remedy: describe_remedy(error),
    });
    ForwardView { event, explanation, superseded_index }
}

pub fn get_rule_name(error: &ForwardError) -> &'static str {
    match error {
        ForwardError::InvalidOnion => "invalid_onion",
        ForwardError::OnionReplayed => "onion_replayed",
        ForwardError::Draining => "draining",
        ForwardError::Overloaded => "overloaded",
        ForwardError::LedgerUnreachable => "ledger_unreachable",
        ForwardError::UnknownChannel => "unknown_channel",
        ForwardError::PeerUnavailable => "peer_unavailable",
        ForwardError::PeerSlow => "peer_slow",
        ForwardError::AmountOutOfRange { .. } => "amount_out_of_range",
        ForwardError::FeeInsufficient { .. } => "fee_insufficient",
        ForwardError::UpfrontFeeInsufficient { .. } => "upfront_fee_insufficient",
        ForwardError::ExpiryOutOfRange { .. } => "expiry_out_of_range",
        ForwardError::DeadlineOutOfRange { .. } => "deadline_out_of_range",
        ForwardError::InsufficientBalance { .. } => "insufficient_balance",
        ForwardError::BalanceHeld { .. } => "balance_held",
        ForwardError::SlotsFull { .. } => "slots_full",
        ForwardError::InFlightCapReached { .. } => "in_flight_cap_reached",
        ForwardError::SettlesOverdue { .. } => "settles_overdue",
        ForwardError::PeerLimitExceeded { .. } => "peer_limit_reached",
        ForwardError::AddNotReceived => "add_not_received",
        ForwardError::PrepaymentRequired { .. } => "prepayment_required",
        ForwardError::LongHoldLimit { .. } => "long_hold_limit",
        ForwardError::Admission(refusal) => refusal.rule.name(),
    }
}

fn describe_remedy(error: &ForwardError) -> String {
    match *error {
        ForwardError::InvalidOnion => "an onion encrypted to this node's key for this payment hash".into(),
        ForwardError::AddNotReceived => "a connection to the incoming peer before its channel closed".into(),
        ForwardError::OnionReplayed => "a new onion".into(),
        ForwardError::DeadlineOutOfRange { expiry, .. } => {
            format!("a claim deadline over 2 ticks and 500 ms after its arrival, and no later than tick {expiry}")
        }
        ForwardError::Draining => "ending the drain with `sablewire drain --resume`".into(),
        ForwardError::Overloaded => {
            "less load on this node or on the outgoing peer; endorsed HTLCs are refused last".into()
        }
        ForwardError::LedgerUnreachable => "a connection to one of ledger.addresses".into(),
        ForwardError::UnknownChannel => "a route over open channels of this node".into(),
        ForwardError::PeerUnavailable => "an outgoing peer that is connected and acknowledges updates".into(),
        ForwardError::PeerSlow => "an outgoing peer that answers about as fast as the other peers".into(),
        ForwardError::AmountOutOfRange { amount_msat, min_msat, .. } if amount_msat < min_msat => {
            format!("an amount of at least {min_msat} msat, or a lower min_htlc_msat")
        }
        ForwardError::AmountOutOfRange { amount_msat, .. } => format!("a max_htlc_msat of at least {amount_msat}"),
        ForwardError::FeeInsufficient { offered_msat, required_msat } => {
            format!("{} msat more success fee", required_msat.saturating_sub(offered_msat))
        }
        ForwardError::UpfrontFeeInsufficient { offered_msat, required_msat } => {
            format!("{} msat more upfront fee", required_msat.saturating_sub(offered_msat))
        }
        ForwardError::ExpiryOutOfRange { min_expiry, max_expiry, .. } if min_expiry > max_expiry => {
            format!("an incoming expiry at least {} ticks later", min_expiry.ticks_since(max_expiry))
        }
        ForwardError::ExpiryOutOfRange { min_expiry, max_expiry, .. } => {
            format!("an outgoing expiry from tick {min_expiry} to {max_expiry}")
        }
        ForwardError::InsufficientBalance { balance_msat, required_msat } => {
            format!("{} msat more local balance on the outgoing channel", required_msat.saturating_sub(balance_msat))
        }
        ForwardError::BalanceHeld { balance_msat, required_msat, peer, .. } => format!(
            "{} msat less held; `sablewire listhtlcs` shows the holds, and `sablewire limitpeer {peer}` can limit new ones",
            required_msat.saturating_sub(balance_msat)
        ),
        ForwardError::SlotsFull { scid, .. } => format!("one free slot on channel {scid}"),
        ForwardError::InFlightCapReached { required_msat, limit_msat } => format!(
            "{} msat less in flight or unsettled, or a max_in_flight_msat of at least {required_msat}",
            required_msat.saturating_sub(limit_msat)
        ),
        ForwardError::SettlesOverdue { unsettled_count, limit } => {
            format!(
                "{} fewer unsettled HTLCs, or an endorsed sender that holds fewer for its reputation",
                unsettled_count.saturating_sub(limit)
            )
        }
        ForwardError::PeerLimitExceeded { ref limit_name, required, .. }
            if limit_name.starts_with(NEW_PEER_LIMIT_PREFIX) =>
        {
            format!("a {limit_name} of at least {required}, or limits for this peer, set with `sablewire limitpeer`")
        }
        ForwardError::PeerLimitExceeded { ref limit_name, required, .. } => {
            format!("a {limit_name} of at least {required}, set with `sablewire limitpeer`")
        }
        ForwardError::PrepaymentRequired { offered_msat, required_msat, .. } => format!(
            "{} msat more upfront fee, which is deducted from the success fee; the sender has received that quote",
            required_msat.saturating_sub(offered_msat)
        ),
        ForwardError::LongHoldLimit { short_hold_ms, .. } => format!(
            "a claim deadline or an expiry within {short_hold_ms} ms, or a sender that holds fewer HTLCs for its reputation"
        ),
        ForwardError::Admission(refusal) => refusal.describe_remedy(),
    }
}
