//! What a service is at one moment. A generation never changes once it has its number.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::call::job::JobSettings;
use crate::call::{Call, Request, header};
use crate::files::Files;
use crate::limits::{CREDENTIAL_HEADERS_MAX, ROUTES_MAX, VARIABLES_MAX};
use crate::removed_headers::{reaches_guest, replacement};
use crate::secret::SealedSecrets;
use crate::stream::Streams;
use crate::text::{Invalid, quote};
use crate::{Digest, Limits, Name, Schedule};

/// Starts at 1 and only rises, also across rollback and delete. Zero stands for "none yet".
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Generation(pub u64);

impl Generation {
    pub fn next(self) -> Generation {
        Generation(self.0 + 1)
    }
}

impl fmt::Display for Generation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GenerationRecord {
    pub generation: Generation,
    pub cause: Cause,
    /// By the wall clocks of the shard's replicas. New schedules start from it.
    pub created_unix_ms: u64,
    /// None once the service is deleted, and while a restore fills it.
    pub release: Option<Release>,
}

impl GenerationRecord {
    /// Of its revisions. None once the service is deleted.
    pub fn longest_timeout(&self) -> Option<std::time::Duration> {
        let release = self.release.as_ref()?;
        Release::LOT_OF_EACH_SIDE
            .map(|lot| release.revision(lot).limits.timeout.0)
            .into_iter()
            .max()
    }
}

/// The kind of change that made a generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    Deploy,
    Rollout,
    RollbackTo(Generation),
    Delete,
    Secret,
    Hold,
    LiftHold,
    /// It begins a restore, and has no release.
    Restore,
}

/// The weighted revisions that answer a service's calls.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    pub stable: Revision,
    pub canary: Option<Canary>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Canary {
    /// From 1 to 99.
    pub percent: u8,
    pub revision: Revision,
}

impl Release {
    /// The lot that no canary takes.
    pub const STABLE_LOT: u64 = 99;
    /// The lot that any canary takes.
    pub const CANARY_LOT: u64 = 0;
    const LOT_OF_EACH_SIDE: [u64; 2] = [Release::CANARY_LOT, Release::STABLE_LOT];

    /// The revision for a call that drew `lot`, a uniformly random number.
    pub fn revision(&self, lot: u64) -> &Revision {
        match &self.canary {
            Some(canary) if lot % 100 < u64::from(canary.percent) => &canary.revision,
            _ => &self.stable,
        }
    }

    pub fn revisions(&self) -> impl Iterator<Item = &Revision> {
        std::iter::once(&self.stable).chain(self.canary.iter().map(|canary| &canary.revision))
    }

    pub fn revisions_mut(&mut self) -> impl Iterator<Item = &mut Revision> {
        std::iter::once(&mut self.stable).chain(self.canary.iter_mut().map(|it| &mut it.revision))
    }

    /// The revision whose settings hold for the service's jobs. That is the canary if it alone has `[jobs]`.
    pub fn of_jobs(&self) -> &Revision {
        self.revisions().find(|it| it.jobs.is_some()).unwrap_or(&self.stable)
    }

    /// The revision that was deployed last.
    pub fn newest(&self) -> &Revision {
        self.canary.as_ref().map_or(&self.stable, |canary| &canary.revision)
    }

    /// The lot of a call whose side is not left to chance.
    pub fn settled_lot(&self, call: &Call) -> Option<u64> {
        let of_socket = || call.kind.socket()?.id();
        self.sticky_lot(&call.request).or_else(of_socket).or_else(|| self.declined_lot(call))
    }

    /// Of the only side that can have declined the call as a stream. A second draw would give the other
    /// side more than its share. Both decline a call with a key.
    fn declined_lot(&self, Call { request, key, .. }: &Call) -> Option<u64> {
        if request.streams != Streams::Declined || key.is_some() {
            return None;
        }
        let [canary, stable] = Release::LOT_OF_EACH_SIDE.map(|lot| {
            let revision = self.revision(lot);
            (!revision.streams_on(revision.route(&request.target))).then_some(lot)
        });
        canary.xor(stable)
    }

