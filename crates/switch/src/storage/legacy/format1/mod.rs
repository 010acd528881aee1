//! Converts snapshots and records of format 1 into current entries. Every lock in them is a plain one.

mod types;

use std::{
    borrow::Cow::Owned,
    collections::{BTreeMap, BTreeSet},
    io,
};

use borsh::BorshDeserialize;
use sablewire_api::PaymentOptions;
use sablewire_proto::{
    Msat, Scid, Tick,
    channel::Channel,
    invoice::LockRequest,
    ledger::ChannelStatus,
    lock::{LockKind, Opening},
    proof::SettledHtlc,
};
use types as old;

use super::format2::convert_orphan_settle;
use crate::{
    accounting::TotalsRecord,
    channel::{LinkEvent, LinkInfo, LinkPhase, SettleLog},
    forwarding::{HtlcKey, IncomingHtlc, IncomingState, OutgoingHtlc, OutgoingState, Placement, Source, Successor},
    policy::AdmissionEvent,
    receiving::{InvoiceRecord, InvoiceState},
    recovery::{LostPeriod, RecoveryRecord},
    runtime::NodeTime,
    sending::{ActivePayment, Attempt, PaymentRecord, PaymentState},
    storage::entry::Entry,
};

/// Holds back the entries whose conversion depends on the final state.
#[derive(Default)]
pub(in crate::storage) struct Migration {
    /// Format 1 timed everything by the wall clock, so the node's own clock starts at the wall time.
    start_time: NodeTime,
    paid_out_links: BTreeMap<Scid, LinkInfo>,
    incoming: BTreeMap<HtlcKey, old::IncomingHtlc>,
    outgoing: BTreeMap<HtlcKey, old::OutgoingHtlc>,
    unmatched_settles: Vec<old::UnmatchedSettle>,
    recovery: RecoveryRecord,
    next_invoice_index: u64,
    next_payment_index: u64,
    next_forward_index: u64,
}

impl Migration {
    pub fn new(start_time: NodeTime) -> Self {
        Self { start_time, ..Self::default() }
    }

