//! Request handling and block production, without I/O.

mod absences;
mod submissions;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use sablewire_proto::{
    NodeId, Timestamp,
    crypto::Keyring,
    graph::MAX_ADDRESS_BYTES,
    ledger::{
        Account, Heartbeat, LedgerEvent, LedgerRequest, MAX_PREDECESSOR_COUNT, Operation, Receipt, RegistryAnswer,
        StandbyEvent, StandbyRecord, StandbyRequest, SubscribedRecords,
    },
    proof::{ExpiryStatement, HashLock, MAX_STATEMENT_LOCK_COUNT, Signed},
};

use self::absences::AbsenceList;
use crate::{
    Block, ClockAction, LedgerState,
    claim_queue::ClaimQueue,
    disk_tokens::PendingDiskTokens,
    mempool::{Mempool, NodeSetting},
    ownership::{ConnectionId, EventQueue, OwnershipTable},
    presence::{PresenceTable, RelayId},
    reconnections::ReconnectionWait,
    signatures::{SignatureResult, SignatureTask, Task},
};

/// The late settles in one event. A node stores its progress after each, so a slow connection need not last for all.
const LATE_SETTLE_PAGE_LENGTH: usize = 64;

#[derive(Clone)]
struct Connection {
    node_id: NodeId,
    subscription: Option<NodeId>,
    /// The connection may acquire its node only while this is the stored incarnation.
    bound_incarnation: Option<u64>,
    relay_id: Option<RelayId>,
    /// The version of the [`AbsenceList`] that the client has, if it watches that.
    absence_version: Option<u64>,
}

/// The ledger as its clients see it.
///
/// Once per tick the driver calls [`Self::propose_block`], makes the block durable and passes it to
/// [`Self::apply_block`]. It may also apply the block first, and hold all later events until it is durable. After a restart, the driver creates a
/// service from a stored [`LedgerState`] and applies the later blocks again.
///
/// Grants, standby records, token generations and disk tokens do not wait for a tick.
/// The driver calls [`Self::set_time`] before each batch of requests, and commits the
/// block of [`Self::propose_grants`] after it and at [`Self::poll_timeout`].
#[derive(Clone)]
pub struct LedgerService {
    state: LedgerState,
    keyring: Arc<dyn Keyring>,
    mempool: Mempool,
    claims: ClaimQueue,
    reconnection_wait: ReconnectionWait,
    /// `None` until the service has a time.
    presence: Option<PresenceTable>,
    absences: AbsenceList,
    connections: BTreeMap<ConnectionId, Connection>,
    subscriptions: BTreeSet<(NodeId, ConnectionId)>,
    /// The connections that await the receipt of each pending `(author, nonce)`.
    submitters: BTreeMap<(NodeId, u64), Vec<ConnectionId>>,
    /// The keys of `submitters` whose transactions register a lock.
    pending_registrations: BTreeSet<(NodeId, u64)>,
    ownership: OwnershipTable,
    /// The newest update of each connection that the next [`Self::propose_grants`] judges.
    standby_updates: BTreeMap<ConnectionId, (NodeId, StandbyRecord)>,
    /// What the next [`Self::propose_grants`] stores.
    token_generations: BTreeMap<NodeId, u32>,
    disk_tokens: PendingDiskTokens,
    events: EventQueue,
    evicted_connections: VecDeque<ConnectionId>,
    is_start_requested: bool,
}

impl LedgerService {
    /// The node id of `keyring` is the network id.
    pub fn new(state: LedgerState, keyring: Arc<dyn Keyring>) -> Self {
        Self {
            state,
            keyring,
            mempool: Mempool::default(),
            claims: ClaimQueue::default(),
            reconnection_wait: ReconnectionWait::default(),
            presence: None,
            absences: AbsenceList::default(),
            connections: BTreeMap::new(),
            subscriptions: BTreeSet::new(),
            submitters: BTreeMap::new(),
            pending_registrations: BTreeSet::new(),
            ownership: OwnershipTable::new(),
            standby_updates: BTreeMap::new(),
            token_generations: BTreeMap::new(),
            disk_tokens: PendingDiskTokens::default(),
            events: EventQueue::new(),
            evicted_connections: VecDeque::new(),
            is_start_requested: false,
        }
    }

