//! The key that seals secrets, in each node's credentials folder.
//!
//! It is derived from the key of the cluster's authority. So whoever can issue credentials can issue
//! it too, at any time and always the same, and it never travels between nodes or enters a log.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use torpor_model::Digest;
use torpor_model::secret::SecretKey;

use super::credentials::read_file;
use crate::durable::write_durably;

const FILE_NAME: &str = "secrets.key";
/// Starts the file, and sets this use of the authority's key apart from any other.
const FORMAT: &str = "torpor-secrets-1:";

/// Writes the key into `folder`, unless it has one. Returns the new file.
pub fn issue(authority_key_pem: &[u8], folder: &Path) -> anyhow::Result<Option<PathBuf>> {
    let path = folder.join(FILE_NAME);
    if path.try_exists()? {
        return Ok(None);
    }
    let authority = PrivateKeyDer::from_pem_slice(authority_key_pem).context("a bad ca.key")?;
    let key = Digest::of_parts(&[FORMAT.as_bytes(), authority.secret_der()]);
    write_durably(&path, format!("{FORMAT}{}\n", key.hex()).as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))?;
    Ok(Some(path))
}

/// None for credentials from before there were secrets.
pub(crate) fn load(folder: &Path) -> anyhow::Result<Option<SecretKey>> {
    let path = folder.join(FILE_NAME);
    if !path.try_exists()? {
        let file = path.display();
        tracing::info!(event = "SecretKeyMissing", %file, "this node has no use of secrets");
        return Ok(None);
    }
    read_file(&path, |bytes| {
        let text = String::from_utf8_lossy(bytes);
        let (hex, mut key) =
            (text.trim_start_matches('\u{feff}').trim().strip_prefix(FORMAT), [0; 32]);
        let is_whole = hex.is_some_and(|hex| hex::decode_to_slice(hex, &mut key).is_ok());
        ensure!(is_whole, "it must hold {FORMAT:?} and 64 hex digits");
        Ok(Some(SecretKey(key)))
    })
}
