//! A node with a hot standby: promise 9, and the commands of docs/standby.md.

mod commands;
mod files;
mod handovers;
mod known_issues;
mod membership;
mod operation;
mod revocation;
mod settings;
mod support;
mod takeovers;
mod volume_snapshots;
