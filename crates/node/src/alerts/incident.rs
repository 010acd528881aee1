//! One alert, and the ranking of its sources.

use std::cmp::Reverse;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use sablewire_api::{AlertCounts, AlertKind, AlertSource, HtlcState};
use sablewire_proto::{Msat, NodeId, Scid, Timestamp};
use sablewire_switch::Switch;

use super::window::WINDOW_MS;

/// The pending forwards from one incoming channel to one outgoing channel.
#[derive(Clone, Copy, Debug, Default)]
pub struct Holding {
    pub htlc_count: u64,
    pub amount: Msat,
    /// The greater of their shares of the outgoing channel's slots and of its liquidity.
    pub(super) share_ppm: u64,
}

/// Returns the holdings on `outgoing_scid`, by incoming channel.
pub fn measure_holdings(switch: &Switch, outgoing_scid: Scid) -> HashMap<Scid, Holding> {
    let mut holdings = HashMap::<Scid, Holding>::default();
    let Some(channel) = switch.find_channel(outgoing_scid) else { return holdings };
    let mut balance = channel.local_balance_msat;
    for htlc in switch.list_channel_htlcs(outgoing_scid) {
        if let (false, HtlcState::Pending, Some(scid)) = (htlc.is_incoming, htlc.state, htlc.linked_scid) {
            let holding = holdings.entry(scid).or_default();
            holding.htlc_count += 1;
            holding.amount += htlc.amount_msat;
            balance += htlc.amount_msat;
        }
    }
    let compute_share_ppm = |used: u64, limit: u64| (1e6 * used as f64 / limit.max(used).max(1) as f64) as u64;
    for holding in holdings.values_mut() {
        holding.share_ppm = compute_share_ppm(holding.htlc_count, channel.policy.max_htlc_count.into())
            .max(compute_share_ppm(holding.amount.0, balance.min(channel.policy.max_in_flight_msat).0));
    }
    holdings
}

/// Removes the ranked `sources` without a refused, failed or pending HTLC. The first stays, because it has held the most.
pub fn remove_idle_sources(sources: &mut Vec<AlertSource>) {
    let first_scid = sources.first().map(|source| source.scid);
    sources.retain(|source| {
        Some(source.scid) == first_scid
            || source.counts.refused_count + source.counts.failed_count + source.pending_htlc_count > 0
    });
}

/// Consecutive windows in which one outgoing channel exceeded a threshold.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Incident {
    pub scid: Scid,
    pub kind: AlertKind,
    /// When the threshold of `kind` was last exceeded.
    kind_updated_at: Timestamp,
    pub started_at: Timestamp,
    pub updated_at: Timestamp,
    pub counts_by_incoming_scid: HashMap<Scid, AlertCounts>,
    /// The sums of `Holding::share_ppm` over the slot checks, which keep the ranking after the HTLCs have resolved.
    share_sums_by_incoming_scid: HashMap<Scid, u64>,
    /// What the channel earned in a second before the incident, in msat.
    #[borsh(skip)]
    pub(super) usual_fee_rate: Option<f64>,
}

impl Incident {
    pub(super) fn new(
        scid: Scid,
        kind: AlertKind,
        now: Timestamp,
        counts_by_incoming_scid: HashMap<Scid, AlertCounts>,
    ) -> Self {
        let share_sums_by_incoming_scid = HashMap::default();
        Self {
            scid,
            kind,
            kind_updated_at: now,
            started_at: now,
            updated_at: now,
            counts_by_incoming_scid,
            share_sums_by_incoming_scid,
            usual_fee_rate: None,
        }
    }

    /// Returns by how much the fees of the settled forwards in `total`, the sum of the counts, fall short of the usual ones.
    pub fn estimate_denied_fee(&self, total: AlertCounts, now: Timestamp) -> Option<Msat> {
        let duration_ms = now.min(self.updated_at.add_ms(2 * WINDOW_MS)).ms_since(self.started_at);
        let earned_fee =
            total.success_fee_msat.saturating_add(total.upfront_fee_msat.saturating_sub(total.unsettled_fee_msat));
        Some(Msat((self.usual_fee_rate? * duration_ms as f64 / 1000.0) as u64).saturating_sub(earned_fee))
    }

    /// Sorts `sources` by what each peer has held during the incident and holds now, over all its channels. Refusals
    /// only break ties, because a jam's victims have the most. A flood holds almost nothing, so its failures come first.
    pub fn rank_sources(&self, sources: &mut [AlertSource], holdings: &HashMap<Scid, Holding>) {
        let sum_shares = |scid: Scid| {
            self.share_sums_by_incoming_scid.get(&scid).unwrap_or(&0)
                + holdings.get(&scid).map_or(0, |holding| holding.share_ppm)
        };
        let mut peer_sums = HashMap::<NodeId, u64>::default();
        sources.iter().for_each(|source| *peer_sums.entry(source.peer).or_default() += sum_shares(source.scid));
        sources.sort_by_key(
            |&AlertSource { scid, peer, counts: AlertCounts { failed_count, refused_count, .. }, .. }| {
                let flood_count = if self.is_flood() { failed_count } else { 0 };
                (Reverse((flood_count, peer_sums[&peer], sum_shares(scid), failed_count, refused_count)), scid)
            },
        );
    }

    pub(super) fn record_holdings(&mut self, holdings: &HashMap<Scid, Holding>) {
        for (&scid, holding) in holdings {
            self.counts_by_incoming_scid.entry(scid).or_default();
            *self.share_sums_by_incoming_scid.entry(scid).or_default() += holding.share_ppm;
        }
    }

    /// Returns whether `kind` replaces the incident's. Held HTLCs are the cause of congestion, so they take precedence.
    pub(super) fn update_kind(&mut self, kind: AlertKind, now: Timestamp) -> bool {
        let is_replaced = kind != self.kind
            && (self.kind == AlertKind::Congestion || now.ms_since(self.kind_updated_at) >= WINDOW_MS);
        if is_replaced || kind == self.kind {
            (self.kind, self.kind_updated_at) = (kind, now);
        }
        is_replaced
    }

    pub(super) fn is_flood(&self) -> bool {
        self.kind == AlertKind::FailureFlood
    }

    pub fn is_active(&self, now: Timestamp) -> bool {
        now.ms_since(self.updated_at) < 2 * WINDOW_MS
    }
}
