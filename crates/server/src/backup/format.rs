//! The binary formats of a backup: a version, and then postcard.

use anyhow::Context;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Of a page of rows in a backup's files.
pub(super) const PAGES: Format = Format { version: 1 };
/// Of the requests that fill a backup, and their answers. It changes with the format of backups,
/// because an earlier `torpor` would label newer rows as its own.
pub(crate) const REQUESTS: Format = Format { version: super::VERSION };

pub(crate) struct Format {
    version: u8,
}

impl Format {
    pub fn encode(&self, value: &impl Serialize) -> Vec<u8> {
        postcard::to_extend(value, vec![self.version]).expect("our types encode")
    }

    pub fn decode<T: DeserializeOwned>(&self, bytes: &[u8]) -> anyhow::Result<T> {
        let other = || format!("it is not of backup format {}", self.version);
        Ok(postcard::from_bytes(bytes.strip_prefix(&[self.version]).with_context(other)?)?)
    }
}
