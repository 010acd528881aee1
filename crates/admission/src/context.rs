//! The state that a policy reads to decide on a request.

use crate::{accounts::Accounts, config::AdmissionConfig, occupancy::Occupancy, reputation::Reputation};

#[derive(Clone, Copy)]
pub(crate) struct Context<'a> {
    pub config: &'a AdmissionConfig,
    pub accounts: &'a Accounts,
    pub reputation: &'a Reputation,
    pub occupancy: &'a Occupancy,
}
