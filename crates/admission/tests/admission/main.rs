mod accounts;
mod bolt;
mod common;
mod headroom;
mod prepayment;
mod reserve;
mod shared_pairs;
mod support;
