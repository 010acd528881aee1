mod accounts;
mod bolt;
mod common;
mod headroom;
mod reserve;
mod support;
