//! How long a node has worked on a sample of its HTLCs. docs/reports.md describes how a run combines the steps.

use sablewire_proto::Scid;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The response of `GET /v1/trace`. It covers the life of the process.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Trace {
    /// The messages sent to peers.
    pub message_count: u64,
    /// The adds in those messages.
    pub add_count: u64,
    pub steps: Vec<TraceStep>,
    /// The [`get_trace_key`] of each sampled invoice's payment hash, and the time at which its `settled` was durable.
    pub settled_invoices: Vec<(u64, u64)>,
}

/// What starts or ends a [`TraceStep`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum TraceEvent {
    /// A request to pay, with the [`get_trace_key`] of its payment hash. It is `None` until the attempt is fulfilled.
    Request(Option<u64>),
    Add(Scid),
    Fulfill(Scid),
    /// The sender's proof that pays its HTLC.
    Settle(Scid),
    /// The acknowledgement of that proof.
    Ack(Scid),
    /// The payment's final status.
    Result,
}

/// One node's time from an input to the output that it causes. Times are microseconds of `CLOCK_BOOTTIME`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TraceStep {
    /// The [`get_trace_key`] of the HTLC's lock, which is equal on every hop.
    pub lock_key: u64,
    pub input: TraceEvent,
    pub output: TraceEvent,
    /// The output went through the host daemon, and not through a socket of the node.
    pub is_hosted: bool,
    /// When the input reached the node's socket or its host daemon.
    pub start_us: u64,
    /// When the output was free to leave.
    pub end_us: u64,
    /// The CPU time of the driver's thread in the cycles of the input and of the output. One in four cycles is
    /// measured and counts four times, so only the mean of many steps is accurate.
    pub cpu_us: u64,
    /// The duration of the writes that the output awaited.
    pub write_us: u64,
    /// From the submission of each record to the start of its write.
    pub write_queue_us: u64,
}

/// Returns the last 8 bytes of `hash`, which are random in every kind of lock.
pub fn get_trace_key(hash: &[u8; 32]) -> u64 {
    u64::from_le_bytes(*hash.last_chunk().expect("a hash has more than 8 bytes"))
}
