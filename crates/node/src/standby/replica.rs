//! The standby's WAL, and the state of the session that writes to it.

use std::{future::pending, path::Path};

use anyhow::{Context, ensure};
use sablewire_store::{Recovered, SharedWal, Wal, WalOptions, witness::get_counter_directory};
use sablewire_switch::Environment;
use sablewire_transport::Connection;
use tokio::sync::oneshot;

use super::{
    checkpoint_receiver::{Checkpoint, CheckpointReceiver},
    messages::{PrimaryMessage, Record, StandbyMessage},
    preservation::restore_moved_history,
    replaced_history::release_history_files,
    staging::resolve_staged_files,
};
use crate::config::NodeConfig;

/// A checkpoint costs more than a local snapshot, so a small standby's log grows this many times longer before one.
const LOG_LENGTH_FACTOR: usize = 4;

pub fn open_wal(config: &NodeConfig) -> anyhow::Result<(SharedWal, Recovered)> {
    let defaults = WalOptions::default();
    let options = WalOptions {
        sync_mode: config.wal_sync_mode,
        min_record_count: defaults.min_record_count * LOG_LENGTH_FACTOR as u64,
        ..defaults
    };

    let result =
        SharedWal::open(&config.data_directory, config.create_tail_server(), Some(&get_counter_directory()), options);
    let describe_failure = || format!("cannot load data_directory {}", config.data_directory.display());
    let (wal, recovered) = result.with_context(describe_failure)?;
    resolve_staged_files(&config.data_directory, wal.get_generation()).with_context(describe_failure)?;
    Ok((wal, recovered))
}

/// Returns whether the WAL is readable and not empty. Unlike [`open_wal`], it leaves the witness as it is.
pub fn has_records(config: &NodeConfig) -> bool {
    let result =
        Wal::open(&config.data_directory, WalOptions { sync_mode: config.wal_sync_mode, ..WalOptions::default() });
    result
        .is_ok_and(|(_, recovered)| recovered.snapshot.iter().chain(&recovered.records).any(|bytes| !bytes.is_empty()))
}

/// Takes back the forwards that the checkpoints have set aside. Call it before a node starts from `data_directory`.
pub fn restore_history(data_directory: &Path, wal: &SharedWal) -> anyhow::Result<()> {
    restore_moved_history(data_directory, wal.get_generation()).context("cannot restore the forward history")?;
    if let Err(error) = release_history_files(data_directory, false) {
        tracing::warn!(%error, "cannot compare the replaced history files with the current ones");
    }
    Ok(())
}

pub enum SessionInput {
    Messages(Vec<PrimaryMessage>),
    /// A checkpoint has made progress.
    Progress,
}

pub struct ReplicaSession {
    connection: Connection,
    receiver: Option<CheckpointReceiver>,
    /// Pending while the receiver copies the files that precede the first checkpoint.
    initial_copy: Option<oneshot::Receiver<()>>,
    received_sequence: u64,
    /// The concatenation of the received records that the WAL lacks, which is a record too.
    unwritten_bytes: Vec<u8>,
    /// The records since the pending checkpoint was requested.
    buffered_records: Option<Vec<Record>>,
    /// Waits for the records through its sequence, which use the other connection.
    checkpoint: Option<Checkpoint>,
    has_snapshot: bool,
}

impl ReplicaSession {
    pub fn new(connection: Connection, received_sequence: u64) -> Self {
        let (receiver, initial_copy, unwritten_bytes, buffered_records, checkpoint, has_snapshot) = Default::default();
        Self {
            connection,
            receiver,
            initial_copy,
            received_sequence,
            unwritten_bytes,
            buffered_records,
            checkpoint,
            has_snapshot,
        }
    }

    /// Continues a session after its [`Self::get_durable_sequence`].
    pub fn resume(connection: Connection, durable_sequence: u64) -> Self {
        Self { has_snapshot: true, ..Self::new(connection, durable_sequence) }
    }

    /// Returns the last received record, if the WAL has the state after it.
    pub fn get_durable_sequence(&self) -> Option<u64> {
        (self.has_snapshot && self.unwritten_bytes.is_empty()).then_some(self.received_sequence)
    }

