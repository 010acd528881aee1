//! The signed statements on which a channel's payout depends.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    HtlcId, LockHash, MAX_AMOUNT, MAX_PROOF_HTLC_COUNT, Msat, NodeId, Scid, Side, Signature, Tick,
    crypto::{Keyring, Signable},
    encode,
    lock::Opening,
};

/// A value with its author's signature.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Signed<T> {
    pub body: T,
    pub signature: Signature,
}

impl<T: Signable> Signed<T> {
    pub fn new(body: T, keyring: &dyn Keyring, network_id: &NodeId) -> Self {
        Self { signature: body.compute_signature(keyring, network_id), body }
    }

    pub fn without_signature(body: T) -> Self {
        Self { body, signature: Signature::EMPTY }
    }

    pub fn is_signed_by(&self, signer: &NodeId, keyring: &dyn Keyring, network_id: &NodeId) -> bool {
        self.body.is_signed_by(signer, &self.signature, keyring, network_id)
    }
}

/// The condition of an HTLC: the opening of `hash` is registered at a tick strictly before [`Self::deadline`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct HashLock {
    pub hash: LockHash,
    pub expiry: Tick,
}

impl HashLock {
    /// Returns the earlier of the expiry and the claim deadline, if the lock has one.
    pub fn deadline(&self) -> Tick {
        self.hash.claim_deadline().map_or(self.expiry, |deadline| deadline.to_tick().min(self.expiry))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Htlc {
    pub id: HtlcId,
    pub amount: Msat,
    pub lock: HashLock,
}

/// An HTLC that its payer has paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SettledHtlc {
    pub id: HtlcId,
    pub amount: Msat,
    pub expiry: Tick,
    pub opening: Opening,
}

/// The state of one direction of a channel, signed by its payer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ProofHeader {
    pub scid: Scid,
    pub payer: Side,
    /// 0 for the initial state, which has no signature.
    pub sequence: u64,
    /// All settled amounts and upfront fees since the channel opened.
    pub transferred: Msat,
    pub next_htlc_id: HtlcId,
    /// [`hash_htlcs`] of the pending HTLCs.
    pub htlc_set_hash: [u8; 32],
}

/// A balance proof with the HTLC set that its header commits to.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Proof {
    pub header: Signed<ProofHeader>,
    /// In ascending order of id.
    pub htlcs: Vec<Htlc>,
}

/// The payee's waiver of `htlc_ids`, and of every HTLC claim that rests on a proof older than `sequence`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Release {
    pub scid: Scid,
    /// The direction. The signer is the opposite side.
    pub payer: Side,
    /// The newest proof that the payee held. 0 for the initial, empty release, which has no signature.
    pub sequence: u64,
    /// Every failed HTLC of that proof, in ascending order.
    pub htlc_ids: Vec<HtlcId>,
}

/// The newest proof and release of one direction.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct DirectionEvidence {
    pub proof: Proof,
    pub release: Signed<Release>,
}

/// Both directions, indexed by the payer's [`Side`].
pub type ChannelEvidence = [DirectionEvidence; 2];

/// The most locks in one [`ExpiryStatement`] or registry query.
pub const MAX_STATEMENT_LOCK_COUNT: usize = 128;

/// The ledger's statement that each lock reached its deadline with no earlier registration. It holds forever.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ExpiryStatement {
    pub locks: Vec<HashLock>,
}

/// The payouts of a cooperative close, signed by both sides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct CloseAgreement {
    pub scid: Scid,
    /// The initial deposits plus the net transfers, modulo 2^64. The ledger adds the splices, even those after the agreement.
    pub payouts: [Msat; 2],
}

/// The payee's statement that its newest proof has `htlc`, and that it will not release it before its expiry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct CarrierReceipt {
    pub scid: Scid,
    pub htlc: Htlc,
}

impl Signable for CarrierReceipt {
    const DOMAIN: &'static str = "carrier";
}

impl Signable for ProofHeader {
    const DOMAIN: &'static str = "proof";
}

impl Signable for Release {
    const DOMAIN: &'static str = "release";
}

impl Signable for ExpiryStatement {
    const DOMAIN: &'static str = "expiry";
}

impl Signable for CloseAgreement {
    const DOMAIN: &'static str = "close";
}

pub fn hash_htlcs(htlcs: &[Htlc]) -> [u8; 32] {
    let mut hasher = HtlcSetHasher::with_capacity(htlcs.len());
    htlcs.iter().for_each(|htlc| hasher.push(htlc));
    let hash = hasher.finish();
    debug_assert_eq!(blake3::hash(&encode(&htlcs)), hash);
    hash
}

/// Hashes the Borsh encoding of a list of HTLCs, which need not exist as a list.
pub(crate) struct HtlcSetHasher(Vec<u8>);

