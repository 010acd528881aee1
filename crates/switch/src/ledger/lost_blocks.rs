//! Stores the evidence against a ledger that loses blocks, and follows one whose operator has accepted the loss.

use sablewire_proto::{
    Msat, Scid,
    ledger::{ChannelRecord, ChannelStatus, CheckpointStatement, CloseReason, LedgerEvent},
    proof::Signed,
};

use crate::{
    Switch,
    channel::LinkPhase,
    forwarding::{HtlcKey, HtlcRef, Source},
};

impl Switch {
    pub fn get_ledger_checkpoint(&self) -> Option<&Signed<CheckpointStatement>> {
        self.state.ledger_checkpoint.get_statement()
    }

    /// Stores `statement`, which covers `event`. Call it before [`Self::handle_ledger_event`].
    pub fn record_ledger_checkpoint(&mut self, statement: &Signed<CheckpointStatement>, event: &LedgerEvent) {
        if self.get_ledger_checkpoint().is_some_and(|previous| previous.body.reset_count != statement.body.reset_count)
        {
            self.state.received_settles.rewind_cursor();
        }
        // The API reports these, although they change nothing that is stored.
        let is_record_required = match event {
            LedgerEvent::Receipt { .. } => true,
            LedgerEvent::Heartbeat(heartbeat) => heartbeat.account != self.ledger.account(),
            _ => false,
        };
        self.state.ledger_checkpoint.set_statement(statement, is_record_required);
    }

    pub(crate) fn has_ledger_lost_blocks(&self) -> bool {
        self.get_ledger_checkpoint().is_some_and(|statement| statement.body.reset_count > 0)
    }

    /// Closes each stored channel whose open an accepted loss has undone. Call it after the ledger's list of channels.
    pub(super) fn close_undone_channels(&mut self) {
        if self.has_ledger_lost_blocks() {
            let links = self.state.links.iter().filter(|link| {
                let has_htlcs = || self.state.circuits.list_htlcs(link.scid()).next().is_some();
                !link.is_listed() && (link.info().phase != LinkPhase::PaidOut || has_htlcs())
            });
            let scids: Vec<_> = links.map(|link| link.scid()).collect();
            scids.into_iter().for_each(|scid| self.close_undone_channel(scid));
        }
    }

    /// The capacity is in the opener's account again, and neither a payout nor a late settle can pay an HTLC of `scid`.
    fn close_undone_channel(&mut self, scid: Scid) {
        let (link, reason) = (self.state.links.get_mut(scid), CloseReason::OperatorRequest);
        let status = ChannelStatus::Closed {
            initiator: link.info().side,
            reason,
            tick: self.context.tick(),
            payouts: [Msat::ZERO; 2],
            has_submitted: [false; 2],
        };
        link.set_record(ChannelRecord { status, ..link.info().record.clone() });
        self.freeze_link(scid, reason);
        for htlc in Vec::from_iter(self.state.circuits.list_htlcs(scid)) {
            match htlc {
                HtlcRef::Incoming(key) => self.delete_incoming(key),
                HtlcRef::Outgoing(key) if self.may_be_pending_downstream(key) => self.forget_outgoing(key),
                HtlcRef::Outgoing(key) => {
                    self.fail_outgoing(key, None);
                    self.delete_outgoing(key);
                }
            }
        }
        self.finish_removed_settles(scid, false);
        self.state.links.get_mut(scid).set_phase(LinkPhase::PaidOut);
        self.verify_if_caught_up(scid);
    }

    /// Returns whether the outgoing HTLC `key` is undecided and its payee may be a forwarder, which can still pay the receiver.
    fn may_be_pending_downstream(&self, key: HtlcKey) -> bool {
        let outgoing = self.state.circuits.get_outgoing(key).filter(|outgoing| outgoing.is_undecided());
        outgoing.is_some_and(|outgoing| match outgoing.source {
            Source::Payment { index } => {
                let attempt = self.state.payments.get_active(index).and_then(|active| active.find_attempt(key));
                attempt.is_some_and(|attempt| attempt.hops.len() > 1)
            }
            Source::Forward(_) => true,
            Source::Unknown | Source::None => false,
        })
    }
}