    pub fn decode_snapshot(&mut self, bytes: &[u8]) -> io::Result<Vec<Entry<'static>>> {
        let snapshot: old::Snapshot = borsh::from_slice(bytes)?;
        let mut entries = vec![self.convert_totals(snapshot.totals), Entry::Reputation(Owned(snapshot.reputation))];
        for (scid, link) in snapshot.links {
            entries.extend([self.convert_link_info(link.info), convert_channel(link.channel)]);
            self.incoming.extend(link.incoming.into_iter().map(|(id, incoming)| (HtlcKey { scid, id }, incoming)));
            self.outgoing.extend(link.outgoing.into_iter().map(|(id, outgoing)| (HtlcKey { scid, id }, outgoing)));
        }
        entries.extend(snapshot.invoices.entries.into_values().map(|invoice| self.convert_invoice(invoice)));
        entries.extend(snapshot.payments.entries.into_values().map(|payment| self.convert_payment(payment)));
        entries.extend(snapshot.paid_invoices.into_iter().map(Entry::PaidInvoice));
        let limits = snapshot.peer_limits.into_iter().map(|(peer, limits)| AdmissionEvent::PeerLimitsSet(peer, limits));
        entries.extend(
            limits
                .chain(snapshot.forwarded_onions.into_iter().map(AdmissionEvent::OnionForwarded))
                .map(Entry::AdmissionEvent),
        );
        (self.next_forward_index, self.unmatched_settles) = (snapshot.next_forward_index, snapshot.unmatched_settles);
        self.recovery.has_lost_data = snapshot.has_lost_data;
        self.recovery.lost_period = LostPeriod {
            max_invoice_time: None,
            end: snapshot.lost_period_end,
            first_new_invoice_index: if snapshot.has_lost_data { self.next_invoice_index } else { 0 },
            first_new_payment_index: snapshot.first_intact_payment_index,
        };
        Ok(entries)
    }

    pub fn decode_entry(&mut self, bytes: &mut &[u8]) -> io::Result<Option<Entry<'static>>> {
        Ok(match old::Entry::deserialize(bytes)? {
            old::Entry::Version(version) => Some(Entry::Version(version)),
            old::Entry::Event(event) => self.convert_event(event),
            old::Entry::Link(info) => Some(self.convert_link_info(info)),
            old::Entry::Incoming(key, incoming) => replace_entry(&mut self.incoming, key, incoming),
            old::Entry::Outgoing(key, outgoing) => replace_entry(&mut self.outgoing, key, outgoing),
            old::Entry::Invoice(invoice) => Some(self.convert_invoice(invoice)),
            old::Entry::Payment(payment) => Some(self.convert_payment(payment)),
            old::Entry::Totals(totals) => Some(self.convert_totals(totals)),
        })
    }

    pub fn finish(mut self) -> Vec<Entry<'static>> {
        let mut entries = Vec::new();
        // A stale disk can have undecided HTLCs on a channel that was closed cooperatively. Its payout decides them.
        let undecided = self.outgoing.iter().filter(|(_, outgoing)| outgoing.holds_slot).map(|(key, _)| key);
        for scid in self.incoming.keys().chain(undecided).map(|key| key.scid).collect::<BTreeSet<_>>() {
            if let Some(info) = self.paid_out_links.remove(&scid)
                && let ChannelStatus::Closed { reason, .. } = info.record.status
            {
                entries.push(Entry::Link(Owned(LinkInfo { phase: LinkPhase::Frozen(reason), ..info })));
            }
        }
        let mut prebooked_fee = Msat::ZERO;
        for (key, incoming) in self.incoming {
            let incoming = convert_incoming(incoming);
            prebooked_fee += incoming.unbooked_fee.unwrap_or_default();
            entries.push(Entry::Incoming(key, Some(Owned(incoming))));
        }
        for (key, outgoing) in self.outgoing {
            let is_detached = self.paid_out_links.contains_key(&key.scid);
            entries.push(Entry::Outgoing(key, Some(Owned(convert_outgoing(outgoing, is_detached)))));
        }
        for old::UnmatchedSettle { htlc, preimage, .. } in self.unmatched_settles {
            entries.push(convert_orphan_settle(htlc.lock, Some(SettledHtlc::new(&htlc, Opening::plain(preimage)))));
        }
        self.recovery.stale_scids.retain(|scid| !self.paid_out_links.contains_key(scid));
        entries.push(Entry::Recovery(Owned(self.recovery)));
        entries.push(Entry::HistoryPosition { next_forward_index: self.next_forward_index, prebooked_fee });
        entries
    }

    fn convert_totals(&self, totals: old::Totals) -> Entry<'static> {
        Entry::Progress(self.start_time, TotalsRecord(totals.into()))
    }

    fn convert_event(&mut self, event: old::Event) -> Option<Entry<'static>> {
        Some(match event {
            old::Event::UpdateSent { update, acknowledged_sequence } => {
                Entry::LinkEvent(update.delta.header.body.scid, LinkEvent::UpdateSent { update, acknowledged_sequence })
            }
            old::Event::UpdateReceived(delta) => {
                Entry::LinkEvent(delta.header.body.scid, LinkEvent::UpdateReceived(delta))
            }
            old::Event::ReleaseSent(scid, failed_ids) => Entry::LinkEvent(scid, LinkEvent::ReleaseSent(failed_ids)),
            old::Event::ReleaseReceived(release) => {
                Entry::LinkEvent(release.body.scid, LinkEvent::ReleaseReceived(release))
            }
            old::Event::ChannelRebuilt { channel, lost_period_end: end } => {
                let (first_new_invoice_index, first_new_payment_index) =
                    (self.next_invoice_index, self.next_payment_index);
                self.recovery.lost_period =
                    LostPeriod { end, first_new_invoice_index, first_new_payment_index, max_invoice_time: None };
                self.recovery.has_lost_data = true;
                convert_channel(channel)
            }
            old::Event::OnionForwarded(replay_key) => Entry::AdmissionEvent(AdmissionEvent::OnionForwarded(replay_key)),
            old::Event::SlotFreed(grant, resolution) => {
                Entry::AdmissionEvent(AdmissionEvent::SlotFreed(grant, resolution))
            }
            old::Event::SettlementObserved(grant, settlement) => {
                Entry::AdmissionEvent(AdmissionEvent::SettlementObserved(grant, settlement))
            }
            old::Event::PeerLimitsSet(peer, limits) => {
                Entry::AdmissionEvent(AdmissionEvent::PeerLimitsSet(peer, limits))
            }
            old::Event::ForwardFinished(event) => {
                self.next_forward_index = event.index + 1;
                Entry::Forward(event)
            }
            old::Event::UnmatchedSettleAdded(settle) => {
                self.unmatched_settles.push(settle);
                return None;
            }
            old::Event::UnmatchedSettlesCleared => {
                self.unmatched_settles.clear();
                return None;
            }
        })
    }

    fn convert_link_info(&mut self, info: old::LinkInfo) -> Entry<'static> {
        let old::LinkInfo { record, side, policy, is_policy_published, previous_policies, peak_usage, .. } = info;
        let phase = match (record.status, info.close) {
            (ChannelStatus::Closed { .. }, _) if info.expected_payout.is_none() => LinkPhase::PaidOut,
            (ChannelStatus::Closing { reason, .. } | ChannelStatus::Closed { reason, .. }, _)
            | (_, old::CloseProgress::Forced(reason)) => LinkPhase::Frozen(reason),
            (_, old::CloseProgress::NotStarted) => LinkPhase::Open,
            (_, old::CloseProgress::Shutdown { is_initiator }) => LinkPhase::ShuttingDown { is_initiator },
            (_, old::CloseProgress::Agreed { is_initiator }) => LinkPhase::Agreed { is_initiator },
            (_, old::CloseProgress::ForceRequested { requested_at }) => LinkPhase::ForceRequested { requested_at },
        };
        let (scid, was_rebuilt) = (record.scid, info.rebuilt_at.is_some());
        self.recovery.stale_scids.remove(&scid);
        self.recovery.stale_scids.extend(info.may_be_stale.then_some(scid));
        let info =
            LinkInfo { record, side, phase, policy, is_policy_published, previous_policies, was_rebuilt, peak_usage };
        self.paid_out_links.extend((phase == LinkPhase::PaidOut).then(|| (scid, info.clone())));
        Entry::Link(Owned(info))
    }

    fn convert_invoice(&mut self, entry: old::InvoiceEntry) -> Entry<'static> {
        let old::InvoiceEntry { index, invoice, accepted_at, resolved_at, preimage, hold_action, .. } = entry;
        self.next_invoice_index = self.next_invoice_index.max(index + 1);
        // Format 1 deferred a cancellation after any restart, and deferred `Open` only after a restore.
        let state = match (entry.status, entry.unconfirmed_status, entry.htlc_key) {
            (old::InvoiceStatus::Open, ..) => InvoiceState::Open,
            (old::InvoiceStatus::Accepted, _, Some(key)) => InvoiceState::Accepted(key),
            (old::InvoiceStatus::Settled, ..) => InvoiceState::Settled,
            (old::InvoiceStatus::Cancelled, ..) | (_, Some(old::InvoiceStatus::Cancelled), _) => {
                InvoiceState::Cancelled
            }
            _ => InvoiceState::OutcomeUnknown,
        };
        let (lock_terms, deadline) = (LockRequest::from(LockKind::Plain).into(), None);
        Entry::Invoice(Owned(InvoiceRecord {
            parts: None,
            index,
            invoice,
            lock_terms,
            preimage,
            hold_action,
            state,
            is_provisional: false,
            accepted_at,
            resolved_at,
            deadline,
            extension: Default::default(),
        }))
    }

    fn convert_payment(&mut self, payment: old::Payment) -> Entry<'static> {
        self.next_payment_index = self.next_payment_index.max(payment.index + 1);
        Entry::Payment(Owned(PaymentRecord {
            index: payment.index,
            idempotency_key: payment.idempotency_key,
            payment_hash: payment.payment_hash,
            receiver: payment.active.as_ref().map(|active| active.invoice.receiver),
            amount: payment.amount,
            invoice_expiry: payment.invoice_expiry,
            state: match (payment.active, payment.status, payment.preimage) {
                (Some(active), ..) => PaymentState::Active(Box::new(convert_active_payment(*active))),
                (_, old::PaymentStatus::Settled, Some(preimage)) => {
                    PaymentState::Settled { preimage, success_fee: payment.success_fee }
                }
                (_, old::PaymentStatus::Failed, _) => {
                    PaymentState::Failed { reason: payment.failure_reason.unwrap_or_default(), route_limit: None }
                }
                _ => PaymentState::OutcomeUnknown,
            },
            is_provisional: false,
            extension: Default::default(),
            attempt_count: payment.attempt_count,
            hop_count: payment.hop_count,
            upfront_fee: payment.upfront_fee,
            created_at: payment.created_at,
            resolved_at: payment.resolved_at,
        }))
    }
}

