//! The CPU time of each operation that a hop needs when nothing is batched.

use std::{
    hint::black_box,
    io::{self, Read, Write},
    net::{Ipv4Addr, TcpListener, TcpStream},
    path::Path,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rustix::time::{ClockId, clock_gettime};
use sablewire_audit::UnitCosts;
use sablewire_proto::{
    LockHash, Msat, Scid, Tick,
    crypto::{Keyring, Keys},
    onion::{HopPayload, OnionPacket},
};
use sablewire_store::{Wal, WalOptions};

const ROUND_COUNT: usize = 5;
const ITERATION_COUNT: usize = 1000;
const ONION_HOP_COUNT: usize = 4;
/// About the size of a signed proof header.
const PROOF_BYTES: usize = 128;
/// About the size of an update or a log record with one add.
const MESSAGE_BYTES: usize = 1100;

#[derive(Clone, Debug, serde::Serialize)]
pub struct UnitCost {
    pub operation: &'static str,
    /// How often an unbatched settled hop needs it. 0 for a part of another operation.
    pub count_per_hop: u32,
    /// User and system time of this process in the median round.
    pub cpu_us: f64,
    pub min_cpu_us: f64,
    pub max_cpu_us: f64,
    pub elapsed_us: f64,
}

/// `directory` selects the disk. No other thread of this process may run meanwhile.
pub fn measure_unit_costs(directory: &Path) -> Result<Vec<UnitCost>> {
    let mut costs = Vec::from(measure_cryptography(ITERATION_COUNT)?);

    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let split_stream = |stream: TcpStream| stream.set_nodelay(true).and_then(|()| Ok((stream.try_clone()?, stream)));
    let client = split_stream(TcpStream::connect(listener.local_addr()?)?)?;
    costs.push(measure_messages("loopback message", 3, MESSAGE_BYTES, client, split_stream(listener.accept()?.0)?)?);

    let (requests, responses) = (io::pipe()?, io::pipe()?);
    costs.push(measure_messages("wake-up", 0, 1, (responses.0, requests.1), (requests.0, responses.1))?);
    costs.push(measure_durable_write(directory, ITERATION_COUNT)?);
    Ok(costs)
}

/// As [`measure_unit_costs`], with so few iterations that every run can afford it.
pub(crate) fn estimate_unit_costs(directory: &Path) -> Result<UnitCosts> {
    let [sign, verify, _, build, peel] = measure_cryptography(32)?.map(|cost| (cost.min_cpu_us * 1e3) as u64);
    let write_ns = (measure_durable_write(directory, 2)?.elapsed_us * 1e3) as u64;
    Ok(UnitCosts { onion_ns: build + peel, signature_ns: sign + verify, write_ns })
}

fn measure_cryptography(iteration_count: usize) -> Result<[UnitCost; 5]> {
    let (keys, proof, lock_hash) = (Keys::from_seed(&rand::random()), [7; PROOF_BYTES], LockHash(rand::random()));
    let (node_id, onion_key, signature) = (keys.node_id(), keys.onion_key(), keys.sign(&proof));
    let payload = HopPayload::Forward {
        scid: Scid(1),
        amount: Msat(1),
        expiry: Tick(1),
        upfront_fee: Msat(1),
        voucher_id: Default::default(),
        flags: 0,
    };
    let build_onion = || {
        let built = OnionPacket::build(&keys, &rand::random(), &lock_hash, &[(onion_key, payload); ONION_HOP_COUNT]);
        built.ok().context("cannot build an onion")
    };
    let (onion, _) = build_onion()?;
    Ok([
        measure_operation("Ed25519 sign", 2, 1, iteration_count, || Ok(keys.sign(&proof)))?,
        measure_operation("Ed25519 verify", 2, 1, iteration_count, || {
            ensure!(keys.verify(&node_id, &proof, &signature), "a valid signature was rejected");
            Ok(())
        })?,
        measure_operation("X25519", 0, 1, iteration_count, || {
            keys.decapsulate(&onion_key).context("a valid key was rejected")
        })?,
        measure_operation("onion layer, build", 1, ONION_HOP_COUNT, iteration_count, build_onion)?,
        measure_operation("onion layer, peel", 1, 1, iteration_count, || {
            onion.peel(&keys, &lock_hash).context("cannot peel an onion")
        })?,
    ])
}

/// Exchanges messages with an echoing thread, so each message has a write, a wake-up and a read.
fn measure_messages(
    operation: &'static str,
    count_per_hop: u32,
    message_bytes: usize,
    (mut reader, mut writer): (impl Read, impl Write),
    (mut echo_reader, mut echo_writer): (impl Read + Send + 'static, impl Write + Send + 'static),
) -> Result<UnitCost> {
    // The thread ends when `writer` is dropped.
    thread::spawn(move || {
        let mut message = vec![0; message_bytes];
        while echo_reader.read_exact(&mut message).is_ok() && echo_writer.write_all(&message).is_ok() {}
    });
    let mut message = vec![0; message_bytes];
    measure_operation(operation, count_per_hop, 2, ITERATION_COUNT, || {
        writer.write_all(&message)?;
        Ok(reader.read_exact(&mut message)?)
    })
}

fn measure_durable_write(directory: &Path, iteration_count: usize) -> Result<UnitCost> {
    let directory = tempfile::tempdir_in(directory)?;
    let (mut wal, _) = Wal::open(directory.path(), WalOptions::default())?;
    let record = [7; MESSAGE_BYTES];
    // A running node overwrites allocated blocks, so both segments are filled first.
    for _ in 0..2 {
        (0..ROUND_COUNT * iteration_count).try_for_each(|_| wal.append(&record))?;
        wal.write_snapshot(&record)?;
    }
    measure_operation("durable write", 2, 1, iteration_count, || Ok(wal.append(&record)?))
}

fn measure_operation<T>(
    operation: &'static str,
    count_per_hop: u32,
    count_per_iteration: usize,
    iteration_count: usize,
    mut run_iteration: impl FnMut() -> Result<T>,
) -> Result<UnitCost> {
    let mut rounds = Vec::new();
    for _ in 0..ROUND_COUNT {
        let (start_cpu_time, start_time) = (read_own_cpu_time(), Instant::now());
        for _ in 0..iteration_count {
            black_box(run_iteration()?);
        }
        rounds.push([read_own_cpu_time() - start_cpu_time, start_time.elapsed()]);
    }
    rounds.sort_unstable();
    let operation_count = (iteration_count * count_per_iteration) as f64;
    let [[min_cpu_us, _], [cpu_us, elapsed_us], [max_cpu_us, _]] = [0, ROUND_COUNT / 2, ROUND_COUNT - 1]
        .map(|index| rounds[index].map(|duration| duration.as_secs_f64() * 1e6 / operation_count));
    Ok(UnitCost { operation, count_per_hop, cpu_us, min_cpu_us, max_cpu_us, elapsed_us })
}

pub(super) fn read_own_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}
