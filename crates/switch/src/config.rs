//! The settings of a switch.

use sablewire_admission::AdmissionConfig;
use sablewire_api::{CommandError, PeerLimits};
use sablewire_proto::{
    MAX_EXPIRY_TICKS, MAX_SLOT_COUNT, Msat, NodeId,
    graph::ChannelPolicy,
    ledger::{ChannelRules, compute_outage_tolerance_ticks},
};
use serde::{Deserialize, Serialize};

pub use crate::liquidity::LiquidityConfig;

pub(crate) const RETAINED_SETTLE_COUNT: usize = 512;
const DEFAULT_DETACH_TICKS: u64 = 2016;
/// A sixth of the default expiry. With ticks of 1 s it covers a burst of 150 payments on a link of 64 kbit/s.
const DEFAULT_REGISTRATION_TICKS: u64 = 20;
const MIN_DEFAULT_REGISTRATION_MS: u64 = 2200;
const MAX_DEFAULT_REGISTRATION_MS: u64 = 20_000;

/// What the node announces, and the network that it belongs to.
#[derive(Clone, Debug)]
pub struct Identity {
    /// The ledger's public key.
    pub network_id: NodeId,
    pub alias: String,
    /// The `host:port` on which peers reach the node.
    pub address: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SwitchConfig {
    /// The longest that a forward's settle or a removal waits to share a proof and a write with other updates.
    pub settle_delay_ms: u64,
    /// The default ticks from sending a payment to the expiry of its last hop, not counting the invoice's hold.
    pub final_expiry_ticks: u64,
    /// Raises `final_expiry_ticks` on a ledger with short ticks, so that a receiver has seconds in which to register.
    pub min_final_expiry_ms: u64,
    /// The time from sending an attempt to its claim deadline, besides 4 ticks and what the invoice adds. An attempt whose last
    /// hop expires no later has no deadline. A shorter time needs more registrations; see journal/claim-deadlines.md.
    pub claim_deadline_ms: u64,
    /// How long after its expiry an HTLC may await its settle. It replaces two defaults: the timeout for detaching the
    /// HTLC, and that for force-closing its channel if it is owed.
    pub max_stall_ticks: Option<u64>,
    /// A peer that acknowledges no update for this long receives no new HTLCs until it answers.
    pub peer_timeout_ms: u64,
    /// The shortest time between a fulfill and the registration of its preimage, if no settle arrives.
    pub registration_timeout_ms: Option<u64>,
    pub heartbeat_interval_ms: u64,
    /// Own payments avoid channels with a higher `upfront_fee_ppm`, whose node would gain from failing them.
    pub max_upfront_fee_ppm: u32,
    /// Own payments pay the prepayments that congested forwarders quote. Otherwise they avoid those channels, or fail.
    pub pays_quotes: bool,
    /// The smallest payment without an invoice that this node accepts. Each one takes space among the settled invoices.
    pub min_keysend_msat: Msat,
    /// No invoice is created while more than twice this many are open.
    pub history_limit: usize,
    /// The acknowledged settles that a channel keeps for its payee, at most 512. Only the simulator lowers it.
    #[serde(skip)]
    pub retained_settle_count: usize,
    /// The finished invoices or payments of one kind that accumulate in memory before they move to the disk.
    pub result_batch_size: usize,
    /// The disk space for settled payments and unknown outcomes. Invoices have as much again.
    pub max_paid_results_mib: u32,
    /// The disk space for failed payments. Cancelled invoices have as much again.
    pub max_unpaid_results_mib: u32,
    /// The policy of a new channel.
    pub default_policy: ChannelPolicy,
    /// The channels that others may open to this node.
    pub channel_rules: ChannelRules,
    /// The most ticks until the outgoing expiry of a forward. The default is the protocol's limit, which the longest
    /// hold needs. A lower value shortens slow jams, and refuses honest holds of that length; see journal/held-liquidity.md.
    pub max_forward_expiry_ticks: u64,
    /// Limits the forwards of each new peer that has no limits of its own. Set it during an attack from many identities.
    /// It is empty by default, because it also refuses an honest newcomer's burst; see journal/held-liquidity.md.
    pub new_peer_limits: PeerLimits,
    /// A peer is new while its reputation is below that of this many typical forwards.
    pub new_peer_payment_count: u32,
    pub admission: AdmissionConfig,
    pub liquidity: LiquidityConfig,
}

impl Default for SwitchConfig {
    fn default() -> Self {
        Self {
            settle_delay_ms: 100,
            final_expiry_ticks: 120,
            min_final_expiry_ms: 6000,
            claim_deadline_ms: 4000,
            max_stall_ticks: None,
            peer_timeout_ms: 2000,
            registration_timeout_ms: None,
            heartbeat_interval_ms: 4000,
            max_upfront_fee_ppm: 100_000,
            pays_quotes: true,
            min_keysend_msat: Msat(1000),
            history_limit: 250_000,
            retained_settle_count: RETAINED_SETTLE_COUNT,
            result_batch_size: 1024,
            max_paid_results_mib: 4096,
            max_unpaid_results_mib: 256,
            default_policy: ChannelPolicy::default(),
            channel_rules: ChannelRules::default(),
            max_forward_expiry_ticks: MAX_EXPIRY_TICKS,
            new_peer_limits: PeerLimits::default(),
            new_peer_payment_count: 20,
            admission: AdmissionConfig::default(),
            liquidity: LiquidityConfig::default(),
        }
    }
}

impl SwitchConfig {
    /// Returns the default ticks from sending a payment to the expiry of its last hop, not counting the invoice's hold.
    pub fn compute_final_expiry_ticks(&self, tick_ms: u64) -> u64 {
        self.final_expiry_ticks.max(self.min_final_expiry_ms.div_ceil(tick_ms))
    }

    /// Returns how long after its expiry an undecided HTLC locks funds in its channel.
    pub fn get_detach_ticks(&self) -> u64 {
        self.max_stall_ticks.unwrap_or(DEFAULT_DETACH_TICKS)
    }

    /// Returns how long after its expiry an owed HTLC may stay unsettled before its channel is force-closed.
    pub fn compute_force_close_ticks(&self, tick_ms: u64) -> u64 {
        self.max_stall_ticks.unwrap_or(compute_outage_tolerance_ticks(tick_ms))
    }

    pub fn compute_registration_timeout_ms(&self, tick_ms: u64) -> u64 {
        let default_ms = DEFAULT_REGISTRATION_TICKS.saturating_mul(tick_ms);
        self.registration_timeout_ms
            .unwrap_or(default_ms.clamp(MIN_DEFAULT_REGISTRATION_MS, MAX_DEFAULT_REGISTRATION_MS))
    }
}

pub fn validate_policy(policy: &ChannelPolicy) -> Result<(), CommandError> {
    let ChannelPolicy { max_htlc_count, cltv_expiry_delta, min_htlc_msat, max_htlc_msat, .. } = *policy;
    if max_htlc_count > MAX_SLOT_COUNT {
        return Err(CommandError::InvalidArgument(format!("max_htlc_count {max_htlc_count} exceeds {MAX_SLOT_COUNT}")));
    }
    if cltv_expiry_delta == 0 {
        return Err(CommandError::InvalidArgument("cltv_expiry_delta 0 is below the minimum of 1".into()));
    }
    if min_htlc_msat > max_htlc_msat {
        return Err(CommandError::InvalidArgument(format!(
            "min_htlc_msat {min_htlc_msat} exceeds max_htlc_msat {max_htlc_msat}"
        )));
    }
    Ok(())
}