fn replace_entry<T>(htlcs: &mut BTreeMap<HtlcKey, T>, key: HtlcKey, htlc: Option<T>) -> Option<Entry<'static>> {
    htlcs.remove(&key);
    htlcs.extend(htlc.map(|htlc| (key, htlc)));
    None
}

fn convert_channel(channel: Box<Channel>) -> Entry<'static> {
    let mut settle_log = SettleLog::default();
    for delta in channel.unacknowledged_updates().iter().map(|update| &update.delta) {
        for (id, opening) in delta.removals.iter().filter_map(|removal| Some((removal.id, removal.kind.opening()?))) {
            // A payee that lacks the update still has the amount and the expiry.
            let settle = SettledHtlc { id, amount: Msat::ZERO, expiry: Tick(0), opening };
            settle_log.append_settle(delta.header.body.sequence, settle, channel.acknowledged_sequence());
        }
    }
    Entry::LinkEvent(channel.scid, LinkEvent::Replaced(channel, settle_log))
}

fn convert_incoming(incoming: old::IncomingHtlc) -> IncomingHtlc {
    let is_booked = incoming.has_forward_event || matches!(incoming.state, old::IncomingState::Owed(_));
    let (successor, is_forward) = match incoming.role {
        old::Role::Refused => (Successor::None, false),
        old::Role::Receive { invoice_index } => {
            (Successor::Invoice { index: invoice_index, attempt_secret: None }, false)
        }
        old::Role::Forward(key) => (Successor::Forward(key), true),
        old::Role::Unmatched { offer } => (Successor::Unknown { offer }, true),
    };
    IncomingHtlc {
        state: match incoming.state {
            old::IncomingState::Pending => {
                incoming.deferred_failure.map_or(IncomingState::Pending, IncomingState::Rejected)
            }
            old::IncomingState::Fulfilled(preimage) => IncomingState::Fulfilled(Opening::plain(preimage)),
            old::IncomingState::Lapsed(preimage) => IncomingState::Lapsed(Opening::plain(preimage)),
            old::IncomingState::Owed(preimage) => IncomingState::Paid(Opening::plain(preimage)),
            old::IncomingState::Failed(packet) => IncomingState::Failed(packet),
        },
        secret: incoming.secret,
        unbooked_fee: (is_forward && !is_booked).then_some(incoming.upfront_fee),
        is_endorsed: incoming.is_endorsed,
        ..IncomingHtlc::new(incoming.htlc, successor, incoming.received_at)
    }
}

