//! What the connection tasks and the ledger client pass to the driver.

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_host::HostRoute;
use sablewire_ledger_client::ClientEvent;
use sablewire_proto::{NodeId, ledger::NodeGrant, proof::Signed};
use sablewire_switch::{PaymentJobOutcome, VerifiedMessage};
use sablewire_transport::Connection;
use tokio::{sync::OwnedSemaphorePermit, time::Instant};

pub enum Input {
    PeerConnected(Box<Candidate>),
    PeerMessages {
        peer: NodeId,
        connection_id: u64,
        messages: Vec<VerifiedMessage>,
        queued_at: Instant,
        /// How long before `queued_at` the bytes reached the socket. Only a node that traces measures it.
        socket_wait: std::time::Duration,
        /// Count against the peer's `MAX_QUEUED_READ_COUNT` and the node's `Network::input_budget`.
        _permits: Option<[OwnedSemaphorePermit; 2]>,
    },
    /// The peer's later messages come through the host daemon.
    PeerLeftSocket {
        peer: NodeId,
        connection_id: u64,
    },
    /// The trunk to the peer's machine has missed its heartbeats.
    PeerSilent {
        peer: NodeId,
        connection_id: u64,
    },
    PeerDisconnected {
        peer: NodeId,
        connection_id: u64,
        error: anyhow::Error,
    },
    /// Follows the dial's `PeerConnected`, if it succeeded.
    DialEnded {
        peer: NodeId,
        is_unreachable: bool,
    },
    /// It does not wait behind the API calls that caused it.
    PaymentJob {
        outcome: PaymentJobOutcome,
        is_last: bool,
    },
    Graph(Box<sablewire_graph::GraphChange>),
    Ledger(Box<ClientEvent>),
}

impl Input {
    pub fn count_adds(&self) -> usize {
        match self {
            Self::PeerMessages { messages, .. } => messages.iter().map(VerifiedMessage::add_count).sum(),
            _ => 0,
        }
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Generation {
    /// Random for each run of the process.
    pub process_nonce: u64,
    pub connection_id: u64,
}

impl Generation {
    pub fn is_older_than(self, other: Self) -> bool {
        self.process_nonce == other.process_nonce && self.connection_id < other.connection_id
    }
}

/// An authenticated connection that the driver may adopt.
pub struct Candidate {
    pub connection: Connection,
    /// Not verified yet.
    pub grant: Signed<NodeGrant>,
    /// `None` if this node assigns the generation.
    pub generation: Option<Generation>,
    /// Of this node and of the peer.
    pub host_routes: [Option<HostRoute>; 2],
}
