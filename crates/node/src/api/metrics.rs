//! `GET /metrics`. Labels are numbers, hexadecimal ids and fixed names, never anyone's text.

use std::fmt;

use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeLabelSet, EncodeMetric, text},
    metrics::{MetricType, counter::ConstCounter, gauge::ConstGauge},
    registry::Registry,
};
use sablewire_api::*;

use super::{
    Api, ApiResult,
    response::{Response, build_text_response},
};

/// The node's state at one scrape.
#[derive(Debug)]
struct Scrape {
    info: NodeInfo,
    channels: Vec<ChannelView>,
    alerts: Vec<AttackAlert>,
    admission: AdmissionView,
    peers: Vec<PeerView>,
    /// Includes the superseded failures, because a counter must not fall.
    failure_count: u64,
}

/// Each metric has a name, a value and a help text.
fn encode_metrics<M: EncodeMetric>(
    encoder: &mut DescriptorEncoder,
    create_metric: fn(u64) -> M,
    metrics: &[(&str, u64, &str)],
) -> fmt::Result {
    metrics.iter().try_for_each(|&(name, value, help)| {
        let metric = create_metric(value);
        metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
    })
}

fn encode_gauge_family(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    mut samples: impl Iterator<Item = (impl EncodeLabelSet, u64)>,
) -> fmt::Result {
    let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
    samples.try_for_each(|(labels, value)| family.encode_family(&labels)?.encode_gauge(&value))
}

impl Scrape {
    fn encode_totals(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let totals = &self.info.totals;
        let counters = [
            ("success_fee_earned_msat", totals.success_fee_earned_msat.0, "Success fees earned by forwarding."),
            ("success_fee_paid_msat", totals.success_fee_paid_msat.0, "Success fees paid for payments."),
            ("upfront_fee_paid_msat", totals.upfront_fee_paid_msat.0, "Upfront fees paid for payment attempts."),
            ("sent_msat", totals.sent_msat.0, "Amounts of settled payments, without fees."),
            ("received_msat", totals.received_msat.0, "Amounts received for invoices."),
            ("surplus_msat", totals.surplus_msat.0, "Funds that arrived for no invoice and no forward."),
            ("received_late_settle", totals.received_late_settle_count, "HTLCs paid into the ledger account."),
            ("incoming_add", totals.incoming_add_count, "HTLCs that peers have added."),
            ("incoming_removed", totals.incoming_removed_count, "Incoming HTLCs removed by a proof or a close."),
            ("outgoing_add", totals.outgoing_add_count, "HTLCs that this node has added."),
            ("settled_forward", totals.settled_forward_count, "Forwards that settled."),
            (
                "failed_forward",
                self.failure_count,
                "Forwards that failed downstream or expired, even if settled later.",
            ),
            ("refused_forward", totals.refused_forward_count, "Forwards that this node refused."),
            ("observed_refusal", self.admission.observed_refusal_count, "HTLCs admitted only by observe_only."),
            ("expired_htlc", totals.expired_htlc_count, "Outgoing HTLCs that reached their expiry unanswered."),
            ("late_failure", totals.late_failure_count, "Forwards failed upstream at or after their expiry."),
            ("signed_proof", totals.signed_proof_count, "Channel proofs that this node has signed."),
            ("wal_record", totals.wal_record_count, "Records appended to the WAL."),
        ];
        encode_metrics(encoder, ConstCounter::new, &counters)?;
        // A forward credits the whole upfront fee on arrival and debits the later hops' share, so this one can fall.
        let gauge = ("upfront_fee_earned_msat", totals.upfront_fee_earned_msat.0, "Upfront fees earned.");
        encode_metrics(encoder, ConstGauge::new, &[gauge])
    }

    fn encode_node_state(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let info = &self.info;
        let gauges = [
            ("is_synced", info.is_synced.into(), "1 if the ledger connection has a recent heartbeat."),
            ("is_draining", info.is_draining.into(), "1 if the node is draining."),
            ("is_stale", info.is_stale.into(), "1 while a channel awaits its rebuild after a stale start."),
            ("has_lost_data", info.has_lost_data.into(), "1 if totals and histories omit a lost period."),
            ("channels", info.channel_count as u64, "Channels that are not closed."),
            ("active_channels", info.active_channel_count as u64, "Channels that can carry new HTLCs."),
            ("unconfirmed_channels", info.unconfirmed_channel_count as u64, "Channels whose state may be stale."),
            ("pending_htlcs", info.pending_htlc_count as u64, "Unresolved incoming and outgoing HTLCs."),
            ("pending_payments", info.pending_payment_count as u64, "Payments without a final status."),
            ("pending_late_settle_msat", info.pending_late_settle_msat.0, "Owed to peers through the ledger."),
        ];
        encode_metrics(encoder, ConstGauge::new, &gauges)?;
        let ledger_gauges = [
            ("tick", info.tick.0, "The ledger's tick, estimated from the last heartbeat."),
            ("ledger_balance_msat", info.account.balance_msat.0, "Funds in the ledger account, outside channels."),
            ("ledger_fee_paid_msat", info.account.fee_paid_msat.0, "Fees paid to the ledger."),
            ("ledger_fee_debt_msat", info.fee_debt_msat.0, "Ledger fees that the account could not cover."),
        ];
        if info.is_synced { encode_metrics(encoder, ConstGauge::new, &ledger_gauges) } else { Ok(()) }
    }

