//! Four Montgomery ladders at once. The variables have the names of RFC 7748.
//!
//! No branch and no memory address depends on a scalar.

use std::arch::x86_64::*;

use bytemuck::cast;
use zeroize::Zeroizing;

use super::field::{LANE_COUNT, Reduced};
use crate::field::{A24, Pair, compute_swap_bits};

#[target_feature(enable = "avx2")]
pub fn run_ladders(pairs: [&Pair; LANE_COUNT]) -> [[u8; 32]; LANE_COUNT] {
    let swap_bits = Zeroizing::new(pairs.map(|(scalar, _)| compute_swap_bits(scalar)));
    let x_1 = Reduced::decode(pairs.map(|(_, u)| u));
    let [zero, one] = [0_u64, 1].map(|word| Reduced::decode([&cast([word, 0, 0, 0]); LANE_COUNT]));
    // The state is the sums and differences, so that no product has to be copied.
    let [mut a, mut b, mut c, mut d] = [one.add(&zero), one.subtract(&zero), x_1.add(&one), x_1.subtract(&one)];
    let mut t = 255;
    loop {
        t -= 1;
        // If the compiler knew that it is a mask, it could emit a branch or a masked load.
        let swap: __m256i =
            std::hint::black_box(cast(swap_bits.map(|words| (words[t / 64] >> (t % 64) & 1).wrapping_neg())));
        // The sum of the two points does not depend on their order, so the exchange only selects which one is doubled.
        let da = d.multiply(&a);
        let cb = c.multiply(&b);
        let aa = a.select(swap, &c).square();
        let bb = b.select(swap, &d).square();
        let difference = da.subtract(&cb).square();
        let x_3 = da.add(&cb).square();
        let e = aa.subtract(&bb);
        let factor = e.multiply_word_and_add(A24, &aa);
        let z_3 = x_1.multiply(&difference);
        let x_2 = aa.multiply(&bb);
        let z_2 = e.multiply(&factor);
        if t == 0 {
            let u = z_2.invert().multiply(&x_2);
            return std::array::from_fn(|lane| u.encode_lane(lane));
        }
        (c, d) = (x_3.add(&z_3), x_3.subtract(&z_3));
        (a, b) = (x_2.add(&z_2), x_2.subtract(&z_2));
    }
}