fn convert_outgoing(outgoing: old::OutgoingHtlc, is_detached: bool) -> OutgoingHtlc {
    let source = match outgoing.source {
        _ if outgoing.settle_preimage.is_some() => Source::None,
        old::Source::Forward(key) => Source::Forward(key),
        old::Source::Payment { payment_index } => Source::Payment { index: payment_index },
        old::Source::Resolved => Source::None,
        old::Source::Unmatched => Source::Unknown,
    };
    OutgoingHtlc {
        // Format 1 stored no failure. The channel's release or the registry shows it again.
        state: match outgoing.settle_preimage {
            Some(preimage) => OutgoingState::Settling(Opening::plain(preimage)),
            None if outgoing.holds_slot => OutgoingState::Offered,
            None => OutgoingState::Answered,
        },
        placement: if is_detached { Placement::Detached } else { Placement::InChannel },
        fulfilled_at: outgoing.fulfilled_at,
        is_added_since_start: false,
        ..OutgoingHtlc::new(outgoing.htlc, source, outgoing.grant, outgoing.added_at)
    }
}

fn convert_active_payment(active: old::ActivePayment) -> ActivePayment {
    let old::ActivePayment { fee_limit_msat, endorsed, expiry_tick, route, max_attempt_count, headroom, .. } = active;
    let options = PaymentOptions {
        amount_msat: None,
        fee_limit_msat,
        endorsed,
        expiry_tick,
        route,
        max_attempt_count,
        headroom,
        idempotency_key: None,
        max_expiry_tick: None,
        timeout_seconds: None,
        max_parts: None,
    };
    ActivePayment {
        excluded_channels: active.excluded_channels,
        has_refreshed_graph: active.has_refreshed_graph,
        reservation_expiry: None,
        is_reservation_restored: false,
        refused_pairs: Vec::new(),
        has_expired_attempt: false,
        last_failure: active.last_failure,
        attempt: active.attempt.map(|old::Attempt { hops, secrets, success_fee }| Attempt {
            prepayments: Default::default(),
            part_amount: None,
            final_expiry: None,
            preimage: None,
            hops,
            secrets,
            success_fee,
        }),
        ..ActivePayment::new(active.invoice.into_invoice(LockKind::Plain.into()), options, Default::default())
    }
}
