//! The components that have durable state: how their changes become records, and records their state.

use std::{borrow::Cow::Borrowed, cell::RefCell, io, mem::take, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_api::Totals;
use sablewire_archive::Directory;
use sablewire_proto::{NodeId, Scid, Tick, Timestamp, encode};

use super::{
    entry::{Entry, RecoveryError, STORAGE_VERSION, Settings},
    legacy::{format1, format2},
};
use crate::{
    accounting::{Accounting, Counter, HistoryEntry},
    channel::{LinkInfo, LinkTable},
    forwarding::{CircuitMap, Extent, HtlcKey, HtlcRef, Successor},
    ledger::{LedgerCheckpoint, NodeOwnership, ReceivedSettles},
    liquidity::LiquidityTable,
    policy::AdmissionControl,
    receiving::{InvoiceRecord, InvoiceRegistry, InvoiceState},
    recovery::{Recovery, ResultIndex},
    runtime::{Context, NodeTime, Sequence},
    sending::{Attempt, OutboundPayments, OwnSettleTable, PaymentRecord},
};

/// Reserved for a record, beyond the length of the previous one, to avoid reallocation.
const RECORD_CAPACITY_BYTES: usize = 2048;

pub(crate) struct State {
    pub links: LinkTable,
    pub circuits: CircuitMap,
    pub invoices: InvoiceRegistry,
    pub payments: OutboundPayments,
    pub own_settles: OwnSettleTable,
    pub admission_control: AdmissionControl,
    pub accounting: Accounting,
    pub recovery: Recovery,
    pub ownership: NodeOwnership,
    pub ledger_checkpoint: LedgerCheckpoint,
    pub received_settles: ReceivedSettles,
    pub liquidity: LiquidityTable,
    settings: Option<Settings>,
    /// `None` until a ledger has answered, so that a mistyped `network_id` can be corrected.
    network_id: Option<NodeId>,
    tick_origin: Option<Timestamp>,
    are_settings_changed: bool,
    saved_totals: Totals,
    last_record_bytes: usize,
}

fn append_entry(buffer: &mut Vec<u8>, entry: Entry) {
    entry.serialize(buffer).expect("serialization into a Vec cannot fail");
}

fn check_node_id(context: &Context, stored: NodeId) -> Result<(), RecoveryError> {
    if stored == context.node_id { Ok(()) } else { Err(RecoveryError::WrongNode { stored, actual: context.node_id }) }
}

impl State {
    /// Replays the newest snapshot, if there is one, and the records after it. Also returns the node's stored time.
    pub fn load(
        context: &mut Context,
        result_directory: &Arc<dyn Directory>,
        is_witnessed: bool,
        snapshot: Option<&[u8]>,
        records: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<(Self, Option<NodeTime>), RecoveryError> {
        let (links, circuits, recovery, saved_totals) = Default::default();
        let admission_control = AdmissionControl::new(context.config.admission.clone());
        let mut state = Self {
            links,
            circuits,
            invoices: InvoiceRegistry::new(result_directory),
            payments: OutboundPayments::new(result_directory),
            own_settles: OwnSettleTable::default(),
            admission_control,
            accounting: Accounting::new(result_directory, context.clock.wall_time()),
            recovery,
            ownership: NodeOwnership::default(),
            ledger_checkpoint: LedgerCheckpoint::default(),
            received_settles: ReceivedSettles::default(),
            liquidity: LiquidityTable::default(),
            settings: None,
            network_id: None,
            tick_origin: None,
            are_settings_changed: false,
            saved_totals,
            last_record_bytes: 0,
        };
        let mut decoder = Decoder { version: STORAGE_VERSION, migration: None, start_time: context.now() };
        let mut stored_time = None;
        let last_results = RefCell::new(Vec::<(u64, ResultIndex)>::new());
        let mut apply = |entry: Entry| {
            let mut results = last_results.borrow_mut();
            let sequence = state.accounting.totals().wal_record_count;
            match &entry {
                Entry::Progress(time, _) | Entry::ProgressDelta(time, _) => stored_time = Some(*time),
                // One frame can hold many records.
                Entry::DurableSequence(durable_sequence) => results.retain(|(sequence, _)| sequence > durable_sequence),
                Entry::Invoice(record) if record.state == InvoiceState::Cancelled => {
                    results.push((sequence, ResultIndex::CancelledInvoice(record.index)))
                }
                Entry::Incoming(key, Some(incoming)) if matches!(incoming.successor, Successor::Invoice { .. }) => {
                    results.push((sequence, ResultIndex::Hold(*key)))
                }
                Entry::IncomingDelta(key, delta) if matches!(delta.successor, Successor::Invoice { .. }) => {
                    results.push((sequence, ResultIndex::Hold(*key)))
                }
                Entry::Payment(record) if record.active().is_none() => {
                    results.push((sequence, ResultIndex::Payment(record.index)))
                }
                _ => {}
            }
            state.apply_entry(context, entry)
        };
        if let Some(snapshot) = snapshot {
            decoder.decode_snapshot(snapshot, &mut apply)?;
        }
        let mut results = Vec::new();
        for record in records {
            last_results.take();
            decoder.decode_record(record.as_ref(), &mut apply)?;
            results = last_results.take();
        }
        decoder.select_version(STORAGE_VERSION, &mut apply)?;
        state.check_network(context)?;
        state.payments.migrate_dropped_payments(context.clock.wall_time());
        state.write_changes(Sequence::default(), |_| ());
        context.outbox.resume_after(Sequence(state.accounting.totals().wal_record_count));
        format2::assign_tags(context, &mut state);
        // A witness shows that the disk is the original, which has every record.
        if !is_witnessed || state.recovery.follows_rollback() {
            results.into_iter().for_each(|(_, result)| state.recovery.add_last_result(result));
        }
        Ok((state, stored_time))
    }

    /// Another network's ticks and registry would decide this one's HTLCs. Formats 1 to 3 show their network only by signatures.
    fn check_network(&self, context: &Context) -> Result<(), RecoveryError> {
        let actual = context.identity.network_id;
        if let Some(stored) = self.network_id {
            return if stored == actual { Ok(()) } else { Err(RecoveryError::WrongNetwork { stored, actual }) };
        }
        let mut links = self.links.iter().filter(|link| link.channel().incoming.sequence() > 0).peekable();
        let is_valid = links.peek().is_none()
            || links.any(|link| {
                link.channel().incoming.proof.header.is_signed_by(&link.peer(), &*context.keyring, &actual)
            });
        if is_valid { Ok(()) } else { Err(RecoveryError::ForeignProofs(actual)) }
    }

    /// Call it before anything that the ledger has sent changes the state.
    pub fn bind_network(&mut self, context: &Context) {
        self.are_settings_changed |= self.network_id.replace(context.identity.network_id).is_none();
    }

    /// Call it after each heartbeat.
    pub fn update_tick_origin(&mut self, context: &mut Context) {
        let (now, wall_time) = (context.now(), context.clock.wall_time());
        if let Some(origin) = context.ticks.compare_origin(now, wall_time, self.tick_origin) {
            (self.tick_origin, self.are_settings_changed) = (Some(origin), true);
        }
    }

    /// The ledger's tick length, if the node has ever heard it.
    pub fn tick_ms(&self) -> Option<u64> {
        self.settings.as_ref()?.tick_ms
    }

    /// Applies the configuration of `context`, and stores what a replay needs of it.
    pub fn apply_settings(&mut self, context: &Context, tick_ms: Option<u64>) {
        let config = &context.config.admission;
        self.admission_control.reset_admission(config.clone(), None);
        let outgoing = self.links.iter().flat_map(|link| self.circuits.list_outgoing(link.scid()));
        let grants =
            outgoing.filter(|(_, outgoing)| outgoing.holds_slot()).filter_map(|(_, outgoing)| outgoing.grant.as_ref());
        grants.for_each(|grant| self.admission_control.occupy_slot(grant));
        let settings = Some(Settings {
            node_id: context.node_id,

            admission_config: serde_json::to_string(config).expect("an AdmissionConfig is valid JSON"),
            tick_ms,
        });
        self.are_settings_changed |= self.settings != settings;
        self.settings = settings;
    }

    /// Causes a record, which a snapshot must follow, even if nothing changes.
    pub fn request_record(&mut self) {
        self.are_settings_changed = true;
    }

    /// Creates a link, or replaces its `info`.
    pub fn set_link_info(&mut self, info: LinkInfo) {
        let scid = info.record.scid;
        let is_new = self.links.find(scid).is_none();
        self.links.set_info(info);
        if is_new {
            self.admission_control.add_link(self.links.get(scid));
        }
    }

    pub fn has_changes(&self) -> bool {
        self.circuits.has_changes()
            || self.links.has_changes()
            || self.invoices.history().has_changes()
            || self.payments.history().has_changes()
            || self.own_settles.has_changes()
            || self.admission_control.has_changes()
            || self.recovery.has_changes()
            || self.ownership.has_changes()
            || self.ledger_checkpoint.has_changes()
            || self.received_settles.has_changes()
            || self.accounting.books.has_changes()
            || self.liquidity.has_changes()
            || self.are_settings_changed
            || *self.accounting.totals() != self.saved_totals
    }

    /// Encodes and clears the changes since the last record. Returns `None` if there are none.
    pub fn take_record(&mut self, now: NodeTime, durable_sequence: Sequence) -> Option<Vec<u8>> {
        if !self.has_changes() {
            self.links.drain_changes(Sequence::default(), |_, _, _| ());
            return None;
        }
        self.accounting.increment(Counter::WalRecord);
        let mut record = Vec::with_capacity(self.last_record_bytes + RECORD_CAPACITY_BYTES);
        append_entry(&mut record, Entry::Version(STORAGE_VERSION));
        append_entry(&mut record, Entry::ProgressDelta(now, self.accounting.build_totals_delta(self.saved_totals)));
        append_entry(&mut record, Entry::DurableSequence(durable_sequence.0));
        self.write_changes(Sequence(self.accounting.totals().wal_record_count), |entry| {
            append_entry(&mut record, entry)
        });
        self.last_record_bytes = record.len();
        Some(record)
    }

    /// Returns a record that makes the next start a stale one, and has none of the unsaved changes.
    pub fn encode_rollback(scid: Scid) -> Vec<u8> {
        encode(&[Entry::Version(STORAGE_VERSION), Entry::Rollback(scid)])
    }

    /// Moves the replay tags out of later snapshots, if there are many. Returns their last expiry and their encoding.
    pub fn take_replay_batch(&mut self) -> Option<(Tick, Vec<u8>)> {
        let tags = self.admission_control.forwarded_onions.take_batch()?;
        Some((tags.iter().map(|(expiry, _)| *expiry).max()?, encode(&tags)))
    }

    pub fn encode_snapshot(&self, now: NodeTime) -> Vec<u8> {
        assert!(!self.has_changes(), "a snapshot requires that every change is committed");
        let mut snapshot = STORAGE_VERSION.to_le_bytes().to_vec();
        let mut write = |entry: Entry| append_entry(&mut snapshot, entry);
        let Self { links, circuits, invoices, payments, admission_control, accounting, recovery, .. } = self;
        write(Entry::Progress(now, accounting.encode_totals()));
        write(Entry::HistoryPosition {
            next_forward_index: accounting.next_forward_index(),
            prebooked_fee: accounting.prebooked_fee(),
        });
        write(Entry::Books(Borrowed(accounting.books.record())));
        write(Entry::Movements(Box::new(accounting.books.log.build_manifest())));
        for (&settled_index, failed_event) in accounting.get_superseded_forwards().iter() {
            write(Entry::SupersededForward { settled_index, failed_event: failed_event.clone() });
        }
        self.settings.iter().for_each(|settings| write(Entry::Settings(Borrowed(settings))));
        self.network_id.into_iter().for_each(|network_id| write(Entry::Network(network_id)));
        self.tick_origin.into_iter().for_each(|origin| write(Entry::TickOrigin(origin)));
        write(Entry::Reputation(Borrowed(admission_control.admission().reputation())));
        admission_control.list_snapshot_events().for_each(|event| write(Entry::AdmissionEvent(event)));
        write(Entry::ReplayTags(Borrowed(admission_control.forwarded_onions.unbatched())));
        for link in links.iter() {
            write(Entry::Link(Borrowed(link.info())));
            link.list_snapshot_events().for_each(|event| write(Entry::LinkEvent(link.scid(), event)));
            circuits.list_htlcs(link.scid()).for_each(|htlc| write_htlc_entries(circuits, htlc, &mut write));
        }
        write(Entry::ArchivedInvoices(Box::new(invoices.history().build_manifest())));
        write(Entry::ArchivedPayments(Box::new(payments.history().build_manifest())));
        write(Entry::TimeOrders([invoices.history().time_order, payments.history().time_order]));
        let unknown_outcomes = [&invoices.history().unknown_outcomes, &payments.history().unknown_outcomes];
        write(Entry::UnknownOutcomes(Box::new(unknown_outcomes.map(Clone::clone))));
        write(Entry::InvoiceFeed(Borrowed(invoices.history().feed.record())));
        write(Entry::PaymentFeed(Borrowed(payments.history().feed.record())));
        invoices.history().list_live().flat_map(list_invoice_entries).for_each(&mut write);
        payments.history().list_live().flat_map(list_payment_entries).for_each(&mut write);
        self.own_settles.iter().for_each(|(key, settle)| write(Entry::OwnSettle(*key, Some(Borrowed(settle)))));
        payments.paid_invoices().iter().for_each(|invoice| write(Entry::PaidInvoice(*invoice)));
        self.liquidity.list_snapshot_entries().for_each(|entry| write(Entry::Liquidity(entry)));
        write(Entry::Ownership(Borrowed(self.ownership.record())));
        write(Entry::DiskTokens(self.ownership.disk_tokens.get_pair()));
        if let Some(statement) = self.ledger_checkpoint.get_statement() {
            write(Entry::LedgerCheckpoint(Borrowed(statement)));
        }
        self.received_settles
            .build_snapshot_record()
            .into_iter()
            .for_each(|record| write(Entry::ReceivedSettles(record)));
        write(Entry::Recovery(Borrowed(recovery.record())));
        if recovery.record().has_missed_grant {
            write(Entry::MissedGrant);
        }
        write(Entry::UnwitnessedChannels(Borrowed(recovery.unwitnessed_scids())));
        write(Entry::FirstNewIncarnation(recovery.get_first_new_incarnation()));
        recovery.get_first_grant().into_iter().for_each(|grant| write(Entry::FirstGrant(grant)));
        recovery.lost_period().max_invoice_time.into_iter().for_each(|time| write(Entry::MaxLostInvoiceTime(time)));
        recovery.orphan_settles().iter().for_each(|(key, settle)| write(Entry::OrphanSettle(*key, Some(*settle))));
        snapshot
    }

    fn write_changes(&mut self, sequence: Sequence, mut write: impl FnMut(Entry)) {
        self.saved_totals = *self.accounting.totals();
        if let Some(settings) = self.settings.as_ref().filter(|_| take(&mut self.are_settings_changed)) {
            write(Entry::Settings(Borrowed(settings)));
            self.network_id.into_iter().for_each(|network_id| write(Entry::Network(network_id)));
            self.tick_origin.into_iter().for_each(|origin| write(Entry::TickOrigin(origin)));
        }
        self.links.drain_changes(sequence, |scid, info, events| {
            info.into_iter().for_each(|info| write(Entry::Link(Borrowed(info))));
            events.into_iter().for_each(|event| write(Entry::LinkEvent(scid, event)));
        });
        self.admission_control.drain_events(|event| write(Entry::AdmissionEvent(event)));
        for event in self.accounting.take_events() {
            if let Some(failed_event) = self.accounting.get_superseded_forwards().get(&event.index).cloned() {
                write(Entry::SupersededForward { settled_index: event.index, failed_event });
            }
            write(Entry::Forward(event));
        }
        self.accounting.books.take_change().into_iter().for_each(|record| write(Entry::Books(Borrowed(record))));
        self.accounting.books.log.drain_changes().for_each(|bytes| write(Entry::Movement(Borrowed(bytes))));
        self.circuits.drain_changes(|circuits, htlc, extent| match extent {
            Extent::Whole => write_htlc_entries(circuits, htlc, &mut write),
            Extent::Delta => write(build_htlc_delta(circuits, htlc).expect("a removal changes the whole record")),
        });
        if let Some(record) = self.invoices.history_mut().feed.take_change() {
            write(Entry::InvoiceFeed(Borrowed(record)));
        }
        if let Some(record) = self.payments.history_mut().feed.take_change() {
            write(Entry::PaymentFeed(Borrowed(record)));
        }
        self.invoices.drain_changes().flat_map(list_invoice_entries).for_each(&mut write);
        self.payments.drain_changes().flat_map(list_payment_entries).for_each(&mut write);
        for key in self.own_settles.take_changes() {
            write(Entry::OwnSettle(key, self.own_settles.get(key).map(Borrowed)));
        }
        self.ownership.take_change().into_iter().for_each(|record| write(Entry::Ownership(Borrowed(record))));
        self.ownership.disk_tokens.take_change().into_iter().for_each(|pair| write(Entry::DiskTokens(pair)));
        if let Some(statement) = self.ledger_checkpoint.take_change() {
            write(Entry::LedgerCheckpoint(Borrowed(statement)));
        }
        self.received_settles.take_change().into_iter().for_each(|record| write(Entry::ReceivedSettles(record)));
        self.liquidity.drain_changes(|entry| write(Entry::Liquidity(entry)));
        let (is_record_changed, fingerprints) = self.recovery.take_changes();
        if is_record_changed {
            write(Entry::Recovery(Borrowed(self.recovery.record())));
            if self.recovery.record().has_missed_grant {
                write(Entry::MissedGrant);
            }
            write(Entry::UnwitnessedChannels(Borrowed(self.recovery.unwitnessed_scids())));
            write(Entry::FirstNewIncarnation(self.recovery.get_first_new_incarnation()));
            self.recovery.get_first_grant().into_iter().for_each(|grant| write(Entry::FirstGrant(grant)));
            self.recovery
                .lost_period()
                .max_invoice_time
                .into_iter()
                .for_each(|time| write(Entry::MaxLostInvoiceTime(time)));
        }
        for key in fingerprints {
            write(Entry::OrphanSettle(key, self.recovery.orphan_settles().get(&key).copied()));
        }
    }

    fn apply_entry(&mut self, context: &mut Context, entry: Entry) -> Result<(), RecoveryError> {
        match entry {
            Entry::Version(_) => {}
            Entry::Progress(_, totals) => self.accounting.restore_totals(totals),
            Entry::ProgressDelta(_, delta) => self.accounting.apply_totals_delta(delta)?,
            Entry::IncomingDelta(key, delta) => self
                .circuits
                .update_incoming(key, |incoming| incoming.apply_delta(delta))
                .ok_or_else(|| describe_missing_htlc(key))?,
            Entry::OutgoingDelta(key, delta) => self
                .circuits
                .update_outgoing(key, |outgoing| outgoing.apply_delta(delta))
                .ok_or_else(|| describe_missing_htlc(key))?,
            Entry::Settings(settings) => {
                check_node_id(context, settings.node_id)?;
                self.admission_control
                    .reset_admission(serde_json::from_str(&settings.admission_config).map_err(io::Error::from)?, None);
                self.settings = Some(settings.into_owned());
            }
            Entry::Network(network_id) => self.network_id = Some(network_id),
            Entry::TickOrigin(origin) => self.tick_origin = Some(origin),
            Entry::Link(info) => {
                check_node_id(context, info.record.nodes[info.side.index()])?;
                self.set_link_info(info.into_owned());
            }
            Entry::LinkEvent(scid, event) => self.links.get_mut(scid).apply_event(&event),
            Entry::Incoming(key, incoming) => {
                _ = self.circuits.replace_incoming(key, incoming.map(|htlc| htlc.into_owned()))
            }
            Entry::Outgoing(key, outgoing) => {
                _ = self.circuits.replace_outgoing(key, outgoing.map(|htlc| htlc.into_owned()))
            }
            Entry::Invoice(record) => {
                check_node_id(context, record.invoice.receiver)?;
                self.invoices.restore_invoice(record.into_owned());
            }
            Entry::InvoiceExtension(index, extension) => {
                self.invoices.history_mut().restore_extension(index, extension.into_owned())
            }
            Entry::PaymentExtension(index, extension) => {
                self.payments.history_mut().restore_extension(index, extension.into_owned())
            }
            Entry::TimeOrders(orders) => {
                [self.invoices.history_mut().time_order, self.payments.history_mut().time_order] = orders
            }
            Entry::UnknownOutcomes(indices) => {
                [self.invoices.history_mut().unknown_outcomes, self.payments.history_mut().unknown_outcomes] = *indices
            }
            Entry::InvoiceFeed(record) => self.invoices.history_mut().feed.restore_record(record.into_owned()),
            Entry::PaymentFeed(record) => self.payments.history_mut().feed.restore_record(record.into_owned()),
            Entry::Payment(record) => self.payments.restore_payment(record.into_owned()),
            Entry::AttemptDetails { payment_index, final_expiry, preimage } => {
                if let Some(attempt) = self.payments.get_attempt_mut(payment_index) {
                    (attempt.final_expiry, attempt.preimage) = (final_expiry, preimage);
                }
            }
            Entry::GrantedReservation { payment_index, expiry } => {
                self.payments.restore_reservation(payment_index, expiry)
            }
            Entry::DeadlineTerms(payment_index, terms) => self.payments.restore_deadline_terms(payment_index, terms),
            Entry::PaymentParts(index, parts) => self.payments.restore_parts(index, parts.into_owned()),
            Entry::InvoiceParts(index, parts) => self.invoices.restore_parts(index, parts.into_owned()),
            Entry::OwnSettle(key, Some(settle)) => self.own_settles.insert(key, settle.into_owned()),
            Entry::OwnSettle(key, None) => _ = self.own_settles.remove(key),
            Entry::ArchivedInvoices(manifest) => self.invoices.history_mut().load_manifest(*manifest),
            Entry::ArchivedPayments(manifest) => self.payments.history_mut().load_manifest(*manifest),
            Entry::PaidInvoice(invoice) => self.payments.restore_paid_invoice(invoice),
            Entry::AdmissionEvent(event) => self.admission_control.replay_event(&event),
            Entry::Reputation(reputation) => {
                self.admission_control.reset_admission(
                    self.admission_control.admission().config().clone(),
                    Some(reputation.into_owned()),
                );
            }
            Entry::Books(record) => self.accounting.books.restore_record(record.into_owned()),
            Entry::Movement(bytes) => self.accounting.books.log.restore_movement(bytes.into_owned())?,
            Entry::Movements(manifest) => self.accounting.books.log.load_manifest(*manifest),
            Entry::Forward(event) => self.accounting.emit_forward(context, event),
            Entry::FailedForward(key, event) => {
                _ = self.circuits.update_incoming(key, |incoming| incoming.failed_event = Some(event))
            }
            Entry::OutgoingOnion(key, onion) => {
                _ = self.circuits.update_outgoing(key, |outgoing| outgoing.onion = Some(onion))
            }
            Entry::SupersededForward { settled_index, failed_event } => {
                self.accounting.insert_superseded_forward(settled_index, failed_event)
            }
            Entry::HistoryPosition { next_forward_index, prebooked_fee } => {
                self.accounting.restore_position(next_forward_index, prebooked_fee)
            }
            Entry::Recovery(record) => self.recovery.restore_record(record.into_owned()),
            Entry::FirstNewIncarnation(incarnation) => self.recovery.set_first_new_incarnation(incarnation),
            Entry::MissedGrant => self.recovery.record_missed_grant(),
            Entry::FirstGrant(grant) => self.recovery.set_first_grant(grant),
            Entry::MaxLostInvoiceTime(time) => self.recovery.raise_max_invoice_time(time),
            Entry::UnwitnessedChannels(scids) => self.recovery.restore_unwitnessed_scids(scids.into_owned()),
            Entry::OrphanSettle(key, settle) => self.recovery.set_orphan_settle(key, settle),
            Entry::ReplayTags(tags) => {
                tags.iter().for_each(|tag| self.admission_control.forwarded_onions.insert_tag(*tag, false))
            }
            Entry::Rollback(scid) => self.recovery.restore_rollback(scid),
            Entry::Ownership(record) => self.ownership.restore_record(record.into_owned()),
            Entry::DiskTokens(pair) => self.ownership.disk_tokens.restore_pair(pair),
            Entry::LedgerCheckpoint(statement) => self.ledger_checkpoint.set_statement(&statement, false),
            Entry::ReceivedSettles(record) => self.received_settles.restore_record(record),
            Entry::Liquidity(entry) => self.liquidity.restore_entry(entry),
            Entry::DurableSequence(_) => {}
        }
        Ok(())
    }
}

fn write_htlc_entries(circuits: &CircuitMap, htlc: HtlcRef, write: &mut impl FnMut(Entry)) {
    write(build_htlc_entry(circuits, htlc));
    if let HtlcRef::Incoming(key) = htlc
        && let Some(event) = circuits.get_incoming(key).and_then(|incoming| incoming.failed_event.clone())
    {
        write(Entry::FailedForward(key, event));
    }
    if let HtlcRef::Outgoing(key) = htlc
        && let Some(onion) = circuits.get_outgoing(key).and_then(|outgoing| outgoing.get_retained_onion())
    {
        write(Entry::OutgoingOnion(key, onion));
    }
}

fn list_invoice_entries(record: &InvoiceRecord) -> impl Iterator<Item = Entry<'_>> {
    let parts = record.parts.as_deref().map(|parts| Entry::InvoiceParts(record.index, Borrowed(parts)));
    let extension =
        record.find_stored_extension().map(|fields| Entry::InvoiceExtension(record.index, Borrowed(fields)));
    std::iter::once(Entry::Invoice(Borrowed(record))).chain(extension).chain(parts)
}

fn list_payment_entries(record: &PaymentRecord) -> impl Iterator<Item = Entry<'_>> {
    let extension =
        record.find_stored_extension().map(|fields| Entry::PaymentExtension(record.index, Borrowed(fields)));
    let attempt = record.active().and_then(|active| active.attempt.as_ref());
    let details = attempt.map(|&Attempt { final_expiry, preimage, .. }| Entry::AttemptDetails {
        payment_index: record.index,
        final_expiry,
        preimage,
    });
    let expiry = record.active().and_then(|active| active.reservation_expiry);
    let reservation = expiry.map(|expiry| Entry::GrantedReservation { payment_index: record.index, expiry });
    let terms = record.active().map(|active| Entry::DeadlineTerms(record.index, active.deadline_terms));
    let parts = record.active().map(|active| &active.parts).filter(|parts| parts.is_stored());
    let parts = parts.map(|parts| Entry::PaymentParts(record.index, Borrowed(parts)));
    std::iter::once(Entry::Payment(Borrowed(record)))
        .chain(extension)
        .chain(details)
        .chain(reservation)
        .chain(terms)
        .chain(parts)
}

