//! Four integers modulo p = 2^255 - 19, each in one 64-bit lane of ten limbs that have 26 and 25 bits in turn.
//!
//! A [`Reduced`] limb exceeds its width by less than 2^18, and a [`Sum`]'s is below 3.01 times its radix. Therefore 19 times a limb
//! fits the 32 bits that a multiplication reads, and a column of a product is below 3.01² · 125 · 2^52 < 2^62.2.

use std::arch::x86_64::*;

use bytemuck::cast;

pub const LANE_COUNT: usize = 4;
const LIMB_COUNT: usize = 10;

#[derive(Clone, Copy)]
pub struct Limbs<const IS_REDUCED: bool>([__m256i; LIMB_COUNT]);

pub type Reduced = Limbs<true>;
/// The sum or the difference of two reduced values.
pub type Sum = Limbs<false>;

/// A reduced value in half the space.
#[derive(Clone, Copy)]
pub struct Packed([__m128i; LIMB_COUNT]);

/// Repeats `body` for each limb index, so that every index is a constant.
macro_rules! for_each_limb {
    (|$index:ident| $body:expr) => {
        for_each_limb!(|$index| $body, 0 1 2 3 4 5 6 7 8 9)
    };
    (|$index:ident| $body:expr, $($value:literal)*) => {{
        $({
            let $index: usize = $value;
            $body;
        })*
    }};
}

const fn get_width(index: usize) -> usize {
    26 - index % 2
}

const fn get_bit_offset(index: usize) -> usize {
    (51 * index).div_ceil(2)
}

const fn get_mask(index: usize) -> u64 {
    (1 << get_width(index)) - 1
}

#[inline]
#[target_feature(enable = "avx2")]
fn broadcast_word(word: u64) -> __m256i {
    _mm256_set1_epi64x(word as i64)
}

/// Returns 19 times the low half of each lane. With a visible constant, the compiler would use slower instructions.
#[inline]
#[target_feature(enable = "avx2")]
fn scale_by_19(limbs: &[__m256i; LIMB_COUNT]) -> [__m256i; LIMB_COUNT] {
    let (mut products, factor) = (*limbs, std::hint::black_box(broadcast_word(19)));
    for_each_limb!(|index| products[index] = _mm256_mul_epu32(limbs[index], factor));
    products
}

/// Two interleaved chains of carries.
#[inline]
#[target_feature(enable = "avx2")]
fn reduce_columns(mut columns: [__m256i; LIMB_COUNT]) -> Reduced {
    for_each_limb!(
        |index| {
            let column = columns[index];
            let mut carry =
                if get_width(index) == 26 { _mm256_srli_epi64::<26>(column) } else { _mm256_srli_epi64::<25>(column) };
            if index == LIMB_COUNT - 1 {
                // The carry has up to 38 bits.
                let triple = _mm256_add_epi64(carry, _mm256_add_epi64(carry, carry));
                carry = _mm256_add_epi64(std::hint::black_box(triple), _mm256_slli_epi64::<4>(carry));
            }
            columns[index] = _mm256_and_si256(column, broadcast_word(get_mask(index)));
            columns[(index + 1) % LIMB_COUNT] = _mm256_add_epi64(columns[(index + 1) % LIMB_COUNT], carry);
        },
        0 5 1 6 2 7 3 8 4 9 5 0
    );
    Limbs(columns)
}

impl<const IS_REDUCED: bool> Limbs<IS_REDUCED> {
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn multiply<const OTHER: bool>(&self, other: &Limbs<OTHER>) -> Reduced {
        let (mut columns, wrapped) = ([_mm256_setzero_si256(); LIMB_COUNT], scale_by_19(&other.0));
        // The compiler would otherwise multiply some of them by their high halves too.
        let wrapped = std::hint::black_box(&wrapped);
        for_each_limb!(|left| {
            // The offsets of two odd limbs add up to one more than that of their column.
            let factors = [self.0[left], _mm256_add_epi32(self.0[left], self.0[left])];
            for_each_limb!(|right| {
                let factor = if left + right < LIMB_COUNT { other.0[right] } else { wrapped[right] };
                let column = &mut columns[(left + right) % LIMB_COUNT];
                *column = _mm256_add_epi64(*column, _mm256_mul_epu32(factors[left & right & 1], factor));
            });
        });
        reduce_columns(columns)
    }

    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn square(&self) -> Reduced {
        let (mut columns, wrapped) = ([_mm256_setzero_si256(); LIMB_COUNT], scale_by_19(&self.0));
        let wrapped = std::hint::black_box(&wrapped);
        for_each_limb!(|left| {
            let double = _mm256_add_epi32(self.0[left], self.0[left]);
            let factors = [self.0[left], double, _mm256_add_epi32(double, double)];
            for_each_limb!(|right| if left <= right {
                let factor = if left + right < LIMB_COUNT { self.0[right] } else { wrapped[right] };
                let product = _mm256_mul_epu32(factors[(left & right & 1) + usize::from(left < right)], factor);
                let column = &mut columns[(left + right) % LIMB_COUNT];
                *column = _mm256_add_epi64(*column, product);
            });
        });
        reduce_columns(columns)
    }

