//! Owns every link, groups them by peer, and decides in which cycle their staged changes are signed.

use std::collections::{BTreeMap, BTreeSet};

use sablewire_proto::{NodeId, Scid, proof::Htlc};

use super::{
    info::LinkInfo,
    state::{Link, LinkEvent, StagedRemoval},
};
use crate::{
    forwarding::{HtlcKey, Offer},
    runtime::{Context, NodeTime, Sequence, Task, clear_buffer},
};

/// The staged removals of one channel at which they stop waiting for an add.
const MAX_DELAYED_REMOVAL_COUNT: usize = 256;
const KEEPALIVE_INTERVAL_MS: u64 = 10_000;

#[derive(Clone, Copy, Default)]
pub(crate) struct Connection {
    /// A `Reestablish` arrived before the ledger had shown its channel to be open, and must be requested again.
    pub has_dropped_reestablish: bool,
}

#[derive(Default)]
pub(crate) struct LinkTable {
    links: foldhash::HashMap<Scid, Box<Link>>,
    scids: BTreeSet<Scid>,
    scids_by_peer: foldhash::HashMap<NodeId, Vec<Scid>>,
    connections: foldhash::HashMap<NodeId, Connection>,
    /// Links that may have unsaved changes.
    touched: Vec<Scid>,
    /// Links with staged changes that cannot wait.
    urgent: BTreeSet<Scid>,
    /// Links with staged removals, and the reverse index.
    removal_deadlines: BTreeMap<Scid, NodeTime>,
    delayed: BTreeSet<(NodeTime, Scid)>,
    /// Those of `delayed` that are unlikely to have an add before their deadline.
    quiet: Vec<Scid>,
}

impl LinkTable {
    pub fn find(&self, scid: Scid) -> Option<&Link> {
        self.links.get(&scid).map(Box::as_ref)
    }

    pub fn get(&self, scid: Scid) -> &Link {
        &self.links[&scid]
    }

    pub fn get_mut(&mut self, scid: Scid) -> &mut Link {
        if self.touched.last() != Some(&scid) {
            self.touched.push(scid);
        }
        self.links.get_mut(&scid).expect("links are never removed")
    }

    /// Returns every link, closed ones too, in order of scid.
    pub fn iter(&self) -> impl Iterator<Item = &Link> + Clone {
        self.scids.iter().map(|scid| self.get(*scid))
    }

    pub fn list_scids(&self) -> Vec<Scid> {
        self.scids.iter().copied().collect()
    }

    pub fn list_peer_scids(&self, peer: &NodeId) -> &[Scid] {
        self.scids_by_peer.get(peer).map_or(&[], Vec::as_slice)
    }

    /// Creates a link, or replaces its `info`.
    pub fn set_info(&mut self, info: LinkInfo) {
        let scid = info.record.scid;
        if self.scids.insert(scid) {
            let link = Link::new(info.clone());
            self.scids_by_peer.entry(link.peer()).or_default().push(scid);
            self.links.insert(scid, Box::new(link));
        }
        self.get_mut(scid).set_info(info);
    }

    pub fn set_connected(&mut self, peer: NodeId, is_connected: bool) {
        self.connections.remove(&peer);
        self.connections.extend(is_connected.then_some((peer, Connection::default())));
    }

    pub fn find_connection_mut(&mut self, peer: &NodeId) -> Option<&mut Connection> {
        self.connections.get_mut(peer)
    }

    /// One timer serves all links, so that an idle node wakes rarely.
    pub fn ping_idle_peers(&mut self, context: &mut Context) {
        for scid in &self.scids {
            self.links.get_mut(scid).expect("links are never removed").ping_idle_peer(context);
        }
        context.schedule_after(Task::Keepalive, KEEPALIVE_INTERVAL_MS);
    }

    pub fn stage_add(&mut self, offer: Offer) -> Htlc {
        self.request_flush(offer.scid);
        self.get_mut(offer.scid).stage_add(offer)
    }

    /// Stages the release of a failed HTLC, unless it is released or must wait for the next session.
    pub fn stage_release(&mut self, key: HtlcKey) {
        let link = self.get_mut(key.scid);
        if link.is_active() && !link.channel().incoming.release.body.contains(key.id) {
            link.stage_release(key.id);
            self.request_flush(key.scid);
        }
    }

    /// Stages the removal of an outgoing HTLC, to be signed within `delay_ms`.
    pub fn stage_removal(&mut self, context: &Context, key: HtlcKey, removal: StagedRemoval, delay_ms: u64) {
        let (scid, deadline) = (key.scid, context.now().add_ms(delay_ms));
        let link = self.get_mut(scid);
        link.stage_removal(key.id, removal);
        let is_quiet = link.is_quiet(context);
        if link.staged_removal_count() >= MAX_DELAYED_REMOVAL_COUNT {
            self.request_flush(scid);
        }
        match self.removal_deadlines.get(&scid) {
            Some(&previous) if previous <= deadline => return,
            Some(&previous) => _ = self.delayed.remove(&(previous, scid)),
            None => self.quiet.extend(is_quiet.then_some(scid)),
        }
        self.removal_deadlines.insert(scid, deadline);
        self.delayed.insert((deadline, scid));
    }

    pub fn request_flush(&mut self, scid: Scid) {
        self.urgent.insert(scid);
    }

    /// A write that happens anyway also takes the removals that have waited most of their delay, or expect no add.
    pub fn flush_delayed_removals(&mut self, context: &Context, is_writing: bool) {
        let now = context.now();
        if is_writing
            || !self.urgent.is_empty()
            || self.first_removal_deadline().is_some_and(|deadline| deadline <= now)
        {
            let limit = (now.add_ms(context.config.settle_delay_ms / 2), Scid(u64::MAX));
            self.urgent.extend(self.delayed.range(..=limit).map(|(_, scid)| *scid));
            self.urgent.extend(self.quiet.drain(..));
        }
    }

    /// Returns the next link whose staged changes must be signed in this cycle.
    pub fn pop_urgent(&mut self) -> Option<Scid> {
        let scid = self.urgent.pop_first()?;
        if let Some(deadline) = self.removal_deadlines.remove(&scid) {
            self.delayed.remove(&(deadline, scid));
        }
        Some(scid)
    }

    pub fn first_removal_deadline(&self) -> Option<NodeTime> {
        self.delayed.first().map(|(deadline, _)| *deadline)
    }

    pub fn has_changes(&self) -> bool {
        self.touched.iter().any(|scid| self.get(*scid).has_changes())
    }

    /// Passes each link's changed `LinkInfo` and its unsaved events to `write`.
    pub fn drain_changes(
        &mut self,
        sequence: Sequence,
        mut write: impl FnMut(Scid, Option<&LinkInfo>, Vec<LinkEvent>),
    ) {
        for &scid in &self.touched {
            let (info, events) = self.links.get_mut(&scid).expect("links are never removed").take_changes(sequence);
            write(scid, info, events);
        }
        clear_buffer(&mut self.touched);
    }
}
