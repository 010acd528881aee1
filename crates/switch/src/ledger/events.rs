//! Dispatches the ledger's events.

use sablewire_proto::{
    Msat,
    graph::{GraphNode, GraphUpdate},
    ledger::{ChannelRules, Heartbeat, LedgerEvent, LedgerRequest, Operation, Receipt},
};

use crate::{
    Switch,
    forwarding::{HtlcKey, HtlcRef},
    ledger::{ExitReason, Purpose},
    resolution::index_registrations,
    runtime::{NodeTime, Output, Task},
};

impl Switch {
    /// Reports a connection that is authenticated as the ledger's. It replaces any earlier one.
    pub fn handle_ledger_connected(&mut self) {
        self.handle_ledger_disconnected();
        self.acquire_node();
    }

    pub fn handle_ledger_disconnected(&mut self) {
        self.ledger.handle_disconnected(&mut self.context);
        self.state.ownership.disk_tokens.handle_disconnected();
        // A return to a memory snapshot resets the ledger connection, even if the wall clock does not step.
        self.suspect_rollback();
        self.submissions.set_connected(&mut self.context, false);
        self.registry.requeue_queries();
        self.router.clear_absences();
    }

    pub fn handle_ledger_event(&mut self, event: LedgerEvent) {
        self.state.bind_network(&self.context);
        match event {
            _ if self.exit_reason.is_some() => {}
            LedgerEvent::Ownership(ownership) => self.handle_ownership(ownership),
            LedgerEvent::GrantedInstance(instance_id) => self.handle_granted_instance(instance_id),
            LedgerEvent::Challenge { challenger } => {
                self.context.outbox.push_immediate(Output::Ledger(LedgerRequest::KeepNode { challenger }));
            }
            // The driver replicates the records, and owns the API.
            LedgerEvent::Standby(_) | LedgerEvent::TokenGeneration(_) => {}
            // The ledger's client replaces it with the records.
            LedgerEvent::RecordsUnchanged => {}
            // An answer to a request of an earlier connection must not make the session ready.
            _ if !self.ledger.is_subscribed() => {}
            LedgerEvent::ChannelRules(rules) => self.publish_channel_rules(&rules),
            LedgerEvent::PeerGrants(grants) => grants.iter().for_each(|grant| self.handle_peer_grant(grant)),
            LedgerEvent::Channels(records) => {
                records.into_iter().for_each(|record| self.handle_channel_record(record));
                self.close_undone_channels();
                self.add_unpublished_policies_to_graph();
                self.state.recovery.complete_channel_list(self.context.clock.wall_time());
                self.wake_all_orphans();
            }
            LedgerEvent::LateSettles { first_index, settles } => self.handle_late_settles(first_index, settles),
            LedgerEvent::Heartbeat(heartbeat) => self.handle_heartbeat(heartbeat),
            LedgerEvent::Receipt { nonce, receipt } => self.handle_receipt(nonce, receipt),
            LedgerEvent::Registry(answer) => self.handle_registry_answer(answer),
            LedgerEvent::Payout(answer) => {
                self.book_payout(&answer);
                self.pay_refund_request(&answer);
                self.request_heartbeat();
            }
            LedgerEvent::Absences(changes) => self.handle_absence_changes(&changes),
            LedgerEvent::AbsentPeers(scids) => self.probe_absent_peers(scids),
            LedgerEvent::GraphUpdates { version, updates } => self.apply_graph_updates(version, updates),
        }
        self.run_ready_tasks();
    }

    /// Asks the ledger for the tick, the account and the graph changes now, unless a request is pending.
    pub fn request_heartbeat(&mut self) {
        self.ledger.request_heartbeat(&mut self.context);
    }

    /// Returns whether a claim waits for a ledger session.
    pub fn has_unsent_claims(&self) -> bool {
        !self.ledger.is_ready() && (self.registry.has_claims() || self.submissions.has_claims())
    }

    pub(crate) fn publish_channel_rules(&mut self, published_rules: &ChannelRules) {
        let rules = &self.context.config.channel_rules;
        if rules != published_rules {
            let operation = Operation::SetChannelRules(rules.clone());
            // The ledger replaces a queued transaction with this one.
            self.submissions.cancel(&Purpose::ChannelRules);
            self.submissions.submit(&mut self.context, Purpose::ChannelRules, operation);
        }
    }