    /// The lot of a request that bears the canary's sticky header. It stays the same through
    /// rollouts, and differs between canaries, so that the same users do not always go first.
    fn sticky_lot(&self, request: &Request) -> Option<u64> {
        let canary = &self.canary.as_ref()?.revision;
        let name = canary.sticky_header.as_ref()?;
        // Earlier versions accepted the name of a header that the node replaces.
        let value = request.header(name).or_else(|| request.header(replacement(name)?))?;
        Some(Digest::of_parts(&[&canary.routes[0].component.0, value]).prefix())
    }
}

/// Code and configuration, which switch together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Revision {
    pub routes: Vec<Route>,
    pub limits: Limits,
    pub variables: BTreeMap<String, String>,
    pub capabilities: Capabilities,
    pub schedules: Vec<Schedule>,
    #[serde(default)]
    pub secrets: SealedSecrets,
    /// In lower case. While this is the canary, its value chooses between the revisions.
    pub sticky_header: Option<String>,
    /// In lower case: the headers in which a repeated call must agree with its key's first request.
    /// None stands for the default of [`crate::fingerprint`].
    pub credential_headers: Option<Vec<String>>,
    /// Bodies flow as they come, but for those of calls with a key and of firings.
    #[serde(default)]
    pub streaming: bool,
    /// Only a revision with these gets attempts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub jobs: Option<JobSettings>,
    /// By component, the [images](crate::preparation) that calls run in place of its own snapshot. The shard fills it in.
    #[serde(skip)]
    pub images: BTreeMap<Digest, Digest>,
    /// The node holds its WebSockets, and calls it with their events.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub websockets: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Route {
    /// Matches whole path segments: `/api` takes `/api` and `/api/x`, but not `/apix`.
    pub prefix: String,
    /// With `files`, their listing.
    pub component: Digest,
    pub files: Option<Arc<Files>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Capabilities {
    pub allowed_outbound_hosts: Vec<String>,
    pub allowed_services: Vec<Name>,
    pub key_value_stores: Vec<String>,
}

impl Revision {
    /// Whether the bodies of a call on this route of its own may stream.
    pub fn streams_on(&self, route: Option<&Route>) -> bool {
        self.streaming || route.is_some_and(|it| it.files.is_some())
    }

    /// One component for every path, with the default limits and nothing granted.
    pub fn of(component: Digest) -> Self {
        Revision {
            routes: vec![Route { prefix: "/".into(), component, files: None }],
            limits: Limits::default(),
            variables: BTreeMap::new(),
            capabilities: Capabilities::default(),
            schedules: Vec::new(),
            secrets: SealedSecrets::default(),
            sticky_header: None,
            credential_headers: None,
            streaming: false,
            images: BTreeMap::new(),
            jobs: None,
            websockets: false,
        }
    }

    pub fn component(&self, target: &str) -> Option<Digest> {
        self.route(target).map(|route| route.component)
    }

    /// The name of what a cell host loads to run one of its components.
    pub fn code(&self, component: Digest) -> Digest {
        self.images.get(&component).copied().unwrap_or(component)
    }

    /// The route with the longest prefix of `target`, a path with an optional query. If files and a
    /// component share that, it is the component's.
    pub fn route(&self, target: &str) -> Option<&Route> {
        let matching = self.routes.iter().filter(|it| it.takes(target));
        matching.max_by_key(|it| (it.bare_prefix().len(), it.files.is_none()))
    }

    /// Likewise among the routes with files.
    pub fn files_for(&self, target: &str) -> Option<&Route> {
        let matching = self.routes.iter().filter(|it| it.files.is_some() && it.takes(target));
        matching.max_by_key(|it| it.bare_prefix().len())
    }

    /// Files that share their prefix with a component get a request first, if they could answer it.
    pub fn first_route(&self, request: &Request) -> Option<&Route> {
        let route = self.route(&request.target)?;
        let is_first = |files: &&Route| {
            let path = request.target.split('?').next().unwrap_or_default();
            files.bare_prefix() == route.bare_prefix()
                && matches!(&*request.method, "GET" | "HEAD")
                && files.files.as_ref().is_some_and(|it| !it.pages.is_component_first(path))
        };
        Some(self.files_for(&request.target).filter(is_first).unwrap_or(route))
    }

