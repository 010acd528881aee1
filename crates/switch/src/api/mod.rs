//! The requests that a switch accepts from its operator, and the views that it returns.

pub(crate) mod settings;
mod views;

pub(crate) use sablewire_api::*;
