//! What precedes a replica's participation in Raft, which assumes that a disk never forgets.
//!
//! A replica with an intact disk joins once a majority has confirmed that no other disk has replaced it. Any other
//! replica first announces a new incarnation, which ends the participation of its earlier disks, and then adopts the
//! highest vote and the newest log among all replicas. Any vote that it once granted is durable at the candidate, and
//! any entry that it once acknowledged is durable at the leader, so the adopted state covers every promise that it may
//! have forgotten.

use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::{task::JoinSet, time::sleep};

use super::{
    IncarnationFence, Vote,
    disk::DiskState,
    image::ReplicaStatus,
    log_store::LogStore,
    network::{ReplicaClient, ReplicaNetwork, ReplicaRequest},
};
use crate::{LedgerConfig, LedgerError};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const ATTEMPTS_PER_WARNING: u64 = 50;

type Answer = (ReplicaClient, ReplicaStatus);

/// Returns once the replica may vote.
pub(super) async fn catch_up(
    store: &LogStore,
    network: &ReplicaNetwork,
    fence: &IncarnationFence,
    config: &LedgerConfig,
) -> Result<(), LedgerError> {
    loop {
        match try_catch_up(store, network, fence, config).await {
            Err(LedgerError::Failed(error)) if !error.is::<sablewire_store::StoreError>() => {
                tracing::warn!("the catch-up failed and starts again: {error:#}");
            }
            result => return result,
        }
        sleep(RETRY_INTERVAL).await;
    }
}

async fn try_catch_up(
    store: &LogStore,
    network: &ReplicaNetwork,
    fence: &IncarnationFence,
    config: &LedgerConfig,
) -> Result<(), LedgerError> {
    let state = store.get_status().disk.state;
    let confirm_disk = async {
        let answers =
            collect_answers(store, config, network, network.clients().count() / 2, DiskState::Trusted).await?;
        // An intact log stays as the leader knows it. A trusted one may be behind without anyone knowing.
        adopt_newest_state(store, if state == DiskState::Current { &[] } else { &answers })
            .await
            .map_err(LedgerError::from)
    };
    let is_confirmed = state <= DiskState::Trusted
        && tokio::select! {
            biased;
            () = fence.wait_for_replacement() => false,
            result = confirm_disk => result.map(|()| true)?,
        };
    if !is_confirmed {
        let answers = announce_incarnation(store, network, config).await?;
        adopt_newest_state(store, &answers).await?;
    }
    Ok(store.update_disk_record(|disk| disk.state = DiskState::Current)?)
}

/// Gives this disk a new incarnation, and returns the status of every other replica once all know the same incarnations.
/// No replaced disk of any replica is then among them, or has been heard by one of them since its answer.
async fn announce_incarnation(
    store: &LogStore,
    network: &ReplicaNetwork,
    config: &LedgerConfig,
) -> Result<Vec<Answer>, LedgerError> {
    let (replica_index, mut new_incarnation, mut attempt_count) = (config.replica_index(), None, 0);
    loop {
        let answers = collect_answers(store, config, network, network.clients().count(), DiskState::Incomplete).await?;
        let local = store.get_status().disk;
        let incarnations = answers.iter().map(|(_, status)| status.disk.get_incarnation(replica_index));
        let max_incarnation = incarnations.fold(local.get_incarnation(replica_index), u64::max);
        if new_incarnation != Some(max_incarnation) {
            // The step is random, so that two disks that catch up at once get different numbers.
            let incarnation = max_incarnation + 1 + u64::from(rand::random::<u32>());
            store.update_disk_record(|disk| disk.raise_incarnation(replica_index, incarnation))?;
            new_incarnation = Some(incarnation);
            continue;
        }
        let Some((client, _)) = answers.iter().find(|(_, status)| status.disk.incarnations != local.incarnations)
        else {
            return Ok(answers);
        };
        attempt_count += 1;
        if attempt_count % ATTEMPTS_PER_WARNING == 0 {
            tracing::warn!(
                "waiting for replica {} to reach all others before joining the cluster",
                client.replica_index
            );
        }
        sleep(RETRY_INTERVAL).await;
    }
}

/// Waits for `answer_count` other replicas whose disk state is at most `max_state`.
async fn collect_answers(
    store: &LogStore,
    config: &LedgerConfig,
    network: &ReplicaNetwork,
    answer_count: usize,
    max_state: DiskState,
) -> Result<Vec<Answer>, LedgerError> {
    let poll_status = |client: ReplicaClient| async move {
        let mut attempt_count = 0;
        loop {
            let reason = match client.call::<ReplicaStatus>(ReplicaRequest::GetStatus).await {
                Ok(status) if status.disk.state <= max_state => return Ok((client, status)),
                Ok(_) => format!("replica {} has not caught up", client.replica_index),
                Err(error) if error.is::<sablewire_store::StoreError>() => return Err(error),
                Err(error) => format!("{error:#}"),
            };
            if attempt_count % ATTEMPTS_PER_WARNING == 0 {
                tracing::warn!("waiting for {answer_count} of the other replicas before joining the cluster: {reason}");
            }
            attempt_count += 1;
            sleep(RETRY_INTERVAL).await;
        }
    };
    let mut requests: JoinSet<_> = network.clients().cloned().map(poll_status).collect();
    let mut answers = Vec::new();
    while answers.len() < answer_count
        && let Some(answer) = requests.join_next().await
    {
        let (client, status) = answer.context("a status request failed")??;
        let replica_name = format!("replica {}", client.replica_index);
        store.adopt_genesis(config, &status)?;
        if let Some(difference) = store.get_status().identity.describe_difference(&status.identity, &replica_name) {
            return Err(LedgerError::InvalidInput(difference));
        }
        answers.push((client, status));
    }
    Ok(answers)
}

/// Stores the highest vote, and the newest log if it is newer than the local one.
async fn adopt_newest_state(store: &LogStore, answers: &[Answer]) -> anyhow::Result<()> {
    let local = store.get_status();
    let mut votes: Vec<_> = answers.iter().map(|(_, status)| status.vote).chain([local.vote]).collect();
    let mut newer_image = None;
    if let Some((client, newest)) = answers.iter().max_by_key(|(_, status)| status.last_log_id)
        && newest.last_log_id > local.last_log_id
    {
        let image = client.download_image().await?;
        let status = image.get_status();
        ensure!(
            status.last_log_id >= newest.last_log_id,
            "the log of replica {} was truncated during the copy",
            client.replica_index
        );
        votes.push(status.vote);
        newer_image = Some(image);
    }
    // The vote is stored as uncommitted: with its own committed vote, a replica would resume as leader unelected.
    if let Some(leader_id) = votes.into_iter().flatten().map(|vote| vote.leader_id).max() {
        store.write_vote(Vote { leader_id, committed: false })?;
    }
    if let Some(image) = newer_image {
        tracing::info!(from = ?local.last_log_id, to = ?image.get_status().last_log_id, "copied a newer log");
        store.replace_log(image)?;
    }
    Ok(())
}
