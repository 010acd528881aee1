//! The Prometheus text format. Labels are numbers, hexadecimal ids and fixed names, never anyone's text.

use std::fmt::{Display, Write};

use sablewire_api::*;

use super::{
    Api, ApiResult,
    response::{Response, build_text_response},
};

/// `samples` pairs each label list with its value. A name that ends with `_total` is a counter.
fn write_family(text: &mut String, name: &str, samples: impl IntoIterator<Item = (String, impl Display)>) {
    let metric_type = if name.ends_with("_total") { "counter" } else { "gauge" };
    let _ = writeln!(text, "# TYPE sablewire_{name} {metric_type}");
    for (labels, value) in samples {
        let _ = match labels.is_empty() {
            true => writeln!(text, "sablewire_{name} {value}"),
            false => writeln!(text, "sablewire_{name}{{{labels}}} {value}"),
        };
    }
}

fn write_node_metrics(text: &mut String, info: &NodeInfo) {
    for (name, value) in serde_json::json!(info.totals).as_object().into_iter().flatten() {
        // A forward credits the whole upfront fee on arrival and debits the later hops' share, so this one can fall.
        let suffix = if name == "upfront_fee_earned_msat" { "" } else { "_total" };
        write_family(text, &format!("{}{suffix}", name.trim_end_matches("_count")), [(String::new(), value)]);
    }
    for (name, value) in [
        ("is_synced", info.is_synced.into()),
        ("is_draining", info.is_draining.into()),
        ("has_lost_data", info.has_lost_data.into()),
        ("channels", info.channel_count as u64),
        ("active_channels", info.active_channel_count as u64),
        ("unconfirmed_channels", info.unconfirmed_channel_count as u64),
        ("pending_htlcs", info.pending_htlc_count as u64),
        ("pending_payments", info.pending_payment_count as u64),
    ] {
        write_family(text, name, [(String::new(), value)]);
    }
    for (name, value) in [
        ("tick", info.tick.0),
        ("ledger_balance_msat", info.account.balance_msat.0),
        ("ledger_fee_paid_msat", info.account.fee_paid_msat.0),
    ] {
        write_family(text, name, info.is_synced.then(|| (String::new(), value)));
    }
}

fn write_channel_metrics(text: &mut String, channels: &[ChannelView], alerts: &[AttackAlert]) {
    let mut write_gauge = |name, get_value: &dyn Fn(&ChannelView) -> u64| {
        let get_labels = |channel: &ChannelView| format!(r#"scid="{}",peer="{}""#, channel.scid, channel.peer);
        write_family(text, name, channels.iter().map(|channel| (get_labels(channel), get_value(channel))));
    };
    write_gauge("channel_is_active", &|channel| channel.is_active.into());
    write_gauge("channel_is_confirmed", &|channel| channel.is_confirmed.into());
    write_gauge("channel_has_alert", &|channel| {
        alerts.iter().any(|alert| alert.is_active && alert.scid == channel.scid).into()
    });
    write_gauge("channel_local_balance_msat", &|channel| channel.local_balance_msat.0);
    write_gauge("channel_remote_balance_msat", &|channel| channel.remote_balance_msat.0);
    write_gauge("channel_in_flight_msat", &|channel| channel.in_flight_msat.0);
    write_gauge("channel_incoming_htlcs", &|channel| channel.incoming_htlc_count.into());
    write_gauge("channel_outgoing_htlcs", &|channel| channel.outgoing_htlc_count.into());
}

fn write_admission_metrics(text: &mut String, admission: &AdmissionView, peers: &[PeerView]) {
    write_family(text, "observed_refusal_total", [(String::new(), admission.observed_refusal_count)]);
    let buckets = admission.channels.iter().flat_map(|ChannelBuckets { scid, buckets }| {
        [("general", buckets.general), ("protected", buckets.protected), ("congestion", buckets.congestion)]
            .map(|(name, usage)| (format!(r#"scid="{scid}",bucket="{name}""#), usage))
    });
    write_family(text, "bucket_htlcs", buckets.clone().map(|(labels, usage)| (labels, usage.htlc_count)));
    write_family(text, "bucket_msat", buckets.map(|(labels, usage)| (labels, usage.amount_msat)));
    let get_standing =
        |peer: &PeerView| (format!(r#"peer="{}""#, peer.node_id), u8::from(peer.reputation.is_in_good_standing));
    write_family(text, "peer_is_in_good_standing", peers.iter().map(get_standing));
}

impl Api {
    pub(super) async fn render_metrics(&self) -> ApiResult<Response> {
        let (info, mut channels, alerts) = tokio::try_join!(self.get_info(), self.list_channels(), self.list_alerts())?;
        channels.retain(|channel| channel.state != ChannelState::Closed);
        let mut text = String::new();
        write_node_metrics(&mut text, &info);
        write_channel_metrics(&mut text, &channels, &alerts);
        write_admission_metrics(&mut text, &self.get_admission().await?, &self.list_peers().await?);
        Ok(build_text_response("text/plain; version=0.0.4; charset=utf-8", text))
    }
}