    pub fn state(&self) -> &LedgerState {
        &self.state
    }

    /// Drops everything but the state, as a restart would.
    pub fn clear_volatile_state(&mut self) {
        *self = Self::new(std::mem::take(&mut self.state), self.keyring.clone());
    }

    /// Sets the time of the following requests, on a monotonic clock. Call it at least once per second.
    pub fn set_time(&mut self, now_ms: u64) {
        self.ownership.set_time(now_ms);
        self.disk_tokens.set_time(now_ms);
        self.reconnection_wait.set_time(now_ms);
        self.set_presence_time(now_ms);
    }

    /// Call it after [`Self::set_time`] at the end of an outage. The driver then calls no [`Self::propose_block`] while
    /// [`Self::is_awaiting_reconnections`].
    pub fn await_reconnections(&mut self) {
        self.reconnection_wait.start(&self.state);
        self.claims.follows_outage = true;
    }

    /// True until every node with a channel has had the time to submit its claims, or for
    /// [`crate::MAX_RECONNECTION_WAIT_MS`].
    pub fn is_awaiting_reconnections(&self) -> bool {
        self.reconnection_wait.is_active()
    }

    /// Returns whether the handshakes in progress are not those of the nodes that [`Self::await_reconnections`] awaits.
    pub fn have_reconnections_ended(&self) -> bool {
        self.reconnection_wait.have_returns_ended()
    }

    /// Returns how many of the nodes that [`Self::await_reconnections`] awaits have not returned.
    pub fn count_unconnected_nodes(&self) -> usize {
        self.reconnection_wait.count_absent_nodes()
    }

    /// Replaces [`sablewire_proto::ledger::DEFAULT_LEASE_MS`]. Every leader of a network must use the same value.
    pub fn set_lease_ms(&mut self, lease_ms: u64) {
        self.ownership.lease_ms = lease_ms;
    }

    /// Returns the time at which [`Self::propose_grants`] is due.
    pub fn poll_timeout(&self) -> Option<u64> {
        if self.standby_updates.is_empty() && self.token_generations.is_empty() {
            self.ownership.poll_timeout().into_iter().chain(self.disk_tokens.poll_timeout()).min()
        } else {
            Some(0)
        }
    }

    /// Returns a block that leaves the tick unchanged. Apply it before the next request.
    pub fn propose_grants(&mut self) -> Option<Block> {
        let sign_grant = |grant| Signed::new(grant, &*self.keyring, &self.keyring.node_id());
        let grants = self.ownership.take_due_grants(&self.state, &mut self.events);
        let mut records: BTreeMap<_, _> =
            grants.iter().filter_map(|(node_id, (_, record))| Some((*node_id, record.clone()?))).collect();
        for (connection_id, (node_id, update)) in std::mem::take(&mut self.standby_updates) {
            let record = self.state.get_standby_record(&node_id);
            if grants.contains_key(&node_id) || records.contains_key(&node_id) {
                // It is judged against the state after this block.
                self.standby_updates.insert(connection_id, (node_id, update));
            } else if record.accepts_update(&update) {
                records.insert(node_id, update);
            } else {
                self.events.push_back((connection_id, build_standby_event(record)));
            }
        }
        let token_generations = std::mem::take(&mut self.token_generations);
        let is_awaited = !grants.is_empty() || !records.is_empty() || !token_generations.is_empty();
        (is_awaited || self.disk_tokens.is_block_due()).then(|| Block {
            grants: grants.into_values().map(|(grant, _)| sign_grant(grant)).collect(),
            standby_records: records.into_iter().collect(),
            token_generations,
            // A superseded process's token must not follow the grant of its successor.
            disk_tokens: self.disk_tokens.take_tokens(),
            ..Block::default()
        })
    }

