//! Reports a channel that refuses forwards because its balance has moved to the peer.

use foldhash::HashMap;
use sablewire_api::{AlertCounts, AlertKind, ForwardError, ForwardEvent};
use sablewire_proto::{Msat, Scid, Timestamp};
use sablewire_switch::Switch;

use super::{AttackDetector, Incident};
use crate::limits::MAX_INCIDENT_COUNT;

/// A channel with this share of its capacity is not depleted, however large the refused forward was.
const MIN_CAPACITY_DIVISOR: u64 = 4;

/// The forwards that a channel has refused for its balance.
pub(super) struct Depletion {
    min_required: Msat,
    /// Those that no incident has counted, by incoming channel.
    counts: HashMap<Scid, AlertCounts>,
}

impl AttackDetector {
    /// Counts `event` of the outgoing channel `scid`, if it is a refusal for the balance.
    pub(super) fn record_depletion(&mut self, scid: Scid, event: &ForwardEvent) {
        let Some(ForwardError::InsufficientBalance { required_msat, .. }) = event.refusal else { return };
        let refusal = AlertCounts { refused_count: 1, ..AlertCounts::default() };
        let index = self.find_active_incident(scid, AlertKind::Depleted, event.resolved_at_ms);
        let depletion = self
            .depletions
            .entry(scid)
            .or_insert(Depletion { min_required: required_msat, counts: HashMap::default() });
        depletion.min_required = depletion.min_required.min(required_msat);
        // An active incident counts the forward and its fee itself.
        let (counts, update) = match index {
            Some(index) => (&mut self.incidents[index].counts_by_incoming_scid, refusal),
            None => (
                &mut depletion.counts,
                AlertCounts { forward_count: 1, upfront_fee_msat: event.upfront_fee_msat, ..refusal },
            ),
        };
        counts.entry(event.incoming_scid).or_default().add_counts(update);
    }

    /// Keeps an alert active while its channel could not forward what it has refused. Payers soon stop trying.
    pub(super) fn check_depletions(&mut self, switch: &Switch, now: Timestamp) -> Vec<Incident> {
        let mut updates = Vec::new();
        self.depletions.retain(|&scid, depletion| {
            let capacity = switch.find_channel_state(scid).map_or(Msat::ZERO, |channel| channel.capacity());
            let limit = depletion.min_required.min(Msat(capacity.0 / MIN_CAPACITY_DIVISOR));
            let is_depleted = switch.find_unsettled_balance(scid).is_some_and(|balance| balance < limit);
            if is_depleted {
                updates.push(Incident::new(scid, AlertKind::Depleted, now, std::mem::take(&mut depletion.counts)));
            }
            is_depleted
        });
        let mut incidents = Vec::new();
        for update in updates {
            // The other half of the list stays free for attacks.
            let active =
                self.incidents.iter().filter(|other| other.kind == AlertKind::Depleted && other.is_active(now));
            if active.count() < MAX_INCIDENT_COUNT / 2
                || self.find_active_incident(update.scid, AlertKind::Depleted, now).is_some()
            {
                incidents.extend(self.merge_incident(update));
            }
        }
        incidents
    }
}