    /// Returns `self · factor + addend`.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn multiply_word_and_add(&self, factor: u32, addend: &Reduced) -> Reduced {
        let (mut columns, factors) = (addend.0, std::hint::black_box(broadcast_word(factor.into())));
        for_each_limb!(
            |index| columns[index] = _mm256_add_epi64(columns[index], _mm256_mul_epu32(self.0[index], factors))
        );
        reduce_columns(columns)
    }

    /// Lane `i` of the result is lane `indices[i]` of `self`.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn permute(&self, indices: [u64; LANE_COUNT]) -> Self {
        // The high half of each lane is 0.
        let (mut limbs, halves) = (self.0, cast(indices.map(|index| (1 << 32) | (2 * index))));
        for_each_limb!(|index| limbs[index] = _mm256_permutevar8x32_epi32(limbs[index], halves));
        Self(limbs)
    }

    /// Takes lanes 2 and 3 from `other`.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn blend_upper_lanes(&self, other: &Reduced) -> Self {
        let mut limbs = self.0;
        for_each_limb!(|index| limbs[index] = _mm256_blend_epi32::<0xf0>(limbs[index], other.0[index]));
        Self(limbs)
    }

    /// Takes the lanes in which the secret `mask` has all bits set from `other`, and those in which it has none from `self`.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn select(&self, mask: __m256i, other: &Self) -> Self {
        let mut limbs = self.0;
        for_each_limb!(|index| {
            let difference = _mm256_xor_si256(limbs[index], other.0[index]);
            limbs[index] = _mm256_xor_si256(limbs[index], _mm256_and_si256(difference, mask));
        });
        Self(limbs)
    }
}

impl Reduced {
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn add(&self, other: &Self) -> Sum {
        let mut limbs = self.0;
        for_each_limb!(|index| limbs[index] = _mm256_add_epi64(limbs[index], other.0[index]));
        Limbs(limbs)
    }

    /// Adds 2p, so that no limb is negative.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn subtract(&self, other: &Self) -> Sum {
        let mut limbs = self.0;
        for_each_limb!(|index| {
            let bias = broadcast_word(2 * (get_mask(index) - if index == 0 { 18 } else { 0 }));
            limbs[index] = _mm256_sub_epi64(_mm256_add_epi64(limbs[index], bias), other.0[index]);
        });
        Limbs(limbs)
    }

    /// Replaces each pair of lanes `a`, `b` with `b + a`, `b - a`.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn add_and_subtract_neighbors(&self) -> Sum {
        let mut neighbors = *self;
        for_each_limb!(|index| neighbors.0[index] = _mm256_shuffle_epi32::<0b01_00_11_10>(self.0[index]));
        let (mut sums, differences) = (self.add(&neighbors), self.subtract(&neighbors));
        for_each_limb!(|index| sums.0[index] = _mm256_blend_epi32::<0xcc>(sums.0[index], differences.0[index]));
        sums
    }

    #[target_feature(enable = "avx2")]
    pub fn pack(&self) -> Packed {
        let (mut limbs, low_halves) = ([_mm_setzero_si128(); LIMB_COUNT], cast([0_u32, 2, 4, 6, 0, 0, 0, 0]));
        for_each_limb!(
            |index| limbs[index] = _mm256_castsi256_si128(_mm256_permutevar8x32_epi32(self.0[index], low_halves))
        );
        Packed(limbs)
    }

    /// Reads little-endian integers, and ignores their top bits.
    pub fn decode(lanes: [&[u8; 32]; LANE_COUNT]) -> Self {
        let read_limb = |bytes: &[u8; 32], index: usize| {
            let word = bytes[get_bit_offset(index) / 8..].first_chunk().expect("the last limb starts in byte 28");
            u64::from(u32::from_le_bytes(*word) >> (get_bit_offset(index) % 8)) & get_mask(index)
        };
        Self(std::array::from_fn(|index| cast(lanes.map(|bytes| read_limb(bytes, index)))))
    }

    /// Returns the canonical little-endian encoding of one lane.
    pub fn encode_lane(&self, lane: usize) -> [u8; 32] {
        let limbs = self.0.map(|limb| cast::<_, [u64; LANE_COUNT]>(limb)[lane]);
        crate::field::encode_limbs(std::array::from_fn(|index| {
            limbs[2 * index].wrapping_add(limbs[2 * index + 1] << 26)
        }))
    }

    /// Returns `self^(p - 2)`, which is 0 for 0.
    #[target_feature(enable = "avx2")]
    pub fn invert(self) -> Self {
        crate::field::invert(self, |base, square_count, factor| base.square_and_multiply(square_count, &factor))
    }

    /// Returns the inverse of `lane` in every lane, sooner than [`Self::invert`] does.
    #[target_feature(enable = "avx2")]
    pub fn invert_lane(&self, lane: usize) -> Self {
        let limbs = crate::inversion::invert_integer(&self.encode_lane(lane));
        reduce_columns(std::array::from_fn(|index| {
            broadcast_word(if index % 2 == 0 { limbs[index / 2] & get_mask(0) } else { limbs[index / 2] >> 26 })
        }))
    }

    /// Returns `self^((p - 5) / 8)`.
    #[target_feature(enable = "avx2")]
    pub fn compute_root_power(self) -> Self {
        crate::field::compute_root_power(self, |base, square_count, factor| {
            base.square_and_multiply(square_count, &factor)
        })
    }

    /// Returns `self^(2^square_count) · factor`.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    fn square_and_multiply(self, square_count: usize, factor: &Self) -> Self {
        (0..square_count).fold(self, |power, _| power.square()).multiply(factor)
    }
}