    pub fn connection_count(&self) -> usize {
        self.connections.len()
    }

    pub fn pending_transaction_count(&self) -> usize {
        self.submitters.len()
    }

    /// Returns the number of locks that the next block registers.
    pub fn queued_claim_count(&self) -> usize {
        self.claims.claim_count()
    }

    /// Registers a connection whose remote end has authenticated as `node_id`.
    pub fn open_connection(&mut self, connection_id: ConnectionId, node_id: NodeId) {
        let (subscription, bound_incarnation, relay_id, absence_version) = Default::default();
        let connection = Connection { node_id, subscription, bound_incarnation, relay_id, absence_version };
        self.connections.insert(connection_id, connection);
        if let Some(evicted_id) = self.ownership.add_connection(node_id, connection_id) {
            self.evict_connection(evicted_id);
        }
    }

    /// Makes an acquisition close the connection if another grant has preceded it. A relay could otherwise hold back the
    /// acquisition of a process, and release it against that process's successor. A running process just reconnects.
    pub fn bind_to_current_grant(&mut self, connection_id: ConnectionId) {
        if let Some(connection) = self.connections.get_mut(&connection_id) {
            let grant = self.state.get_grant(&connection.node_id);
            connection.bound_incarnation = Some(grant.map_or(0, |grant| grant.body.incarnation));
        }
    }

    /// Transactions that the connection submitted stay in the mempool.
    pub fn close_connection(&mut self, connection_id: ConnectionId) {
        let Some(connection) = self.connections.remove(&connection_id) else { return };
        if let Some(node_id) = connection.subscription {
            self.subscriptions.remove(&(node_id, connection_id));
        }
        self.ownership.remove_connection(connection.node_id, connection_id);
        self.presence.iter_mut().for_each(|table| table.remove_connection(&connection.node_id, connection_id));
    }

    /// Returns a connection that a newer one of its identity has replaced. The driver closes its socket.
    pub fn poll_evicted_connection(&mut self) -> Option<ConnectionId> {
        self.evicted_connections.pop_front()
    }

    fn evict_connection(&mut self, connection_id: ConnectionId) {
        self.close_connection(connection_id);
        self.evicted_connections.push_back(connection_id);
    }

    /// Returns the signatures that `request` needs now. A request that is rejected without them needs none.
    pub fn prepare_request(&self, connection_id: ConnectionId, request: &LedgerRequest) -> Option<SignatureTask> {
        let submitter = self.connections.get(&connection_id)?.node_id;
        let task = match request {
            LedgerRequest::Submit(signed) => {
                let verification = self.state.plan_verification(&signed.body).ok()??;
                self.check_submission(submitter, &signed.body).ok()?;
                Task::Verify(verification)
            }
            LedgerRequest::QueryRegistry { locks, .. } => Task::Sign(self.state.build_expiry_statement(locks)?),
            _ => return None,
        };
        Some(SignatureTask(task))
    }

    /// Ignores requests of a connection that is not open.
    pub fn handle_request(&mut self, connection_id: ConnectionId, request: LedgerRequest) {
        self.handle_prepared_request(connection_id, request, SignatureResult::default());
    }

