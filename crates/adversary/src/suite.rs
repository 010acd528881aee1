//! Runs every case against every policy in every environment, on several threads.

use std::sync::{
    OnceLock,
    atomic::{AtomicUsize, Ordering},
};

use sablewire_admission::{AdmissionConfig, PolicyKind};

use crate::{Case, Environment, EnvironmentError, Measurement, cheapest::find_cheapest_jam, search::search_strategies};

pub struct Suite {
    pub environments: Vec<Environment>,
    pub configs: Vec<AdmissionConfig>,
    pub cases: Vec<Case>,
    /// The budgets of the adaptive attacker, which attacks only the policies that keep reputation.
    pub budgets: Vec<f64>,
    /// The strategies that it tries for each budget, policy and environment.
    pub search_step_count: usize,
    pub thread_count: usize,
}

/// One case against one policy in one environment.
#[derive(Clone, Debug, PartialEq)]
pub struct Row {
    pub case: Case,
    pub policy: PolicyKind,
    pub graph_name: String,
    pub seed: u64,
    pub measurement: Measurement,
    /// The same case without its attack.
    pub control: Measurement,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Results {
    /// Ordered by case, then policy, then environment.
    pub rows: Vec<Row>,
}

#[derive(Clone, PartialEq)]
enum Task {
    Measure(Case),
    Search { budget: f64 },
}

#[derive(Clone, PartialEq)]
struct Job {
    environment_index: usize,
    config_index: usize,
    task: Task,
}

impl Job {
    fn build_control(&self) -> Self {
        let control = match &self.task {
            Task::Measure(case) => Case { group: case.group, workload: case.workload, ..Case::default() },
            Task::Search { .. } => Case::default(),
        };
        Self { task: Task::Measure(control), ..*self }
    }
}

impl Suite {
    /// Calls `report_progress` with the numbers of finished and of all jobs. The results do not depend on
    /// `thread_count`.
    pub fn run_jobs(&self, report_progress: impl Fn(usize, usize) + Sync) -> Result<Results, EnvironmentError> {
        let mut jobs = self.list_jobs();
        let row_count = jobs.len();
        let mut control_indices = Vec::new();
        for index in 0..row_count {
            let control = jobs[index].build_control();
            control_indices.push((row_count..jobs.len()).find(|&index| jobs[index] == control).unwrap_or_else(|| {
                jobs.push(control);
                jobs.len() - 1
            }));
        }

        let outcomes: Vec<OnceLock<_>> = jobs.iter().map(|_| OnceLock::new()).collect();
        let (started_count, finished_count) = (AtomicUsize::new(0), AtomicUsize::new(0));
        // Jobs start from the end, so that the long searches do not run last.
        let run_worker = || {
            while let Some(index) = jobs.len().checked_sub(1 + started_count.fetch_add(1, Ordering::Relaxed)) {
                outcomes[index].get_or_init(|| self.run_job(&jobs[index]));
                report_progress(1 + finished_count.fetch_add(1, Ordering::Relaxed), jobs.len());
            }
        };
        std::thread::scope(|scope| {
            for _ in 0..self.thread_count.clamp(1, jobs.len().max(1)) {
                scope.spawn(run_worker);
            }
        });
        let outcomes = outcomes.into_iter().map(|outcome| outcome.into_inner().expect("every job has run"));
        let outcomes = outcomes.collect::<Result<Vec<_>, _>>()?;

        let build_row = |index: usize| {
            let (environment, (case, measurement)) =
                (&self.environments[jobs[index].environment_index], outcomes[index].clone());
            Row {
                case,
                policy: self.configs[jobs[index].config_index].policy,
                graph_name: environment.graph.name().to_owned(),
                seed: environment.scenario.seed,
                measurement,
                control: outcomes[control_indices[index]].1.clone(),
            }
        };
        Ok(Results { rows: (0..row_count).map(build_row).collect() })
    }

    fn list_jobs(&self) -> Vec<Job> {
        let searches = self.budgets.iter().map(|&budget| Task::Search { budget });
        let mut jobs = Vec::new();
        for task in self.cases.iter().cloned().map(Task::Measure).chain(searches) {
            for (config_index, config) in self.configs.iter().enumerate() {
                let has_reputation = !matches!(config.policy, PolicyKind::None | PolicyKind::UpfrontOnly);
                if has_reputation || matches!(task, Task::Measure(_)) {
                    let build_job = |environment_index| Job { environment_index, config_index, task: task.clone() };
                    jobs.extend((0..self.environments.len()).map(build_job));
                }
            }
        }
        jobs
    }

    fn run_job(&self, job: &Job) -> Result<(Case, Measurement), EnvironmentError> {
        let (environment, config) = (&self.environments[job.environment_index], &self.configs[job.config_index]);
        match &job.task {
            Task::Measure(case) if case.is_minimized => find_cheapest_jam(case, environment, config),
            Task::Measure(case) => Ok((case.clone(), case.measure_policy(environment, config)?)),
            Task::Search { budget } => search_strategies(environment, config, *budget, self.search_step_count),
        }
    }
}
