//! The TLS algorithms of both the client and the server.

use std::{fs, io, path::Path, sync::Arc};

use tokio_rustls::rustls::{
    crypto::{CryptoProvider, ring},
    pki_types::pem,
};

#[allow(deprecated, reason = "ring has no post-quantum key exchange, and neither has the peer protocol")]
pub fn create_tls_provider() -> Arc<CryptoProvider> {
    ring::default_provider().into()
}

/// Omits the line that `error` may quote. In a file that has lost its line breaks, that is the whole private key.
pub fn convert_pem_error(error: pem::Error) -> io::Error {
    match error {
        pem::Error::Io(error) => error,
        pem::Error::NoItemsFound => io::Error::other(error),
        _ => io::Error::other("the file is not valid PEM"),
    }
}

/// Drops a byte order mark, which would hide the first section.
pub fn read_pem_file(path: &Path) -> io::Result<Vec<u8>> {
    let bytes = fs::read(path)?;
    Ok(bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes).to_vec())
}
