//! A dudect test: compares the run times for a fixed secret and for random ones with Welch's t-test.
//!
//! A |t| above 10 is a leak. The last operation takes variable time on purpose, and shows that the test can fail.
//! The argument is the number of measurements of each operation.

use std::{hint::black_box, process::ExitCode, time::Instant};

use curve25519_dalek::{EdwardsPoint, Scalar, constants::ED25519_BASEPOINT_POINT};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sablewire_curve::{
    Backend,
    ed25519::SigningKey,
    x25519::{SecretKey, encapsulate_keys},
};

const MAX_T_VALUE: f64 = 10.0;
/// Each test ignores the measurements above one of these, because interrupts hide small differences.
const PERCENTILES: [usize; 5] = [10, 30, 50, 90, 99];

/// Returns the largest |t| over `PERCENTILES`.
fn measure_leakage<T>(sample_count: usize, fixed_secret: [u8; 32], operation: impl Fn(&[u8; 32]) -> T) -> f64 {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let inputs: Vec<(bool, [u8; 32])> =
        (0..sample_count).map(|_| if rng.random() { (true, fixed_secret) } else { (false, rng.random()) }).collect();
    let measure = |(is_fixed, secret): &(bool, [u8; 32])| {
        let start_time = Instant::now();
        black_box(operation(black_box(secret)));
        (start_time.elapsed().as_nanos() as f64, *is_fixed)
    };
    let mut samples: Vec<_> = inputs.iter().map(measure).collect();
    samples.sort_by(|left, right| left.0.total_cmp(&right.0));
    let compute_t_value = |percentile: usize| {
        let [(first_mean, first_error), (second_mean, second_error)] = [false, true].map(|class| {
            let samples = samples[..sample_count * percentile / 100].iter();
            let times_ns: Vec<_> = samples.filter(|sample| sample.1 == class).map(|sample| sample.0).collect();
            let count = times_ns.len() as f64;
            let mean = times_ns.iter().sum::<f64>() / count;
            (mean, times_ns.iter().map(|time_ns| (time_ns - mean).powi(2)).sum::<f64>() / (count - 1.0) / count)
        });
        (first_mean - second_mean).abs() / (first_error + second_error).sqrt()
    };
    PERCENTILES.map(compute_t_value).into_iter().fold(0.0, f64::max)
}

fn main() -> ExitCode {
    let sample_count = std::env::args().nth(1).map_or(300_000, |text| text.parse().expect("the argument is a count"));
    let mut is_constant = true;
    for (name, backend) in Backend::list_supported().into_iter().skip(1) {
        println!("{name}");
        is_constant &= check_backend(backend, sample_count);
    }
    let t_value = measure_leakage(sample_count, [0x55; 32], |secret| {
        let scalar = Scalar::from_bytes_mod_order(*secret);
        EdwardsPoint::vartime_double_scalar_mul_basepoint(&Scalar::ONE, &ED25519_BASEPOINT_POINT, &scalar)
    });
    println!("variable-time control              |t| = {t_value:.1}");
    if is_constant && t_value > MAX_T_VALUE { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// Returns whether no operation leaks.
fn check_backend(backend: Backend, sample_count: usize) -> bool {
    let mut is_constant = true;
    let remote_key = SecretKey::new(backend, &[7; 32]).compute_public_key();
    let signing_key = SigningKey::from_seed(backend, &[8; 32]);
    let agree = |secret: &[u8; 32], key| SecretKey::new(backend, secret).compute_shared_secrets(&[key]);
    // The ladder exchanges its points in almost no step for the first secret, and in every step for the second.
    for secret in [[0; 32], [0x55; 32]] {
        let encapsulate = |secret: &[u8; 32]| encapsulate_keys(backend, &[(*secret, remote_key); 5]);
        for (name, t_value) in [
            ("one ladder", measure_leakage(sample_count, secret, |secret| agree(secret, remote_key))),
            ("one ladder, low order", measure_leakage(sample_count, secret, |secret| agree(secret, [0; 32]))),
            ("a route of five hops", measure_leakage(sample_count, secret, encapsulate)),
            ("signing key", measure_leakage(sample_count, secret, |seed| SigningKey::from_seed(backend, seed))),
            ("signature nonce", measure_leakage(sample_count, secret, |message| signing_key.sign(message))),
        ] {
            println!("{name:<22} bytes {:#04x}  |t| = {t_value:.1}", secret[0]);
            is_constant &= t_value <= MAX_T_VALUE;
        }
    }
    is_constant
}
