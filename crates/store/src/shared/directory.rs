//! The directory of a host daemon: its identity, its witness and one [`TailLog`] for each thread.

use std::{collections::BTreeMap, io, path::Path};

use borsh::BorshDeserialize;

use super::{Checkpoint, RECORD_TAG, TailLog, TailLogOptions};
use crate::{
    Recovered, StoreError, Wal, WalOptions,
    frame::FrameId,
    witness::{Verdict, Witness},
};

/// Holds the locks of the directory and of its witness.
pub struct SharedDirectory {
    wal: Wal,
    _witness: Witness,
}

/// A tail of formats 1 and 2: the frame that it continues, and its concatenated records.
type LegacyTail = (FrameId, Vec<u8>);

/// A change of formats 1 and 2, which kept the tails in the directory's own log.
#[derive(BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
enum LegacyChange {
    Append { tail_id: u64, addition: LegacyTail } = 2,
    Delete { tail_id: u64 } = 3,
}

impl SharedDirectory {
    /// Returns every log that exists, and creates logs until there are `min_log_count`.
    pub fn open(
        directory: &Path,
        counter_directory: Option<&Path>,
        min_log_count: usize,
        options: TailLogOptions,
    ) -> Result<(Self, Vec<TailLog>), StoreError> {
        let (mut wal, recovered) = Wal::open(directory, WalOptions { min_log_bytes: 0, ..WalOptions::default() })?;
        let mut witness = Witness::open(directory, counter_directory, &wal)?;
        let is_stale = matches!(witness.get_verdict(), Verdict::Stale(_));
        let mut logs = (0..)
            .map(|index| (index, directory.join(format!("shard.{index}"))))
            .take_while(|(index, path)| *index < min_log_count.max(1) || path.exists())
            .map(|(_, path)| TailLog::open(&path, counter_directory, is_stale, options))
            .collect::<Result<Vec<_>, _>>()?;
        witness.acknowledge_verdict()?;

        let legacy_tails =
            decode_legacy_tails(recovered).map_err(|error| StoreError::Open { path: directory.to_owned(), error })?;
        for (&tail_id, (frame_id, records)) in &legacy_tails {
            logs[0].create_tail(tail_id, rustix::process::geteuid().as_raw());
            logs[0].append_entry(tail_id, &Checkpoint(*frame_id).encode_entry());
            logs[0].append_entry(tail_id, &[&[RECORD_TAG], &records[..]].concat());
        }
        if !legacy_tails.is_empty() {
            logs[0].write_batch()?;
            wal.write_snapshot(&0_u32.to_le_bytes())?;
            witness.advance(wal.get_position());
        }
        Ok((Self { wal, _witness: witness }, logs))
    }

    pub fn get_server_id(&self) -> u64 {
        self.wal.next_id.log_id
    }
}

fn decode_legacy_tails(Recovered { snapshot, records }: Recovered) -> io::Result<BTreeMap<u64, LegacyTail>> {
    let mut tails: BTreeMap<u64, LegacyTail> =
        snapshot.map(|bytes| borsh::from_slice(&bytes)).transpose()?.unwrap_or_default();
    let mut changes = &records.concat()[..];
    while !changes.is_empty() {
        match LegacyChange::deserialize(&mut changes)? {
            LegacyChange::Append { tail_id, addition } => match tails.get_mut(&tail_id) {
                Some((frame_id, records)) if *frame_id == addition.0 => records.extend(addition.1),
                _ => _ = tails.insert(tail_id, addition),
            },
            LegacyChange::Delete { tail_id } => _ = tails.remove(&tail_id),
        }
    }
    Ok(tails)
}
