//! Cumulative totals of forwards.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_api::{ChannelForwardTotals, ForwardError, ForwardEvent, ForwardTotals};
use sablewire_proto::{Scid, Timestamp};

/// The totals of every event before some position, including those that retention has deleted.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    /// Of the event just before the position.
    pub last_resolved_at: Timestamp,
    pub total: ForwardTotals,
    /// The events that no channel's `outgoing` includes.
    pub unknown_outgoing: ForwardTotals,
    /// In ascending order of scid.
    pub channels: Vec<ChannelForwardTotals>,
}

impl Summary {
    pub fn get_channel(&self, scid: Scid) -> ChannelForwardTotals {
        let position = self.channels.binary_search_by_key(&scid, |channel| channel.scid);
        position.map_or(ChannelForwardTotals { scid, ..Default::default() }, |index| self.channels[index])
    }

    /// Replaces each total with the result of `combine` for it and the corresponding one of `other`.
    pub fn combine_totals(&mut self, other: &Self, combine: fn(ForwardTotals, ForwardTotals) -> ForwardTotals) {
        self.total = combine(self.total, other.total);
        self.unknown_outgoing = combine(self.unknown_outgoing, other.unknown_outgoing);
        let scids: BTreeSet<_> = self.channels.iter().chain(&other.channels).map(|channel| channel.scid).collect();
        let combine_channel = |scid| {
            let (left, right) = (self.get_channel(scid), other.get_channel(scid));
            let (incoming, outgoing) = (combine(left.incoming, right.incoming), combine(left.outgoing, right.outgoing));
            ChannelForwardTotals { scid, incoming, outgoing }
        };
        self.channels = scids.into_iter().map(combine_channel).collect();
    }

    pub fn add_events(&mut self, events: &[ForwardEvent]) {
        let mut channels: BTreeMap<_, _> = self.channels.iter().map(|channel| (channel.scid, *channel)).collect();
        for event in events {
            self.last_resolved_at = event.resolved_at_ms;
            self.total.add_event(event);
            channels.entry(event.incoming_scid).or_default().incoming.add_event(event);
            match get_known_outgoing_scid(event) {
                Some(scid) => channels.entry(scid).or_default().outgoing.add_event(event),
                None => self.unknown_outgoing.add_event(event),
            }
        }
        self.channels = channels.into_iter().map(|(scid, totals)| ChannelForwardTotals { scid, ..totals }).collect();
    }
}

/// Returns the outgoing channel if the switch found it. Per-channel state is kept for no other, because a sender can
/// name any number of channels that do not exist.
pub(crate) fn get_known_outgoing_scid(event: &ForwardEvent) -> Option<Scid> {
    event.outgoing_scid.filter(|_| !matches!(event.refusal, Some(ForwardError::UnknownChannel)))
}
