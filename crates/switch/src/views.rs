//! Read-only views of the node.

use std::collections::BTreeMap;

use sablewire_admission::Admission;
use sablewire_api::{
    AlertKind, ChannelState, ChannelView, HtlcState, HtlcView, InvoiceView, NodeInfo, PaymentView, PeerLimits, Totals,
};
use sablewire_proto::{
    Msat, NodeId, PaymentHash, Scid, channel::Channel, graph::GraphNode, ledger::ChannelStatus, proof::Htlc,
};

use crate::{
    Switch,
    channel::{Link, LinkPhase},
    forwarding::{IncomingState, OutgoingState, Placement, Source, Successor},
    policy::detect_slow_jam,
};

impl Switch {
    pub fn get_info(&self) -> NodeInfo {
        let Self { context, state, .. } = self;
        let links = state.links.iter();
        let counters = links.clone().map(|link| state.circuits.get_counters(link.scid()));
        NodeInfo {
            node_id: context.node_id,
            network_id: context.identity.network_id,
            alias: context.identity.alias.clone(),
            address: context.identity.address.clone(),
            version: env!("CARGO_PKG_VERSION").into(),
            tick: context.tick(),
            is_synced: self.ledger.is_ready()
                && self.ledger.has_recent_heartbeat(context.now())
                && context.has_loaded_graph,
            is_draining: state.admission_control.is_draining(),
            is_stale: state.recovery.is_stale(),
            witness_warning: None,
            has_lost_data: state.recovery.record().has_lost_data
                || self.list_result_segments().any(|segment| segment.get_damage().is_some())
                || self.describe_result_loss().is_some(),
            channel_count: links.clone().filter(|link| link.info().phase != LinkPhase::PaidOut).count(),
            active_channel_count: links.clone().filter(|link| self.is_reported_active(link)).count(),
            unconfirmed_channel_count: links.filter(|link| !self.is_balance_confirmed(link)).count(),
            pending_htlc_count: counters.clone().map(|counters| counters.pending_count).sum(),
            pending_payment_count: state.payments.active_count(),
            ledger: self.ledger.terms(),
            account: self.ledger.account(),
            fee_debt_msat: self.ledger.fee_debt(),
            pending_late_settle_msat: counters.map(|counters| counters.late.amount).sum(),
            standby: None,
            totals: *self.totals(),
        }
    }

    pub fn get_tick(&self) -> sablewire_proto::Tick {
        self.context.tick()
    }

    pub fn totals(&self) -> &Totals {
        self.state.accounting.totals()
    }

    /// The index of the next `ForwardEvent`.
    pub fn next_forward_index(&self) -> u64 {
        self.state.accounting.next_forward_index()
    }

    pub fn get_superseded_forwards(&self) -> &std::sync::Arc<sablewire_api::SupersededForwards> {
        self.state.accounting.get_superseded_forwards()
    }

    pub fn admission(&self) -> &Admission {
        self.state.admission_control.admission()
    }

    /// The `now_ms` for the views of [`Self::admission`]. It does not follow the wall clock.
    pub fn admission_time_ms(&self) -> u64 {
        self.context.now().0
    }

    pub fn peer_limits(&self) -> &BTreeMap<NodeId, PeerLimits> {
        self.state.admission_control.peer_limits()
    }

    /// Returns a node's announcement, with its address and alias.
    pub fn find_node(&self, node_id: &NodeId) -> Option<GraphNode> {
        self.router.graph.find_node(node_id)
    }

    /// Returns the nodes that may connect, each with whether this node needs the connection. A former peer may still ask
    /// about a detached HTLC. Only a ledger event adds to the result, which is empty while the process has no grant.
    pub fn list_channel_peers(&self) -> BTreeMap<NodeId, bool> {
        let mut peers = BTreeMap::new();
        for link in self.state.links.iter().filter(|_| self.get_grant().is_some()) {
            *peers.entry(link.peer()).or_default() |= link.info().record.status == ChannelStatus::Open
                || self.state.circuits.get_counters(link.scid()).detached_incoming_count > 0
                || self.may_be_underpaid(link.scid())
                || self.awaits_source_list(link.scid());
        }
        peers
    }

