//! A blocked Bloom filter, which answers almost every look-up of an absent key from memory.

/// Gives about 0.4% false positives. See journal/result-archive.md.
const BITS_PER_KEY: u64 = 12;
/// A key sets one bit in each of a block's eight 64-bit words.
const BLOCK_BYTES: usize = 64;

pub(crate) fn compute_fingerprint(key: &[u8]) -> u64 {
    u64::from_le_bytes(*blake3::hash(key).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

pub(crate) struct Filter(pub Vec<u8>);

impl Filter {
    pub fn new(key_count: u64) -> Self {
        Self(vec![0; ((key_count * BITS_PER_KEY / 8) as usize + 1).next_multiple_of(BLOCK_BYTES)])
    }

    pub fn insert(&mut self, fingerprint: u64) {
        self.locate_bits(fingerprint).for_each(|(offset, mask)| self.0[offset] |= mask);
    }

    /// A filter that is shorter than a block excludes nothing by its missing bytes.
    pub fn may_contain(&self, fingerprint: u64) -> bool {
        self.locate_bits(fingerprint).all(|(offset, mask)| self.0.get(offset).is_none_or(|byte| byte & mask != 0))
    }

    /// Returns the byte offset and the mask of each bit of `fingerprint`.
    fn locate_bits(&self, fingerprint: u64) -> impl Iterator<Item = (usize, u8)> + use<> {
        let block_index = ((fingerprint >> 32) * (self.0.len() / BLOCK_BYTES) as u64) >> 32;
        // The multiplication makes the bit positions independent of `block_index`.
        let positions = fingerprint.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16;
        (0..8).map(move |word_index| {
            let position = (positions >> (6 * word_index)) as usize % 64;
            (block_index as usize * BLOCK_BYTES + word_index * 8 + position / 8, 1 << (position % 8))
        })
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn empty_filter_excludes_no_key() {
        assert!(super::Filter(Vec::new()).may_contain(1));
    }
}
