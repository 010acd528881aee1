//! Eight integers modulo p = 2^255 - 19, each in one 64-bit lane of five limbs of radix 2^51.
//!
//! IFMA reads only the low 52 bits of a factor, so only a [`Reduced`] value can be multiplied. The limbs' bounds:
//!
//! | value | bound |
//! | --- | --- |
//! | [`Reduced`] | 2^51 + 19 · 2^13 |
//! | a product | 20 · (5 · 2^52 + 10 · 2^50.001) < 2^59.3 |
//! | the subtrahend of [`Unreduced::subtract`] | 2^9 times the limbs of p, about 2^60 |
//! | [`Unreduced`] | 2^64, which holds any sum or difference of seven products |

use std::arch::x86_64::*;

use bytemuck::cast;

use crate::field::{self, LIMB_BITS, LIMB_MASK};

pub const LANE_COUNT: usize = 8;
/// 2^9 · p
const SUBTRACTION_BIAS: [u64; 5] =
    [(LIMB_MASK - 18) << 9, LIMB_MASK << 9, LIMB_MASK << 9, LIMB_MASK << 9, LIMB_MASK << 9];

#[derive(Clone, Copy)]
pub struct Limbs<const IS_REDUCED: bool>([__m512i; 5]);

pub type Reduced = Limbs<true>;
pub type Unreduced = Limbs<false>;

/// Applies an expression to each limb index. Unlike `array::from_fn`, it keeps the caller's target features.
macro_rules! map_limbs {
    (|$index:ident| $limb:expr) => {
        Limbs([
            map_limbs!(@ $index, 0, $limb),
            map_limbs!(@ $index, 1, $limb),
            map_limbs!(@ $index, 2, $limb),
            map_limbs!(@ $index, 3, $limb),
            map_limbs!(@ $index, 4, $limb),
        ])
    };
    (@ $index:ident, $value:literal, $limb:expr) => {{
        let $index: usize = $value;
        $limb
    }};
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn broadcast_word(word: u64) -> __m512i {
    _mm512_set1_epi64(word as i64)
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn multiply_by_19(words: __m512i) -> __m512i {
    _mm512_mullo_epi64(words, broadcast_word(19))
}

/// Returns `low + 2 · high`. The high half of an IFMA product has the weight 2^52, twice that of the next limb.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn combine_halves(low: __m512i, high: __m512i) -> __m512i {
    _mm512_add_epi64(low, _mm512_add_epi64(high, high))
}

impl<const IS_REDUCED: bool> Limbs<IS_REDUCED> {
    pub fn widen(self) -> Unreduced {
        Limbs(self.0)
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn add<const OTHER: bool>(self, other: Limbs<OTHER>) -> Unreduced {
        #[cfg(test)]
        tests::assert_limbs(self, other, |_, left, right| left.checked_add(right).is_some());
        map_limbs!(|index| _mm512_add_epi64(self.0[index], other.0[index]))
    }

    /// `other` must be reduced or a single product.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn subtract<const OTHER: bool>(self, other: Limbs<OTHER>) -> Unreduced {
        #[cfg(test)]
        tests::assert_limbs(self, other, |index, _, right| right <= SUBTRACTION_BIAS[index]);
        let biased = self.add::<false>(map_limbs!(|index| broadcast_word(SUBTRACTION_BIAS[index])));
        map_limbs!(|index| _mm512_sub_epi64(biased.0[index], other.0[index]))
    }

    /// Lane `i` of the result is lane `indices[i]` of `self`. The indices may be secret.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn permute(self, indices: __m512i) -> Self {
        map_limbs!(|index| _mm512_permutexvar_epi64(indices, self.0[index]))
    }

    /// Exchanges each even lane with the next one.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn swap_neighbors(self) -> Self {
        map_limbs!(|index| _mm512_shuffle_epi32::<0b01_00_11_10>(self.0[index]))
    }

    /// Takes the lanes whose bit is set in the public `lane_mask` from `other`.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn blend(self, lane_mask: u8, other: Self) -> Self {
        map_limbs!(|index| _mm512_mask_blend_epi64(lane_mask, self.0[index], other.0[index]))
    }

    /// Takes the lanes that the secret `mask` selects from `other`.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn select(self, mask: SecretMask, other: Self) -> Self {
        map_limbs!(|index| _mm512_ternarylogic_epi64::<0xca>(mask.0, other.0[index], self.0[index]))
    }
}

/// All ones or all zeros in each lane.
#[derive(Clone, Copy)]
pub struct SecretMask(__m512i);

