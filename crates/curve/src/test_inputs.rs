//! Inputs for the comparisons between the backends.

use rand::Rng;

/// Multiplies `default_count` by the environment variable `SABLEWIRE_CURVE_TEST_FACTOR`, for a longer comparison.
pub fn get_case_count(default_count: usize) -> usize {
    let factor = std::env::var("SABLEWIRE_CURVE_TEST_FACTOR");
    default_count * factor.map_or(1, |text| text.parse().expect("SABLEWIRE_CURVE_TEST_FACTOR is not a number"))
}

/// Half of the results are uniform. The others are mostly one byte, which gives long carries and extreme digits.
pub fn generate_bytes(rng: &mut impl Rng) -> [u8; 32] {
    let filler = [0x00, 0xff, 0x88, 0x77].get(rng.random_range(0..8));
    std::array::from_fn(|_| filler.copied().filter(|_| rng.random_bool(0.9)).unwrap_or_else(|| rng.random()))
}

/// Returns 0 to 19 and p - 1 to p + 18, with and without the top bit.
pub fn list_boundary_encodings() -> Vec<[u8; 32]> {
    let mut encodings = Vec::new();
    for (offset, top_bit) in (0..20).flat_map(|offset| [(offset, 0), (offset, 0x80)]) {
        let [mut small, mut large] = [[0; 32], [0xff; 32]];
        (small[0], small[31], large[0], large[31]) = (offset, top_bit, 0xec + offset, 0x7f | top_bit);
        encodings.extend([small, large]);
    }
    encodings
}
