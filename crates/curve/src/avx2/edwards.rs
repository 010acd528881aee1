//! Verification, with a point's four coordinates in the lanes. A table for each point leaves 15 doublings of the 253.
//!
//! It takes variable time, so everything must be public. The addition of RFC 8032, section 5.1.4, is complete, so it also
//! doubles, and holds for points with a torsion component.

use bytemuck::cast;

use super::field::{LANE_COUNT, Packed, Reduced, Sum};
use crate::field::{D, SQRT_MINUS_ONE};

const SEGMENT_BITS: usize = 16;
const SEGMENT_COUNT: usize = 256 / SEGMENT_BITS;
/// Of a scalar's non-adjacent form. A width of `w` needs 2^w · 640 bytes, and about 253 / (w + 1) additions.
const KEY_WIDTH: usize = 4;
const BASEPOINT_WIDTH: usize = 8;
const DOUBLE_D: [u64; 4] = [0xebd69b9426b2f159, 0x00e0149a8283b156, 0x198e80f2eef3d130, 0x2406d9dc56dffce7];

/// `X`, `Y`, `Z` and `T`.
#[derive(Clone, Copy)]
struct Point(Reduced);

/// `Y + X`, `Y - X`, `2·d·T` and `2·Z`.
type Addend = Packed;

/// For each segment `i`, the first odd multiples of `2^(16·i) · P`. It takes 10 KiB.
pub struct SplitTable([Addend; SEGMENT_COUNT << (KEY_WIDTH - 2)]);

// SAFETY: any bytes are valid vectors.
#[allow(unsafe_code)]
static BASEPOINT_TABLE: [Addend; SEGMENT_COUNT << (BASEPOINT_WIDTH - 2)] =
    unsafe { std::mem::transmute(*include_bytes!(concat!(env!("OUT_DIR"), "/avx2_basepoint.bin"))) };

/// `± addend · 2^shift`
struct Term<'a> {
    addend: &'a Addend,
    is_negative: bool,
    shift: u8,
}

fn decode_words(lanes: [[u64; 4]; LANE_COUNT]) -> Reduced {
    Reduced::decode(lanes.map(cast).each_ref())
}

impl Point {
    /// `encoding` must be that of a point.
    #[target_feature(enable = "avx2")]
    fn decode(encoding: &[u8; 32]) -> Self {
        let [zero, one, d, root] =
            [[0; 4], [1, 0, 0, 0], D, SQRT_MINUS_ONE].map(|words| decode_words([words; LANE_COUNT]));
        let y = Reduced::decode([encoding; LANE_COUNT]);
        let (u, v) = (y.square().subtract(&one).multiply(&one), y.square().multiply(&d).add(&one));
        let mut x = u.multiply(&u.multiply(&v).compute_root_power());
        if x.square().multiply(&v).encode_lane(0) != u.encode_lane(0) {
            x = x.multiply(&root);
        }
        assert_eq!(x.square().multiply(&v).encode_lane(0), u.encode_lane(0), "{encoding:x?} encodes no point");
        if x.encode_lane(0)[0] & 1 != encoding[31] >> 7 {
            x = zero.subtract(&x).multiply(&one);
        }
        Self(Reduced::decode([x, y, one, x.multiply(&y)].map(|coordinate| coordinate.encode_lane(0)).each_ref()))
    }

    #[target_feature(enable = "avx2")]
    fn encode(&self) -> [u8; 32] {
        let coordinates = self.0.multiply(&self.0.invert_lane(2));
        let mut encoding = coordinates.encode_lane(1);
        encoding[31] |= coordinates.encode_lane(0)[0] << 7;
        encoding
    }