fn build_htlc_entry(circuits: &CircuitMap, htlc: HtlcRef) -> Entry<'_> {
    match htlc {
        HtlcRef::Incoming(key) => Entry::Incoming(key, circuits.get_incoming(key).map(Borrowed)),
        HtlcRef::Outgoing(key) => Entry::Outgoing(key, circuits.get_outgoing(key).map(Borrowed)),
    }
}

fn build_htlc_delta(circuits: &CircuitMap, htlc: HtlcRef) -> Option<Entry<'static>> {
    Some(match htlc {
        HtlcRef::Incoming(key) => Entry::IncomingDelta(key, circuits.get_incoming(key)?.build_delta()),
        HtlcRef::Outgoing(key) => Entry::OutgoingDelta(key, circuits.get_outgoing(key)?.build_delta()),
    })
}

fn describe_missing_htlc(key: HtlcKey) -> io::Error {
    io::Error::other(format!("a record changes HTLC {} of channel {}, which no earlier one holds", key.id, key.scid))
}

/// Turns stored bytes of any format into current entries.
struct Decoder {
    version: u16,
    /// Present while the bytes have format 1.
    migration: Option<format1::Migration>,
    start_time: NodeTime,
}

type ApplyEntry<'a> = dyn FnMut(Entry) -> Result<(), RecoveryError> + 'a;

