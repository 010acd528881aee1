mod bolt;
mod common;
mod headroom;
mod support;