    /// Returns each channel's state on the ledger, which is `Open` throughout the negotiation of a cooperative close.
    pub fn list_ledger_states(&self) -> impl Iterator<Item = (Scid, ChannelState)> {
        self.state.links.iter().map(|link| match link.info().record.status {
            ChannelStatus::Open => (link.scid(), ChannelState::Open),
            ChannelStatus::Closed { .. } => (link.scid(), ChannelState::Closed),
            _ => (link.scid(), ChannelState::Closing),
        })
    }

    /// Returns every channel, closed ones too, in order of scid.
    pub fn list_channels(&self) -> impl Iterator<Item = ChannelView> {
        self.state.links.iter().map(|link| self.describe_link(link))
    }

    pub fn find_channel(&self, scid: Scid) -> Option<ChannelView> {
        self.state.links.find(scid).map(|link| self.describe_link(link))
    }

    /// Returns a channel's newest proofs and releases.
    pub fn find_channel_state(&self, scid: Scid) -> Option<&Channel> {
        self.state.links.find(scid).map(Link::channel)
    }

    pub fn find_invoice(&self, payment_hash: &PaymentHash) -> Option<InvoiceView> {
        self.state.invoices.history().find_by_hash(payment_hash).map(|record| record.to_view())
    }

    pub fn find_invoice_by_label(&self, label: &str) -> Option<InvoiceView> {
        self.state.invoices.find_by_label(label).map(|record| record.to_view())
    }

    /// Returns the retained invoices from `start_index` on, oldest first.
    pub fn list_invoices(&self, start_index: u64) -> impl Iterator<Item = InvoiceView> {
        self.state.invoices.history().list_from(start_index).map(|record| record.to_view())
    }

    pub fn find_payment(&self, idempotency_key: &str) -> Option<PaymentView> {
        self.state.payments.find_by_key(idempotency_key).map(|record| record.to_view())
    }

    /// Returns the newest payment of a hash.
    pub fn find_payment_by_hash(&self, payment_hash: &PaymentHash) -> Option<PaymentView> {
        self.state.payments.history().find_by_hash(payment_hash).map(|record| record.to_view())
    }

    /// Returns the retained payments from `start_index` on, oldest first.
    pub fn list_payments(&self, start_index: u64) -> impl Iterator<Item = PaymentView> {
        self.state.payments.history().list_from(start_index).map(|record| record.to_view())
    }

    /// Describes each file of invoices that a read has found damaged or missing.
    pub fn list_invoice_damage(&self) -> Vec<String> {
        self.state.invoices.history().list_damage().map(String::from).collect()
    }

    /// Describes each file of payments that a read has found damaged or missing.
    pub fn list_payment_damage(&self) -> Vec<String> {
        self.state.payments.history().list_damage().map(String::from).collect()
    }

    /// Returns whether a late settle can still pay an incoming HTLC that [`Self::list_htlcs`] omits.
    pub fn has_detached_htlcs(&self) -> bool {
        self.state.links.iter().any(|link| self.state.circuits.get_counters(link.scid()).detached_incoming_count > 0)
    }

    pub fn list_htlcs(&self) -> impl Iterator<Item = HtlcView> {
        self.state.links.iter().flat_map(|link| self.list_channel_htlcs(link.scid()))
    }

    pub fn list_channel_htlcs(&self, scid: Scid) -> impl Iterator<Item = HtlcView> {
        let circuits = &self.state.circuits;
        let incoming = circuits.list_incoming(scid).filter(|(_, incoming)| incoming.placement == Placement::InChannel);
        let incoming = incoming.map(move |(_, incoming)| {
            let state = match incoming.state {
                IncomingState::Pending | IncomingState::Rejected(_) => HtlcState::Pending,
                IncomingState::Fulfilled(_) | IncomingState::Lapsed(_) | IncomingState::Paid(_) => HtlcState::Fulfilled,
                IncomingState::Failed(_) => HtlcState::Failed,
            };
            let (linked_scid, payment_hash) = match incoming.successor {
                Successor::Forward(key) => (Some(key.scid), None),
                Successor::Prepaid { scid, .. } => (Some(scid), None),
                Successor::Invoice { index, .. } => {
                    (None, self.state.invoices.history().find_by_index(index).map(|record| record.invoice.payment_hash))
                }
                Successor::None | Successor::Unknown { .. } | Successor::Carrier => (None, None),
            };
            let age_ms = self.context.clock.wall_time().ms_since(incoming.received_at);
            HtlcView {
                is_incoming: true,
                age_ms,
                ..self.describe_htlc(scid, &incoming.htlc, state, linked_scid, payment_hash)
            }
        });
        let outgoing = circuits.list_outgoing(scid).filter(|(_, outgoing)| outgoing.placement == Placement::InChannel);
        incoming.chain(outgoing.map(move |(_, outgoing)| {
            let state = match outgoing.state {
                OutgoingState::Offered => HtlcState::Pending,
                OutgoingState::Answered | OutgoingState::Settling(_) => HtlcState::Fulfilled,
                OutgoingState::Failed(_) => HtlcState::Failed,
            };
            let (linked_scid, payment_hash) = match outgoing.source {
                Source::Forward(key) => (Some(key.scid), None),
                Source::Payment { index } => {
                    (None, self.state.payments.history().find_by_index(index).map(|record| record.payment_hash))
                }
                Source::None | Source::Unknown => (None, None),
            };
            let age_ms = self.context.now().ms_since(outgoing.added_at);
            HtlcView { age_ms, ..self.describe_htlc(scid, &outgoing.htlc, state, linked_scid, payment_hash) }
        }))
    }

