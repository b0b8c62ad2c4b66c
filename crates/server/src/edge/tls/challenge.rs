//! The handshake by which an authority checks that this cluster serves a name (RFC 8737).

use rcgen::{CertificateParams, CustomExtension, KeyPair};
use rustls::ServerConfig;
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::server::ClientHello;
use rustls::sign::CertifiedKey;
use torpor_model::Digest;
use torpor_model::domain::Host;

pub(super) const PROTOCOL: &[u8] = b"acme-tls/1";

pub(super) fn is_asked_by(hello: &ClientHello<'_>) -> bool {
    hello.alpn().is_some_and(|offered| offered.eq([PROTOCOL]))
}

pub(super) fn config(
    host: &Host,
    answer: Digest,
    usual: &ServerConfig,
) -> anyhow::Result<ServerConfig> {
    let (key, mut params) = (KeyPair::generate()?, CertificateParams::new([host.as_str().into()])?);
    params.custom_extensions.push(CustomExtension::new_acme_identifier(&answer.0));
    let chain = vec![params.self_signed(&key)?.into()];
    let key = PrivatePkcs8KeyDer::from(key.serialize_der()).into();
    let key = usual.crypto_provider().key_provider.load_private_key(key)?;
    let mut config = super::showing(CertifiedKey::new(chain, key), usual);
    config.alpn_protocols = vec![PROTOCOL.into()];
    Ok(config)
}
