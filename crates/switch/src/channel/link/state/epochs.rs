//! Dates the signatures on a channel that was rebuilt after a data loss.
//!
//! The peer may have withheld signatures from that rebuild. Each rebuild therefore starts an *epoch*, and each later signature
//! has a MAC with that epoch, which the peer stores and returns. Only such a signature can show another loss.

use borsh::BorshSerialize;
use sablewire_proto::{
    proof::{ProofHeader, Release},
    wire::{EpochTag, EpochTagMessage, EpochTags, PeerMessage},
};

use super::{Link, LinkEvent};
use crate::runtime::{Context, Output};

#[derive(Default)]
pub(super) struct EpochState {
    /// It is 0 until this node's first rebuild.
    pub epoch: u64,
    /// For the peer's newest stored signatures.
    pub peer_tags: EpochTags,
    /// For the peer's next message.
    received: EpochTagMessage,
}

#[derive(Clone, Copy, BorshSerialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum Statement<'a> {
    Proof(&'a ProofHeader) = 0,
    Release(&'a Release) = 1,
}

impl Link {
    /// Starts an epoch that exceeds those of every process before `incarnation`, whichever disk it had.
    pub fn start_epoch(&mut self, incarnation: u64) {
        self.log_event(LinkEvent::EpochStarted((self.epochs.epoch + 1).max(incarnation << 32)));
    }

    pub fn receive_epoch_tags(&mut self, tags: EpochTagMessage) {
        self.epochs.received = tags;
    }

    /// Returns whether this node's `statement`, from the peer's `Reestablish`, precedes the last rebuild.
    pub fn precedes_epoch(&self, context: &Context, statement: Statement) -> bool {
        let (epoch, returned) = (self.epochs.epoch, self.epochs.received.returned);
        let tag = if let Statement::Proof(_) = statement { returned.proof } else { returned.release };
        epoch > 0
            && tag
                .is_none_or(|tag| tag.epoch < epoch || tag != context.tag_keys.compute_epoch_tag(tag.epoch, &statement))
    }

    /// Sends the tags for the next message, which has this node's `proof` or `release`. A `Reestablish` has both.
    pub(super) fn send_epoch_tags(
        &self,
        context: &mut Context,
        proof: Option<&ProofHeader>,
        release: Option<&Release>,
    ) {
        let issued = EpochTags {
            proof: proof.and_then(|proof| self.issue_epoch_tag(context, Statement::Proof(proof))),
            release: release.and_then(|release| self.issue_epoch_tag(context, Statement::Release(release))),
        };
        let is_reestablish = proof.is_some() && release.is_some();
        let tags = EpochTagMessage {
            issued,
            returned: if is_reestablish { self.epochs.peer_tags } else { EpochTags::default() },
        };
        if tags != EpochTagMessage::default() && (is_reestablish || self.is_active()) {
            let message = PeerMessage::EpochTags { scid: self.scid(), tags: Box::new(tags) };
            context.outbox.push_durable(Output::Message { peer: self.peer(), message });
        }
    }

    fn issue_epoch_tag(&self, context: &Context, statement: Statement) -> Option<EpochTag> {
        (self.epochs.epoch > 0).then(|| context.tag_keys.compute_epoch_tag(self.epochs.epoch, &statement))
    }

    /// Stores the received tags of the peer's signatures that this node stores.
    pub(super) fn store_epoch_tags(&mut self, has_proof: bool, has_release: bool) {
        let (stored, issued) = (self.epochs.peer_tags, self.epochs.received.issued);
        let tags = EpochTags {
            proof: if has_proof { issued.proof } else { stored.proof },
            release: if has_release { issued.release } else { stored.release },
        };
        if tags != stored {
            self.log_event(LinkEvent::EpochTagsReceived(tags));
        }
    }
}
