//! When the node replaces the token of its disk: after a write, and at most once per heartbeat.

use std::mem::take;

use rand::Rng;
use sablewire_proto::ledger::{DiskToken, DiskTokenPair, LedgerRequest};

use crate::runtime::{Context, Output};

#[derive(Default)]
pub(crate) struct DiskTokenExchange {
    pair: DiskTokenPair,
    /// The incarnation of this process, from its grant on.
    incarnation: u64,
    is_changed: bool,
    /// A heartbeat has shown `pair.newest`.
    is_confirmed: bool,
    /// A record or a grant has followed the creation of `pair.newest`.
    is_outdated: bool,
    /// The ledger's token, from its report that the disk lacks it until the grant.
    pub missing_token: Option<DiskToken>,
}

impl DiskTokenExchange {
    pub fn get_pair(&self) -> DiskTokenPair {
        self.pair
    }

    pub fn restore_pair(&mut self, pair: DiskTokenPair) {
        self.pair = pair;
    }

    /// Adopts `missing_token`, and returns whether there was one. The same record must then mark the disk as stale.
    pub fn handle_grant(&mut self, incarnation: u64) -> bool {
        self.incarnation = incarnation;
        // Two clones evict each other's connection, so this separates them even if both are idle.
        self.is_outdated = true;
        let Some(token) = self.missing_token.take() else { return false };
        (self.pair, self.is_changed) = (DiskTokenPair { previous: token, newest: token }, true);
        true
    }

    /// Handles a heartbeat whose `stored_token` matches the pair.
    pub fn handle_heartbeat(&mut self, context: &mut Context, stored_token: DiskToken) {
        self.is_confirmed = stored_token == self.pair.newest;
        if !self.is_confirmed {
            self.send_pair(context);
        } else if self.is_outdated {
            self.replace_token(context);
        }
    }

    /// Adds a new token to the next record, or to one after the heartbeat that confirms the current token.
    pub fn replace_token(&mut self, context: &mut Context) {
        if take(&mut self.is_confirmed) {
            let previous = self.pair.newest;
            let newest = DiskToken::new(previous.counter.saturating_add(1), self.incarnation, context.rng.random());
            (self.pair, self.is_changed, self.is_outdated) = (DiskTokenPair { previous, newest }, true, false);
            self.send_pair(context);
        } else {
            // A record that has a new token needs no further one, so an idle node stops writing.
            self.is_outdated |= !self.is_changed;
        }
    }

    pub fn handle_disconnected(&mut self) {
        (self.is_confirmed, self.missing_token) = (false, None);
    }

    pub fn has_changes(&self) -> bool {
        self.is_changed
    }

    pub fn take_change(&mut self) -> Option<DiskTokenPair> {
        take(&mut self.is_changed).then_some(self.pair)
    }

    fn send_pair(&self, context: &mut Context) {
        context.outbox.push_durable(Output::Ledger(LedgerRequest::StoreDiskToken(self.pair)));
    }
}
