//! Refuses forwards while the node's own input queue, or that of the next peer, is long. See journal/overload-control.md.

use sablewire_admission::Grant;

use crate::{channel::Link, runtime::NodeTime};

/// The mean queueing delay of a link from which its credit applies to unendorsed, and to endorsed forwards. Senders that
/// follow their window keep the delay of a whole route below the second.
const MIN_CREDIT_DELAYS_MS: [u64; 2] = [500, 800];

/// Returns whether the peer of `link` has as many unacknowledged adds as it takes in a second. Unendorsed forwards get half
/// of that credit. An endorsed one passes while its sender has less than its reputation's share of the link's
/// `pending_count` HTLCs, so that a flood takes no other sender's share.
pub(super) fn lacks_credit(now: NodeTime, link: &Link, pending_count: u32, grant: &Grant) -> bool {
    link.get_mean_delay_ms() >= MIN_CREDIT_DELAYS_MS[usize::from(grant.is_endorsed)]
        && link.get_backlog_usage(now).is_some_and(|(add_count, credit)| match grant.is_endorsed {
            true => add_count >= credit && grant.get_slot_rank() > pending_count,
            false => add_count >= credit / 2,
        })
}

/// The shares of the forwards that the driver wants refused, from 0 to 1. Resolutions and deadlines are always handled.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Load {
    pub unendorsed_share: f32,
    pub endorsed_share: f32,
}

#[derive(Default)]
pub(super) struct LoadShedder {
    pub load: Load,
    /// The refusals that are due, of unendorsed and of endorsed forwards. They are spaced evenly.
    due_counts: [f32; 2],
}

impl LoadShedder {
    /// Counts a forward, and returns whether to refuse it.
    pub fn shed_forward(&mut self, is_endorsed: bool) -> bool {
        let due_count = &mut self.due_counts[usize::from(is_endorsed)];
        *due_count += if is_endorsed { self.load.endorsed_share } else { self.load.unendorsed_share };
        let is_refused = *due_count >= 1.0;
        *due_count -= f32::from(is_refused);
        is_refused
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shed_forward_refuses_the_given_shares() {
        for (unendorsed_share, endorsed_share, expected) in
            [(0.0, 0.0, [0, 0]), (0.5, 0.0, [50, 0]), (1.0, 0.25, [100, 25]), (1.0, 1.0, [100, 100])]
        {
            let mut shedder = LoadShedder { load: Load { unendorsed_share, endorsed_share }, ..Default::default() };
            let counts =
                [false, true].map(|is_endorsed| (0..100).filter(|_| shedder.shed_forward(is_endorsed)).count());
            assert_eq!(counts, expected, "shares {unendorsed_share} and {endorsed_share}");
        }
    }
}
