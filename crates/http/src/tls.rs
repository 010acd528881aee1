//! The TLS algorithms of both the client and the server.

use std::sync::Arc;

use tokio_rustls::rustls::crypto::{CryptoProvider, ring};

#[allow(deprecated, reason = "ring has no post-quantum key exchange, and neither has the peer protocol")]
pub fn create_tls_provider() -> Arc<CryptoProvider> {
    ring::default_provider().into()
}