    pub fn validate(&self) -> Result<(), Invalid> {
        self.limits.validate()?;
        self.validate_routes()?;
        self.secrets.validate()?;
        self.validate_headers()?;
        self.jobs.iter().try_for_each(JobSettings::validate)?;
        let count = self.variables.len();
        if count > VARIABLES_MAX {
            return Err(Invalid(format!(
                "a service has up to {VARIABLES_MAX} variables, not {count}"
            )));
        }
        for (key, value) in &self.variables {
            if key.is_empty() || key.contains(['=', '\0']) || value.contains('\0') {
                return Err(Invalid(format!(
                    "the variable {} needs a name without \"=\", and may hold no NUL",
                    quote(key)
                )));
            }
        }
        self.capabilities.validate()?;
        crate::schedule::validate(self)
    }

    fn validate_headers(&self) -> Result<(), Invalid> {
        let credentials = self.credential_headers.as_deref().unwrap_or_default();
        if credentials.len() > CREDENTIAL_HEADERS_MAX {
            return Err(Invalid(format!(
                "credential_headers names up to {CREDENTIAL_HEADERS_MAX}"
            )));
        }
        if credentials.iter().any(|name| name == header::IDEMPOTENCY_KEY) {
            return Err(Invalid("credential_headers has the key, which tells nobody apart".into()));
        }
        credentials.iter().try_for_each(|name| validate_header("credential_headers has", name))?;
        self.sticky_header.iter().try_for_each(|name| validate_header("sticky_header is", name))
    }

    fn validate_routes(&self) -> Result<(), Invalid> {
        let count = self.routes.len();
        if !(1..=ROUTES_MAX).contains(&count) {
            return Err(Invalid(format!("a service has 1 to {ROUTES_MAX} routes, not {count}")));
        }
        let mut seen = BTreeSet::new();
        for Route { prefix, files, .. } in &self.routes {
            files.iter().try_for_each(|files| files.validate())?;
            let plain = |byte: u8| byte.is_ascii_graphic() && !b"?#".contains(&byte);
            if !prefix.starts_with('/') || !prefix.bytes().all(plain) {
                return Err(Invalid(format!(
                    "the prefix {} is not a URL path, such as \"/api\"",
                    quote(prefix)
                )));
            }
            if Route::is_pattern(prefix) {
                return Err(Invalid(format!(
                    "the prefix {} looks like a pattern, but is matched letter by letter: \
                     give the part before it, such as \"/api\"",
                    quote(prefix)
                )));
            }
            if !seen.insert((prefix.trim_end_matches('/'), files.is_some())) {
                return Err(Invalid(format!("two routes have the prefix {}", quote(prefix))));
            }
        }
        for route in &self.routes {
            let has_patterns =
                route.files.as_ref().is_some_and(|it| !it.pages.component_first.is_empty());
            if has_patterns && !seen.contains(&(route.bare_prefix(), false)) {
                return Err(Invalid("component_first needs a component on the same route".into()));
            }
        }
        Ok(())
    }
}

impl Route {
    pub fn bare_prefix(&self) -> &str {
        self.prefix.trim_end_matches('/')
    }

    fn takes(&self, target: &str) -> bool {
        let rest = target.strip_prefix(self.bare_prefix());
        rest.is_some_and(|rest| rest.is_empty() || rest.starts_with(['/', '?']))
    }

    /// Whether it is written as other routers write a wildcard, a parameter or a regular expression.
    pub fn is_pattern(prefix: &str) -> bool {
        let is_special = |part: &str| {
            part.starts_with([':', '(']) || part.starts_with("...") || part.ends_with('$')
        };
        prefix.contains(['*', '{', '<', '[', '\\', '^', '|'])
            || prefix.contains(".+")
            || prefix.split('/').any(is_special)
    }
}