    /// Like [`Self::handle_request`], but computes only what `prepared` lacks. The state may have changed since.
    pub fn handle_prepared_request(
        &mut self,
        connection_id: ConnectionId,
        request: LedgerRequest,
        prepared: SignatureResult,
    ) {
        let Some(connection) = self.connections.get_mut(&connection_id) else { return };
        let (remote_id, relay_id) = (connection.node_id, connection.relay_id);
        let event = match request {
            _ if self.ownership.is_refused(remote_id, connection_id) => None,
            LedgerRequest::AcquireNode(mut acquisition) => {
                let network_id = self.keyring.node_id();
                // Only a grant that the state lacks matters, so a plain restart costs no verification.
                let stored_incarnation = self.state.get_grant(&remote_id).map_or(0, |grant| grant.body.incarnation);
                if connection.bound_incarnation.take().is_some_and(|incarnation| incarnation != stored_incarnation) {
                    return self.evict_connection(connection_id);
                }
                acquisition.newest_grant.take_if(|grant| {
                    grant.body.incarnation <= stored_incarnation
                        || grant.body.node_id != remote_id
                        || !grant.is_signed_by(&network_id, &*self.keyring, &network_id)
                });
                acquisition.predecessors =
                    acquisition.predecessors.iter().copied().take(MAX_PREDECESSOR_COUNT).collect();
                if acquisition.address.len() > MAX_ADDRESS_BYTES {
                    acquisition.address = String::new();
                }
                self.send_token_generation(connection_id, remote_id);
                let record = self.state.standby_records.get(&remote_id).cloned();
                self.events.extend(record.map(|record| (connection_id, build_standby_event(record))));
                if let Some(evicted_id) =
                    self.ownership.acquire_node(&self.state, (remote_id, connection_id), acquisition, &mut self.events)
                {
                    self.evict_connection(evicted_id);
                }
                None
            }
            LedgerRequest::KeepNode { challenger } => {
                self.ownership.keep_node(remote_id, connection_id, challenger, &mut self.events);
                None
            }
            LedgerRequest::Subscribe { node_id, late_settle_count }
            | LedgerRequest::Resubscribe { node_id, late_settle_count, .. } => {
                if let Some(previous_id) = connection.subscription.replace(node_id) {
                    self.subscriptions.remove(&(previous_id, connection_id));
                }
                self.subscriptions.insert((node_id, connection_id));
                let rules = LedgerEvent::ChannelRules(self.state.get_channel_rules(&node_id));
                let grants = self.state.list_peers(node_id).filter_map(|peer| self.state.get_grant(&peer));
                let mut channels: Vec<_> = self.state.find_channels(node_id).cloned().collect();
                channels.sort_by_key(|channel| channel.scid);
                let records = SubscribedRecords { grants: grants.cloned().collect(), channels };
                let record_events = match request {
                    LedgerRequest::Resubscribe { digest, .. } if digest == records.compute_digest() => {
                        vec![LedgerEvent::RecordsUnchanged]
                    }
                    _ => records.into_events().collect(),
                };
                let events = [rules].into_iter().chain(record_events);
                let events = events.chain(build_late_settles(&self.state, node_id, late_settle_count as usize));
                self.events.extend(events.map(|event| (connection_id, event)));
                None
            }
            LedgerRequest::Heartbeat { sent_at, graph_version } => {
                self.events.extend(self.state.build_graph_event(graph_version).map(|event| (connection_id, event)));
                let lease_ms = self.ownership.renew_lease(remote_id, connection_id);
                if lease_ms > 0 {
                    self.reconnection_wait.record_heartbeat(&remote_id);
                    self.presence
                        .iter_mut()
                        .for_each(|table| table.record_heartbeat(&remote_id, connection_id, relay_id));
                }
                self.send_absence_changes(connection_id);
                Some(build_heartbeat(&self.state, remote_id, Some(sent_at), lease_ms))
            }
            LedgerRequest::WatchAbsences { is_enabled } => {
                connection.absence_version = is_enabled.then_some(0);
                None
            }
            LedgerRequest::Submit(transaction) => match self.verify_submission(remote_id, &transaction, prepared) {
                Ok(()) => return self.enqueue_transaction(connection_id, transaction.body),
                Err(receipt) => Some(LedgerEvent::Receipt { nonce: transaction.body.nonce, receipt }),
            },
            LedgerRequest::SubmitAsOwner { instance_id, disk_tokens, transaction } => {
                if matches!(transaction.body.operation, Operation::RegisterPreimages(_))
                    && self.state.get_grant(&remote_id).is_some_and(|grant| grant.body.instance_id == instance_id)
                    && disk_tokens.matches_token(self.state.get_disk_token(&remote_id))
                {
                    self.handle_request(connection_id, LedgerRequest::Submit(transaction));
                }
                None
            }
            LedgerRequest::QueryRegistry { request_id, locks } => {
                Some(self.answer_registry_query(connection_id, request_id, locks, prepared.statement))
            }
            LedgerRequest::QueryPayout { scid, lock_hashes } => {
                self.state.answer_payout_query(&remote_id, scid, &lock_hashes).map(Box::new).map(LedgerEvent::Payout)
            }
            LedgerRequest::Standby(request) => self.handle_standby_request(connection_id, remote_id, *request),
            LedgerRequest::QueryGrantedInstance => {
                Some(LedgerEvent::GrantedInstance(self.state.get_grant(&remote_id).map(|grant| grant.body.instance_id)))
            }
            LedgerRequest::StoreDiskToken(pair) => {
                if self.ownership.find_owner(remote_id) == Some(connection_id) {
                    self.disk_tokens.insert_token(&self.state, remote_id, pair);
                }
                None
            }
            LedgerRequest::RaiseTokenGeneration { generation } => {
                if self.state.accepts_token_generation(&remote_id, generation) {
                    let pending_generation = self.token_generations.entry(remote_id).or_default();
                    *pending_generation = generation.max(*pending_generation);
                }
                None
            }
        };
        self.events.extend(event.map(|event| (connection_id, event)));
    }

