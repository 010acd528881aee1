//! The bounds on connections and queues. docs/operating.md says what happens at each.

use std::time::Duration;

pub use sablewire_http::ndjson::MAX_BODY_BYTES;
use sablewire_transport::{RESERVED_DESCRIPTOR_COUNT, SocketBudget};

pub const MIN_DESCRIPTOR_COUNT: u64 = 2 * RESERVED_DESCRIPTOR_COUNT as u64;

/// Evicting this many per `MIN_EVICTION_AGE` drains a full listen backlog within the handshake timeout.
pub const MAX_INBOUND_HANDSHAKE_COUNT: usize = 512;
/// The socket reads of one peer that may await the driver. This makes the input queue a round robin over the peers.
pub const MAX_QUEUED_READ_COUNT: usize = 4;
/// The bytes of all peers that may await the driver of a single-threaded node: about 250 adds. See journal/overload.md.
pub const MIN_INPUT_BUDGET_BYTES: usize = 256 << 10;
pub const INPUT_BUDGET_BYTES_PER_WORKER: usize = 1 << 20;
/// The total size of the messages that may await one connection's socket. Each counts at least its size in memory.
pub const MAX_OUTBOX_BYTES: usize = 64 << 20;
/// The capacity of the driver's queue of network inputs, and the most that share one commit.
pub const MAX_INPUT_COUNT: usize = 1024;
/// The most API calls that share one commit.
pub const MAX_CALL_COUNT: usize = 128;
/// The records after which a snapshot is due, however few they are: about 28,000 forwards. A snapshot of a hub costs as much as 1,000.
pub const MAX_LOG_BYTES: usize = 64 << 20;
/// The capacity of the driver's queue of API calls. All share one commit while the send window is full: otherwise the
/// requests that it would refuse at once would wait in their socket, and arrive after the overload has ended.
pub const MAX_QUEUED_CALL_COUNT: usize = 4096;

pub const MAX_API_CONNECTION_COUNT: usize = 544;
/// One in this many API connections is reserved for requests that do not wait, another one for the admin token, and a third for
/// it and the invoice token.
pub const RESERVED_API_CONNECTION_DIVISOR: usize = 17;
/// The API calls whose work on the driver grows with the node's channels or with a page, and that may be outstanding.
pub const MAX_SCAN_COUNT: usize = 2;
/// The same for the short pages of consumers that wait for a feed.
pub const MAX_FEED_READ_COUNT: usize = 8;
/// The route searches for quotes that run at once, each on a thread of its own.
pub const MAX_QUOTE_COUNT: usize = 1;
pub const MAX_HEADER_BYTES: usize = 64 << 10;
/// Applies separately to the TLS handshake, to idleness plus a request's headers, and to its body.
pub const API_READ_TIMEOUT: Duration = Duration::from_secs(30);
/// The payments and invoices, over all pipelines of one token, whose result is not yet sent.
pub const MAX_PIPELINED_ITEM_COUNT: usize = 65_536;
/// Concurrent exports, and separately backups, which a narrower token must not block.
pub const MAX_DOWNLOAD_COUNT: usize = 4;
/// Concurrent queries of the history files.
pub const MAX_HISTORY_QUERY_COUNT: usize = 4;
/// The channel opens and transfers that await the ledger.
pub const MAX_PENDING_TRANSACTION_COUNT: usize = 512;
/// The result lines of one pipeline that may await its socket.
pub const MAX_UNSENT_RESULT_COUNT: usize = 128;
/// The lines of one event stream that may await its socket.
pub const MAX_UNSENT_EVENT_COUNT: usize = 32;
/// The events that are retained for slow or reconnecting readers.
pub const MAX_EVENT_COUNT: usize = 4096;
/// The attack alerts that are retained.
pub const MAX_INCIDENT_COUNT: usize = 64;
/// The log lines that may await stderr.
pub const MAX_QUEUED_LOG_BYTES: usize = 1 << 20;
/// How long the end of the process waits for them.
pub const LOG_FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
/// Result files keep at most one in this many of the descriptors that connections can use.
pub const RESULT_DESCRIPTOR_DIVISOR: u64 = 8;
/// For the connections to the ledger's replicas and to a standby, and the one that the API's listener holds while it is full.
const SERVICE_DESCRIPTOR_COUNT: u64 = 12;
/// A dial has up to two sockets, so all dials take at most a quarter of the descriptors for peers.
const DIAL_DESCRIPTOR_DIVISOR: u64 = 8;

/// Each of the two listeners may fill a quarter of the descriptors for sockets.
pub fn limit_listener_connections(max_count: usize, descriptor_limit: u64) -> usize {
    (descriptor_limit.saturating_sub(RESERVED_DESCRIPTOR_COUNT.into()) / 4).min(max_count as u64) as usize
}

/// Leaves the API, the result files and the ledger their descriptors, however many peers are connected or dialled.
pub fn create_peer_budget(descriptor_limit: u64) -> SocketBudget {
    let reserved_count = u64::from(RESERVED_DESCRIPTOR_COUNT);
    let other_count = limit_listener_connections(MAX_API_CONNECTION_COUNT, descriptor_limit) as u64
        + (descriptor_limit - reserved_count) / RESULT_DESCRIPTOR_DIVISOR
        + SERVICE_DESCRIPTOR_COUNT;
    let ceiling = descriptor_limit - other_count;
    SocketBudget::new(ceiling, ((ceiling - reserved_count) / DIAL_DESCRIPTOR_DIVISOR).min(u32::MAX.into()) as usize)
}
