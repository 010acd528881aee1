//! Which process runs a node.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{DiskClaim, DiskTokenPair};
use crate::{InstanceId, NodeId, crypto::Signable, proof::Signed};

/// Exceeds a node's default heartbeat interval, so that its regular heartbeats renew the lease in time.
pub const DEFAULT_LEASE_MS: u64 = 5000;

/// The ledger's permission for one process to run a node. A higher `incarnation` supersedes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct NodeGrant {
    pub node_id: NodeId,
    pub instance_id: InstanceId,
    /// Starts at 1.
    pub incarnation: u64,
    /// The first of the consecutive incarnations that each started from the disk of the one before. A disk that has not
    /// stored this incarnation has missed a grant.
    pub base_incarnation: u64,
}

impl Signable for NodeGrant {
    const DOMAIN: &'static str = "grant";
}

/// A process's request to run the connection's node.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Acquisition {
    pub instance_id: InstanceId,
    /// The process has had a grant, so it must not take the node back from another one.
    pub was_granted: bool,
    /// The earlier processes of its disk, each with whether it has provably ended.
    pub predecessors: Vec<(InstanceId, bool)>,
    /// A process that has provably ended, and whose writes the disk may lack.
    pub ended_instance_id: Option<InstanceId>,
    /// Lets a ledger that has lost grants continue after them.
    pub newest_grant: Option<Signed<NodeGrant>>,
    /// The announced address, which tells the members of a [`StandbyRecord`] apart.
    pub address: String,
    pub disk_claim: DiskClaim,
    pub disk_tokens: DiskTokenPair,
}
