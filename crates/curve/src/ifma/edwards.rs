//! Scalar multiplication on edwards25519 with a table for each point. Lane `i` handles bits `32·i` to `32·i + 31`.
//!
//! The formulas of RFC 8032, section 5.1.4, are complete, so they also hold for points with a torsion component.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::field::{LANE_COUNT, Reduced, SecretMask, broadcast_word};
use crate::field::{D, SQRT_MINUS_ONE};

const DIGIT_BITS: usize = 4;
const DIGITS_PER_LANE: usize = 8;
const MAX_DIGIT: usize = 1 << (DIGIT_BITS - 1);

/// Extended coordinates.
#[derive(Clone, Copy)]
struct Points {
    x: Reduced,
    y: Reduced,
    z: Reduced,
    t: Reduced,
}

/// Affine points in the form that an addition needs.
#[derive(Clone, Copy)]
#[repr(C)]
struct Addends {
    y_plus_x: Reduced,
    y_minus_x: Reduced,
    xy_2d: Reduced,
}

/// Entry `j` has `(j + 1) · 2^(32·i) · P` in lane `i`. It takes 7.5 KiB.
pub struct PointTable([Addends; MAX_DIGIT]);

// SAFETY: any bytes are valid vectors.
#[allow(unsafe_code)]
pub static BASEPOINT_TABLE: PointTable =
    unsafe { std::mem::transmute(*include_bytes!(concat!(env!("OUT_DIR"), "/ifma_basepoint.bin"))) };

fn broadcast_constant(words: [u64; 4]) -> Reduced {
    Reduced::decode([&cast(words); LANE_COUNT])
}

/// Not inlined, which keeps the code small where the speed does not matter.
#[target_feature(enable = "avx512dq,avx512ifma")]
fn multiply(left: Reduced, right: Reduced) -> Reduced {
    left.square_and_multiply(0, right)
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn negate(value: Reduced) -> Reduced {
    Reduced::from_word(0).subtract(value).reduce()
}

impl Points {
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn identity() -> Self {
        let [zero, one] = [Reduced::from_word(0), Reduced::from_word(1)];
        Self { x: zero, y: one, z: one, t: zero }
    }

    /// Puts the public point with `encoding` into every lane.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn decode(encoding: &[u8; 32]) -> Self {
        let (y, one) = (Reduced::decode([encoding; LANE_COUNT]), Reduced::from_word(1));
        let yy = multiply(y, y);
        let (u, v) = (yy.subtract(one).reduce(), multiply(yy, broadcast_constant(D)).add(one).reduce());
        let mut x = multiply(u, multiply(u, v).compute_root_power());
        if x.square_and_multiply(1, v).encode_lane(0) != u.encode_lane(0) {
            x = multiply(x, broadcast_constant(SQRT_MINUS_ONE));
        }
        assert_eq!(x.square_and_multiply(1, v).encode_lane(0), u.encode_lane(0), "{encoding:x?} encodes no point");
        if x.encode_lane(0)[0] & 1 != encoding[31] >> 7 {
            x = negate(x);
        }
        Self { x, y, z: one, t: multiply(x, y) }
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn encode_first_lane(&self) -> [u8; 32] {
        let coordinates = multiply(self.x.blend(0b10, self.y.swap_neighbors()), self.z.invert_first_lane());
        let mut encoding = coordinates.encode_lane(1);
        encoding[31] |= coordinates.encode_lane(0)[0] << 7;
        encoding
    }

    #[inline(never)]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn double(&mut self, count: usize) {
        for remaining_count in (0..count).rev() {
            let (a, b, zz) = (self.x.square(), self.y.square(), self.z.square());
            let (h, g) = (a.add(b), a.subtract(b));
            let e = h.subtract(self.x.add(self.y).reduce().square()).reduce();
            let (f, g, h) = (zz.add(zz).add(g).reduce(), g.reduce(), h.reduce());
            (self.x, self.y, self.z) = (e.multiply(f).reduce(), g.multiply(h).reduce(), f.multiply(g).reduce());
            if remaining_count == 0 {
                self.t = multiply(e, h);
            }
        }
    }

    /// `z_product` is `self.z` times the z-coordinate by which `other` is scaled.
    #[inline(never)]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn add(&mut self, other: &Addends, z_product: Reduced) {
        let a = self.y.subtract(self.x).reduce().multiply(other.y_minus_x);
        let b = self.y.add(self.x).reduce().multiply(other.y_plus_x);
        let (c, d) = (self.t.multiply(other.xy_2d), z_product.add(z_product));
        let (e, f, g, h) = (b.subtract(a).reduce(), d.subtract(c).reduce(), d.add(c).reduce(), b.add(a).reduce());
        (self.x, self.y) = (e.multiply(f).reduce(), g.multiply(h).reduce());
        (self.z, self.t) = (f.multiply(g).reduce(), e.multiply(h).reduce());
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn add_points(&mut self, other: &Self) {
        self.add(&other.to_scaled_addends(), multiply(self.z, other.z));
    }

    /// The result is scaled by `self.z`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn to_scaled_addends(self) -> Addends {
        Addends {
            y_plus_x: self.y.add(self.x).reduce(),
            y_minus_x: self.y.subtract(self.x).reduce(),
            xy_2d: multiply(self.t.add(self.t).reduce(), broadcast_constant(D)),
        }
    }

    fn map_coordinates(&self, other: &Self, function: impl Fn(Reduced, Reduced) -> Reduced) -> Self {
        Self {
            x: function(self.x, other.x),
            y: function(self.y, other.y),
            z: function(self.z, other.z),
            t: function(self.t, other.t),
        }
    }
}