impl SecretMask {
    /// Selects the lanes of `words` that are negative.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn from_signs(words: __m512i) -> Self {
        // If the compiler knew that it is a mask, it could emit masked loads, whose cache footprint depends on it.
        Self(std::hint::black_box(_mm512_srai_epi64::<63>(words)))
    }
}

impl Unreduced {
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn reduce(self) -> Reduced {
        map_limbs!(|index| {
            let low = _mm512_and_si512(self.0[index], broadcast_word(LIMB_MASK));
            let carry = _mm512_srli_epi64::<LIMB_BITS>(self.0[(index + 4) % 5]);
            if index == 0 {
                _mm512_madd52lo_epu64(low, carry, broadcast_word(19))
            } else {
                _mm512_add_epi64(low, carry)
            }
        })
    }

    /// Folds the ten columns of a product.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn from_columns(columns: [__m512i; 10]) -> Self {
        map_limbs!(|index| _mm512_add_epi64(columns[index], multiply_by_19(columns[index + 5])))
    }
}

impl Reduced {
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn from_word(word: u32) -> Self {
        map_limbs!(|index| broadcast_word(if index == 0 { word.into() } else { 0 }))
    }

    /// Reads little-endian integers, and ignores their top bits.
    pub fn decode(lanes: [&[u8; 32]; LANE_COUNT]) -> Self {
        let read_limb = |bytes: &[u8; 32], index: usize| {
            let bit_offset = index * LIMB_BITS as usize;
            let byte_offset = (bit_offset / 8).min(24);
            let word = u64::from_le_bytes(*bytes[byte_offset..].first_chunk().expect("byte_offset is at most 24"));
            (word >> (bit_offset - 8 * byte_offset)) & LIMB_MASK
        };
        map_limbs!(|index| cast(lanes.map(|bytes| read_limb(bytes, index))))
    }

    /// Returns the canonical little-endian encoding of one lane.
    pub fn encode_lane(self, lane: usize) -> [u8; 32] {
        field::encode_limbs(self.0.map(|limb| cast::<_, [u64; LANE_COUNT]>(limb)[lane]))
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn multiply(self, other: Self) -> Unreduced {
        let [mut low, mut high] = [[_mm512_setzero_si512(); 10]; 2];
        // The upper columns have more work ahead, so they come first.
        for left in (0..5).rev() {
            for right in (0..5).rev() {
                let column = left + right;
                low[column] = _mm512_madd52lo_epu64(low[column], self.0[left], other.0[right]);
                high[column + 1] = _mm512_madd52hi_epu64(high[column + 1], self.0[left], other.0[right]);
            }
        }
        for column in 0..10 {
            low[column] = combine_halves(low[column], high[column]);
        }
        Unreduced::from_columns(low)
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn square(self) -> Unreduced {
        // The terms of each column that count once, twice and four times.
        let [mut once, mut twice, mut four_times] = [[_mm512_setzero_si512(); 10]; 3];
        for left in (0..5).rev() {
            for right in (left..5).rev() {
                let column = left + right;
                let (low, high) = if left == right { (&mut once, &mut twice) } else { (&mut twice, &mut four_times) };
                low[column] = _mm512_madd52lo_epu64(low[column], self.0[left], self.0[right]);
                high[column + 1] = _mm512_madd52hi_epu64(high[column + 1], self.0[left], self.0[right]);
            }
        }
        for column in 0..10 {
            let multiples = _mm512_slli_epi64::<2>(four_times[column]);
            once[column] = _mm512_add_epi64(combine_halves(once[column], twice[column]), multiples);
        }
        Unreduced::from_columns(once)
    }

    /// Returns `self · factors + addend`. Each lane of `factors` is below 2^32.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn multiply_words_and_add(self, factors: __m512i, addend: Self) -> Unreduced {
        map_limbs!(|index| {
            let low = _mm512_madd52lo_epu64(addend.0[index], self.0[index], factors);
            let high = _mm512_madd52hi_epu64(_mm512_setzero_si512(), self.0[(index + 4) % 5], factors);
            if index == 0 { _mm512_madd52lo_epu64(low, high, broadcast_word(38)) } else { combine_halves(low, high) }
        })
    }

    /// Returns `self^(2^square_count) · factor`.
    #[inline(never)]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn square_and_multiply(mut self, square_count: usize, factor: Self) -> Self {
        for _ in 0..square_count {
            self = self.square().reduce();
        }
        self.multiply(factor).reduce()
    }