    /// Returns each channel whose slots or liquidity are jammed by forwards older than `min_age_ms`, with the incoming
    /// scid of each such forward.
    pub fn list_held_channels(&self, min_age_ms: u64) -> impl Iterator<Item = (Scid, AlertKind, Vec<Scid>)> {
        self.state.links.iter().filter_map(move |link| {
            let (kind, incoming_scids) = detect_slow_jam(self.build_admission_input(), link, min_age_ms)?;
            Some((link.scid(), kind, incoming_scids))
        })
    }

    fn is_balance_confirmed(&self, link: &Link) -> bool {
        (self.state.recovery.is_verified(link.scid()) && (!link.is_active() || link.has_caught_up()))
            || link.is_closed()
    }

    fn is_reported_active(&self, link: &Link) -> bool {
        link.is_usable(self.context.now()) && self.is_balance_confirmed(link)
    }

    fn describe_link(&self, link: &Link) -> ChannelView {
        let (channel, info, counters) = (link.channel(), link.info(), self.state.circuits.get_counters(link.scid()));
        let balances = [channel.local_balance(), channel.remote_balance(), channel.in_flight()];
        let (state, [local_balance_msat, remote_balance_msat, in_flight_msat]) = match info.record.status {
            ChannelStatus::Closed { payouts, .. } => {
                (ChannelState::Closed, [payouts[info.side.index()], payouts[info.side.opposite().index()], Msat::ZERO])
            }
            _ if link.is_open() => (ChannelState::Open, balances),
            _ => (ChannelState::Closing, balances),
        };
        ChannelView {
            scid: channel.scid,
            peer: link.peer(),
            peer_alias: self.find_node(&link.peer()).map(|node| node.alias).unwrap_or_default(),
            state,
            is_active: self.is_reported_active(link),
            is_confirmed: self.is_balance_confirmed(link),
            capacity_msat: channel.capacity(),
            local_balance_msat,
            remote_balance_msat,
            in_flight_msat,
            outgoing_htlc_count: counters.outgoing.htlc_count,
            incoming_htlc_count: counters.incoming.htlc_count,
            peak_outgoing_htlc_count: info.peak_usage.htlc_count,
            peak_outgoing_in_flight_msat: info.peak_usage.amount,
            policy: info.policy,
            close_reason: link.close_reason(),
            is_close_initiator: link.is_close_initiator(),
            was_rebuilt: info.was_rebuilt,
        }
    }

    /// Describes `htlc` as a new outgoing one.
    fn describe_htlc(
        &self,
        scid: Scid,
        htlc: &Htlc,
        state: HtlcState,
        linked_scid: Option<Scid>,
        payment_hash: Option<PaymentHash>,
    ) -> HtlcView {
        HtlcView {
            scid,
            id: htlc.id,
            is_incoming: false,
            state,
            amount_msat: htlc.amount,
            payment_hash: payment_hash.unwrap_or(PaymentHash(htlc.lock.hash.0)),
            lock_hash: htlc.lock.hash,
            expiry_tick: htlc.lock.expiry,
            claim_deadline_tick: htlc.lock.hash.claim_deadline().map(|deadline| deadline.to_tick()),
            age_ms: 0,
            linked_scid,
            is_confirmed: self.is_balance_confirmed(self.state.links.get(scid)),
        }
    }
}