    /// Returns `Y + X`, `Y - X`, `T` and `Z`.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn compute_factors(&self) -> Sum {
        self.0.add_and_subtract_neighbors().blend_upper_lanes(&self.0.permute([0, 1, 3, 2]))
    }

    #[target_feature(enable = "avx2")]
    fn to_addend(self, scales: &Reduced) -> Addend {
        self.compute_factors().multiply(scales).pack()
    }

    #[inline(never)]
    #[target_feature(enable = "avx2")]
    fn add(&mut self, addend: &Addend, is_negative: bool) {
        // A negation exchanges the addend's first two lanes, and `F` with `G`.
        let (order, f, g) = if is_negative { ([1, 0, 2, 3], 2, 3) } else { ([0, 1, 2, 3], 3, 2) };
        // B, A, C, D
        let products = self.compute_factors().multiply(&addend.unpack().permute(order));
        // H, E, G, F
        let terms = products.permute([1, 0, 2, 3]).add_and_subtract_neighbors();
        self.0 = terms.permute([1, g, f, 1]).multiply(&terms.permute([f, 0, g, 0]));
    }
}

/// Returns what [`Point::to_addend`] needs.
fn build_scales() -> Reduced {
    decode_words([[1, 0, 0, 0], [1, 0, 0, 0], DOUBLE_D, [2, 0, 0, 0]])
}

impl SplitTable {
    #[target_feature(enable = "avx2")]
    pub fn build(encoding: &[u8; 32]) -> Box<Self> {
        let (mut point, scales, mut addends) = (Point::decode(encoding), build_scales(), Vec::new());
        for _ in 0..SEGMENT_COUNT {
            let mut multiple = point;
            point.add(&point.to_addend(&scales), false);
            for _ in 0..1 << (KEY_WIDTH - 2) {
                addends.push(multiple.to_addend(&scales));
                multiple.add(&point.to_addend(&scales), false);
            }
            (1..SEGMENT_BITS).for_each(|_| point.add(&point.to_addend(&scales), false));
        }
        Box::new(Self(*addends.first_chunk().expect("each segment has its multiples")))
    }

    /// Returns the encoding of `scalar · P + basepoint_scalar · B`. The scalars are below 2^253.
    #[target_feature(enable = "avx2")]
    pub fn multiply_and_add_basepoint(&self, scalar: &[u8; 32], basepoint_scalar: &[u8; 32]) -> [u8; 32] {
        let mut terms = Vec::with_capacity(256 / KEY_WIDTH + 256 / BASEPOINT_WIDTH);
        append_terms(&self.0, KEY_WIDTH, scalar, &mut terms);
        append_terms(&BASEPOINT_TABLE, BASEPOINT_WIDTH, basepoint_scalar, &mut terms);
        terms.iter().for_each(|term| crate::field::prefetch_value(term.addend));
        terms.sort_unstable_by_key(|term| term.shift);
        let (mut sum, scales) = (Point(decode_words([0, 1, 1, 0].map(|word| [word, 0, 0, 0]))), build_scales());
        for shift in (0..SEGMENT_BITS as u8).rev() {
            while let Some(term) = terms.pop_if(|term| term.shift == shift) {
                sum.add(term.addend, term.is_negative);
            }
            if shift > 0 {
                sum.add(&sum.to_addend(&scales), false);
            }
        }
        sum.encode()
    }
}

/// Appends the digits of the non-adjacent form of `scalar`.
fn append_terms<'a>(table: &'a [Addend], width: usize, scalar: &[u8; 32], terms: &mut Vec<Term<'a>>) {
    let (radix, mut bit_index, mut carry) = (1 << width, 0, 0);
    while bit_index < 256 {
        let word = u16::from_le_bytes([scalar[bit_index / 8], scalar.get(bit_index / 8 + 1).copied().unwrap_or(0)]);
        let window = (usize::from(word >> (bit_index % 8)) & (radix - 1)) + carry;
        if window % 2 == 0 {
            bit_index += 1;
            continue;
        }
        let is_negative = window > radix / 2;
        let magnitude = if is_negative { radix - window } else { window };
        let addend = &table[bit_index / SEGMENT_BITS * (radix / 4) + magnitude / 2];
        terms.push(Term { addend, is_negative, shift: (bit_index % SEGMENT_BITS) as u8 });
        (bit_index, carry) = (bit_index + width, is_negative.into());
    }
    assert_eq!(carry, 0, "a scalar is below 2^253");
}
