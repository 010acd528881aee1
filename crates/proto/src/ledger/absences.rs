//! The ledger's list of the nodes that do not answer it. Senders use it as a route cost; no payout depends on it.

use borsh::{BorshDeserialize, BorshSerialize};
use integer_encoding::VarInt;

use crate::{Scid, Side};

/// Names a node by one end of its channels. That is exact, and a set of them takes about a byte for each node.
pub type ChannelEnd = (Side, Scid);

/// For each side, the differences between the ascending scids, in LEB128.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChannelEndSet([Vec<u8>; 2]);

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AbsenceChange {
    /// `absent_nodes` replaces the list.
    pub is_complete: bool,
    pub absent_nodes: ChannelEndSet,
    pub returned_nodes: ChannelEndSet,
}

impl ChannelEndSet {
    pub fn new(mut ends: Vec<ChannelEnd>) -> Self {
        ends.sort_unstable_by_key(|(_, scid)| *scid);
        let (mut set, mut previous_scids) = (Self::default(), [0; 2]);
        for (side, Scid(scid)) in ends {
            let difference = scid - std::mem::replace(&mut previous_scids[side.index()], scid);
            set.0[side.index()].extend(difference.encode_var_vec());
        }
        set
    }

    pub fn count_bytes(&self) -> usize {
        self.0.iter().map(Vec::len).sum()
    }

    /// A side's list ends at a malformed difference.
    pub fn list_ends(&self) -> impl Iterator<Item = ChannelEnd> {
        Side::BOTH.into_iter().flat_map(|side| {
            let (mut bytes, mut scid) = (&self.0[side.index()][..], 0_u64);
            std::iter::from_fn(move || {
                let (difference, length) = u64::decode_var(bytes)?;
                (bytes, scid) = (&bytes[length..], scid.checked_add(difference)?);
                Some((side, Scid(scid)))
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn set_keeps_any_scids_and_takes_under_two_bytes_for_each_node_of_a_region() {
        let ends = vec![(Side::First, Scid(0)), (Side::First, Scid(u64::MAX)), (Side::Second, Scid(300))];
        let reversed_ends = ends.iter().rev().copied().collect();
        assert_eq!(ChannelEndSet::new(reversed_ends).list_ends().collect::<Vec<_>>(), ends);
        let region = (0..4000).map(|index| (Side::BOTH[index as usize % 2], Scid(index * 40)));
        assert!(ChannelEndSet::new(region.collect()).count_bytes() < 8000);
    }

    #[test]
    fn list_ends_at_a_truncated_or_overflowing_difference() {
        let set = ChannelEndSet([vec![5, 0x80], [u64::MAX.encode_var_vec(), vec![1]].concat()]);
        assert_eq!(set.list_ends().collect::<Vec<_>>(), [(Side::First, Scid(5)), (Side::Second, Scid(u64::MAX))]);
    }
}
