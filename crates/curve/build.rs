//! Computes the two tables of the basepoint's multiples. In the executable they are shared by all processes of a machine.

use std::{env, fs, iter::successors, path::Path};

use num_bigint::BigUint;

/// Affine coordinates.
type Point = (BigUint, BigUint);

struct Curve {
    p: BigUint,
    d: BigUint,
}

impl Curve {
    fn divide(&self, numerator: BigUint, denominator: BigUint) -> BigUint {
        numerator * denominator.modinv(&self.p).expect("the addition law is complete") % &self.p
    }

    fn add_points(&self, (x_1, y_1): &Point, (x_2, y_2): &Point) -> Point {
        let product = &self.d * x_1 * x_2 * y_1 * y_2 % &self.p;
        (
            self.divide(x_1 * y_2 + x_2 * y_1, &product + 1_u8),
            self.divide(y_1 * y_2 + x_1 * x_2, &self.p + 1_u8 - product),
        )
    }

    /// Returns `point`, `point + step`, and so on, each as `y + x`, `y - x` and `2·d·x·y`.
    fn list_addends(&self, point: &Point, step: &Point, count: usize) -> Vec<[BigUint; 3]> {
        let points = successors(Some(point.clone()), |point| Some(self.add_points(point, step))).take(count);
        points.map(|(x, y)| [&y + &x, &y + &self.p - &x, 2_u8 * &self.d * x * y].map(|value| value % &self.p)).collect()
    }
}

fn extract_bits(value: &BigUint, offset: usize, width: usize) -> u64 {
    (value >> offset).iter_u64_digits().next().unwrap_or(0) & ((1 << width) - 1)
}

fn main() {
    let p: BigUint = (BigUint::from(1_u8) << 255) - 19_u8;
    let mut curve = Curve { d: BigUint::ZERO, p };
    curve.d = curve.divide(&curve.p - 121_665_u32, 121_666_u32.into());
    // RFC 8032, section 5.1.
    let x = "15112221349535400772501151409588531511454012693041857206046113283949847762202".parse().unwrap();
    let basepoint = (x, curve.divide(4_u8.into(), 5_u8.into()));
    let powers: Vec<_> = successors(Some(basepoint), |point| Some(curve.add_points(point, point))).take(256).collect();

    // The layout of `ifma::PointTable`.
    let lanes: Vec<_> = powers.iter().step_by(32).map(|point| curve.list_addends(point, point, 8)).collect();
    let mut ifma_bytes = Vec::new();
    for (entry, coordinate, limb) in (0..8 * 3 * 5).map(|index| (index / 15, index / 5 % 3, index % 5)) {
        ifma_bytes
            .extend(lanes.iter().flat_map(|lane| extract_bits(&lane[entry][coordinate], 51 * limb, 51).to_le_bytes()));
    }

    // The layout of `avx2::edwards::Addend`, for a width of 8.
    let mut avx2_bytes = Vec::new();
    for [sum, difference, product] in
        powers.chunks(16).flat_map(|segment| curve.list_addends(&segment[0], &segment[1], 64))
    {
        for limb in 0..10_usize {
            let extract_limb = |value| extract_bits(value, (51 * limb).div_ceil(2), 26 - limb % 2) as u32;
            avx2_bytes.extend(
                [&sum, &difference, &product, &2_u8.into()]
                    .map(extract_limb)
                    .iter()
                    .flat_map(|limb| limb.to_le_bytes()),
            );
        }
    }

    let output_directory = env::var_os("OUT_DIR").expect("Cargo sets it");
    for (name, bytes) in [("ifma_basepoint.bin", ifma_bytes), ("avx2_basepoint.bin", avx2_bytes)] {
        fs::write(Path::new(&output_directory).join(name), bytes).expect("OUT_DIR is writable");
    }
    println!("cargo::rerun-if-changed=build.rs");
}
