//! The messages of the graph service. The connection is plaintext, since its content is public and signed.
//!
//! Each message has a little-endian `u32` length and a Borsh encoding. A server answers requests in their order.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::{
    NodeId, Signature,
    crypto::{Keyring, Signable},
    encode,
    extension::decode_value,
    graph::GraphUpdate,
};

pub const CHUNK_BYTES: usize = 256 << 10;
pub const MAX_SEGMENT_UPDATE_COUNT: usize = 1024;
pub const MAX_REQUEST_BYTES: usize = 256;
pub const MAX_RESPONSE_BYTES: usize = 2 << 20;

pub type ChunkHash = [u8; 32];
/// The encodings of the signed values or the chunk that a request asks for. The list is empty if the server does not have
/// them yet, and `None` if it will not have them.
pub type GraphResponse = Option<Vec<Arc<[u8]>>>;

/// Names one state of the graph. Later states compare greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct GraphPosition {
    /// As in the ledger's checkpoints. After an accepted loss of blocks, versions are assigned again.
    pub reset_count: u64,
    pub version: u64,
}

/// Describes the snapshot at `position`, whose encoding is the concatenation of its chunks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GraphManifest {
    pub position: GraphPosition,
    /// The signer keeps the log from this version on, until it signs the next manifest.
    pub log_start_version: u64,
    pub chunk_hashes: Vec<ChunkHash>,
}

/// The updates that follow `start`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GraphSegment {
    pub start: GraphPosition,
    pub updates: Vec<GraphUpdate>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum GraphRequest {
    /// Answered by a signed [`GraphManifest`].
    Manifest = 0,
    Chunk(ChunkHash) = 1,
    /// Answered by consecutive signed [`GraphSegment`]s, of which the first has the update after this position.
    Log(GraphPosition) = 2,
}

/// A value with a valid signature of the ledger, and its signed encoding.
pub struct Verified<T> {
    pub body: T,
    pub bytes: Arc<[u8]>,
}

/// A value whose encoding is followed by the ledger's signature of its hash.
pub trait SignedValue: BorshSerialize + BorshDeserialize {
    const DOMAIN: &'static str;
}

/// Every node verifies every update, and BLAKE3 is several times faster than the SHA-512 of a signature.
#[derive(BorshSerialize)]
struct ValueHash {
    #[borsh(skip)]
    domain: &'static str,
    hash: [u8; 32],
}

impl SignedValue for GraphManifest {
    const DOMAIN: &'static str = "graph manifest";
}

impl SignedValue for GraphSegment {
    const DOMAIN: &'static str = "graph segment";
}

impl Signable for ValueHash {
    const DOMAIN: &'static str = "graph";

    fn domain(&self) -> &'static str {
        self.domain
    }
}

impl GraphSegment {
    pub fn get_end_version(&self) -> u64 {
        self.start.version.saturating_add(self.updates.len() as u64)
    }
}

impl<T: SignedValue> Verified<T> {
    /// `keyring` is the ledger's.
    pub fn sign_value(body: T, keyring: &dyn Keyring) -> Self {
        let mut bytes = encode(&body);
        let hash = ValueHash { domain: T::DOMAIN, hash: hash_chunk(&bytes) };
        bytes.extend(hash.compute_signature(keyring, &keyring.node_id()).0);
        Self { body, bytes: bytes.into() }
    }

    pub fn verify_encoding(bytes: Arc<[u8]>, keyring: &dyn Keyring, network_id: &NodeId) -> io::Result<Self> {
        let signed_bytes = bytes.split_last_chunk().filter(|(body_bytes, signature)| {
            let hash = ValueHash { domain: T::DOMAIN, hash: hash_chunk(body_bytes) };
            hash.is_signed_by(network_id, &Signature(**signature), keyring, network_id)
        });
        let (body_bytes, _) = signed_bytes.ok_or_else(|| {
            create_invalid_data(format!("the {} lacks the signature of network {network_id}", T::DOMAIN))
        })?;
        Ok(Self { body: decode_value(body_bytes)?, bytes })
    }
}

pub(crate) fn hash_chunk(chunk: &[u8]) -> ChunkHash {
    blake3::hash(chunk).into()
}

pub(crate) fn create_invalid_data(reason: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason.into())
}