impl Decoder {
    fn decode_snapshot(&mut self, mut bytes: &[u8], apply: &mut ApplyEntry) -> Result<(), RecoveryError> {
        self.select_version(u16::deserialize(&mut bytes)?, apply)?;
        match &mut self.migration {
            Some(migration) => migration.decode_snapshot(bytes)?.into_iter().try_for_each(apply),
            None => self.decode_record(bytes, apply),
        }
    }

    fn decode_record(&mut self, mut bytes: &[u8], apply: &mut ApplyEntry) -> Result<(), RecoveryError> {
        while !bytes.is_empty() {
            let entry = match &mut self.migration {
                Some(migration) => migration.decode_entry(&mut bytes)?,
                None if self.version == 2 => Some(format2::decode_entry(&mut bytes)?),
                None => Some(Entry::deserialize(&mut bytes)?),
            };
            match entry {
                Some(Entry::Version(version)) => self.select_version(version, apply)?,
                Some(entry) => apply(entry)?,
                None => {}
            }
        }
        Ok(())
    }

    fn select_version(&mut self, version: u16, apply: &mut ApplyEntry) -> Result<(), RecoveryError> {
        self.version = version;
        match version {
            1 => _ = self.migration.get_or_insert_with(|| format1::Migration::new(self.start_time)),
            2..=STORAGE_VERSION => {
                self.migration.take().into_iter().flat_map(format1::Migration::finish).try_for_each(apply)?
            }
            version => return Err(RecoveryError::UnsupportedVersion(version)),
        }
        Ok(())
    }
}
