//! The API's certificate.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Context;
use sablewire_http::{convert_pem_error, create_tls_provider, read_pem_file};
use sablewire_proto::redaction::redact_path;
use sablewire_store::files::replace_private_file;
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        ServerConfig,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    },
};

use crate::config::TlsConfig;

/// Returns the path of the copy of the certificate that the node serves. Local commands pin it.
pub fn get_served_certificate_path(data_directory: &Path) -> PathBuf {
    data_directory.join("served.crt")
}

pub(crate) struct ServerIdentity {
    acceptor: TlsAcceptor,
    certificate_pem: Vec<u8>,
}

impl ServerIdentity {
    pub fn load(config: &TlsConfig) -> anyhow::Result<Self> {
        let describe_file = || format!("api.tls.certificate_file {}", redact_path(&config.certificate_file).display());
        let certificate_pem = read_pem_file(&config.certificate_file).with_context(describe_file)?;
        let certificates: Vec<_> = Result::from_iter(CertificateDer::pem_slice_iter(&certificate_pem))
            .map_err(convert_pem_error)
            .with_context(describe_file)?;
        let key = read_pem_file(&config.key_file)
            .and_then(|pem| PrivateKeyDer::from_pem_slice(&pem).map_err(convert_pem_error))
            .with_context(|| format!("api.tls.key_file {}", redact_path(&config.key_file).display()))?;
        anyhow::ensure!(!certificates.is_empty(), "{} holds no PEM certificate", describe_file());
        let server_config = ServerConfig::builder_with_provider(create_tls_provider())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(certificates, key);
        Ok(Self { acceptor: Arc::new(server_config.context("api.tls")?).into(), certificate_pem })
    }
}

/// Also writes the copy of the certificate that local commands pin.
pub(crate) fn create_acceptor(
    identity: Option<&ServerIdentity>,
    data_directory: &Path,
) -> anyhow::Result<Option<TlsAcceptor>> {
    let Some(ServerIdentity { acceptor, certificate_pem }) = identity else { return Ok(None) };
    replace_private_file(&get_served_certificate_path(data_directory), certificate_pem)
        .context("cannot copy the certificate to data_directory")?;
    Ok(Some(acceptor.clone()))
}
