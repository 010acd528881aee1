//! Source routing in a fixed-size packet, and the encrypted failures that travel back along the route.

mod failure;
mod packet;

use borsh::{BorshDeserialize, BorshSerialize};
pub use failure::{Failure, FailureCode, FailurePacket};
pub use packet::{BuildResult, HopPayload, OnionPacket, OnionRequest, PeeledOnion};

use crate::prepayment::VoucherId;

/// The most hops in a route.
pub const MAX_HOP_COUNT: usize = 10;

/// The key that the sender of one attempt shares with one hop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct HopSecret([u8; 32]);

/// Separates the uses of a [`HopSecret`].
#[derive(Clone, Copy)]
enum Purpose {
    PacketCipher,
    PacketMac,
    FailureCipher,
    FailureMac,
    ReplayTag,
    VoucherId,
}

impl HopSecret {
    /// Identifies the onion layer, for replay detection.
    pub fn compute_replay_tag(&self) -> [u8; 16] {
        self.derive_bytes(Purpose::ReplayTag, &[])
    }

    /// Names the voucher for the prepayment of this onion layer.
    pub fn derive_voucher_id(&self) -> VoucherId {
        let [low, middle, high] = self.derive_bytes(Purpose::VoucherId, &[]);
        VoucherId(u32::from_le_bytes([low, middle, high, 0]).max(1))
    }

    /// Keyed BLAKE3 with `N` bytes of output, which serves as both MAC and key stream.
    fn derive_bytes<const N: usize>(&self, purpose: Purpose, input: &[u8]) -> [u8; N] {
        let mut output = [0; N];
        blake3::Hasher::new_keyed(&self.0).update(&[purpose as u8]).update(input).finalize_xof().fill(&mut output);
        output
    }
}

fn apply_key_stream(data: &mut [u8], key_stream: &[u8]) {
    for (byte, key_byte) in data.iter_mut().zip(key_stream) {
        *byte ^= key_byte;
    }
}

fn is_mac_equal(left: &[u8], right: &[u8]) -> bool {
    aws_lc_rs::constant_time::verify_slices_are_equal(left, right).is_ok()
}
