//! The logic of one node.

pub mod api;
pub mod config;
