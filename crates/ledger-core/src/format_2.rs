//! Decodes the states and blocks of storage format 2. Format 3 has the same rules, and only appends fields.

use std::io;

use borsh::BorshDeserialize;
use sablewire_proto::ledger::{Operation, Transaction};

use crate::{Block, LedgerState};

const FORCE_CLOSE_DISCRIMINANT: u8 = 4;
/// The collections that follow `LedgerState::checkpoints` in format 3. An empty one is encoded as its length, a `u32`.
const APPENDED_COLLECTION_COUNT: usize = 5;

pub fn decode_state(bytes: &[u8]) -> io::Result<LedgerState> {
    crate::format_3::decode_state(&[bytes, &[0; APPENDED_COLLECTION_COUNT * size_of::<u32>()]].concat())
}

pub fn decode_block(mut bytes: &[u8]) -> io::Result<Block> {
    let (rule_set, new_epoch_id, clock, transaction_count) = BorshDeserialize::deserialize(&mut bytes)?;
    let transactions = (0_u32..transaction_count).map(|_| decode_transaction(&mut bytes)).collect::<Result<_, _>>()?;
    Ok(Block { rule_set, new_epoch_id, clock, transactions, ..Block::default() })
}

fn decode_transaction(bytes: &mut &[u8]) -> io::Result<Transaction> {
    let (author, nonce) = BorshDeserialize::deserialize(bytes)?;
    let operation = if let [FORCE_CLOSE_DISCRIMINANT, fields @ ..] = *bytes {
        *bytes = fields;
        let (scid, reason, evidence, recent_updates) = BorshDeserialize::deserialize(bytes)?;
        Operation::ForceClose { scid, reason, evidence, recent_updates, circuit_tags: Vec::new(), is_stale: false }
    } else {
        Operation::deserialize(bytes)?
    };
    Ok(Transaction { author, nonce, operation })
}
