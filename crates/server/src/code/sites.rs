//! The records of [static files](torpor_model::files). Once made, they are code like any other.
//!
//! | Record | Its name | `run` | `rest` |
//! |---|---|---|---|
//! | Part | From the upload's digest | Its blocks | Nothing |
//! | Listing | The upload's digest | The blocks of its table | The upload |
//!
//! Neither has a note, so no upload of a component is taken for one that is known.

use bytes::Bytes;
use torpor_fair::Tenant;
use torpor_files::{Listing, Read, store_listing, store_part};
use torpor_model::activation::ComponentFacts;
use torpor_model::files::{Role, UploadKind, part_name};
use torpor_model::{Code, Digest, Problem};
use torpor_packs::{Codec, Draft, Header, PutError, Record};
use torpor_state::map::NodeId;

use super::{Bundle, CodeService, check_digest, held};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FileUpload {
    Part,
    Listing,
}

impl From<FileUpload> for UploadKind {
    fn from(upload: FileUpload) -> UploadKind {
        match upload {
            FileUpload::Part => UploadKind::Part,
            FileUpload::Listing => UploadKind::Listing,
        }
    }
}

impl FileUpload {
    pub fn name(self, digest: Digest) -> Digest {
        if self == FileUpload::Part { part_name(digest) } else { digest }
    }

    fn seal(self, digest: Digest, upload: &[u8]) -> Result<(Record, Role), Problem> {
        check_digest(Digest::of(upload), digest, upload.len())?;
        let name = self.name(digest);
        let (run, rest, role) = match self {
            _ if upload.is_empty() => {
                return Err(Code::InvalidRequest.because("the upload is empty"));
            }
            FileUpload::Part => {
                (store_part(name, upload), &[][..], Role::Part { bytes: upload.len() as u32 })
            }
            FileUpload::Listing => {
                let listing =
                    Listing::parse(upload).map_err(|it| Code::InvalidRequest.because(it))?;
                (store_listing(name, &listing), upload, listing.role())
            }
        };
        let (run, run_codec, needs) = (&run, Codec::Raw, &[]);
        let draft =
            Draft { name, engine: None, shared: false, shape: None, needs, run, run_codec, rest };
        Ok((draft.seal(), role))
    }

    /// The upload that `record` was made from, if it is of this kind.
    pub fn read(self, record: &Record) -> Option<Bytes> {
        match self {
            _ if !is_of_files(record.header()) => None,
            FileUpload::Part => Read::all(record.name()).verify(0, &record.run().ok()?),
            FileUpload::Listing => record.rest().ok(),
        }
    }
}

/// For a record that a row names.
fn is_of_files(header: &Header) -> bool {
    header.engine.is_none() && header.needs.is_empty()
}

impl CodeService {
    /// As [`CodeService::compile`] does for a component.
    pub async fn seal_files(
        &self,
        tenant: Tenant,
        (kind, digest): (FileUpload, Digest),
        upload: Bytes,
    ) -> Result<(Bundle, ComponentFacts, Role), Problem> {
        let (bytes, memory) =
            (upload.len(), self.compiles.claim_memory(tenant, upload.len()).await?);
        let seal =
            move || kind.seal(digest, &upload).map(|(record, role)| (held(record, memory), role));
        let (record, role) = self.pool.run(seal).await?;
        let size_bytes = record.bytes().len().max(bytes) as u64;
        Ok((Bundle::new(record), ComponentFacts { size_bytes, memory_bytes_min: 0 }, role))
    }

    /// The bytes that were uploaded, from this node's disk or else from one of `replicas`.
    pub async fn uploaded_files(
        &self,
        (kind, digest): (FileUpload, Digest),
        replicas: Vec<NodeId>,
    ) -> Option<Bytes> {
        let record = Record::take(&mut self.lend(&[kind.name(digest)], replicas).await?).ok()?;
        self.pool.run(move || kind.read(&record)).await
    }

    /// Makes a part or a listing again from what is left of its record. Returns whether it could.
    pub(super) async fn seal_files_again(&self, name: Digest) -> Result<bool, PutError> {
        let files = self.files.clone();
        let seal = move || {
            let left = files.any_trace(name)?;
            [FileUpload::Listing, FileUpload::Part].into_iter().find_map(|kind| {
                let upload = kind.read(&left)?;
                let digest = Some(Digest::of(&upload)).filter(|it| kind.name(*it) == name)?;
                kind.seal(digest, &upload).ok()
            })
        };
        let Some((record, _)) = self.pool.run(seal).await else { return Ok(false) };
        self.store(vec![record]).await.map(|()| true)
    }

    /// The names of a listing's parts. Blocks.
    pub(super) fn parts_of(&self, listing: Digest) -> Vec<Digest> {
        let upload = self.files.salvage(listing).and_then(|it| FileUpload::Listing.read(&it));
        match upload.and_then(|it| Listing::parse(&it).ok()).map(|it| it.role()) {
            Some(Role::Listing { parts }) => parts.into_iter().map(|it| part_name(it.0)).collect(),
            _ => Vec::new(),
        }
    }
}