impl Packed {
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn unpack(&self) -> Reduced {
        let mut limbs = [_mm256_setzero_si256(); LIMB_COUNT];
        for_each_limb!(|index| limbs[index] = _mm256_cvtepu32_epi64(self.0[index]));
        Limbs(limbs)
    }
}

#[cfg(test)]
mod tests {
    use num_bigint::BigUint;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const MAX_EXCESS: u64 = 1 << 18;

    fn get_words(value: &Reduced) -> [[u64; LANE_COUNT]; LIMB_COUNT] {
        cast(value.0)
    }

    fn get_integer(value: &Reduced, lane: usize) -> BigUint {
        (0..LIMB_COUNT).map(|index| BigUint::from(get_words(value)[index][lane]) << get_bit_offset(index)).sum()
    }

    /// Lane 0 has the largest limbs or the least ones, and most other limbs are at a boundary too.
    fn generate_limbs(rng: &mut ChaCha8Rng) -> Reduced {
        let is_largest = rng.random_bool(0.6);
        Limbs(std::array::from_fn(|index| {
            let (mask, max_limb) = (get_mask(index), get_mask(index) + MAX_EXCESS);
            let boundaries = [0, 1, 18, 19, mask - 19, mask - 18, mask, mask + 1, max_limb];
            let near_modulus = mask - if index == 0 { rng.random_range(0..40) } else { 0 };
            let [third, fourth] =
                [(); 2].map(|()| *boundaries.get(rng.random_range(0..12)).unwrap_or(&rng.random_range(0..max_limb)));
            cast([if is_largest { max_limb } else { 0 }, near_modulus, third, fourth])
        }))
    }

    #[target_feature(enable = "avx2")]
    fn compare_with_big_integers() {
        let (mut rng, modulus) = (ChaCha8Rng::seed_from_u64(1), (BigUint::from(1_u8) << 255) - 19_u8);
        for iteration in 0..2000 {
            let [left, right] = [(); 2].map(|()| generate_limbs(&mut rng));
            let (sum, difference, inverse) = (left.add(&right), left.subtract(&right), left.invert());
            for lane in 0..LANE_COUNT {
                let (a, b) = (get_integer(&left, lane), get_integer(&right, lane));
                let a_minus_b: BigUint = &a + 2_u8 * &modulus - &b;
                for (name, actual, expected) in [
                    ("identity", left, a.clone()),
                    ("multiply", left.multiply(&right), &a * &b),
                    ("multiply a sum", sum.multiply(&difference), (&a + &b) * &a_minus_b),
                    ("multiply differences", difference.multiply(&difference), &a_minus_b * &a_minus_b),
                    ("square", difference.square(), &a_minus_b * &a_minus_b),
                    ("word", difference.multiply_word_and_add(u32::MAX, &right), &a_minus_b * u32::MAX + &b),
                    ("invert a lane", left.invert_lane(lane), get_integer(&inverse, lane)),
                    ("invert", inverse.multiply(&left).multiply(&left), a.clone()),
                ] {
                    let words = get_words(&actual);
                    assert!((0..LIMB_COUNT).all(|index| words[index][lane] <= get_mask(index) + MAX_EXCESS), "{name}");
                    let bytes = actual.encode_lane(lane);
                    assert_eq!(BigUint::from_bytes_le(&bytes), expected % &modulus, "{name}, iteration {iteration}");
                    assert_eq!(get_integer(&Reduced::decode([&bytes; 4]), lane), BigUint::from_bytes_le(&bytes));
                }
            }
        }
    }

    #[test]
    #[allow(unsafe_code)]
    fn operations_match_big_integers_at_the_bounds() {
        if crate::Avx2::detect().is_some() {
            // SAFETY: the target feature was just detected.
            unsafe { compare_with_big_integers() }
        }
    }
}
