//! Static files: a route's settings, the uploads that it needs, and the order to serve one request.
//!
//! Files' bytes lie in *parts*. A *listing* says where each path's bytes are, and a route names a listing
//! as another names a component. Both kinds are stored as code is.

mod pages;
pub mod pattern;
pub mod spelling;

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub use self::pages::{HeaderRule, HtmlHandling, Pages, Redirect};
use crate::activation::ActivationId;
use crate::call::Request;
use crate::preparation::{PrepareWhen, Recipe};
use crate::removed_headers::crosses;
use crate::text::{Invalid, quote};
use crate::{Digest, Generation, MachineTime, Route, ServiceId};

pub const PATH_BYTES_MAX: usize = 1024;
const HEADERS_MAX: usize = 32;
const HEADER_BYTES_MAX: usize = 8 << 10;
/// They depend on the file or the request.
const OWN_HEADERS: [&str; 5] =
    ["accept-ranges", "content-encoding", "content-range", "etag", "server-timing"];

/// How a route serves its listing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Files {
    /// The name of the file that stands for its folder.
    pub index: String,
    /// The path of the file that answers for those which the listing lacks.
    pub fallback: Option<String>,
    pub fallback_status: u16,
    /// `a.js.br` and `a.js.gz` answer for `a.js`, to clients that take them.
    pub precompressed: bool,
    /// For each answer. Names are in lower case.
    pub headers: BTreeMap<String, String>,
    /// In the positional encoding, they come at the end of the revision.
    #[serde(skip)]
    pub pages: Pages,
}

/// What an upload is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Component,
    Part {
        bytes: u32,
    },
    /// With the digest of each part, and the length that the listing needs it to have.
    Listing {
        parts: Vec<(Digest, u32)>,
    },
    /// A component whose top-level code has looked for settings.
    Preparable(PrepareWhen),
    /// A node has made it of such a component.
    Image(Box<Recipe>),
}

/// A [`Role`] without its details.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UploadKind {
    Component,
    Part,
    Listing,
}

/// A call to a route with files. It is an activation without a cell, and reports as any other does.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileOrder {
    pub id: ActivationId,
    pub service: ServiceId,
    pub generation: Generation,
    pub listing: Digest,
    /// So much of the request's target is the route's prefix.
    pub prefix_bytes: usize,
    /// Those of the other routes that an escape could hide the target from, as prefixes match letter by letter.
    pub other_prefixes: Vec<String>,
    pub files: Arc<Files>,
    pub asker: Asker,
    /// A call that still waits for its first bytes by then is refused.
    pub refuse_by: MachineTime,
    pub response_bytes_max: usize,
    /// It has no body.
    pub request: Request,
}

/// Whether a name at the top of a folder is one under which frameworks put their server's code and settings.
/// No deploy publishes those, and no node serves them from an earlier release's listing.
pub fn is_of_server(name: &str) -> bool {
    let names = ["_worker.js", "_worker.js.map", "_headers", "_redirects"];
    names.iter().any(|it| name.eq_ignore_ascii_case(it))
}

/// Who wants a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Asker {
    /// The files are all that its route has.
    Client,
    /// The route's component takes what the files do not have.
    ClientOfBoth,
    /// The revision's own component, which may be passing its client's path on.
    Component,
}

/// The name under which a part is stored. Its bytes may be those of a component, but what is hashed here never is.
pub fn part_name(digest: Digest) -> Digest {
    Digest::of(&[&b"torpor part"[..], &digest.0].concat())
}

/// Whether `path` can name a file within a folder, and in only one way.
pub fn validate_path(path: &str) -> Result<(), Invalid> {
    let fault = if path.len() > PATH_BYTES_MAX {
        &format!("is longer than {PATH_BYTES_MAX} bytes")
    } else if path.contains(|it: char| it.is_control() || it == '\\') {
        "holds a backslash or a control character"
    } else if path.split('/').any(|name| matches!(name, "" | "." | "..")) {
        "must be relative, such as \"css/main.css\", with no \".\", \"..\" or \"//\""
    } else {
        return Ok(());
    };
    Err(Invalid(format!("the path {} {fault}", quote(path))))
}

impl Default for Files {
    fn default() -> Files {
        let (index, (fallback, precompressed, headers, pages)) =
            ("index.html".into(), Default::default());
        Files { index, fallback, fallback_status: 200, precompressed, headers, pages }
    }
}