    fn send_token_generation(&mut self, connection_id: ConnectionId, node_id: NodeId) {
        let generation = self.state.token_generations.get(&node_id);
        self.events.extend(generation.map(|generation| (connection_id, LedgerEvent::TokenGeneration(*generation))));
    }

    fn handle_standby_request(
        &mut self,
        connection_id: ConnectionId,
        node_id: NodeId,
        request: StandbyRequest,
    ) -> Option<LedgerEvent> {
        match request {
            StandbyRequest::Query => self.send_token_generation(connection_id, node_id),
            StandbyRequest::Offer(member) => {
                let owner_id = self.ownership.find_owner(node_id).filter(|_| member.is_valid());
                self.events
                    .extend(owner_id.map(|id| (id, LedgerEvent::Standby(Box::new(StandbyEvent::Offer(member))))));
            }
            StandbyRequest::Update(update) if self.state.get_standby_record(&node_id).accepts_update(&update) => {
                self.standby_updates.insert(connection_id, (node_id, update));
                return None;
            }
            StandbyRequest::Update(_) => {}
        }
        Some(build_standby_event(self.state.get_standby_record(&node_id)))
    }

    /// Makes the next block end `wait_for_start`.
    pub fn request_start(&mut self) {
        self.is_start_requested = true;
    }

    /// Takes the next block from the mempool. Returns `None` if the clock is held and there is nothing to apply.
    pub fn propose_block(&mut self) -> Option<Block> {
        let clock = match (self.state.is_ticking, self.is_start_requested) {
            (true, _) => ClockAction::Advance,
            (false, true) => ClockAction::Start,
            (false, false) => ClockAction::Hold,
        };
        let mut early_receipts = Vec::new();
        let mut transactions = self.claims.take_transactions();
        transactions.extend(self.mempool.select_transactions(self.state.parameters.block_capacity, |transaction| {
            let result = self.state.check_pending_transaction(transaction);
            result.map_err(|receipt| early_receipts.push((transaction.author, transaction.nonce, receipt))).is_ok()
        }));
        for (author, nonce, receipt) in early_receipts {
            self.deliver_receipt(author, nonce, receipt);
        }
        (clock != ClockAction::Hold || !transactions.is_empty()).then_some(Block {
            clock,
            transactions,
            ..Block::default()
        })
    }

