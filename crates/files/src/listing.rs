//! A listing as clients write it, in JSON.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use torpor_model::files::{Role, validate_path};
use torpor_model::{Digest, Invalid, Size};

/// Repairs and backups hold a part whole, and a call may wait for one to be fetched.
pub const PART_BYTES_MAX: usize = 4 << 20;
pub const LISTING_BYTES_MAX: usize = 20 << 20;
pub const FILES_MAX: usize = 100_000;
/// Of a listing's files together.
pub const SITE_BYTES_MAX: u64 = 4 << 30;
/// Enough for the largest site in parts that are half full. One entry of the log names them all.
pub(crate) const PARTS_MAX: usize = 2048;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listing {
    pub parts: Vec<Part>,
    /// By path.
    pub(crate) files: BTreeMap<String, File>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Part {
    pub digest: Digest,
    pub size: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct File {
    /// No node checks it. It makes the ETag, and tells a later deploy what is here.
    pub digest: Digest,
    pub size: u64,
    /// For each segment, a place in `parts` and an offset in that part.
    pub at: Vec<(u32, u32)>,
}

/// The bytes of a file, whatever its path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Content {
    pub digest: Digest,
    pub size: u64,
}

impl Content {
    pub fn of(bytes: &[u8]) -> Content {
        Content { digest: Digest::of(bytes), size: bytes.len() as u64 }
    }

    /// Each lies in one part, so all but the last fill theirs.
    pub(crate) fn segments(self) -> impl Iterator<Item = Range<u64>> {
        let starts = (0..self.size).step_by(PART_BYTES_MAX);
        starts.map(move |start| start..self.size.min(start + PART_BYTES_MAX as u64))
    }
}

impl File {
    pub fn content(&self) -> Content {
        Content { digest: self.digest, size: self.size }
    }
}

impl Listing {
    /// Only a valid one is returned.
    pub fn parse(json: &[u8]) -> Result<Listing, Invalid> {
        let listing: Listing = serde_json::from_slice(json)
            .map_err(|error| Invalid(format!("this is no listing: {:.300}", error.to_string())))?;
        listing.validate().map(|()| listing)
    }

    pub fn to_json(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("its keys are text")
    }

    pub fn role(&self) -> Role {
        Role::Listing { parts: self.parts.iter().map(|part| (part.digest, part.size)).collect() }
    }

    pub fn contents(&self) -> impl Iterator<Item = Content> {
        self.files.values().map(File::content)
    }

    fn validate(&self) -> Result<(), Invalid> {
        let Listing { parts, files } = self;
        let bytes = files.values().fold(0_u64, |sum, file| sum.saturating_add(file.size));
        let rule = if !(1..=FILES_MAX).contains(&files.len()) {
            format!("a listing has 1 to {FILES_MAX} files, not {}", files.len())
        } else if bytes > SITE_BYTES_MAX {
            format!("a listing's files may take {} together", Size(SITE_BYTES_MAX))
        } else if parts.len() > PARTS_MAX {
            format!("a listing has up to {PARTS_MAX} parts, not {}", parts.len())
        } else if BTreeSet::from_iter(parts.iter().map(|it| it.digest)).len() < parts.len() {
            "a listing names each part once".into()
        } else {
            return files.iter().try_for_each(|(path, file)| self.validate_file(path, file));
        };
        Err(Invalid(rule))
    }

    fn validate_file(&self, path: &str, file: &File) -> Result<(), Invalid> {
        validate_path(path)?;
        if file.at.len() != file.content().segments().count() {
            let segment = Size(PART_BYTES_MAX as u64);
            return Err(Invalid(format!("{path:?} needs one place in \"at\" for each {segment}")));
        }
        let fits = |(segment, &(part, offset)): (Range<u64>, &(u32, u32))| {
            let end = u64::from(offset) + (segment.end - segment.start);
            self.parts.get(part as usize).is_some_and(|part| end <= part.size.into())
        };
        match file.content().segments().zip(&file.at).all(fits) {
            true => Ok(()),
            false => Err(Invalid(format!("{path:?} lies outside the listing's parts"))),
        }
    }
}