impl Files {
    pub(crate) fn validate(&self) -> Result<(), Invalid> {
        [&self.index].into_iter().chain(&self.fallback).try_for_each(|it| validate_path(it))?;
        self.pages.validate()?;
        let header_bytes: usize = self.headers.iter().map(|it| it.0.len() + it.1.len()).sum();
        let rule = if self.index.contains('/') {
            "index is a file's name, such as \"index.html\", and no path"
        } else if ![200, 404].contains(&self.fallback_status) {
            "fallback_status is 200 or 404"
        } else if self.fallback_status != 200 && self.fallback.is_none() {
            "fallback_status needs a fallback"
        } else if self.pages.nearest_fallback && self.fallback.is_none() {
            "nearest_fallback needs a fallback"
        } else if self.headers.len() > HEADERS_MAX || header_bytes > HEADER_BYTES_MAX {
            &format!("a route has up to {HEADERS_MAX} headers, of {HEADER_BYTES_MAX} bytes in all")
        } else {
            return self.headers.iter().try_for_each(|(name, value)| validate_header(name, value));
        };
        Err(Invalid(rule.into()))
    }
}

fn validate_header(name: &str, value: &str) -> Result<(), Invalid> {
    let plain = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'-';
    let fault = if name.is_empty() || !name.bytes().all(plain) {
        "may have only letters, digits and dashes in its name"
    } else if !crosses(name) || OWN_HEADERS.contains(&name) {
        "is for the node to set"
    } else if !value.bytes().all(|byte| byte == b' ' || byte.is_ascii_graphic()) {
        "may have only printable ASCII in its value"
    } else {
        return Ok(());
    };
    Err(Invalid(format!("the header {} {fault}", quote(name))))
}

/// [`Files`] as they are written in a manifest or in JSON, where each may be left out.
#[derive(Default, PartialEq)]
pub struct WrittenFiles {
    pub index: Option<String>,
    pub fallback: Option<String>,
    pub fallback_status: Option<u16>,
    pub precompressed: Option<bool>,
    pub headers: Option<BTreeMap<String, String>>,
    pub pages: Pages,
}

impl WrittenFiles {
    pub fn resolve(self, has_files: bool) -> Result<Option<Arc<Files>>, Invalid> {
        if !has_files {
            let rule = "index, fallback, headers and the other settings of files need `files`";
            return (self == WrittenFiles::default()).then_some(None).ok_or(Invalid(rule.into()));
        }
        let (usual, written) = (Files::default(), self.headers.unwrap_or_default());
        let headers =
            BTreeMap::from_iter(written.iter().map(|it| (it.0.to_ascii_lowercase(), it.1.clone())));
        if headers.len() < written.len() {
            return Err(Invalid("two of a route's headers have the same name".into()));
        }
        Ok(Some(Arc::new(Files {
            index: self.index.unwrap_or(usual.index),
            fallback: self.fallback.map(|it| it.strip_prefix('/').unwrap_or(&it).into()),
            fallback_status: self.fallback_status.unwrap_or(usual.fallback_status),
            precompressed: self.precompressed.unwrap_or(usual.precompressed),
            headers,
            pages: self.pages,
        })))
    }
}

/// A [`Route`] in JSON.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a route")]
struct WrittenRoute {
    prefix: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    component: Option<Digest>,
    #[serde(skip_serializing_if = "Option::is_none")]
    files: Option<Digest>,
    #[serde(skip_serializing_if = "Option::is_none")]
    index: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    fallback: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    fallback_status: Option<u16>,
    #[serde(skip_serializing_if = "Option::is_none")]
    precompressed: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    headers: Option<BTreeMap<String, String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    html_handling: Option<HtmlHandling>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    nearest_fallback: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    component_first: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    redirects: Vec<Redirect>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    header_rules: Vec<HeaderRule>,
}