    /// Applies a block that is durable, and emits its channel changes, late settles and receipts, in that order.
    pub fn apply_block(&mut self, block: &Block) {
        let outcome = self.state.apply_block(block);
        for (node_id, generation) in &block.token_generations {
            let connections = self.ownership.list_connections(*node_id);
            self.events.extend(connections.map(|id| (id, LedgerEvent::TokenGeneration(*generation))));
        }
        for (node_id, record) in &block.standby_records {
            for connection_id in self.ownership.list_connections(*node_id).collect::<Vec<_>>() {
                // A member takes a record without a preceding generation for generation 0.
                self.send_token_generation(connection_id, *node_id);
                self.events.extend([(connection_id, build_standby_event(record.clone()))]);
            }
        }
        for grant in &block.grants {
            // The new process compares its configuration with the published values once.
            NodeSetting::ALL.into_iter().for_each(|setting| self.drop_queued_setting(grant.body.node_id, setting));
            self.drop_queued_force_closes(grant.body.node_id);
            self.ownership.apply_grant(&self.state, grant, &mut self.events);
            // The peers then refuse the previous process even if the new one cannot reach them.
            if grant.body.incarnation > 1 {
                let peers = self.state.list_peers(grant.body.node_id);
                let subscribers = peers.flat_map(|peer| find_subscribers(&self.subscriptions, peer));
                self.events.extend(subscribers.map(|id| (id, LedgerEvent::PeerGrants(vec![grant.clone()]))));
            }
        }
        // A running node reconnects, and sets its rules again.
        for node_id in outcome.displaced_node_ids {
            if let Some(connection_id) = self.ownership.find_owner(node_id) {
                self.evict_connection(connection_id);
            }
        }
        let mut changes = BTreeMap::<ConnectionId, Vec<_>>::new();
        for channel in outcome.changed_scids.iter().map(|scid| &self.state.channels[scid]) {
            for node_id in channel.nodes {
                self.presence.iter_mut().for_each(|table| table.add_node(node_id, false));
                for connection_id in find_subscribers(&self.subscriptions, node_id) {
                    changes.entry(connection_id).or_default().push(channel.clone());
                }
            }
        }
        self.events.extend(changes.into_iter().map(|(id, channels)| (id, LedgerEvent::Channels(channels))));
        for (payee, first_index) in outcome.first_settle_indexes {
            for connection_id in find_subscribers(&self.subscriptions, payee) {
                self.events
                    .extend(build_late_settles(&self.state, payee, first_index).map(|event| (connection_id, event)));
            }
        }
        for (transaction, receipt) in block.transactions.iter().zip(outcome.receipts) {
            let original = self.claims.take_original(transaction).filter(|_| matches!(receipt, Receipt::Registered(_)));
            let receipt = original.map_or(receipt, |original| self.state.build_receipt(&original));
            self.deliver_receipt(transaction.author, transaction.nonce, receipt);
        }
        if block.clock != ClockAction::Hold || !block.transactions.is_empty() {
            self.review_deferred_registrations();
        }
        // A queued force-close becomes a response, with a deadline, once the other side's force-close is applied.
        if block.transactions.iter().any(|transaction| matches!(transaction.operation, Operation::ForceClose { .. })) {
            for response in self.mempool.extract_general(|transaction| self.state.is_dispute_response(transaction)) {
                self.insert_into_mempool(response);
            }
        }
        if block.clock == ClockAction::Start {
            self.push_heartbeats();
        }
    }

    /// Sends an unrequested heartbeat to every subscriber, to correct its tick estimate after a stall.
    pub fn push_heartbeats(&mut self) {
        self.list_subscribers().into_iter().for_each(|connection_id| self.push_heartbeat(connection_id));
    }

