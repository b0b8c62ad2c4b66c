//! A route's files on the user's disk. Each is hashed first, and read again only if it must be uploaded.

mod folder;
mod hidden;
pub mod rules;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, Metadata};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::{Context, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use sha2::{Digest as _, Sha256};
use torpor_files::{Content, LISTING_BYTES_MAX, Listing, Plan, Segment};
use torpor_model::files::Files;
use torpor_model::{Code, Digest, ServiceId, Size};

pub use self::folder::Folder;
use crate::client::Client;
use crate::{exit, output};

/// The smallest node has memory for so many parts of one tenant.
const UPLOADS_AT_ONCE: usize = 4;
const NAMES_SHOWN_MAX: usize = 5;

pub struct Site {
    pub origin: String,
    /// By path, as the next is.
    contents: BTreeMap<String, Content>,
    sources: BTreeMap<String, (PathBuf, Stamp)>,
}

/// Differs once a file is written or replaced.
type Stamp = (u64, u64, i64, i64);

fn stamp(file: &Metadata) -> Stamp {
    (file.ino(), file.len(), file.ctime(), file.ctime_nsec())
}

/// What a deploy knows of the files that its service has.
#[derive(Default)]
pub struct Stored {
    listings: Vec<Listing>,
    /// Of the service's latest generations, the newest last.
    unread: Vec<Digest>,
    /// A part that the service seems to have is sent all the same.
    distrusts: bool,
}

impl Stored {
    pub async fn of(client: &Client, service: &ServiceId) -> anyhow::Result<Stored> {
        Ok(Stored { unread: client.latest_listings(service).await?, ..Stored::default() })
    }

    pub fn distrusted() -> Stored {
        Stored { distrusts: true, ..Stored::default() }
    }

    /// Goes back through the listings for as long as one could save more than it costs.
    async fn read_for(&mut self, site: &Site, client: &Client, service: &ServiceId) {
        let (mut lacking, mut cost) = (BTreeSet::from_iter(site.contents.values().copied()), 0);
        self.listings.iter().flat_map(Listing::contents).for_each(|it| _ = lacking.remove(&it));
        while lacking.iter().map(|it| it.size).sum::<u64>() > cost
            && let Some(digest) = self.unread.pop()
        {
            // Files that are lost must not stand in the way of a deploy that replaces them.
            let Ok(json) = client.listing(service, digest).await else { continue };
            let Ok(listing) = Listing::parse(&json) else { continue };
            listing.contents().for_each(|it| _ = lacking.remove(&it));
            self.listings.push(listing);
            cost += json.len() as u64;
        }
    }
}

impl Site {
    pub fn read(folder: &Folder, settings: &Files) -> anyhow::Result<Site> {
        let (origin, mut published) = (folder.path.display().to_string(), folder.walk()?);
        if let Some(fallback) = &settings.fallback {
            let exists = published.files.contains_key(fallback);
            ensure!(
                exists || settings.pages.nearest_fallback,
                "the fallback {fallback:?} is not among the files of {origin}"
            );
        }
        if let count @ 1.. = published.left_out.len() {
            published.left_out.sort();
            let names =
                published.left_out.iter().take(NAMES_SHOWN_MAX).map(|it| it.to_string_lossy());
            let more = if count > NAMES_SHOWN_MAX { " and more" } else { "" };
            let names = Vec::from_iter(names).join(", ");
            output::progress(format_args!("Not publishing from {origin}: {names}{more}"));
        }
        let mut site = Site { origin, contents: BTreeMap::new(), sources: BTreeMap::new() };
        for (name, path) in published.files {
            let (content, stamp) = hash(&path).with_context(|| cannot_read(&path))?;
            site.contents.insert(name.clone(), content);
            site.sources.insert(name, (path, stamp));
        }
        let plan = Plan::new(&site.contents, &[]);
        let stand_ins = (0..plan.new_parts.len()).map(|part| Digest::of(&part.to_le_bytes()));
        ensure!(
            plan.listing(&Vec::from_iter(stand_ins)).to_json().len() <= LISTING_BYTES_MAX,
            "the paths in {} are too many or too long for a listing of {}",
            site.origin,
            Size(LISTING_BYTES_MAX as u64)
        );
        Ok(site)
    }

