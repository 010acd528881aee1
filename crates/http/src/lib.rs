//! The HTTP framing and the TLS algorithms that the API's server and its client share.

pub mod ndjson;
mod tls;

pub use tls::{convert_pem_error, create_tls_provider, read_pem_file};