    /// With [`Self::push_heartbeat`], lets a driver spread [`Self::push_heartbeats`] over time.
    pub fn list_subscribers(&self) -> Vec<ConnectionId> {
        self.subscriptions.iter().map(|(_, connection_id)| *connection_id).collect()
    }

    pub fn push_heartbeat(&mut self, connection_id: ConnectionId) {
        let Some(connection) = self.connections.get(&connection_id) else { return };
        self.events.push_back((connection_id, build_heartbeat(&self.state, connection.node_id, None, 0)));
    }

    /// Returns the next event to send. The driver drops it if that connection has closed since.
    pub fn poll_event(&mut self) -> Option<(ConnectionId, LedgerEvent)> {
        self.events.pop_front()
    }

    fn answer_registry_query(
        &self,
        connection_id: ConnectionId,
        request_id: u64,
        mut locks: Vec<HashLock>,
        prepared_statement: Option<Signed<ExpiryStatement>>,
    ) -> LedgerEvent {
        let tick = self.state.tick;
        locks.truncate(MAX_STATEMENT_LOCK_COUNT);
        let registrations = locks.iter().filter_map(|lock| self.state.get_registration(&lock.hash)).collect();
        let author = self.connections[&connection_id].node_id;
        let claimed_htlcs = self.state.list_claimed_htlcs(&author, &locks);
        let statement = self.state.build_expiry_statement(&locks).map(|body| {
            (prepared_statement.filter(|statement| statement.body == body))
                .unwrap_or_else(|| Signed::new(body, &*self.keyring, &self.keyring.node_id()))
        });
        let mut pending = self.pending_registrations.range((author, 0)..=(author, u64::MAX));
        let has_foreign_submission = pending.any(|key| !self.submitters[key].contains(&connection_id));
        LedgerEvent::Registry(RegistryAnswer {
            request_id,
            tick,
            registrations,
            statement,
            has_foreign_submission,
            claimed_htlcs,
        })
    }
}

fn build_standby_event(record: StandbyRecord) -> LedgerEvent {
    LedgerEvent::Standby(Box::new(StandbyEvent::Record(record)))
}

fn find_subscribers(
    subscriptions: &BTreeSet<(NodeId, ConnectionId)>,
    node_id: NodeId,
) -> impl Iterator<Item = ConnectionId> {
    subscriptions.range((node_id, ConnectionId(0))..=(node_id, ConnectionId(u64::MAX))).map(|(_, id)| *id)
}

fn build_late_settles(state: &LedgerState, payee: NodeId, first_index: usize) -> impl Iterator<Item = LedgerEvent> {
    let pages = state.late_settles(payee).get(first_index..).unwrap_or_default().chunks(LATE_SETTLE_PAGE_LENGTH);
    pages.enumerate().map(move |(page_index, settles)| LedgerEvent::LateSettles {
        first_index: (first_index + page_index * LATE_SETTLE_PAGE_LENGTH) as u64,
        settles: settles.to_vec(),
    })
}

fn build_heartbeat(
    state: &LedgerState,
    node_id: NodeId,
    requested_at: Option<Timestamp>,
    lease_ms: u64,
) -> LedgerEvent {
    let account = state.get_account(node_id);
    LedgerEvent::Heartbeat(Heartbeat {
        requested_at,
        tick: state.tick,
        tick_ms: state.parameters.tick_ms,
        is_ticking: state.is_ticking,
        dispute_window_ticks: state.parameters.dispute_window_ticks,
        transaction_fee: state.parameters.transaction_fee_msat,
        registration_fee: state.parameters.registration_fee_msat,
        account: Account { balance_msat: account.balance_msat, fee_paid_msat: account.fee_paid_msat },
        fee_debt: account.fee_debt_msat,
        transfers: state.transfer_totals.get(&node_id).copied().unwrap_or_default(),
        lease_ms,
        disk_token: state.get_disk_token(&node_id),
        graph_version: state.graph_version,
    })
}