impl HtlcSetHasher {
    const LENGTH_BYTES: usize = size_of::<u32>();

    pub fn with_capacity(htlc_count: usize) -> Self {
        let mut bytes = Vec::with_capacity(Self::LENGTH_BYTES + htlc_count * size_of::<Htlc>());
        bytes.extend([0; Self::LENGTH_BYTES]);
        Self(bytes)
    }

    pub fn htlc_count(&self) -> usize {
        (self.0.len() - Self::LENGTH_BYTES) / size_of::<Htlc>()
    }

    /// It needs one capacity check, where Borsh needs four.
    pub fn push(&mut self, Htlc { id, amount, lock }: &Htlc) {
        let mut entry = [0; size_of::<Htlc>()];
        entry[..8].copy_from_slice(&id.0.to_le_bytes());
        entry[8..16].copy_from_slice(&amount.0.to_le_bytes());
        entry[16..48].copy_from_slice(&lock.hash.0);
        entry[48..].copy_from_slice(&lock.expiry.0.to_le_bytes());
        self.0.extend_from_slice(&entry);
    }

    pub fn finish(mut self) -> [u8; 32] {
        let length = (self.htlc_count() as u32).to_le_bytes();
        self.0[..Self::LENGTH_BYTES].copy_from_slice(&length);
        blake3::hash(&self.0).into()
    }
}

impl SettledHtlc {
    pub fn new(htlc: &Htlc, opening: Opening) -> Self {
        Self { id: htlc.id, amount: htlc.amount, expiry: htlc.lock.expiry, opening }
    }

    pub fn to_htlc(&self) -> Htlc {
        let lock = HashLock { hash: self.opening.compute_lock_hash(), expiry: self.expiry };
        Htlc { id: self.id, amount: self.amount, lock }
    }
}

impl Proof {
    pub fn initial(scid: Scid, payer: Side) -> Self {
        let header = ProofHeader {
            scid,
            payer,
            sequence: 0,
            transferred: Msat::ZERO,
            next_htlc_id: HtlcId(0),
            htlc_set_hash: hash_htlcs(&[]),
        };
        Self { header: Signed::without_signature(header), htlcs: Vec::new() }
    }

    pub fn find_htlc(&self, id: HtlcId) -> Option<&Htlc> {
        self.htlcs.binary_search_by_key(&id, |htlc| htlc.id).ok().map(|index| &self.htlcs[index])
    }
}

impl Release {
    pub fn contains(&self, id: HtlcId) -> bool {
        self.htlc_ids.binary_search(&id).is_ok()
    }

    pub fn is_newer_than(&self, other: &Self) -> bool {
        self.rank() > other.rank()
    }

    /// Increases with each release that a payee signs.
    pub fn rank(&self) -> (u64, u64) {
        (self.sequence, self.htlc_ids.len() as u64)
    }
}

impl DirectionEvidence {
    pub fn initial(scid: Scid, payer: Side) -> Self {
        let release = Release { scid, payer, sequence: 0, htlc_ids: Vec::new() };
        Self { proof: Proof::initial(scid, payer), release: Signed::without_signature(release) }
    }

    /// The sequence of the proof.
    pub fn sequence(&self) -> u64 {
        self.proof.header.body.sequence
    }

    /// Checks the channel, the direction, the limits, the HTLC set and both signatures.
    pub fn is_valid(
        &self,
        scid: Scid,
        payer: Side,
        nodes: &[NodeId; 2],
        keyring: &dyn Keyring,
        network_id: &NodeId,
    ) -> bool {
        let initial = Self::initial(scid, payer);
        let (header, htlcs, release) = (&self.proof.header.body, &self.proof.htlcs, &self.release.body);
        let is_proof_valid = self.proof == initial.proof
            || ((header.scid, header.payer) == (scid, payer)
                && htlcs.len() <= MAX_PROOF_HTLC_COUNT
                && htlcs.is_sorted_by(|left, right| left.id < right.id)
                && htlcs.iter().all(|htlc| htlc.id < header.next_htlc_id && htlc.amount <= MAX_AMOUNT)
                && hash_htlcs(htlcs) == header.htlc_set_hash
                && self.proof.header.is_signed_by(&nodes[payer.index()], keyring, network_id));
        let is_release_valid = self.release == initial.release
            || ((release.scid, release.payer) == (scid, payer)
                && release.htlc_ids.len() <= MAX_PROOF_HTLC_COUNT
                && release.htlc_ids.is_sorted_by(|left, right| left < right)
                && self.release.is_signed_by(&nodes[payer.opposite().index()], keyring, network_id));
        is_proof_valid && is_release_valid
    }
}
