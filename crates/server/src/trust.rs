//! Whom a node trusts as a client of other people's servers.

use std::path::Path;

use anyhow::Context;
use rustls::{ClientConfig, RootCertStore};

use crate::certificates::pem;
use crate::setup::credentials::provider;

/// Trusts the public roots, and those in the file of this `setting`.
pub(crate) fn client_tls(setting: &str, ca_file: Option<&Path>) -> anyhow::Result<ClientConfig> {
    let mut roots = RootCertStore::from_iter(webpki_roots::TLS_SERVER_ROOTS.iter().cloned());
    if let Some(path) = ca_file {
        let mut add = || {
            let added = pem::certificates(&std::fs::read(path)?)?;
            anyhow::Ok(added.into_iter().try_for_each(|it| roots.add(it))?)
        };
        add().with_context(|| format!("cannot use {setting}, {}", path.display()))?;
    }
    Ok(ClientConfig::builder_with_provider(provider().into())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth())
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_byte_order_mark_hides_no_root() {
        let made = rcgen::generate_simple_self_signed(["a.test".to_owned()]).unwrap();
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, format!("\u{feff}{}", made.cert.pem())).unwrap();
        assert!(super::client_tls("ca_file", Some(file.path())).is_ok());
    }
}
