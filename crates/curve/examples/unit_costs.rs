//! Prints the time of each operation with each backend of the processor, with warm caches.

use std::{hint::black_box, time::Instant};

use ed25519_dalek::Verifier;
use sablewire_curve::{
    Backend,
    ed25519::{SigningKey, VerifyingKey},
    x25519::{SecretKey, encapsulate_keys},
};

fn print_median_time<T>(name: &str, operation: impl Fn() -> T) {
    let measure = |_| {
        let start_time = Instant::now();
        black_box(operation());
        start_time.elapsed()
    };
    let mut times: Vec<_> = (0..3001).map(measure).collect();
    times.sort();
    println!("  {name}: {:.1?}", times[times.len() / 2]);
}

fn main() {
    for (name, backend) in Backend::list_supported() {
        println!("{name}");
        let (secret, signing_key) = (SecretKey::new(backend, &[1; 32]), SigningKey::from_seed(backend, &[2; 32]));
        let (remote_key, message) = (secret.compute_public_key(), [3; 110]);
        for count in [1, 2, 4, 8] {
            print_median_time(&format!("{count} shared secrets"), || {
                secret.compute_shared_secrets(&[remote_key; 8][..count])
            });
        }
        for count in [1, 3, 4, 5, 6] {
            let requests = vec![([4; 32], remote_key); count];
            print_median_time(&format!("keys of a route of {count} hops"), || encapsulate_keys(backend, &requests));
        }
        let create_key = || VerifyingKey::new(backend, &signing_key.public_key()).expect("the key has a large order");
        let (key, signature) = (create_key(), signing_key.sign(&message));
        print_median_time("sign", || signing_key.sign(&message));
        print_median_time("verify", || assert!(key.verify(&message, &signature)));
        let library_key = ed25519_dalek::VerifyingKey::from_bytes(&signing_key.public_key()).expect("it is a point");
        print_median_time("verify without a table", || {
            assert!(library_key.verify(&message, &signature.into()).is_ok())
        });
        print_median_time("the first 4 verifications with a key", || {
            let key = create_key();
            assert!((0..4).all(|_| key.verify(&message, &signature)));
        });
    }
}
