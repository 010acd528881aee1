//! Runs the tasks that the wait queue has woken.

use sablewire_proto::Scid;

use crate::{Switch, forwarding::HtlcRef, runtime::Task};

impl Switch {
    /// Reexamines a link and its HTLCs after its session, its phase or its sync state has changed.
    pub(crate) fn wake_link(&mut self, scid: Scid) {
        self.context.waits.wake(Task::Link(scid));
        self.context.waits.wake(Task::QueryDetached(scid));
        self.state.circuits.list_htlcs(scid).for_each(|htlc| self.context.waits.wake(Task::Htlc(htlc)));
        self.wake_own_settles(scid);
    }

    pub(crate) fn wake_all_links(&mut self) {
        self.state.links.list_scids().into_iter().for_each(|scid| self.wake_link(scid));
    }

    pub(crate) fn run_ready_tasks(&mut self) {
        while let Some(task) = self.context.waits.pop_ready() {
            let Self { context, state, .. } = self;
            match task {
                Task::Htlc(HtlcRef::Incoming(key)) => self.advance_incoming(key, None),
                Task::Htlc(HtlcRef::Outgoing(key)) => self.advance_outgoing(key),
                Task::OwnSettle(key) => self.advance_own_settle(key),
                Task::Link(scid) => self.advance_link(scid),
                Task::Ping(scid) => state.links.get_mut(scid).ping_peer(context),
                Task::Keepalive => {
                    state.links.ping_idle_peers(context);
                    self.review_peers();
                    self.redial_stalled_peers()
                }
                Task::ReviewPeers => self.review_peers(),
                Task::Invoice { index } => self.end_hold(index),
                Task::IncompleteSet { set_id } => self.fail_incomplete_set(set_id),
                Task::Payment { index } => self.advance_payment(index),
                Task::SendWindow => state.payments.wake_window_waiters(context),
                Task::DelayedPayments => state.payments.wake_delayed_payments(context),
                Task::Heartbeat => self.ledger.request_heartbeat(context),
                Task::QueryDetached(scid) => self.query_detached_htlcs(scid),
                Task::Submission { nonce } => self.submissions.send_transaction(context, nonce),
                Task::EndTakeoverGrace => self.end_takeover_grace(),
                Task::ReviewLiquidity => self.review_liquidity(),
                Task::FinishRecovery => self.finish_recovery(),
            }
        }
    }
}
