//! What the two vector backends share. The modulus is p = 2^255 - 19.

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};

use bytemuck::cast;
use curve25519_dalek::scalar::clamp_integer;

pub const LIMB_BITS: u32 = 51;
pub const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;
pub const A24: u32 = 121_665;
/// -121665 / 121666
pub const D: [u64; 4] = [0x75eb4dca135978a3, 0x00700a4d4141d8ab, 0x8cc740797779e898, 0x52036cee2b6ffe73];
/// 2^((p - 1) / 4)
pub const SQRT_MINUS_ONE: [u64; 4] = [0xc4ee1b274a0ea0b0, 0x2f431806ad2fe478, 0x2b4d00993dfbd7a7, 0x2b8324804fc1df0b];

/// A scalar and a u-coordinate.
pub type Pair = ([u8; 32], [u8; 32]);

/// Starts to load every cache line of `value`. A node that has just woken has none of them.
#[inline]
#[target_feature(enable = "sse")]
pub fn prefetch_value<T>(value: &T) {
    for offset in (0..size_of::<T>()).step_by(64).chain([size_of::<T>() - 1]) {
        _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(value).cast::<i8>().wrapping_add(offset));
    }
}

/// Bit `t` of the result says whether the ladder's step `t` exchanges its two points.
pub fn compute_swap_bits(scalar: &[u8; 32]) -> [u64; 4] {
    let words: [u64; 4] = cast(clamp_integer(*scalar));
    // Bit `t` of the scalar, xor bit `t + 1`. Bit 0 is clear, so no exchange follows the last step.
    std::array::from_fn(|index| words[index] ^ (words[index] >> 1 | words.get(index + 1).map_or(0, |next| next << 63)))
}

/// Returns the canonical little-endian encoding of a value below 2p, which has limbs of radix 2^51.
pub fn encode_limbs(mut limbs: [u64; 5]) -> [u8; 32] {
    // This is 1 if the value is at least p, and 0 otherwise.
    let quotient = limbs.iter().fold(19, |carry: u64, limb| limb.wrapping_add(carry) >> LIMB_BITS);
    let mut carry = quotient.wrapping_mul(19);
    for limb in &mut limbs {
        let sum = limb.wrapping_add(carry);
        (*limb, carry) = (sum & LIMB_MASK, sum >> LIMB_BITS);
    }
    let words: [u64; 4] =
        std::array::from_fn(|index| limbs[index] >> (13 * index) | limbs[index + 1] << (51 - 13 * index));
    cast(words)
}

/// Returns `x^(2^250 - 1)` and `x^11`. `step(a, n, b)` is `a^(2^n) · b`.
#[inline(always)]
fn compute_powers<T: Copy>(x: T, step: impl Fn(T, usize, T) -> T) -> (T, T) {
    let power_9 = step(x, 3, x);
    let power_11 = step(x, 1, power_9);
    // `ones_n` is `x^(2^n - 1)`.
    let ones_5 = step(power_11, 1, power_9);
    let ones_10 = step(ones_5, 5, ones_5);
    let ones_20 = step(ones_10, 10, ones_10);
    let ones_50 = step(step(ones_20, 20, ones_20), 10, ones_10);
    let ones_100 = step(ones_50, 50, ones_50);
    (step(step(ones_100, 100, ones_100), 50, ones_50), power_11)
}

/// Returns `x^((p - 5) / 8)`. `step` is that of [`compute_powers`].
#[inline(always)]
pub fn compute_root_power<T: Copy>(x: T, step: impl Fn(T, usize, T) -> T) -> T {
    step(compute_powers(x, &step).0, 2, x)
}

/// Returns `x^(p - 2)`, which is 0 for 0. `step` is that of [`compute_powers`].
#[inline(always)]
pub fn invert<T: Copy>(x: T, step: impl Fn(T, usize, T) -> T) -> T {
    let (ones_250, power_11) = compute_powers(x, &step);
    step(ones_250, 5, power_11)
}
