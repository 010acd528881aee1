//! The node's invoices and the HTLCs that pay them. It owns the [`InvoiceRegistry`].

mod cancellations;
mod commands;
mod deadlines;
mod invoices;
mod keysend;
mod last_hop;
mod outcomes;
mod parts;

pub(crate) use invoices::*;
pub(crate) use last_hop::is_intact;
pub(crate) use outcomes::{confirm_htlc_settle, handle_htlc_removal, handle_htlc_settle};
pub(crate) use parts::IncompleteSets;
