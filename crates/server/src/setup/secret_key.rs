//! The key that seals secrets, in each node's credentials folder.
//!
//! It is derived from the key of the cluster's authority. So whoever can issue credentials can issue
//! it too, at any time and always the same, and it never travels between nodes or enters a log.
//! A cluster that was restored has a new authority, and keeps the old key in a file beside that one's,
//! and in a line of that file itself. So either file is enough.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use torpor_model::Digest;
use torpor_model::secret::SecretKey;

use super::credentials::read_file;
use super::founding::AUTHORITY_KEY_FILE;
use crate::durable::{create_folder, folder_of, write_durably};

pub(super) const FILE_NAME: &str = "secrets.key";
/// Starts the file, and sets this use of the authority's key apart from any other.
const FORMAT: &str = "torpor-secrets-1:";

/// Writes the key into `folder`, unless it has one. Returns the new file.
pub fn issue(authority_key_pem: &[u8], folder: &Path) -> anyhow::Result<Option<PathBuf>> {
    let path = folder.join(FILE_NAME);
    if path.try_exists()? {
        return Ok(None);
    }
    write_durably(&path, &derive(authority_key_pem)?)
        .with_context(|| format!("cannot write {}", path.display()))?;
    Ok(Some(path))
}

/// The file of an authority's key, with the key of secrets that goes with it in place of the derived one.
pub(super) fn carried_by(authority_key_pem: &str, key_file: &[u8]) -> anyhow::Result<String> {
    Ok(format!("{FORMAT}{}\n{authority_key_pem}", hex::encode(parse(key_file)?.0)))
}

fn derive(authority_key_pem: &[u8]) -> anyhow::Result<Vec<u8>> {
    let text = String::from_utf8_lossy(authority_key_pem);
    if let Some(carried) = text.lines().find(|line| line.contains(FORMAT)) {
        return Ok(format!("{FORMAT}{}\n", hex::encode(parse(carried.as_bytes())?.0)).into());
    }
    let authority = PrivateKeyDer::from_pem_slice(authority_key_pem).context("a bad ca.key")?;
    let key = Digest::of_parts(&[FORMAT.as_bytes(), authority.secret_der()]);
    Ok(format!("{FORMAT}{}\n", key.hex()).into())
}

/// Comes before [`issue`]: gives `folder` the key that lies beside the authority's, if one does.
pub(super) fn pass_on(authority_dir: &Path, folder: &Path) -> anyhow::Result<()> {
    let (from, to) = (authority_dir.join(FILE_NAME), folder.join(FILE_NAME));
    if from.try_exists()? && !to.try_exists()? {
        create_folder(folder)?;
        read_file(&from, |file| Ok(write_durably(&to, file)?))?;
    }
    Ok(())
}

/// What a key's file holds, given that file, the authority's key, or a folder with either.
pub fn file_from(path: &Path) -> anyhow::Result<Vec<u8>> {
    let path = if path.is_dir() { path.join(AUTHORITY_KEY_FILE) } else { path.into() };
    let beside = folder_of(&path).join(FILE_NAME);
    let is_outranked = path.ends_with(AUTHORITY_KEY_FILE) && beside.try_exists()?;
    read_file(if is_outranked { &beside } else { &path }, |bytes| {
        derive(bytes).context("it is neither a ca.key nor a secrets.key")
    })
}

/// Tells this key from any other, and nothing else about it.
pub(crate) fn check_value(key: &SecretKey) -> Digest {
    Digest::of_parts(&[b"torpor-secrets-check", &key.0])
}

/// Only whoever has the key can make this of a manifest's checksum.
pub(crate) fn sign_backup(key: &SecretKey, checksum: Digest) -> Digest {
    let inner = Digest::of_parts(&[b"torpor-backup-inner", &key.0, &checksum.0]);
    Digest::of_parts(&[b"torpor-backup-outer", &key.0, &inner.0])
}

/// None for credentials from before there were secrets.
pub(crate) fn load(folder: &Path) -> anyhow::Result<Option<SecretKey>> {
    let path = folder.join(FILE_NAME);
    if !path.try_exists()? {
        let file = path.display();
        tracing::info!(event = "SecretKeyMissing", %file, "this node has no use of secrets");
        return Ok(None);
    }
    read_file(&path, parse).map(Some)
}

pub(crate) fn parse(bytes: &[u8]) -> anyhow::Result<SecretKey> {
    let text = String::from_utf8_lossy(bytes);
    let (hex, mut key) = (text.trim().strip_prefix(FORMAT), [0; 32]);
    let is_whole = hex.is_some_and(|hex| hex::decode_to_slice(hex, &mut key).is_ok());
    ensure!(is_whole, "it must hold {FORMAT:?} and 64 hex digits");
    Ok(SecretKey(key))
}
