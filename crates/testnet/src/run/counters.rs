//! The kernel's counters for a machine and for processes, as differences from their previous readings.

use std::{array, fs, mem};

use anyhow::Context;
use foldhash::HashMap;
use procfs::{CurrentSI, KernelStats, process::Process};
use rustix::thread::{CpuSet, sched_getaffinity};
use sablewire_audit::{CpuTimes, ProcessUsage, SentCounts};

const LOOPBACK_INTERFACE: &str = "lo";
const SNMP_PATH: &str = "/proc/net/snmp";

/// Replaces `previous` with `current`, and returns the increase. A counter that has fallen yields 0.
fn advance_counters<const N: usize>(previous: &mut [u64; N], current: [u64; N]) -> [u64; N] {
    let previous = mem::replace(previous, current);
    array::from_fn(|index| current[index].saturating_sub(previous[index]))
}

pub fn list_core_ids() -> anyhow::Result<Vec<usize>> {
    let cores = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|core_id| cores.is_set(*core_id)).collect())
}

#[derive(Default)]
pub struct MachineCounters {
    cpu_times: [u64; 5],
    sent_counts: [u64; 3],
}

impl MachineCounters {
    pub fn start() -> anyhow::Result<Self> {
        let mut counters = Self::default();
        counters.read_cpu_times()?;
        counters.read_sent_counts()?;
        Ok(counters)
    }

    pub fn read_cpu_times(&mut self) -> anyhow::Result<CpuTimes> {
        let (core_times, mut sums) = (KernelStats::current()?.cpu_time, [0; 5]);
        for time in list_core_ids()?.into_iter().filter_map(|core_id| core_times.get(core_id)) {
            let interrupt_ms = time.irq_ms().unwrap_or(0) + time.softirq_ms().unwrap_or(0);
            let times = CpuTimes {
                user_ms: time.user_ms() + time.nice_ms(),
                kernel_ms: time.system_ms() + interrupt_ms,
                disk_ms: time.iowait_ms().unwrap_or(0),
                stolen_ms: time.steal_ms().unwrap_or(0),
                idle_ms: time.idle_ms(),
            };
            sums.iter_mut().zip(times.to_array()).for_each(|(sum, time_ms)| *sum += time_ms);
        }
        Ok(CpuTimes::from_array(advance_counters(&mut self.cpu_times, sums)))
    }

    pub fn read_sent_counts(&mut self) -> anyhow::Result<SentCounts> {
        let mut interfaces = procfs::net::dev_status()?;
        interfaces.remove(LOOPBACK_INTERFACE);
        let counts = [
            parse_tcp_segment_count(&fs::read_to_string(SNMP_PATH)?)
                .with_context(|| format!("{SNMP_PATH} lacks OutSegs"))?,
            interfaces.values().map(|interface| interface.sent_packets).sum(),
            interfaces.values().map(|interface| interface.sent_bytes).sum(),
        ];
        let [tcp_segment_count, packet_count, byte_count] = advance_counters(&mut self.sent_counts, counts);
        Ok(SentCounts { tcp_segment_count, packet_count, byte_count })
    }
}

/// `procfs::net::snmp` needs a counter of every protocol, and fails on a kernel that lacks one.
fn parse_tcp_segment_count(snmp: &str) -> Option<u64> {
    let mut lines = snmp.lines().filter(|line| line.starts_with("Tcp:")).map(str::split_whitespace);
    lines.next()?.zip(lines.next()?).find(|(name, _)| *name == "OutSegs")?.1.parse().ok()
}

#[derive(Default)]
pub struct ProcessCounters {
    /// By thread id.
    scheduler_counts: HashMap<i32, [u64; 3]>,
    /// By process id.
    written_bytes: HashMap<i32, [u64; 1]>,
}

impl ProcessCounters {
    /// Returns the usage of all threads of `pid` and that of its main thread, or `None` if the process has exited.
    pub fn read_usage(&mut self, pid: u32) -> Option<[ProcessUsage; 2]> {
        let process = Process::new(pid as i32).ok()?;
        let (mut usages, mut main_thread) = (Vec::new(), ProcessUsage::default());
        for thread in process.tasks().ok()?.flatten() {
            let Ok(counts) = thread.schedstat() else { continue };
            let counts = [counts.sum_exec_runtime / 1000, counts.run_delay / 1000, counts.pcount];
            let [cpu_us, run_queue_us, wake_count] =
                advance_counters(self.scheduler_counts.entry(thread.tid).or_default(), counts);
            let usage = ProcessUsage { cpu_us, run_queue_us, wake_count, written_bytes: 0 };
            if thread.tid == process.pid {
                main_thread = usage;
            }
            usages.push(usage);
        }
        // The launcher writes no records, and its counter includes each daemon that it has reaped.
        let write_bytes = match pid == std::process::id() {
            true => Ok(0),
            false => process.io().map(|io| io.write_bytes),
        };
        let [written_bytes] =
            advance_counters(self.written_bytes.entry(process.pid).or_default(), [write_bytes.unwrap_or(0)]);
        Some([ProcessUsage { written_bytes, ..usages.into_iter().sum() }, main_thread])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn segment_count_is_found_by_its_name() {
        let snmp = "Ip: OutSegs\nIp: 1\nTcp: MaxConn InSegs OutSegs InErrs\nTcp: -1 5 7 0\n";
        assert_eq!((parse_tcp_segment_count(snmp), parse_tcp_segment_count("")), (Some(7), None));
    }
}