    fn handle_heartbeat(&mut self, heartbeat: Heartbeat) {
        // An unrequested heartbeat has an unknown age, so it only shows that the clock needs correcting.
        let Some(requested_at) = heartbeat.requested_at else { return self.request_heartbeat() };
        if !self.get_disk_tokens().matches_token(heartbeat.disk_token) {
            self.exit_reason = Some(ExitReason::MissingDiskToken);
            return;
        }
        let Self { context, state, ledger, .. } = self;
        state.ownership.disk_tokens.handle_heartbeat(context, heartbeat.disk_token);
        let was_synced = ledger.is_ready() && ledger.has_recent_heartbeat(context.now());
        ledger.handle_heartbeat(context, heartbeat, NodeTime(requested_at.0));
        if state.tick_ms() != Some(context.ticks.tick_ms) {
            state.apply_settings(context, Some(context.ticks.tick_ms));
        }
        state.update_tick_origin(context);
        state.admission_control.forwarded_onions.prune_tags(heartbeat.tick);
        state.payments.wake_waiting_payments(context);
        state.received_settles.complete_list(state.accounting.totals().received_late_settle_count);
        // The grant has revealed any earlier disk, except one from before the ledger stored grants. That has paid fees.
        if heartbeat.account.fee_paid_msat.max(heartbeat.fee_debt) == Msat::ZERO {
            state.recovery.confirm_new_node();
        }
        if ledger.end_idle_watch(context) {
            self.router.clear_absences();
        }
        self.reconcile_books(&heartbeat);
        self.bound_predecessors();
        self.store_grant_time();
        self.correct_lost_period();
        self.state.payments.report_withheld_failures(&mut self.context, self.state.recovery.lost_period());
        self.review_lost_reservations();
        self.expire_withdrawals(heartbeat.tick);
        self.state.invoices.cancel_expired_invoices(&mut self.context);
        self.apply_notices(NodeTime(requested_at.0));
        self.ledger.graph.ledger_version = heartbeat.graph_version;
        if !was_synced {
            self.ledger.graph.announcement_version = Some(heartbeat.graph_version);
        }
        self.resume_graph_waiters();
        if !was_synced {
            // Sessions can start, and registrations may be due earlier than the stopped clock showed.
            self.wake_all_links();
        }
    }

    /// Replaces the alias, and announces it.
    pub fn set_alias(&mut self, alias: String) {
        if self.context.identity.alias != alias {
            self.context.identity.alias = alias;
            if self.ledger.is_ready() && self.ledger.graph.announcement_version.is_none() {
                self.announce_node();
            }
        }
    }

    pub(super) fn announce_node(&mut self) {
        let context = &mut self.context;
        let announcement = GraphNode {
            node_id: context.node_id,
            onion_key: context.keyring.onion_key(),
            alias: context.identity.alias.clone(),
            address: context.identity.address.clone(),
        };
        if self.router.graph.find_node(&context.node_id).as_ref() != Some(&announcement) {
            self.submissions.submit(context, Purpose::Announcement, Operation::AnnounceNode(announcement));
        }
    }

    fn handle_receipt(&mut self, nonce: u64, receipt: Receipt) {
        let Some((purpose, operation)) = self.submissions.handle_receipt(&mut self.context, nonce, &receipt) else {
            return;
        };
        // The transaction changed the account.
        self.request_heartbeat();
        match (purpose, operation, receipt) {
            (Purpose::Command { .. }, _, receipt) => {
                if let Receipt::Transferred { payee, amount } = receipt {
                    self.state.accounting.books.record_transfer(payee, amount);
                }
                self.report_receipt(nonce, receipt)
            }
            (Purpose::WithdrawalQuery { scid, amount, .. }, _, receipt) => {
                self.continue_withdrawal(nonce, scid, amount, receipt)
            }
            (Purpose::WithdrawalRejection { reason, .. }, _, receipt) => self.reject_withdrawal(nonce, reason, receipt),
            (Purpose::LateSettle(key), ..) => self.finish_late_settle(key),
            (
                Purpose::CarriedSettle(key),
                Operation::SettleLateInChannel { receipt, .. },
                Receipt::Registered(registrations),
            ) => {
                self.finish_late_settle(key);
                let carrier = HtlcRef::Outgoing(HtlcKey { id: receipt.body.htlc.id, ..key });
                self.apply_registration(carrier, &index_registrations(registrations));
            }
            (Purpose::Claims(htlcs), _, Receipt::Registered(registrations)) => {
                let registrations = index_registrations(registrations);
                htlcs.into_iter().for_each(|htlc| self.apply_registration(htlc, &registrations));
            }
            (Purpose::LostPayments { .. }, _, Receipt::Registered(registrations)) => {
                self.add_own_registrations(index_registrations(registrations))
            }
            // The alias can have changed while the transaction was pending.
            (_, Operation::AnnounceNode(node), _) => {
                self.router.graph.apply_update(GraphUpdate::UpsertNode(node));
                self.announce_node();
            }
            (_, Operation::UpdatePolicy { scid, policy }, _) => {
                self.state.links.get_mut(scid).record_published_policy(policy);
                self.context.waits.wake(Task::Link(scid));
            }
            _ => {}
        }
    }
}
