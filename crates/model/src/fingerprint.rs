//! Hashes a state in one call. A call for each field dominates the search in an unoptimized build.

use std::hash::{Hash, Hasher};

use crate::state::State;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SearchState(pub(crate) State);

struct ByteCollector {
    bytes: [u8; 256],
    length: usize,
}

impl Hash for SearchState {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let mut collector = ByteCollector { bytes: [0; 256], length: 0 };
        self.0.hash(&mut collector);
        hasher.write(&collector.bytes[..collector.length]);
    }
}

impl Hasher for ByteCollector {
    fn write(&mut self, bytes: &[u8]) {
        bytes.iter().for_each(|byte| self.write_u8(*byte));
    }

    fn write_u8(&mut self, byte: u8) {
        self.bytes[self.length] = byte;
        self.length += 1;
    }

    /// Receives enum discriminants, all of which fit in a byte.
    fn write_isize(&mut self, discriminant: isize) {
        self.write_u8(discriminant as u8);
    }

    fn finish(&self) -> u64 {
        unreachable!("the collected bytes go to another hasher")
    }
}
