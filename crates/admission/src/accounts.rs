//! Maps each channel to its peer's account, which has the id of that peer's first channel.

use foldhash::HashMap;

use crate::types::{Link, Pair, PeerId};

#[derive(Default)]
pub(crate) struct Accounts {
    ids_by_peer: HashMap<PeerId, u64>,
    /// Omits first channels, so that a lookup hashes nothing while every peer has had one channel.
    ids_by_channel: HashMap<u64, u64>,
}

impl Accounts {
    /// Returns the id of the account.
    pub fn add_channel(&mut self, link: Link) -> u64 {
        let account_id = *self.ids_by_peer.entry(link.peer).or_insert(link.channel_id);
        if account_id != link.channel_id {
            self.ids_by_channel.insert(link.channel_id, account_id);
        }
        account_id
    }

    pub fn get_account_id(&self, channel_id: u64) -> u64 {
        self.ids_by_channel.get(&channel_id).copied().unwrap_or(channel_id)
    }

    /// Returns `None` for the node's own payment.
    pub fn find_pair(&self, incoming_channel_id: Option<u64>, outgoing_channel_id: u64) -> Option<Pair> {
        Some((self.get_account_id(incoming_channel_id?), self.get_account_id(outgoing_channel_id)))
    }
}
