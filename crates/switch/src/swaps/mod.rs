//! Makes the two legs of a swap atomic, also across a data loss.

mod legs;
mod restored_legs;