impl PointTable {
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn build(encoding: &[u8; 32]) -> Box<Self> {
        let mut base = Points::decode(encoding);
        for lane in 1..LANE_COUNT {
            let mut doubled = base;
            doubled.double(DIGIT_BITS * DIGITS_PER_LANE);
            base = base.map_coordinates(&doubled, |old, new| old.blend(u8::MAX << lane, new));
        }
        // The products of the preceding z-coordinates let all entries share one inversion.
        let (mut multiple, mut z_product) = (Points::identity(), Reduced::from_word(1));
        let (mut entries, mut scales) = (Vec::with_capacity(MAX_DIGIT), Vec::with_capacity(MAX_DIGIT));
        for _ in 0..MAX_DIGIT {
            multiple.add_points(&base);
            entries.push(multiple.to_scaled_addends());
            scales.push((z_product, multiple.z));
            z_product = multiply(z_product, multiple.z);
        }
        let mut inverse = z_product.invert();
        for (entry, (preceding_product, z)) in entries.iter_mut().zip(scales).rev() {
            let z_inverse = multiply(inverse, preceding_product);
            for coordinate in [&mut entry.y_plus_x, &mut entry.y_minus_x, &mut entry.xy_2d] {
                *coordinate = multiply(*coordinate, z_inverse);
            }
            inverse = multiply(inverse, z);
        }
        Box::new(Self(*entries.first_chunk().expect("there are MAX_DIGIT entries")))
    }

    /// Returns each lane's multiple for its signed digit. It reads the whole table.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn select_multiples(&self, digits: __m512i) -> Addends {
        let [zero, one] = [Reduced::from_word(0), Reduced::from_word(1)];
        let (magnitudes, mut result) =
            (_mm512_abs_epi64(digits), Addends { y_plus_x: one, y_minus_x: one, xy_2d: zero });
        for (index, entry) in self.0.iter().enumerate() {
            let exceeds_index = SecretMask::from_signs(_mm512_sub_epi64(broadcast_word(index as u64), magnitudes));
            result.y_plus_x = result.y_plus_x.select(exceeds_index, entry.y_plus_x);
            result.y_minus_x = result.y_minus_x.select(exceeds_index, entry.y_minus_x);
            result.xy_2d = result.xy_2d.select(exceeds_index, entry.xy_2d);
        }
        let is_negative = SecretMask::from_signs(digits);
        Addends {
            y_plus_x: result.y_plus_x.select(is_negative, result.y_minus_x),
            y_minus_x: result.y_minus_x.select(is_negative, result.y_plus_x),
            xy_2d: result.xy_2d.select(is_negative, negate(result.xy_2d)),
        }
    }
}

/// Returns the digits of `scalar` in radix 16, from -8 to 8. Lane `i` of element `j` has digit `8·i + j`.
fn compute_signed_digits(scalar: &[u8; 32]) -> [__m512i; DIGITS_PER_LANE] {
    let (mut digits, mut carry) = ([[0_i64; LANE_COUNT]; DIGITS_PER_LANE], 0);
    for index in 0..LANE_COUNT * DIGITS_PER_LANE {
        let value = i64::from(scalar[index / 2] >> (DIGIT_BITS * (index % 2)) & 0xf) + carry;
        carry = (value + 7) >> DIGIT_BITS;
        digits[index % DIGITS_PER_LANE][index / DIGITS_PER_LANE] = value - (carry << DIGIT_BITS);
    }
    assert_eq!(carry, 0, "a scalar is below 2^255");
    cast(digits)
}

#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn multiply_basepoint(scalar: &[u8; 32], term: Option<(&[u8; 32], &PointTable)>) -> [u8; 32] {
    compute_products(scalar, term).encode_first_lane()
}

/// Returns the u-coordinate of the product on the Montgomery curve.
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn multiply_montgomery_basepoint(scalar: &[u8; 32]) -> [u8; 32] {
    let Points { y, z, .. } = compute_products(scalar, None);
    multiply(z.add(y).reduce(), z.subtract(y).reduce().invert_first_lane()).encode_lane(0)
}

/// Returns the sum of the two products in every lane.
#[inline(never)]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn compute_products(scalar: &[u8; 32], term: Option<(&[u8; 32], &PointTable)>) -> Points {
    let terms = [Some((scalar, &BASEPOINT_TABLE)), term]
        .map(|term| term.map(|(scalar, table)| (compute_signed_digits(scalar), table)));
    let mut sums = Points::identity();
    for digit_index in (0..DIGITS_PER_LANE).rev() {
        for (digits, table) in terms.iter().flatten() {
            sums.add(&table.select_multiples(digits[digit_index]), sums.z);
        }
        sums.double(if digit_index > 0 { DIGIT_BITS } else { 0 });
    }
    for distance in [4, 2, 1] {
        let indices = _mm512_xor_si512(cast([0_u64, 1, 2, 3, 4, 5, 6, 7]), broadcast_word(distance));
        sums.add_points(&sums.map_coordinates(&sums, |coordinate, _| coordinate.permute(indices)));
    }
    sums
}
