//! Whom a node trusts as a client of other people's servers.

use std::path::Path;

use anyhow::{Context, ensure};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};

use crate::setup::credentials::provider;

/// Trusts the public roots, and those in the file of this `setting`.
pub(crate) fn client_tls(setting: &str, ca_file: Option<&Path>) -> anyhow::Result<ClientConfig> {
    let mut roots = RootCertStore::from_iter(webpki_roots::TLS_SERVER_ROOTS.iter().cloned());
    if let Some(path) = ca_file {
        let mut add = || {
            let added = CertificateDer::pem_file_iter(path)?.collect::<Result<Vec<_>, _>>()?;
            ensure!(!added.is_empty(), "it holds no PEM certificate");
            Ok(added.into_iter().try_for_each(|it| roots.add(it))?)
        };
        add().with_context(|| format!("cannot use {setting}, {}", path.display()))?;
    }
    Ok(ClientConfig::builder_with_provider(provider().into())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth())
}