    pub fn start_checkpoints(&mut self, connection: Connection, data_directory: &Path) {
        if self.receiver.is_none() {
            let (ready, initial_copy) = oneshot::channel();
            self.receiver = Some(CheckpointReceiver::spawn(connection, data_directory.to_owned(), ready));
            self.initial_copy = Some(initial_copy);
        }
    }

    /// Cancel-safe. An error ends the session.
    pub async fn receive_input(session: Option<&mut Self>) -> anyhow::Result<SessionInput> {
        let Some(Self { connection: Connection { reader, writer, .. }, receiver, initial_copy, checkpoint, .. }) =
            session
        else {
            return pending().await;
        };
        let advance_checkpoint = async {
            let Some(receiver) = receiver else { return pending().await };
            if let Some(signal) = initial_copy {
                // After a failure, the next call returns its error.
                _ = signal.await;
                *initial_copy = None;
            } else {
                *checkpoint = Some(receiver.receive_checkpoint().await?);
            }
            Ok(SessionInput::Progress)
        };
        let mut messages = tokio::select! {
            biased;
            Err(error) = writer.flush() => return Err(error.into()),
            result = advance_checkpoint => return result,
            message = reader.receive_value() => vec![message?],
        };
        // All that has arrived shares one write. A failure shows again in the next call.
        while let Some(Ok(message)) = futures_util::FutureExt::now_or_never(reader.receive_value()) {
            messages.push(message);
        }
        Ok(SessionInput::Messages(messages))
    }

    /// An error ends the session.
    pub fn add_records(&mut self, records: Vec<Record>) -> anyhow::Result<()> {
        for (sequence, bytes) in records {
            // Its acknowledgement was lost with the previous connection.
            if sequence <= self.received_sequence {
                continue;
            }
            ensure!(
                sequence == self.received_sequence + 1,
                "record {sequence} follows record {}",
                self.received_sequence
            );
            self.received_sequence = sequence;
            if self.has_snapshot {
                self.unwritten_bytes.extend_from_slice(&bytes);
            }
            if let Some(records) = &mut self.buffered_records {
                records.push((sequence, bytes));
            }
        }
        Ok(())
    }

    /// Makes the received records durable, acknowledges them, and takes the next step of a checkpoint. Returns whether the
    /// WAL has the primary's state. An error ends the process.
    pub fn write_and_acknowledge(&mut self, wal: &mut SharedWal, environment: &Environment) -> anyhow::Result<bool> {
        if !self.unwritten_bytes.is_empty() {
            wal.append(&self.unwritten_bytes).context("cannot append to the WAL")?;
            self.unwritten_bytes.clear();
        }
        self.send_acknowledgement();
        if let Some(mut checkpoint) =
            self.checkpoint.take_if(|checkpoint| checkpoint.snapshot.0 <= self.received_sequence)
        {
            let (sequence, bytes) = &mut checkpoint.snapshot;
            let records = self.buffered_records.take().expect("the checkpoint was requested");
            records.iter().filter(|record| record.0 > *sequence).for_each(|record| bytes.extend_from_slice(&record.1));
            checkpoint.write_snapshot(wal, environment)?;
            if !std::mem::replace(&mut self.has_snapshot, true) {
                wal.witness.acknowledge_verdict()?;
                self.send_acknowledgement();
            }
        }
        if let (Some(receiver), None, None) = (&self.receiver, &self.initial_copy, &self.buffered_records)
            && (!self.has_snapshot || wal.should_snapshot())
        {
            receiver.request_checkpoint();
            self.buffered_records = Some(Vec::new());
        }
        Ok(self.has_snapshot)
    }

    /// Returns once the session acknowledges and writes nothing more.
    pub async fn close(self) {
        drop(self.connection);
        if let Some(receiver) = self.receiver {
            receiver.stop().await;
        }
    }

    fn send_acknowledgement(&mut self) {
        self.send_message(&StandbyMessage::Acknowledgement(self.has_snapshot.then_some(self.received_sequence)));
    }

    pub fn send_message(&mut self, message: &StandbyMessage) {
        self.connection.writer.enqueue_value(message);
        // After an error the bytes stay queued, so `receive_input` meets it again.
        _ = self.connection.writer.try_flush();
    }
}