fn validate_header(setting: &str, name: &str) -> Result<(), Invalid> {
    const BYTES_MAX: usize = 128;
    let plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
    if (1..=BYTES_MAX).contains(&name.len()) && name.bytes().all(plain) && reaches_guest(name, true)
    {
        return Ok(());
    }
    let advice = replacement(name).map(|it| format!(": the node puts that into {it}"));
    let (name, advice) = (quote(name), advice.unwrap_or_default());
    Err(Invalid(format!("{setting} {name}, but must name a header that a guest is given{advice}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prefix_is_no_pattern() {
        let check = |prefix: &str| {
            let mut revision = Revision::of(Digest::of(b""));
            revision.routes[0].prefix = prefix.into();
            revision.validate().is_ok()
        };
        assert_eq!(["/api/...", "/api/*", "/api/:id/x", "/**"].map(check), [false; 4]);
        assert_eq!(["/a/{id}", "/a/<id>", "/a/*rest", "/a*", "/*.js"].map(check), [false; 5]);
        assert_eq!(
            ["/a/[id]", "/a/[...slug]", "/a/(.+)", "/a/(x)", "/a/.+"].map(check),
            [false; 5]
        );
        assert_eq!(["/a/\\d+", "/v(1|2)", "/^a", "/a$", "/a/...rest"].map(check), [false; 5]);
        assert_eq!(["/", "/v1/files:copy", "/a...b"].map(check), [true; 3]);
        assert_eq!(["/Items(1)", "/$metadata", "/c++", "/@me"].map(check), [true; 4]);
    }

    #[test]
    fn a_setting_cannot_name_a_header_that_the_node_removes() {
        let check = |name: &str| {
            let plain = Revision::of(Digest::of(b""));
            let sticky = Revision { sticky_header: Some(name.into()), ..plain.clone() };
            let named = Revision { credential_headers: Some(vec![name.into()]), ..plain };
            [sticky, named].map(|it| it.validate().err().map(|error| error.0))
        };
        for name in ["x-user", "x-forwarded-for", "x-forwarded-user"] {
            assert_eq!(check(name), [None, None]);
        }
        for name in ["host", "proxy-authorization", "torpor_caller", "x_forwarded_user"] {
            assert!(check(name).iter().all(Option::is_some), "{name}");
        }
        assert!(check("x-real-ip").into_iter().all(|it| it.unwrap().ends_with("x-forwarded-for")));
        assert!(matches!(check("idempotency-key"), [None, Some(_)]));
    }

    #[test]
    fn a_stored_sticky_header_that_the_node_replaces_goes_by_the_replacement() {
        let stable = Revision::of(Digest::of(b""));
        let revision = Revision { sticky_header: Some("x-real-ip".into()), ..stable.clone() };
        let release = Release { stable, canary: Some(Canary { revision, percent: 50 }) };
        let headers = [("x-forwarded-for", "192.0.2.1")].into();
        assert!(release.sticky_lot(&Request { headers, ..Request::default() }).is_some());
    }

    #[test]
    fn the_longest_prefix_of_whole_segments_wins() {
        let (site, api) = (Digest::of(b"site"), Digest::of(b"api"));
        let mut revision = Revision::of(site);
        revision.routes.push(Route { prefix: "/api/".into(), component: api, files: None });
        for (target, expected) in [("/", site), ("/apix", site), ("/api", api), ("/api?x", api)] {
            assert_eq!(revision.component(target), Some(expected), "{target}");
        }
        revision.routes[0].prefix = "/api/b".into();
        revision.routes[1].prefix = "/api////".into();
        assert_eq!(revision.component("/api/b"), Some(site));
        assert_eq!(revision.component("/other"), None);
    }

    #[test]
    fn a_canary_takes_exactly_its_share_of_lots() {
        let new = Revision::of(Digest::of(b"new"));
        let canary = Some(Canary { percent: 7, revision: new.clone() });
        let release = Release { stable: Revision::of(Digest::of(b"old")), canary };
        assert_eq!((0..1000).filter(|lot| *release.revision(*lot) == new).count(), 70);
    }
}
