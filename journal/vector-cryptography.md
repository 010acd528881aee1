# Vector code for X25519 and Ed25519

## Problem

Public-key operations were 178 of the 448 µs of a hop. The whole mission needs 300 µs, and the best combination of
libraries that we found leaves about 120 µs of cryptography.

## Options

Warm caches, one core of an AMD EPYC (Zen 5), `cargo run --release -p sablewire-curve --example unit_costs`:

| operation | libraries | `crates/curve` |
| --- | ---: | ---: |
| one shared secret (a forwarder) | 19.8 µs | 12.6 µs |
| eight shared secrets | 158 µs | 25 µs |
| the keys of a route of 3, 4 and 5 hops | 75, 101, 125 µs | 25, 25, 51 µs |
| sign | 6.8 µs | 6.6 µs |
| verify | 18.4 µs | 7.1 µs |

Two networks of 150 nodes at the same time on the same four cores took 561 and 487 µs for each hop.

| option | result | kept |
| --- | --- | --- |
| Eight ladders at once. A route's ephemeral keys are ladders on the basepoint | above | yes |
| One ladder spread over the lanes. Carrying `x_1·x_3` and `x_1·z_3` leaves two dependent multiplications in a step, not three | above | yes |
| Eight lanes of 32 scalar bits with a 7.5 KiB table for each key: 28 doublings instead of 253 | above | yes |
| The same code for signing. It is no faster warm, but shares its code and one small table with verification | above | yes |
| Multiplying by 19 with shifts and additions | LLVM turns them into two 32-bit multiplications. 30 µs for eight ladders and 10 for a verification; `vpmullq` gives 25 and 7 | no |
| `crypto-bigint`'s inversion by binary GCD | 5.8 µs, against about 3 for Fermat's in the vector unit | no |
| `-C target-feature=+prefer-256-bit`, and a split key for `curve25519-dalek` | On a Xeon they took a verification from 38 to 20 µs. Not tried here, because with IFMA only a key's first three signatures still reach that code. The split key would help processors without it | no |
| A table of 30 KiB for each onion key | On a Xeon it took a sender's layer from 34 to 24 µs, with 150 MB of shared memory. Not tried here | no |

## AVX2

Without IFMA, public keys took about 130 µs of a hop. On an idle Zen 3, with warm caches:

| option | result | kept |
| --- | --- | --- |
| Four ladders at once, in radix 2^25.5 | 88.6 µs against 111.1 for four with `aws-lc-rs`. Three lanes lose | yes, for full groups |
| A table of 16 segments for each key, on `curve25519-dalek`'s public point operations | A verification took 28.1 µs against 37.6. We had expected 15: those operations are scalar, and an addition has nine multiplications | no |
| The same table, with a point's four coordinates in the lanes, so that an addition has two multiplications | 15.5 µs against 35.1, in a release build | yes |
| The eight-lane algorithm of the IFMA backend in two halves | Not built. It needs 670 multiplications of four lanes, against about 200 | no |

## Later changes for IFMA

| change | gain, on a busy Zen 5 |
| --- | --- |
| One lane is inverted by division steps, with two matrix entries in each word | 1.9 µs against 3.3, from a profile. A hop has about three inversions |
| A route of one, five or six hops takes some public keys from the Edwards table, which saves a pass of ladders | Five hops take 37 µs instead of 51, and one 18 instead of 25 |
| `build.rs` computes the basepoint's tables, which all processes then share, and both tables are prefetched during the hash | Not measured. It matters only with cold caches |

## Why the project has its own arithmetic

No Rust library that we know has a multi-buffer X25519, or verification with a table for each key. The risks, and what bounds them:

- **A wrong carry.** Limbs have 13 spare bits, and the type of a value says whether it may be multiplied. The unit tests compare every
  operation with big integers at the limbs' bounds, and check the bounds in each addition and subtraction.
- **Nodes that disagree on a signature.** Both backends evaluate the same equation with complete formulas. The tests compare them
  on keys and commitments with every torsion component, on encodings that are not canonical, and on each single wrong bit. The libraries still
  decide which keys are valid, and do the hashing and the scalar arithmetic.
- **Timing.** No branch or address depends on a scalar. Selection masks pass through `black_box`, so that they cannot become masked loads.
  A model tester read the release assembly: each conditional jump tests a loop counter, a length or the range of a scalar, each
  mask register holds a constant, and there is no gather. `--example timing_leakage` is a dudect test. With 300,000 measurements for each of ten
  cases on the EPYC, the largest |t| was 3.1, against 52 for a variable-time control. Repeat both after a change of compiler.
  After the AVX2 backend and the division steps, 150,000 measurements for each of 20 cases gave at most 2.6, against 95 for the control, in the profile `quick` on a busy Zen 5.
  A release build on a Zen 3 gave at most 2.1 for AVX2, with 15,000 measurements, against 47. The IFMA code has not been tested in a release build since.
  In the first build's assembly, the inversion and the AVX2 ladder jump only on their loop counters. The AVX2 verification takes variable time, and has only public inputs.

`SABLEWIRE_CURVE_TEST_FACTOR=300 cargo test --release -p sablewire-curve` compares about 5 million X25519 results and 3 million signatures.
