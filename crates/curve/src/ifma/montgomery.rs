//! The Montgomery ladder of RFC 7748, whose names the variables have.

use std::arch::x86_64::*;

use bytemuck::cast;
use zeroize::Zeroizing;

use super::field::{LANE_COUNT, Reduced, SecretMask, Unreduced, broadcast_word};
use crate::field::{self, Pair, compute_swap_bits};

const A24: u64 = field::A24 as u64;
const ODD_LANES: u8 = 0b1010_1010;

#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn multiply_points(pairs: &[Pair]) -> Vec<[u8; 32]> {
    let mut products = Vec::with_capacity(pairs.len());
    for chunk in pairs.chunks(LANE_COUNT) {
        let (x, z) = match chunk {
            [pair] => run_single_ladder(pair),
            _ => run_parallel_ladders(std::array::from_fn(|lane| &chunk[lane % chunk.len()])),
        };
        let inverse = if chunk.len() == 1 { z.invert_first_lane() } else { z.invert() };
        let u = inverse.square_and_multiply(0, x);
        products.extend((0..chunk.len()).map(|lane| u.encode_lane(lane)));
    }
    products
}

/// For each lane's scalar, whether each step exchanges the two points.
struct SwapBits(Zeroizing<[[u64; LANE_COUNT]; 4]>);

impl SwapBits {
    fn new(pairs: [&Pair; LANE_COUNT]) -> Self {
        Self(Zeroizing::new(std::array::from_fn(|index| pairs.map(|(scalar, _)| compute_swap_bits(scalar)[index]))))
    }

    /// Returns the bit of the step `t` as each lane's sign.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn get_signs(&self, t: usize) -> __m512i {
        _mm512_sllv_epi64(cast(self.0[t / 64]), broadcast_word(63 - t as u64 % 64))
    }
}

/// Runs one ladder in each lane, and returns `x_2` and `z_2`.
#[inline(never)]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn run_parallel_ladders(pairs: [&Pair; LANE_COUNT]) -> (Reduced, Reduced) {
    let (swap_bits, x_1) = (SwapBits::new(pairs), Reduced::decode(pairs.map(|(_, u)| u)));
    let [zero, one] = [Reduced::from_word(0).widen(), Reduced::from_word(1).widen()];
    let [mut x_2, mut z_2, mut x_3, mut z_3] = [one, zero, x_1.widen(), one];
    for t in (0..255).rev() {
        let (a, b) = (x_2.add(z_2).reduce(), x_2.subtract(z_2).reduce());
        let (c, d) = (x_3.add(z_3).reduce(), x_3.subtract(z_3).reduce());
        // The sum of the two points does not depend on their order, so the exchange only selects which one is doubled.
        let (da, cb) = (d.multiply(a), c.multiply(b));
        let swap = SecretMask::from_signs(swap_bits.get_signs(t));
        let (aa, bb) = (a.select(swap, c).square(), b.select(swap, d).square());
        let difference = da.subtract(cb).reduce().square().reduce();
        x_3 = da.add(cb).reduce().square();
        let (e, aa, bb) = (aa.subtract(bb).reduce(), aa.reduce(), bb.reduce());
        x_2 = aa.multiply(bb);
        z_2 = e.multiply(e.multiply_words_and_add(broadcast_word(A24), aa).reduce());
        z_3 = x_1.multiply(difference);
    }
    (x_2.reduce(), z_2.reduce())
}

/// Replaces each pair of lanes with its sum and its difference.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn compute_sums_and_differences(values: Unreduced) -> Unreduced {
    let neighbors = values.swap_neighbors();
    neighbors.add(values).blend(ODD_LANES, neighbors.subtract(values))
}

fn build_vector(words: [u64; LANE_COUNT]) -> __m512i {
    cast(words)
}

/// Spreads the multiplications of each step over the lanes, and returns `x_2` and `z_2` in lane 0.
///
/// The state also has `x_1 · x_3` and `x_1 · z_3`, so that a step has two dependent multiplications instead of three.
#[inline(never)]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn run_single_ladder(pair: &Pair) -> (Reduced, Reduced) {
    let (swap_bits, x_1) = (SwapBits::new([pair; LANE_COUNT]), Reduced::decode([&pair.1; LANE_COUNT]));
    // Lanes 0 to 5: x_2, z_2, x_3, z_3, x_1·x_3, x_1·z_3
    let mut state = Reduced::from_word(0)
        .blend(0b00_1001, Reduced::from_word(1))
        .blend(0b10_0100, x_1)
        .blend(0b01_0000, x_1.square_and_multiply(0, x_1))
        .widen();
    for t in (0..255).rev() {
        // A, B, C, D, x_1·C, x_1·D
        let terms = compute_sums_and_differences(state).reduce();
        // An exchange doubles C and D instead of A and B.
        let swap =
            _mm512_and_si512(_mm512_srai_epi64::<63>(swap_bits.get_signs(t)), build_vector([2, 2, 0, 0, 0, 0, 2, 2]));
        let left = terms.permute(_mm512_or_si512(swap, build_vector([0, 1, 3, 2, 5, 4, 0, 1])));
        let right = terms.permute(_mm512_or_si512(swap, build_vector([0, 1, 0, 1, 0, 1, 0, 1])));
        // AA, BB, DA, CB, x_1·DA, x_1·CB, AA, BB
        let products = left.multiply(right);
        // Lanes 1 to 7: E, DA + CB, DA - CB, x_1·(DA + CB), x_1·(DA - CB), AA, BB
        let terms = compute_sums_and_differences(products).blend(0b1100_0000, products).reduce();
        let left = terms.permute(build_vector([6, 1, 2, 3, 2, 5, 0, 0]));
        let right = terms.permute(build_vector([7, 6, 2, 5, 4, 5, 0, 0]));
        // Lane 1 becomes AA + a24·E.
        state = left.multiply(terms.multiply_words_and_add(build_vector([0, A24, 0, 0, 0, 0, 0, 0]), right).reduce());
    }
    let state = state.reduce();
    (state, state.swap_neighbors())
}