    fn encode_channels(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let format_labels =
            |channel: &ChannelView| [("scid", channel.scid.to_string()), ("peer", channel.peer.to_string())];
        let labels: Vec<_> = self.channels.iter().map(format_labels).collect();
        let mut encode_gauge = |name, help, get_value: &dyn Fn(&ChannelView) -> u64| {
            let samples = labels.iter().map(|labels| &labels[..]).zip(self.channels.iter().map(get_value));
            encode_gauge_family(encoder, &format!("channel_{name}"), help, samples)
        };
        encode_gauge("is_active", "1 if the channel can carry new HTLCs.", &|channel| channel.is_active.into())?;
        encode_gauge("is_confirmed", "0 if the channel's state may be stale.", &|channel| channel.is_confirmed.into())?;
        let has_alert = |channel: &ChannelView, is_depletion: bool| {
            let mut alerts = self.alerts.iter().filter(|alert| alert.is_active && alert.scid == channel.scid);
            alerts.any(|alert| (alert.kind == sablewire_api::AlertKind::Depleted) == is_depletion).into()
        };
        encode_gauge("has_alert", "1 while an attack alert is active.", &|channel| has_alert(channel, false))?;
        encode_gauge("is_depleted", "1 while the alert depleted is active.", &|channel| has_alert(channel, true))?;
        encode_gauge("local_balance_msat", "This node's balance.", &|channel| channel.local_balance_msat.0)?;
        encode_gauge("remote_balance_msat", "The peer's balance.", &|channel| channel.remote_balance_msat.0)?;
        encode_gauge("in_flight_msat", "The amount in unresolved HTLCs.", &|channel| channel.in_flight_msat.0)?;
        encode_gauge("incoming_htlcs", "Incoming slots in use.", &|channel| channel.incoming_htlc_count.into())?;
        encode_gauge("outgoing_htlcs", "Outgoing slots in use.", &|channel| channel.outgoing_htlc_count.into())
    }

    fn encode_admission(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let buckets = self.admission.channels.iter().flat_map(|ChannelBuckets { scid, buckets }| {
            [("general", buckets.general), ("protected", buckets.protected), ("congestion", buckets.congestion)]
                .map(|(name, usage)| ([("scid", scid.to_string()), ("bucket", name.to_owned())], usage))
        });
        let counts = buckets.clone().map(|(labels, usage)| (labels, usage.htlc_count.into()));
        encode_gauge_family(encoder, "bucket_htlcs", "Outgoing HTLCs in an admission bucket.", counts)?;
        let amounts = buckets.map(|(labels, usage)| (labels, usage.amount_msat));
        encode_gauge_family(encoder, "bucket_msat", "The amount in an admission bucket.", amounts)?;
        let get_standing =
            |peer: &PeerView| ([("peer", peer.node_id.to_string())], peer.reputation.is_in_good_standing.into());
        let help = "1 if the peer's reputation is in good standing.";
        encode_gauge_family(encoder, "peer_is_in_good_standing", help, self.peers.iter().map(get_standing))
    }
}

impl Collector for Scrape {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        self.encode_totals(&mut encoder)?;
        self.encode_node_state(&mut encoder)?;
        self.encode_channels(&mut encoder)?;
        self.encode_admission(&mut encoder)
    }
}

#[derive(Debug)]
struct StandbyScrape(StandbyStatus);

impl Collector for StandbyScrape {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let StandbyStatus { role, state, incarnation, awaited_record_count, .. } = self.0;
        let gauges = [
            ("is_primary", (role == MemberRole::Primary).into(), "1 if this member answers for the node."),
            ("standby_is_in_sync", (state == StandbyState::InSync).into(), "1 if the standby can take over."),
            ("standby_awaited_records", awaited_record_count, "Records whose outputs wait for the standby."),
            ("incarnation", incarnation, "Rises with each start of a primary and each takeover."),
        ];
        encode_metrics(&mut encoder, ConstGauge::new, &gauges)
    }
}

impl Api {
    async fn collect_scrape(&self) -> ApiResult<Scrape> {
        let (info, mut channels, alerts) = tokio::try_join!(self.get_info(), self.list_channels(), self.list_alerts())?;
        channels.retain(|channel| channel.state != ChannelState::Closed);
        let (admission, peers) = (self.get_admission().await?, self.list_peers().await?);
        let call = self.driver.call(|driver| {
            Ok(driver.switch.totals().failed_forward_count + driver.switch.get_superseded_forwards().len() as u64)
        });
        Ok(Scrape { info, channels, alerts, admission, peers, failure_count: call.await? })
    }

    pub(super) async fn render_metrics(&self) -> ApiResult<Response> {
        let (mut registry, mut body) = (Registry::with_prefix("sablewire"), String::new());
        if self.is_driver_serving() {
            registry.register_collector(Box::new(self.collect_scrape().await?));
        }
        if self.pair.is_member() {
            registry.register_collector(Box::new(StandbyScrape(self.pair.get_status())));
        }
        text::encode(&mut body, &registry).map_err(|error| ApiError::new(ErrorCode::Internal, error))?;
        Ok(build_text_response("application/openmetrics-text; version=1.0.0; charset=utf-8", body))
    }
}