/// In the positional encoding, a route's `files` come at the end of its revision.
impl Serialize for Route {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if !to.is_human_readable() {
            return (&self.prefix, self.component).serialize(to);
        }
        let (prefix, digest) = (self.prefix.clone(), Some(self.component));
        let written = match self.files.as_deref().cloned() {
            None => WrittenRoute { prefix, component: digest, ..WrittenRoute::default() },
            Some(Files { index, fallback, fallback_status, precompressed, headers, pages }) => {
                WrittenRoute {
                    prefix,
                    component: None,
                    files: digest,
                    index: Some(index),
                    fallback_status: fallback.is_some().then_some(fallback_status),
                    fallback,
                    precompressed: Some(precompressed),
                    headers: Some(headers),
                    html_handling: pages.html_handling,
                    nearest_fallback: pages.nearest_fallback,
                    component_first: pages.component_first,
                    redirects: pages.redirects,
                    header_rules: pages.header_rules,
                }
            }
        };
        written.serialize(to)
    }
}

impl<'de> Deserialize<'de> for Route {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Route, D::Error> {
        if !from.is_human_readable() {
            let (prefix, component) = Deserialize::deserialize(from)?;
            return Ok(Route { prefix, component, files: None });
        }
        let route = WrittenRoute::deserialize(from)?;
        let WrittenRoute {
            prefix, index, fallback, fallback_status, precompressed, headers, ..
        } = route;
        let one_kind = || Error::custom("a route has either a \"component\" or \"files\"");
        let component = route.component.xor(route.files).ok_or_else(one_kind)?;
        let WrittenRoute {
            html_handling,
            nearest_fallback,
            component_first,
            redirects,
            header_rules,
            ..
        } = route;
        let pages =
            Pages { html_handling, nearest_fallback, component_first, redirects, header_rules };
        let files =
            WrittenFiles { index, fallback, fallback_status, precompressed, headers, pages };
        let files = files.resolve(route.files.is_some()).map_err(Error::custom)?;
        Ok(Route { prefix, component, files })
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;
    use crate::Revision;

    fn revision(settings: Value) -> Result<Revision, String> {
        let mut route = json!({"prefix": "/", "files": Digest::of(b"listing")});
        route.as_object_mut().unwrap().extend(settings.as_object().unwrap().clone());
        let route = serde_json::from_value(route).map_err(|error| error.to_string())?;
        let revision = Revision { routes: vec![route], ..Revision::of(Digest::of(b"")) };
        revision.validate().map(|()| revision).map_err(|invalid| invalid.0)
    }

    #[test]
    fn a_route_with_files_survives_both_encodings() {
        let settings = json!({
            "fallback": "/404.html", "fallback_status": 404, "headers": {"X-A": "1"},
            "html_handling": "none", "nearest_fallback": true,
            "redirects": [{"from": "/a", "to": "/b", "status": 301}],
            "header_rules": [{"path": "/*", "set": {"x-b": "2"}}],
        });
        let mut revision = revision(settings).unwrap();
        revision.routes.insert(0, Revision::of(Digest::of(b"api")).routes.remove(0));
        let both = [false, true].map(|streaming| Revision { streaming, ..revision.clone() });
        assert_eq!(serde_json::from_value::<[Revision; 2]>(json!(both)).unwrap(), both);
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&both).unwrap()), Ok(both));
    }

    #[test]
    fn a_bad_setting_is_told_its_fault() {
        for (settings, fault) in [
            (json!({"component": Digest::of(b"")}), "either"),
            (json!({"files": null}), "either"),
            (json!({"files": null, "component": Digest::of(b""), "index": "a"}), "need `files`"),
            (json!({"index": "a/b"}), "no path"),
            (json!({"index": ""}), "must be relative"),
            (json!({"fallback": "../a"}), "must be relative"),
            (json!({"fallback": "a", "fallback_status": 500}), "200 or 404"),
            (json!({"fallback_status": 404}), "needs a fallback"),
            (json!({"component_first": ["api"]}), "start with a slash"),
            (json!({"redirects": [{"from": "/", "to": "/\r\n", "status": 301}]}), "printable"),
            (json!({"header_rules": [{"path": "/", "set": {"A": "1"}}]}), "lower case"),
            (json!({"headers": {"ETag": "1"}}), "for the node"),
            (json!({"headers": {"torpor-outcome": "1"}}), "for the node"),
            (json!({"headers": {"a": "1\r\nb: 2"}}), "printable"),
            (json!({"headers": {"a": "1", "A": "2"}}), "same name"),
        ] {
            let error = revision(settings).unwrap_err();
            assert!(error.contains(fault), "{error}");
        }
    }
}
