//! Replaces a connection that stays open and delivers nothing. TCP cannot see that if a proxy acknowledges the bytes.

use std::collections::{BTreeMap, BTreeSet};

use sablewire_proto::{NodeId, Scid, wire::PeerMessage};

use crate::{Switch, runtime::Output};

const MAX_BACKOFF_EXPONENT: u8 = 5;

/// A peer that has owed an answer at the end of a keepalive interval, and has answered no ping since.
#[derive(Default)]
pub(crate) struct ConnectionStall {
    /// The consecutive intervals that have ended so, since the peer's last message.
    interval_count: u8,
    /// Each replacement doubles the timeout, so that a slow link finally carries a long message.
    backoff_exponent: u8,
}

impl ConnectionStall {
    fn has_timed_out(&self) -> bool {
        self.interval_count > 1 << self.backoff_exponent
    }
}

impl Switch {
    /// Reports that the machine of `peer` has missed its heartbeats.
    pub fn handle_silent_peer(&mut self, peer: &NodeId) {
        for scid in self.state.links.list_peer_scids(peer).to_vec() {
            self.state.links.get_mut(scid).shorten_peer_timeout(&mut self.context);
        }
    }

    /// Call it at the end of each keepalive interval. It counts intervals, so a pause of this process replaces nothing.
    pub(crate) fn redial_stalled_peers(&mut self) {
        let now = self.context.now();
        let mut overdue_peers: BTreeSet<_> =
            self.state.links.iter().filter(|link| link.is_answer_overdue(now)).map(|link| link.peer()).collect();
        overdue_peers.extend(self.ping_frozen_links());
        for (peer, stall) in &mut self.connection_stalls {
            if !overdue_peers.contains(peer) {
                stall.interval_count = 0;
            }
        }
        for peer in overdue_peers {
            let stall = self.connection_stalls.entry(peer).or_default();
            stall.interval_count = stall.interval_count.saturating_add(1);
            if stall.has_timed_out() {
                self.context.outbox.push_immediate(Output::Redial(peer));
            }
        }
    }

    /// Pings each connected peer that has no session, and HTLCs in a frozen channel whose fulfills or notices need the
    /// connection. Returns these peers, which owe an answer until the next interval.
    fn ping_frozen_links(&mut self) -> Vec<NodeId> {
        let links = self.state.links.iter().filter(|link| {
            let counters = self.state.circuits.get_counters(link.scid());
            link.is_frozen()
                && counters.pending_count + counters.detached_incoming_count > 0
                && !self.has_active_session(&link.peer())
        });
        let mut scids: BTreeMap<_, _> = links.map(|link| (link.peer(), link.scid())).collect();
        scids.retain(|peer, _| self.state.links.find_connection_mut(peer).is_some());
        for (&peer, &scid) in &scids {
            self.context.outbox.push_immediate(Output::Message { peer, message: PeerMessage::Ping { scid } });
        }
        scids.into_keys().collect()
    }

    /// Answers a ping for the channel `scid` if that is frozen. The answer acknowledges no update.
    pub(super) fn answer_frozen_ping(&mut self, scid: Scid) {
        let link = self.state.links.get(scid);
        if link.is_frozen() {
            let message = PeerMessage::Ack { scid, sequence: 0 };
            self.context.outbox.push_immediate(Output::Message { peer: link.peer(), message });
        }
    }

    pub(super) fn record_new_connection(&mut self, peer: &NodeId) {
        if let Some(stall) = self.connection_stalls.get_mut(peer) {
            let backoff_exponent = (stall.backoff_exponent + u8::from(stall.has_timed_out())).min(MAX_BACKOFF_EXPONENT);
            *stall = ConnectionStall { interval_count: 0, backoff_exponent };
        }
    }

    pub(super) fn record_delivery(&mut self, peer: &NodeId, message: &PeerMessage) {
        if matches!(message, PeerMessage::Ack { .. }) {
            self.connection_stalls.remove(peer);
        } else if let Some(stall) = self.connection_stalls.get_mut(peer) {
            stall.interval_count = 0;
        }
    }
}
