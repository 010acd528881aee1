//! What a watchtower needs to answer a close for this node.

use rand::Rng;
use sablewire_proto::ledger::{Operation, PeerEvidence, Transaction};

use crate::Switch;

impl Switch {
    /// Returns a transaction for each unclosed channel on which the peer has signed something.
    pub fn list_watchtower_responses(&mut self) -> Vec<Transaction> {
        let links = self.state.links.iter().filter(|link| {
            !link.is_closed()
                && link.channel().incoming.sequence().max(link.channel().outgoing.release.body.sequence) > 0
        });
        let transactions = links.map(|link| {
            let operation = Operation::WatchtowerResponse {
                scid: link.scid(),
                evidence: Box::new(PeerEvidence::new(link.channel())),
            };
            Transaction { author: self.context.node_id, nonce: self.context.rng.random(), operation }
        });
        transactions.collect()
    }
}
