//! The channel rules of nodes that cannot pay a fee. Those without an account are kept as long as their grant.
//!
//! Dropped rules leave a *tombstone*: an entry of `channel_rules` that allows no peer. It applies to every identity with the
//! same prefix that has neither a grant nor an account, until that identity sets its rules.

use sablewire_proto::{NodeId, ledger::ChannelRules};

use crate::LedgerState;

/// Each limit lets identities without an account, which cost nothing to create, store 8 MiB of node ids.
const MAX_SHORT_ALLOWLIST_LENGTH: usize = 16;
const MAX_LONG_ALLOWLIST_COUNT: usize = 256;
/// Bounds the number of tombstones at 65,536.
const TOMBSTONE_PREFIX_BYTES: usize = 2;

/// Returns an id whose secret key nobody has.
fn derive_tombstone_key(node_id: &NodeId) -> NodeId {
    NodeId(blake3::derive_key("sablewire 1 channel rules tombstone", &node_id.0[..TOMBSTONE_PREFIX_BYTES]))
}

impl LedgerState {
    /// Drops the rules of `node_id` unless it has an account. Returns whether they leave a tombstone.
    pub(crate) fn drop_free_rules(&mut self, node_id: &NodeId) -> bool {
        let has_tombstone = !self.accounts.contains_key(node_id)
            && self.channel_rules.remove(node_id).is_some_and(|rules| rules != ChannelRules::default());
        if has_tombstone {
            let rules = ChannelRules { allowed_peers: Some(Vec::new()), ..ChannelRules::default() };
            self.channel_rules.insert(derive_tombstone_key(node_id), rules);
        }
        has_tombstone
    }

    pub(crate) fn find_tombstone(&self, node_id: &NodeId) -> Option<&ChannelRules> {
        if self.accounts.contains_key(node_id) || self.get_grant(node_id).is_some() {
            return None;
        }
        self.channel_rules.get(&derive_tombstone_key(node_id))
    }

    /// Stores a tombstone that applies to `node_id` as its rules. Call it before `node_id` gets a grant or an account.
    pub(crate) fn copy_tombstone(&mut self, node_id: NodeId) {
        if let Some(rules) = self.find_tombstone(&node_id).cloned() {
            self.channel_rules.entry(node_id).or_insert(rules);
        }
    }

    /// Returns whether `author` cannot pay the base fee, and has a record with which its rules can be stored.
    pub(crate) fn has_free_rules(&self, author: &NodeId) -> bool {
        self.check_credit(author, self.parameters.transaction_fee_msat).is_err()
            && (self.accounts.contains_key(author) || self.get_grant(author).is_some())
    }

    /// Fails if `author` has no account, and no room remains for its allowlist of `peer_count` entries.
    pub(crate) fn check_free_allowlist(&self, author: &NodeId, peer_count: usize) -> Result<(), String> {
        let is_counted =
            |node_id, peer_count| peer_count > MAX_SHORT_ALLOWLIST_LENGTH && !self.accounts.contains_key(node_id);
        let others = self.channel_rules.iter().filter(|&(node_id, rules)| {
            is_counted(node_id, rules.allowed_peers.as_ref().map_or(0, Vec::len)) && node_id != author
        });
        if is_counted(author, peer_count) && others.count() >= MAX_LONG_ALLOWLIST_COUNT {
            return Err(format!(
                "allowed_peers has {peer_count} entries, and {MAX_LONG_ALLOWLIST_COUNT} nodes that have never had a \
                 balance already store more than {MAX_SHORT_ALLOWLIST_LENGTH}"
            ));
        }
        Ok(())
    }
}
