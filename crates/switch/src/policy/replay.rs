//! The tags of the onions that this node has forwarded, until their outgoing HTLCs expire.

use std::{collections::BTreeMap, mem::take};

use sablewire_proto::Tick;

/// This many tags are stored once, as a batch of their own, instead of in every snapshot.
const MIN_BATCH_TAG_COUNT: usize = 16_384;

/// An onion's outgoing expiry, after which a replay is refused anyway, and its replay tag. Only its sender knows the tag,
/// so nobody can aim for a collision, and 64 bits suffice.
pub(crate) type ReplayTag = (Tick, u64);

#[derive(Default)]
pub(crate) struct ReplayFilter {
    by_expiry: BTreeMap<Tick, foldhash::HashSet<u64>>,
    /// Those that no batch has.
    unbatched: Vec<ReplayTag>,
}

impl ReplayFilter {
    pub fn contains(&self, (expiry, tag): ReplayTag) -> bool {
        self.by_expiry.get(&expiry).is_some_and(|tags| tags.contains(&tag))
    }

    pub fn insert_tag(&mut self, (expiry, tag): ReplayTag, is_batched: bool) {
        if self.by_expiry.entry(expiry).or_default().insert(tag) && !is_batched {
            self.unbatched.push((expiry, tag));
        }
    }

    /// Drops the tags that expire before `tick`.
    pub fn prune_tags(&mut self, tick: Tick) {
        self.by_expiry = self.by_expiry.split_off(&tick);
        self.unbatched.retain(|(expiry, _)| *expiry >= tick);
    }

    pub fn unbatched(&self) -> &[ReplayTag] {
        &self.unbatched
    }

    pub fn take_batch(&mut self) -> Option<Vec<ReplayTag>> {
        (self.unbatched.len() >= MIN_BATCH_TAG_COUNT).then(|| take(&mut self.unbatched))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batched_tag_leaves_the_snapshot_and_stays_until_its_expiry() {
        let mut filter = ReplayFilter::default();
        for index in 0..MIN_BATCH_TAG_COUNT as u64 {
            assert!(filter.take_batch().is_none());
            filter.insert_tag((Tick(index % 2), index), false);
        }
        assert_eq!((filter.take_batch().unwrap().len(), filter.unbatched()), (MIN_BATCH_TAG_COUNT, &[][..]));
        filter.prune_tags(Tick(1));
        assert_eq!(
            [(0, 0), (1, 1), (1, 0)].map(|(expiry, tag)| filter.contains((Tick(expiry), tag))),
            [false, true, false]
        );
    }
}
