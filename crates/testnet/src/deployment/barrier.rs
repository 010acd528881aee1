//! The rounds that all launchers pass through the first host before time 0. That host excludes the hosts that have failed.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_scenario::HostIndex;
use sablewire_transport::{Connection, MessageWriter, TransportError};
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, timeout},
};

use crate::network::READINESS_TIMEOUT;

/// The longest wait for a host that cannot be excluded.
pub(super) const JOIN_TIMEOUT: Duration = Duration::from_secs(300);

/// One host's input to a round.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    pub value: u64,
    /// The hosts to which this one has an inactive channel. It names itself for any other cause.
    pub unready_hosts: BTreeSet<HostIndex>,
    /// The state of one node that is not ready.
    pub reason: String,
}

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Outcome {
    pub max_value: u64,
    pub is_ready: bool,
    pub missing_hosts: BTreeSet<HostIndex>,
}

/// Which hosts the run can start without.
pub(super) struct Tolerance {
    pub host_names: Vec<String>,
    /// The first host, and those with a ledger replica.
    pub required_hosts: BTreeSet<HostIndex>,
    pub max_missing_count: usize,
    pub host_timeout: Duration,
}

#[derive(Default)]
pub struct Barrier {
    role: Role,
    outcome: Outcome,
}

#[derive(Default)]
enum Role {
    #[default]
    Alone,
    Coordinator(Box<Coordinator>),
    Participant {
        coordinator_name: String,
        connection: Box<Connection>,
    },
}

struct Coordinator {
    tolerance: Tolerance,
    writers: BTreeMap<HostIndex, MessageWriter>,
    votes: mpsc::Receiver<(HostIndex, Result<Vote, TransportError>)>,
    _readers: JoinSet<()>,
    missing_hosts: BTreeSet<HostIndex>,
    /// The least number of unready pairs so far, and when a round first had it.
    progress: (usize, Instant),
}

impl Tolerance {
    fn permits(&self, missing_hosts: &BTreeSet<HostIndex>, further_hosts: &BTreeSet<HostIndex>) -> bool {
        missing_hosts.union(further_hosts).count() <= self.max_missing_count
            && self.required_hosts.is_disjoint(further_hosts)
    }

    fn select_timeout(&self, missing_hosts: &BTreeSet<HostIndex>, awaited_hosts: &BTreeSet<HostIndex>) -> Duration {
        if self.permits(missing_hosts, awaited_hosts) { self.host_timeout } else { JOIN_TIMEOUT }
    }

    /// Adds `hosts` to `missing_hosts`, or fails with `reason`.
    fn exclude_hosts(
        &self,
        missing_hosts: &mut BTreeSet<HostIndex>,
        hosts: BTreeSet<HostIndex>,
        reason: &str,
    ) -> Result<()> {
        let is_permitted = self.permits(missing_hosts, &hosts);
        for &host in &hosts {
            let name = &self.host_names[host as usize];
            ensure!(is_permitted, "host {name:?} {reason}");
            crate::print_diagnostic(format_args!("warning: the run starts without host {name:?}, which {reason}"));
        }
        missing_hosts.extend(hosts);
        Ok(())
    }
}

impl Barrier {
    pub(super) fn new_participant(coordinator_name: String, connection: Connection) -> Self {
        Self { role: Role::Participant { coordinator_name, connection: Box::new(connection) }, ..Self::default() }
    }

    /// Waits until the other hosts have joined.
    pub(super) async fn accept_participants(
        tolerance: Tolerance,
        mut joins: mpsc::Receiver<(usize, Connection)>,
    ) -> Result<Self> {
        let mut awaited_hosts = BTreeSet::from_iter(1..tolerance.host_names.len() as HostIndex);
        let (mut writers, mut readers, mut missing_hosts) = (BTreeMap::new(), JoinSet::new(), BTreeSet::new());
        let (vote_sender, votes) = mpsc::channel(tolerance.host_names.len());
        while !awaited_hosts.is_empty() {
            let duration = tolerance.select_timeout(&missing_hosts, &awaited_hosts);
            let Ok(Some((host, Connection { mut reader, writer, .. }))) = timeout(duration, joins.recv()).await else {
                let reason = format!("did not join within {duration:?}");
                tolerance.exclude_hosts(&mut missing_hosts, awaited_hosts, &reason)?;
                break;
            };
            let (host, vote_sender) = (host as HostIndex, vote_sender.clone());
            ensure!(awaited_hosts.remove(&host), "two launchers run as the host at index {host}");
            writers.insert(host, writer);
            readers.spawn(async move {
                loop {
                    let vote = reader.receive_value().await;
                    let has_ended = vote.is_err();
                    if vote_sender.send((host, vote)).await.is_err() || has_ended {
                        return;
                    }
                }
            });
        }
        let progress = (usize::MAX, Instant::now());
        let coordinator = Coordinator { tolerance, writers, votes, _readers: readers, missing_hosts, progress };
        Ok(Self { role: Role::Coordinator(Box::new(coordinator)), ..Self::default() })
    }

    /// Returns the hosts that the run starts without, as of the last round.
    pub fn get_missing_hosts(&self) -> &BTreeSet<HostIndex> {
        &self.outcome.missing_hosts
    }

    pub async fn wait_for_all(&mut self) -> Result<()> {
        self.exchange_votes(Vote::default()).await.map(drop)
    }

