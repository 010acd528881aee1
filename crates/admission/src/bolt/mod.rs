//! The two published proposals, for comparison.

pub(crate) mod accountability;
pub(crate) mod endorsement;
mod limits;