    /// Returns `self^(p - 2)`, which is 0 for 0.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn invert(self) -> Self {
        field::invert(self, |base, square_count, factor| base.square_and_multiply(square_count, factor))
    }

    /// Returns the inverse of lane 0 in every lane, sooner than [`Self::invert`] does.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn invert_first_lane(self) -> Self {
        let limbs = crate::inversion::invert_integer(&self.encode_lane(0));
        Unreduced::reduce(map_limbs!(|index| broadcast_word(limbs[index])))
    }

    /// Returns `self^((p - 5) / 8)`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn compute_root_power(self) -> Self {
        field::compute_root_power(self, |base, square_count, factor| base.square_and_multiply(square_count, factor))
    }
}

#[cfg(test)]
mod tests {
    use num_bigint::BigUint;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const MAX_REDUCED_LIMB: u64 = LIMB_MASK + 19 * (u64::MAX >> LIMB_BITS);

    fn get_words<const IS_REDUCED: bool>(value: Limbs<IS_REDUCED>) -> [[u64; LANE_COUNT]; 5] {
        cast(value.0)
    }

    /// Checks the bounds in every addition and subtraction of this crate's unit tests.
    pub fn assert_limbs<const LEFT: bool, const RIGHT: bool>(
        left: Limbs<LEFT>,
        right: Limbs<RIGHT>,
        is_valid: impl Fn(usize, u64, u64) -> bool,
    ) {
        for (index, (left, right)) in std::iter::zip(get_words(left), get_words(right)).enumerate() {
            assert!((0..LANE_COUNT).all(|lane| is_valid(index, left[lane], right[lane])), "{left:x?}, {right:x?}");
        }
    }

    fn get_integer<const IS_REDUCED: bool>(value: Limbs<IS_REDUCED>, lane: usize) -> BigUint {
        get_words(value).iter().rev().fold(BigUint::ZERO, |sum, limb| (sum << LIMB_BITS) + limb[lane])
    }

    /// Most limbs are at a boundary, where a missing carry would show.
    fn generate_limbs<const IS_REDUCED: bool>(rng: &mut ChaCha8Rng, max_limb: u64) -> Limbs<IS_REDUCED> {
        let boundaries = [0, 1, 18, 19, LIMB_MASK - 19, LIMB_MASK - 18, LIMB_MASK, LIMB_MASK + 1, max_limb];
        let mut words = [[max_limb; LANE_COUNT]; 5];
        for limb in &mut words {
            limb[1] = LIMB_MASK;
            limb[2..].fill_with(|| *boundaries.get(rng.random_range(0..12)).unwrap_or(&rng.random_range(0..max_limb)));
        }
        words[0][1] -= rng.random_range(0..40);
        Limbs(cast(words))
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn compare_with_big_integers() {
        let (mut rng, modulus) = (ChaCha8Rng::seed_from_u64(1), (BigUint::from(1_u8) << 255) - 19_u8);
        for iteration in 0..2000 {
            let [left, right]: [Reduced; 2] = [(); 2].map(|()| generate_limbs(&mut rng, MAX_REDUCED_LIMB));
            let wide: Unreduced = generate_limbs(&mut rng, u64::MAX);
            let (product, inverse) = (left.multiply(right), left.invert());
            for lane in 0..LANE_COUNT {
                let (a, b) = (get_integer(left, lane), get_integer(right, lane));
                for (name, actual, expected) in [
                    ("identity", left.widen(), a.clone()),
                    ("reduce", wide, get_integer(wide, lane)),
                    ("add", left.add(right), &a + &b),
                    ("multiply", product, &a * &b),
                    ("square", left.square(), &a * &a),
                    ("subtract product", left.subtract(product).add(product), a.clone()),
                    ("subtract square", right.subtract(left.square()), &b + (&modulus - 1_u8) * &a * &a),
                    ("words", left.multiply_words_and_add(broadcast_word(u32::MAX.into()), right), &a * u32::MAX + &b),
                    ("invert", inverse.square_and_multiply(0, left).multiply(left), a.clone()),
                ] {
                    let reduced = actual.reduce();
                    assert!(get_words(reduced).iter().all(|limb| limb[lane] <= MAX_REDUCED_LIMB));
                    let bytes = reduced.encode_lane(lane);
                    assert_eq!(BigUint::from_bytes_le(&bytes), expected % &modulus, "{name}, iteration {iteration}");
                    assert_eq!(get_integer(Reduced::decode([&bytes; 8]), lane), BigUint::from_bytes_le(&bytes));
                }
                assert_eq!(BigUint::from_bytes_le(&left.encode_lane(lane)), a % &modulus);
            }
        }
    }

    #[test]
    #[allow(unsafe_code)]
    fn operations_match_big_integers_at_the_bounds() {
        if crate::Ifma::detect().is_some() {
            // SAFETY: the target features were just detected.
            unsafe { compare_with_big_integers() }
        }
    }
}
