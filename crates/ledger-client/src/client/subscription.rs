//! Keeps the subscribed records, so that a new session downloads them only if they have changed.
//!
//! After a failover all nodes subscribe at once, and their records would delay every heartbeat on the relays' connections.
//! The ledger compares the digest with what it would send, so an outdated copy only costs a download. See journal/region-outage.md.

use std::{
    collections::{BTreeMap, VecDeque},
    mem::take,
};

use sablewire_proto::{
    NodeId, Scid,
    ledger::{ChannelRecord, LedgerEvent, NodeGrant, SubscribedRecords},
    proof::Signed,
};

#[derive(Default)]
pub(super) struct SubscriptionCache {
    grants: BTreeMap<NodeId, Signed<NodeGrant>>,
    channels: BTreeMap<Scid, ChannelRecord>,
    /// The records of an earlier session, until a subscription is answered.
    offered_records: Option<SubscribedRecords>,
}

impl SubscriptionCache {
    /// Returns the digest for the first subscription of a session, unless no records are known.
    pub fn offer_records(&mut self) -> Option<[u8; 32]> {
        let (grants, channels) = (take(&mut self.grants), take(&mut self.channels));
        if !channels.is_empty() {
            let (grants, channels) = (grants.into_values().collect(), channels.into_values().collect());
            self.offered_records = Some(SubscribedRecords { grants, channels });
        }
        self.offered_records.as_ref().map(SubscribedRecords::compute_digest)
    }

    /// Returns the events that [`LedgerEvent::RecordsUnchanged`] stands for.
    pub fn take_offered_events(&mut self) -> Option<VecDeque<LedgerEvent>> {
        self.offered_records.take().map(|records| records.into_events().collect())
    }

    pub fn observe_event(&mut self, event: &LedgerEvent) {
        match event {
            LedgerEvent::PeerGrants(grants) => {
                self.grants.extend(grants.iter().map(|grant| (grant.body.node_id, grant.clone())));
            }
            LedgerEvent::Channels(records) => {
                self.offered_records = None;
                self.channels.extend(records.iter().map(|record| (record.scid, record.clone())));
            }
            _ => {}
        }
    }
}
