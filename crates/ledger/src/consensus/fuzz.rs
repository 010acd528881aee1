//! The entry point of the fuzz target `ledger_storage`.

use std::sync::Arc;

use openraft::EntryPayload;
use sablewire_ledger_core::{LedgerService, LedgerState};
use sablewire_proto::crypto::Keys;

use super::{
    fence::MessageHeader,
    image::{Image, decode_blocks},
    network::ReplicaRequest,
};

/// Decodes the first of `parts` as a request of another replica. Also recovers it as a WAL snapshot whose records are
/// the other parts, and applies the blocks.
pub fn check_replica_input(parts: &[&[u8]]) {
    let Some((snapshot, records)) = parts.split_first() else { return };
    _ = postcard::from_bytes::<(MessageHeader, u64, ReplicaRequest)>(snapshot);
    let records = Vec::from_iter(records.iter().map(|record| record.to_vec()));
    let Ok(image) = Image::recover(snapshot, &records) else { return };
    let Ok(state) = borsh::from_slice::<LedgerState>(&image.snapshot.state) else { return };
    if state.find_missing_channel().is_some() {
        return;
    }
    let mut service = LedgerService::new(state, Arc::new(Keys::from_seed(&[0; 32])));
    for entry in image.entries.values() {
        if let EntryPayload::Normal(bytes) = &entry.payload {
            let Ok(blocks) = decode_blocks(bytes) else { return };
            blocks.iter().for_each(|block| service.apply_block(block));
        }
    }
}
