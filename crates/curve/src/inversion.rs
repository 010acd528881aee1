//! The inverse of one integer modulo p = 2^255 - 19 in constant time, by Bernstein and Yang's division steps ("safegcd").
//!
//! With delta starting at 1/2, 590 steps suffice for 256 bits. It takes under 60% of the time of Fermat's theorem in a vector.

use std::arch::asm;

const LIMB_BITS: u32 = 60;
const LIMB_MASK: i64 = (1 << LIMB_BITS) - 1;
/// Each has `LIMB_BITS` steps.
const ROUND_COUNT: usize = 10;
/// The last limb has the sign.
type Integer = [i64; 5];
const MODULUS: Integer = [-19, 0, 0, 0, 1 << 15];
/// Modulo 2^64.
const INVERSE_OF_19: i64 = 0x86bc_a1af_286b_ca1b_u64 as i64;

/// Keeps the compiler from turning `mask` into a branch, without the store that `black_box` needs.
#[inline(always)]
#[allow(unsafe_code)]
fn hide_mask(mut mask: i64) -> i64 {
    // SAFETY: it has no instruction.
    unsafe { asm!("/* {0} */", inout(reg) mask, options(pure, nomem, nostack, preserves_flags)) };
    mask
}

#[inline(always)]
fn negate_if(mask: i64, value: i64) -> i64 {
    (value ^ mask).wrapping_sub(mask)
}

/// The low words of `f` and `g`, which decide the next steps. `zeta` is `-(delta + 1/2)`.
struct Steps {
    zeta: i64,
    f: i64,
    g: i64,
}

impl Steps {
    /// Takes 30 steps. Returns the matrix that maps the previous `f` and `g` to 2^30 times the new ones.
    fn advance(&mut self) -> [[i64; 2]; 2] {
        let Self { mut zeta, mut f, mut g } = *self;
        // Each word has the two entries of a row.
        let (mut f_row, mut g_row) = (1_i64, 1_i64 << 32);
        for _ in 0..LIMB_BITS / 2 {
            let (is_delta_positive, is_odd) = (hide_mask(zeta >> 63), hide_mask((g & 1).wrapping_neg()));
            g = g.wrapping_add(negate_if(is_delta_positive, f) & is_odd);
            g_row = g_row.wrapping_add(negate_if(is_delta_positive, f_row) & is_odd);
            let is_swap = is_delta_positive & is_odd;
            zeta = (zeta ^ is_swap).wrapping_sub(1);
            f = f.wrapping_add(g & is_swap);
            f_row = f_row.wrapping_add(g_row & is_swap) << 1;
            g >>= 1;
        }
        *self = Self { zeta, f, g };
        [f_row, g_row].map(|row| [i64::from(row as i32), row.wrapping_sub(i64::from(row as i32)) >> 32])
    }
}

fn multiply_words(left: [i64; 2], right: [i64; 2]) -> i64 {
    left[0].wrapping_mul(right[0]).wrapping_add(left[1].wrapping_mul(right[1]))
}

/// Returns `(row · values + multiple · p) / 2^60`, which must be an integer.
#[inline(always)]
fn apply_row(row: [i64; 2], values: &[Integer; 2], multiple: i64) -> Integer {
    let (mut result, mut carry) = ([0; 5], 0_i128);
    for index in 0..5 {
        for (left, right) in [(row[0], values[0][index]), (row[1], values[1][index]), (multiple, MODULUS[index])] {
            carry = carry.wrapping_add(i128::from(left).wrapping_mul(right.into()));
        }
        if index > 0 {
            result[index - 1] = carry as i64 & LIMB_MASK;
        }
        carry >>= LIMB_BITS;
    }
    result[4] = carry as i64;
    result
}

/// Returns the inverse of a canonical little-endian integer, or 0 for 0, in limbs of radix 2^51. The last one has up to 56 bits.
pub fn invert_integer(bytes: &[u8; 32]) -> [u64; 5] {
    let words: [u64; 4] = bytemuck::cast(*bytes);
    let value = std::array::from_fn(|index| {
        let [low, high] =
            [index.wrapping_sub(1), index].map(|index| u128::from(words.get(index).copied().unwrap_or(0)));
        ((high << 64 | low) >> (64 - 4 * index)) as i64 & LIMB_MASK
    });
    // `f` and `g`, and the factors by which they are multiples of the value. A round adds at most p to a factor's magnitude.
    let (mut values, mut factors, mut zeta) = ([MODULUS, value], [[0; 5], [1, 0, 0, 0, 0]], -1);
    for _ in 0..ROUND_COUNT {
        let mut steps = Steps { zeta, f: values[0][0], g: values[1][0] };
        let (first, second) = (steps.advance(), steps.advance());
        let matrix = second.map(|row| [0, 1].map(|column| multiply_words(row, [first[0][column], first[1][column]])));
        (zeta, values) = (steps.zeta, [apply_row(matrix[0], &values, 0), apply_row(matrix[1], &values, 0)]);
        let find_multiple =
            |row| multiply_words(row, [factors[0][0], factors[1][0]]).wrapping_mul(INVERSE_OF_19) & LIMB_MASK;
        factors = [0, 1].map(|index| apply_row(matrix[index], &factors, find_multiple(matrix[index])));
    }
    // `f` is 1 or -1, and adding 16p makes the result positive.
    let (is_negative, mut carry) = (hide_mask(values[0][4] >> 63), 0_i64);
    let limbs: [u64; 5] = std::array::from_fn(|index| {
        let sum = negate_if(is_negative, factors[0][index]).wrapping_add(16 * MODULUS[index]).wrapping_add(carry);
        carry = sum >> LIMB_BITS;
        (sum & LIMB_MASK) as u64
    });
    std::array::from_fn(|index| {
        let (limb_index, shift) = (51 * index / 60, 51 * index % 60);
        let bits = limbs[limb_index] >> shift | limbs[limb_index + 1] << (60 - shift);
        if index < 4 { bits & crate::field::LIMB_MASK } else { bits }
    })
}

#[cfg(test)]
mod tests {
    use num_bigint::BigUint;
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::test_inputs::{generate_bytes, get_case_count, list_boundary_encodings};

    #[test]
    fn inverse_times_value_is_one() {
        let (mut rng, one) = (ChaCha8Rng::seed_from_u64(1), BigUint::from(1_u8));
        let modulus: BigUint = (&one << 255) - 19_u8;
        let encodings =
            list_boundary_encodings().into_iter().chain((0..get_case_count(20_000)).map(|_| generate_bytes(&mut rng)));
        let powers = (0..255).flat_map(|shift| [&one << shift, (&one << shift) - 1_u8, &modulus - (&one << shift)]);
        for value in encodings.map(|bytes| BigUint::from_bytes_le(&bytes) % &modulus).chain(powers) {
            let mut bytes = value.to_bytes_le();
            bytes.resize(32, 0);
            let limbs = invert_integer(&bytes.try_into().unwrap());
            assert!(limbs[4] < 1 << 56);
            let inverse = limbs.iter().rev().fold(BigUint::ZERO, |sum, limb| (sum << 51) + *limb) % &modulus;
            assert!(
                if value == BigUint::ZERO { inverse == value } else { inverse * &value % &modulus == one },
                "{value:x}"
            );
        }
    }
}
