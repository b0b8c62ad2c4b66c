//! Where backups lie.

use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{bail, ensure};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Location {
    Folder(PathBuf),
    Bucket { bucket: String, prefix: String },
}

impl Location {
    /// Takes `s3://BUCKET/PREFIX`, or a folder.
    pub fn of(given: impl AsRef<Path>) -> anyhow::Result<Location> {
        let given = given.as_ref();
        let Some((scheme, rest)) = given.to_str().and_then(|it| it.split_once("://")) else {
            ensure!(!given.starts_with("s3:"), "a bucket's address begins with s3://");
            return Ok(Location::Folder(given.into()));
        };
        if !scheme.eq_ignore_ascii_case("s3") {
            bail!("backups lie in a folder or at s3://BUCKET/PREFIX, and not at {scheme}://");
        }
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        let prefix = prefix.trim_end_matches('/');
        let is_plain = |part: &str| {
            let is_allowed = |it: u8| it.is_ascii_alphanumeric() || b"-_.=".contains(&it);
            part.bytes().all(is_allowed) && !matches!(part, "" | "." | "..")
        };
        ensure!(
            is_plain(bucket) && (prefix.is_empty() || prefix.split('/').all(is_plain)),
            "give s3://BUCKET/PREFIX, whose parts have only letters, digits, \"-\", \"_\", \".\" and \"=\""
        );
        ensure!(rest.len() <= 512, "a bucket and its prefix have at most 512 bytes");
        Ok(Location::Bucket { bucket: bucket.into(), prefix: prefix.into() })
    }

    pub fn is_bucket(&self) -> bool {
        matches!(self, Location::Bucket { .. })
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Location::Folder(dir) => dir.display().fmt(f),
            Location::Bucket { bucket, prefix } if prefix.is_empty() => write!(f, "s3://{bucket}"),
            Location::Bucket { bucket, prefix } => write!(f, "s3://{bucket}/{prefix}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_mistyped_address_becomes_a_folder() {
        assert_eq!(Location::of("S3://b/p/q/").unwrap().to_string(), "s3://b/p/q");
        assert_eq!(Location::of("s3://b/").unwrap().to_string(), "s3://b");
        assert!(!Location::of("/backups/s3").unwrap().is_bucket());
        for wrong in
            ["gs://b", "https://b/p", "s3://", "s3:/b", "s3:///p", "s3://b/../c", "s3://k:s@b/p"]
        {
            assert!(Location::of(wrong).is_err(), "{wrong}");
        }
    }
}
