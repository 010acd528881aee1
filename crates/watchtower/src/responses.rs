//! The newest signed response for each channel of the watched node, and the file that holds them.

use std::{collections::BTreeMap, fs, io, path::Path};

use anyhow::{Context, bail, ensure};
use sablewire_api::WatchtowerResponses;
use sablewire_proto::{
    NodeId, Scid,
    crypto::Keyring,
    encode,
    ledger::{Operation, PeerEvidence, Transaction},
    proof::Signed,
};
use sablewire_store::files::replace_private_file;

pub struct ResponseTable {
    pub node_id: NodeId,
    pub network_id: NodeId,
    pub transactions: BTreeMap<Scid, Signed<Transaction>>,
}

fn find_evidence(transaction: &Signed<Transaction>) -> Option<(Scid, &PeerEvidence)> {
    let Operation::WatchtowerResponse { scid, evidence } = &transaction.body.operation else { return None };
    Some((*scid, evidence))
}

impl ResponseTable {
    /// Checks that the node has signed each transaction, which also detects a damaged file.
    pub fn decode_responses(responses: &WatchtowerResponses, keyring: &dyn Keyring) -> anyhow::Result<Self> {
        let (node_id, network_id, mut transactions) = (responses.node_id, responses.network_id, BTreeMap::new());
        for (index, text) in responses.transactions.iter().enumerate() {
            let transaction = const_hex::decode(text).ok().and_then(|bytes| borsh::from_slice(&bytes).ok()).filter(
                |signed: &Signed<Transaction>| {
                    signed.body.author == node_id && signed.is_signed_by(&node_id, keyring, &network_id)
                },
            );
            let Some((scid, transaction)) = transaction.and_then(|signed| Some((find_evidence(&signed)?.0, signed)))
            else {
                bail!("transactions[{index}] is no response that node {node_id} has signed");
            };
            transactions.insert(scid, transaction);
        }
        Ok(Self { node_id, network_id, transactions })
    }

    /// Returns `None` if `path` does not exist.
    pub fn read_file(path: &Path, keyring: &dyn Keyring) -> anyhow::Result<Option<Self>> {
        let result = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.map_err(anyhow::Error::from),
        };
        let table = result.and_then(|bytes| Self::decode_responses(&serde_json::from_slice(&bytes)?, keyring));
        table.map(Some).with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn write_file(&self, path: &Path) -> anyhow::Result<()> {
        let transactions =
            self.transactions.values().map(|transaction| const_hex::encode(encode(transaction))).collect();
        let responses = WatchtowerResponses { node_id: self.node_id, network_id: self.network_id, transactions };
        replace_private_file(path, &serde_json::to_vec(&responses)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Keeps the newer response of each channel, since a restored node has old ones. Returns whether any has changed.
    pub fn merge_table(&mut self, other: Self) -> anyhow::Result<bool> {
        ensure!(
            (other.node_id, other.network_id) == (self.node_id, self.network_id),
            "the API is that of node {} on network {}, but the file is for node {} on network {}",
            other.node_id,
            other.network_id,
            self.node_id,
            self.network_id
        );
        let mut has_changed = false;
        for (scid, transaction) in other.transactions {
            let evidences = find_evidence(&transaction).zip(self.transactions.get(&scid).and_then(find_evidence));
            if evidences.is_none_or(|((_, new), (_, stored))| new.is_newer_than(stored)) {
                self.transactions.insert(scid, transaction);
                has_changed = true;
            }
        }
        Ok(has_changed)
    }
}
