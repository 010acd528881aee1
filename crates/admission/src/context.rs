//! The state that a policy reads to decide on a request.

use crate::{config::AdmissionConfig, occupancy::Occupancy, reputation::Reputation};

#[derive(Clone, Copy)]
pub(crate) struct Context<'a> {
    pub config: &'a AdmissionConfig,
    pub reputation: &'a Reputation,
    pub occupancy: &'a Occupancy,
}