    pub fn files(&self) -> usize {
        self.contents.len()
    }

    pub fn bytes(&self) -> u64 {
        self.contents.values().map(|content| content.size).sum()
    }

    /// That of its listing in a service that has no files yet.
    pub fn first_digest(&self) -> anyhow::Result<Digest> {
        let plan = Plan::new(&self.contents, &[]);
        let digests = plan.new_parts.iter().map(|it| self.read_part(it).map(|it| Digest::of(&it)));
        Ok(Digest::of(&plan.listing(&digests.collect::<Result<Vec<_>, _>>()?).to_json()))
    }

    /// Returns the digest of its listing.
    pub async fn upload(
        &self,
        client: &Client,
        service: &ServiceId,
        stored: &mut Stored,
    ) -> anyhow::Result<Digest> {
        stored.read_for(self, client, service).await;
        match self.upload_rest(client, service, stored).await {
            // A prune or a collection has come in between.
            Err(error) if exit::is(&error, Code::ComponentNotFound) => {
                *stored = Stored::default();
                self.upload_rest(client, service, stored).await
            }
            result => result,
        }
    }

    async fn upload_rest(
        &self,
        client: &Client,
        service: &ServiceId,
        stored: &mut Stored,
    ) -> anyhow::Result<Digest> {
        let (plan, done) = (Plan::new(&self.contents, &stored.listings), AtomicUsize::new(0));
        let [all, new] = [self.bytes(), plan.new_bytes()].map(|bytes| bytes.div_ceil(1024));
        let (origin, files, parts) = (&self.origin, self.files(), plan.new_parts.len());
        output::progress(format_args!(
            "Uploading {origin} (files: {files}, {all} KiB; new: {new} KiB)"
        ));
        let upload = async |segments: &Vec<Segment>| {
            let bytes = self.read_part(segments)?;
            let digest = Digest::of(&bytes);
            if stored.distrusts || !client.has_part(service, digest).await {
                client.upload_part(service, digest, bytes.into()).await?;
            }
            done.fetch_add(1, Relaxed);
            anyhow::Ok(digest)
        };
        let uploads = stream::iter(&plan.new_parts).map(upload).buffered(UPLOADS_AT_ONCE);
        let stage = || format!("{} of {parts} parts stored", done.load(Relaxed));
        let digests: Vec<_> = output::waiting(stage, uploads.try_collect()).await?;
        let listing = plan.listing(&digests);
        let digest = client.upload_listing(service, listing.to_json().into()).await?;
        stored.listings.push(listing);
        Ok(digest)
    }

    fn read_part(&self, segments: &[Segment]) -> anyhow::Result<Vec<u8>> {
        let mut bytes = vec![0; segments.iter().map(Segment::bytes).sum::<u64>() as usize];
        let mut rest = &mut bytes[..];
        for segment in segments {
            let (path, hashed) = &self.sources[&segment.path];
            let place =
                rest.split_off_mut(..segment.bytes() as usize).expect("it has room for all");
            let file = File::open(path).with_context(|| cannot_read(path))?;
            let read = file.read_exact_at(place, segment.range.start);
            let is_same = stamp(&file.metadata()?) == *hashed;
            ensure!(is_same, "{} has changed meanwhile: deploy again", path.display());
            read.with_context(|| cannot_read(path))?;
        }
        Ok(bytes)
    }
}

fn hash(path: &Path) -> io::Result<(Content, Stamp)> {
    let (file, mut hasher) = (File::open(path)?, Sha256::new());
    let before = file.metadata()?;
    let size = io::copy(&mut file.take(before.len()), &mut hasher)?;
    Ok((Content { digest: Digest(hasher.finalize().into()), size }, stamp(&before)))
}

fn cannot_read(path: &Path) -> String {
    format!("cannot read {}", path.display())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_changes_after_it_was_hashed_is_not_sent() {
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join("a"), "one").unwrap();
        let folder = Folder { path: dir.path().into(), publish_hidden: Vec::new() };
        let site = Site::read(&folder, &Files::default()).unwrap();
        site.first_digest().unwrap();
        std::fs::write(dir.path().join("a"), "other").unwrap();
        assert!(site.first_digest().unwrap_err().to_string().contains("has changed"));
    }
}
