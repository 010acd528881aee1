//! Circuit tags, by which a node that has lost its disk finds the incoming HTLC of an outgoing one.
//!
//! A tag is the fingerprint of the incoming HTLC, masked with that of the outgoing one. The payee can neither read it nor
//! make it name another incoming HTLC. A detachment has a tag with another mask, which shows that the HTLC left unpaid.

use borsh::BorshSerialize;
use sablewire_proto::{CircuitTag, Scid, encode, proof::Htlc, wire::EpochTag};

/// A keyed hash of an HTLC and its channel.
pub(crate) type Fingerprint = u128;

/// In place of a source. To the payee, such a tag looks like any other.
pub(crate) const OWN_PAYMENT: Fingerprint = 0;
pub(crate) const NO_SOURCE: Fingerprint = 1;

pub(crate) struct TagKeys {
    incoming: [u8; 32],
    outgoing: [u8; 32],
    detached: [u8; 32],
    epoch: [u8; 32],
}

fn compute_fingerprint(key: &[u8; 32], scid: Scid, htlc: &Htlc) -> Fingerprint {
    let mut bytes = [0; size_of::<Scid>() + size_of::<Htlc>()];
    borsh::to_writer(&mut bytes[..], &(scid, htlc)).expect("the buffer has the encoded length");
    compute_mac(key, &bytes)
}

fn compute_mac(key: &[u8; 32], bytes: &[u8]) -> u128 {
    u128::from_le_bytes(*blake3::keyed_hash(key, bytes).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

impl TagKeys {
    pub fn new(circuit_key: &[u8; 32]) -> Self {
        let [incoming, outgoing, detached, epoch] = [b"incoming", b"outgoing", b"detached", b"epochtag"]
            .map(|name| blake3::keyed_hash(circuit_key, name).into());
        Self { incoming, outgoing, detached, epoch }
    }

    pub fn compute_epoch_tag(&self, epoch: u64, statement: &impl BorshSerialize) -> EpochTag {
        EpochTag { epoch, mac: compute_mac(&self.epoch, &encode(&(epoch, statement))) }
    }

    pub fn identify_incoming(&self, scid: Scid, incoming: &Htlc) -> Fingerprint {
        compute_fingerprint(&self.incoming, scid, incoming)
    }

    pub fn compute_tag(&self, source: Fingerprint, scid: Scid, outgoing: &Htlc) -> CircuitTag {
        CircuitTag((source ^ compute_fingerprint(&self.outgoing, scid, outgoing)).to_le_bytes())
    }

    /// Returns the tag for the detachment of `outgoing`, whose add had `tag`.
    pub fn compute_detachment_tag(&self, tag: CircuitTag, scid: Scid, outgoing: &Htlc) -> CircuitTag {
        CircuitTag(
            (self.read_source(tag, scid, outgoing) ^ compute_fingerprint(&self.detached, scid, outgoing)).to_le_bytes(),
        )
    }

    pub fn read_detachment_source(&self, tag: CircuitTag, scid: Scid, outgoing: &Htlc) -> Fingerprint {
        Fingerprint::from_le_bytes(tag.0) ^ compute_fingerprint(&self.detached, scid, outgoing)
    }

    pub fn read_source(&self, tag: CircuitTag, scid: Scid, outgoing: &Htlc) -> Fingerprint {
        Fingerprint::from_le_bytes(tag.0) ^ compute_fingerprint(&self.outgoing, scid, outgoing)
    }
}

#[cfg(test)]
mod tests {
    use sablewire_proto::{HtlcId, LockHash, Msat, Tick, proof::HashLock};

    use super::*;

    #[test]
    fn tag_names_its_source_only_for_its_own_htlc() {
        let keys = TagKeys::new(&[1; 32]);
        let htlc = Htlc { id: HtlcId(1), amount: Msat(5), lock: HashLock { hash: LockHash([2; 32]), expiry: Tick(9) } };
        let source = keys.identify_incoming(Scid(1), &htlc);
        let tag = keys.compute_tag(source, Scid(1), &htlc);
        assert_ne!(tag, CircuitTag::EMPTY);
        for (scid, outgoing, expected) in
            [(1, htlc, true), (2, htlc, false), (1, Htlc { id: HtlcId(2), ..htlc }, false)]
        {
            assert_eq!(keys.read_source(tag, Scid(scid), &outgoing) == source, expected, "{scid} {outgoing:?}");
        }
    }
}
