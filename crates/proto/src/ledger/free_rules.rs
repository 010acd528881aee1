//! The channel rules of nodes that cannot pay a fee. Those without an account are kept as long as their grant.

use super::LedgerState;
use crate::NodeId;

/// Each limit lets identities without an account, which cost nothing to create, store 8 MiB of node ids.
const MAX_SHORT_ALLOWLIST_LENGTH: usize = 16;
const MAX_LONG_ALLOWLIST_COUNT: usize = 256;

impl LedgerState {
    /// Returns whether `author` cannot pay the base fee, and has a record with which its rules can be stored.
    pub(super) fn has_free_rules(&self, author: &NodeId) -> bool {
        self.check_credit(author, self.parameters.transaction_fee_msat).is_err()
            && (self.accounts.contains_key(author) || self.get_grant(author).is_some())
    }

    /// Fails if `author` has no account, and no room remains for its allowlist of `peer_count` entries.
    pub(super) fn check_free_allowlist(&self, author: &NodeId, peer_count: usize) -> Result<(), String> {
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