    /// Waits until every host that is not missing has made its call.
    pub async fn exchange_votes(&mut self, vote: Vote) -> Result<&Outcome> {
        self.outcome = match &mut self.role {
            Role::Alone => {
                Outcome { max_value: vote.value, is_ready: vote.unready_hosts.is_empty(), ..Outcome::default() }
            }
            Role::Coordinator(coordinator) => coordinator.run_round(vote).await?,
            Role::Participant { coordinator_name, connection } => {
                let exchange = async {
                    connection.writer.send_value(&vote).await?;
                    connection.reader.receive_value().await
                };
                exchange.await.with_context(|| {
                    format!("the launcher of host {coordinator_name:?} has ended or excluded this host before time 0")
                })?
            }
        };
        Ok(&self.outcome)
    }
}

impl Coordinator {
    async fn run_round(&mut self, own_vote: Vote) -> Result<Outcome> {
        let mut votes = self.collect_votes().await?;
        votes.insert(0, own_vote);
        let list_pairs = |(&host, vote): (&HostIndex, &Vote)| {
            Vec::from_iter(vote.unready_hosts.iter().map(|&other_host| [host, other_host]))
        };
        let mut pairs: Vec<_> = votes.iter().flat_map(list_pairs).collect();
        pairs.retain(|pair| pair.iter().all(|host| votes.contains_key(host)));
        if !pairs.is_empty() {
            self.handle_unready_pairs(&pairs, &votes)?;
        }
        let outcome = Outcome {
            max_value: votes.values().map(|vote| vote.value).fold(0, u64::max),
            is_ready: pairs.is_empty(),
            missing_hosts: self.missing_hosts.clone(),
        };
        self.writers.retain(|host, _| !self.missing_hosts.contains(host));
        for writer in self.writers.values_mut() {
            // The host's reader reports a failure in the next round, and the observers do after time 0.
            let _ = writer.send_value(&outcome).await;
        }
        Ok(outcome)
    }

    async fn collect_votes(&mut self) -> Result<BTreeMap<HostIndex, Vote>> {
        let Self { tolerance, missing_hosts, .. } = self;
        let (mut awaited_hosts, mut votes) = (BTreeSet::from_iter(self.writers.keys().copied()), BTreeMap::new());
        while !awaited_hosts.is_empty() {
            let duration = tolerance.select_timeout(missing_hosts, &awaited_hosts);
            let Ok(Some((host, vote))) = timeout(duration, self.votes.recv()).await else {
                let reason = format!("was silent for {duration:?} before time 0");
                tolerance.exclude_hosts(missing_hosts, awaited_hosts, &reason)?;
                break;
            };
            awaited_hosts.remove(&host);
            match vote {
                _ if missing_hosts.contains(&host) => {}
                Ok(vote) => drop(votes.insert(host, vote)),
                Err(error) => {
                    votes.remove(&host);
                    let reason = format!("lost its launcher before time 0: {error}");
                    tolerance.exclude_hosts(missing_hosts, [host].into(), &reason)?;
                }
            }
        }
        Ok(votes)
    }

    /// Once the number of `pairs` has stopped falling, excludes the hosts that cause them, or fails.
    fn handle_unready_pairs(&mut self, pairs: &[[HostIndex; 2]], votes: &BTreeMap<HostIndex, Vote>) -> Result<()> {
        if pairs.len() < self.progress.0 {
            self.progress = (pairs.len(), Instant::now());
        }
        let stall_duration = self.progress.1.elapsed();
        if stall_duration < self.tolerance.host_timeout.min(READINESS_TIMEOUT) {
            return Ok(());
        }
        let hosts = find_vertex_cover(pairs.to_vec(), &self.tolerance.required_hosts);
        if self.tolerance.permits(&self.missing_hosts, &hosts) {
            self.progress.0 = usize::MAX;
            return self.tolerance.exclude_hosts(&mut self.missing_hosts, hosts, "did not become ready");
        } else if stall_duration >= READINESS_TIMEOUT {
            let host = pairs[0][0];
            let (name, reason) = (&self.tolerance.host_names[host as usize], &votes[&host].reason);
            bail!("{} hosts did not become ready. On host {name:?}, {reason}", hosts.len());
        }
        Ok(())
    }
}

/// Returns few hosts of which each pair has one, and if possible none of `required_hosts`.
fn find_vertex_cover(mut pairs: Vec<[HostIndex; 2]>, required_hosts: &BTreeSet<HostIndex>) -> BTreeSet<HostIndex> {
    let mut cover = BTreeSet::new();
    loop {
        let mut counts = BTreeMap::<HostIndex, usize>::new();
        pairs.iter().flatten().for_each(|&host| *counts.entry(host).or_default() += 1);
        let best = counts.into_iter().max_by_key(|(host, count)| (*count, !required_hosts.contains(host)));
        let Some((host, _)) = best else { return cover };
        pairs.retain(|pair| !pair.contains(&host));
        cover.insert(host);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn vertex_cover_names_the_faulty_hosts_and_not_their_neighbours() {
        for (pairs, expected) in [
            (vec![[1, 5], [2, 5], [5, 1], [5, 2], [7, 5]], vec![5]),
            (vec![[3, 3], [1, 5], [5, 2]], vec![3, 5]),
            (vec![[9, 4], [4, 9]], vec![4]),
            (vec![[9, 1], [9, 2]], vec![9]),
        ] {
            assert_eq!(Vec::from_iter(find_vertex_cover(pairs.clone(), &[9].into())), expected, "{pairs:?}");
        }
    }
}
