//! Views that combine the switch's state with the driver's.

use std::{collections::BTreeMap, path::Path};

use foldhash::HashMap;
use sablewire_api::{
    AdmissionView, AlertCounts, AlertSource, AttackAlert, ChannelBuckets, ChannelState, HtlcState, PeerView,
};
use sablewire_proto::Msat;

use super::Driver;
use crate::alerts::{AttackDetector, Incident, measure_holdings, remove_idle_sources};

const MAX_ALERT_SOURCE_COUNT: usize = 10;

impl Driver {
    /// Returns the peers of the channels that are not closed, in order of node id.
    pub fn list_peers(&self) -> Vec<PeerView> {
        let mut peers = BTreeMap::new();
        for channel in self.switch.list_channels().filter(|channel| channel.state != ChannelState::Closed) {
            let node_id = channel.peer;
            let peer = peers.entry(node_id).or_insert_with(|| PeerView {
                node_id,
                alias: channel.peer_alias,
                address: self.switch.find_node(&node_id).map(|node| node.address).unwrap_or_default(),
                is_connected: self.peers.get_connection(&node_id).is_some(),
                is_confirmed: true,
                scids: Vec::new(),
                incoming_htlc_count: 0,
                outgoing_htlc_count: 0,
                incoming_pending_msat: Msat::ZERO,
                outgoing_pending_msat: Msat::ZERO,
                limits: self.switch.peer_limits().get(&node_id).copied().unwrap_or_default(),
                reputation: Default::default(),
            });
            peer.is_confirmed &= channel.is_confirmed;
            peer.scids.push(channel.scid);
            peer.incoming_htlc_count += channel.incoming_htlc_count;
            peer.outgoing_htlc_count += channel.outgoing_htlc_count;
            for htlc in self.switch.list_channel_htlcs(channel.scid).filter(|htlc| htlc.state == HtlcState::Pending) {
                if htlc.is_incoming {
                    peer.incoming_pending_msat += htlc.amount_msat;
                } else {
                    peer.outgoing_pending_msat += htlc.amount_msat;
                }
            }
        }
        for peer in peers.values_mut() {
            peer.reputation = self
                .switch
                .admission()
                .describe_peer(peer.scids.iter().map(|scid| scid.0), self.switch.admission_time_ms());
        }
        peers.into_values().collect()
    }

    pub fn describe_admission(&self) -> AdmissionView {
        let admission = self.switch.admission();
        let scids = self
            .switch
            .list_channels()
            .filter(|channel| channel.state != ChannelState::Closed)
            .map(|channel| channel.scid);
        AdmissionView {
            policy: admission.config().policy,
            is_observe_only: admission.config().observe_only,
            observed_refusal_count: admission.observed_refusal_count(),
            channels: scids.map(|scid| ChannelBuckets { scid, buckets: admission.get_bucket_usage(scid.0) }).collect(),
        }
    }

    pub fn load_alerts(&mut self, data_directory: &Path) {
        self.detector = AttackDetector::load(data_directory);
    }

    pub(super) fn update_alerts(&mut self) -> anyhow::Result<()> {
        for incident in self.detector.check_channels(&self.switch, self.wall_time) {
            self.publish_incident(&incident);
        }
        let Some(write_file) = self.detector.take_due_write(self.wall_time, self.is_stopping) else { return Ok(()) };
        self.storage.submit_history_job(|_| {
            write_file();
            Ok(())
        })
    }

    /// Newest first.
    pub fn list_alerts(&self) -> Vec<AttackAlert> {
        self.detector.incidents().filter_map(|incident| self.describe_incident(incident)).collect()
    }

    pub(super) fn describe_incident(&self, incident: &Incident) -> Option<AttackAlert> {
        let channel = self.switch.find_channel(incident.scid)?;
        let is_active = incident.is_active(self.wall_time);
        let mut counts_by_scid = incident.counts_by_incoming_scid.clone();
        let holdings = if is_active { measure_holdings(&self.switch, incident.scid) } else { HashMap::default() };
        for scid in holdings.keys() {
            counts_by_scid.entry(*scid).or_default();
        }
        for (scid, upfront_fee_msat) in self.switch.list_pending_upfront_fees(incident.scid).filter(|_| is_active) {
            counts_by_scid.entry(scid).or_default().add_counts(AlertCounts {
                upfront_fee_msat,
                unsettled_fee_msat: upfront_fee_msat,
                ..AlertCounts::default()
            });
        }
        let mut total = AlertCounts::default();
        let mut sources = Vec::new();
        for (scid, counts) in counts_by_scid {
            total.add_counts(counts);
            let incoming_channel = self.switch.find_channel(scid)?;
            let holding = holdings.get(&scid).copied().unwrap_or_default();
            sources.push(AlertSource {
                scid,
                peer: incoming_channel.peer,
                peer_alias: incoming_channel.peer_alias,
                counts,
                pending_htlc_count: holding.htlc_count,
                pending_msat: holding.amount,
            });
        }
        incident.rank_sources(&mut sources, &holdings);
        remove_idle_sources(&mut sources);
        sources.truncate(MAX_ALERT_SOURCE_COUNT);
        Some(AttackAlert {
            scid: channel.scid,
            peer: channel.peer,
            peer_alias: channel.peer_alias,
            kind: incident.kind,
            is_active,
            started_at_ms: incident.started_at,
            updated_at_ms: incident.updated_at,
            counts: total,
            denied_fee_msat: incident.estimate_denied_fee(total, self.wall_time),
            sources,
        })
    }
}
