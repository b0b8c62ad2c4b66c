//! The sites that clients deploy. Each has three files, in a part each: its own, one that a third of all
//! sites have, and a large one that all have.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use serde_json::json;
use torpor_core::control::ControlRequest;
use torpor_files::{Listing, Read, store_listing, store_part};
use torpor_model::activation::ComponentFacts;
use torpor_model::api::Change;
use torpor_model::files::{Role, part_name};
use torpor_model::stream::PIECE_BYTES_MAX;
use torpor_model::{Digest, Route, ServiceId};

use crate::guests::SITE_VARIABLE;
use crate::streams::content;
use crate::world::World;

const PREFIX: &str = "/files";
pub const SMALL_FILES: [&str; 2] = ["/files/own.txt", "/files/shared.txt"];
/// It is served as a stream.
pub const LARGE_FILE: &str = "/files/large.bin";

/// The site is there again, in front of the component. It lacks this path.
const SHARED_PREFIX: &str = "/pages";
pub const PAGE: &str = "/pages/none";

static LARGE_PART: LazyLock<Part> =
    LazyLock::new(|| Part::of(content(0, 4 * PIECE_BYTES_MAX as u64)));

#[derive(Default)]
pub struct Sites {
    by_listing: BTreeMap<Digest, Site>,
    /// What a disk holds under each name, if it has that whole.
    records: BTreeMap<Digest, Bytes>,
}

struct Site {
    version: u64,
    /// By the target of their one file.
    parts: BTreeMap<&'static str, Part>,
}

#[derive(Clone)]
struct Part {
    file: Bytes,
    digest: Digest,
    record: Bytes,
}

impl Part {
    fn of(file: Bytes) -> Part {
        let digest = Digest::of(&file);
        Part { record: store_part(part_name(digest), &file).into(), file, digest }
    }
}

pub fn is_for_a_file(target: &str) -> bool {
    target.starts_with(PREFIX)
}

impl Sites {
    /// Returns the name and the role of each upload. The listing comes last.
    fn add(&mut self, version: u64) -> Vec<(Digest, Role)> {
        let parts = BTreeMap::from([
            (SMALL_FILES[0], Part::of(format!("own {version}").into())),
            (SMALL_FILES[1], Part::of(format!("shared {}", version % 3).into())),
            (LARGE_FILE, LARGE_PART.clone()),
        ]);
        let (mut listed, mut files, mut uploads) = (Vec::new(), BTreeMap::new(), Vec::new());
        for (target, Part { file, digest, record }) in &parts {
            let (size, at) = (file.len(), [[listed.len(), 0]]);
            files.insert(
                &target[PREFIX.len() + 1..],
                json!({"digest": digest, "size": size, "at": at}),
            );
            listed.push(json!({"digest": digest, "size": size}));
            uploads.push((part_name(*digest), Role::Part { bytes: size as u32 }));
            self.records.insert(part_name(*digest), record.clone());
        }
        let json = json!({"parts": listed, "files": files}).to_string();
        let listing = Listing::parse(json.as_bytes()).expect("it is valid");
        let name = Digest::of(json.as_bytes());
        self.records.insert(name, store_listing(name, &listing).into());
        self.by_listing.insert(name, Site { version, parts });
        uploads.push((name, listing.role()));
        uploads
    }

    /// None for any other name than a listing's.
    pub fn parts_of(&self, name: Digest) -> impl Iterator<Item = Digest> {
        let parts = self.by_listing.get(&name).into_iter().flat_map(|site| site.parts.values());
        parts.map(|part| part_name(part.digest))
    }

    pub(super) fn version(&self, listing: Digest) -> u64 {
        self.by_listing[&listing].version
    }

    pub(super) fn file(&self, listing: Digest, target: &str) -> &Bytes {
        &self.by_listing[&listing].parts[target].file
    }

    pub(super) fn read(&self, read: &Read) -> Option<Bytes> {
        let record = &self.records[&read.name];
        let extent = read.extent(record.len());
        read.verify(extent.start, &record[extent])
    }
}

impl World {
    /// Gives a deploy the site of its version. Returns the uploads that it needs, in their order.
    pub fn draft_site(&mut self, service: &ServiceId, deploy: &mut Change) -> Vec<ControlRequest> {
        let Change::Deploy { revision, .. } = deploy else {
            unreachable!("{deploy:?} has no routes")
        };
        let version = self.components.version(revision.routes[0].component);
        let uploads = self.components.sites.add(version);
        let (component, files) = (uploads.last().expect("the listing").0, Some(Arc::default()));
        let files = Route { prefix: PREFIX.into(), component, files };
        let shared = [&files, &revision.routes[0]]
            .map(|it| Route { prefix: SHARED_PREFIX.into(), ..it.clone() });
        revision.routes.extend([files].into_iter().chain(shared));
        revision.variables.insert(SITE_VARIABLE.into(), String::new());
        let facts = ComponentFacts { size_bytes: 8, memory_bytes_min: 0 };
        let upload = |(component, role)| ControlRequest::Upload {
            service: service.clone(),
            component,
            facts,
            role,
        };
        uploads.into_iter().map(upload).collect()
    }
}
