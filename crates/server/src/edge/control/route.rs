//! The paths and methods of the control API, and who may use each.

#[cfg(test)]
mod described;

use http::Method;
use percent_encoding::percent_decode_str;
use torpor_model::certificate::CertificateName;
use torpor_model::channel::Channel;
use torpor_model::tenant::Scope;
use torpor_model::{CallKey, Code, Digest, Generation, Invalid, Name, Problem, ServiceId};
use torpor_state::map::Hash;

use super::certificates::{AcmeRoute, CertificateRoute};
use super::console::ConsoleRoute;
use super::domains::DomainRoute;
use super::jobs::JobRoute;
use super::members::MemberRoute;
use super::parse;
use super::recovery::RecoveryRoute;
use super::restore::RestoreRoute;
use super::stores::StoreRoute;
use super::tenants::TenantRoute;
use crate::code::FileUpload;
use crate::edge::invalid;
use crate::setup::token::Reader;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Route {
    Health,
    Ready,
    Metrics,
    ReaderToken(Reader),
    Console(ConsoleRoute),
    /// Of one tenant, or of all.
    Activity(Option<Name>),
    Top(Option<Name>),
    DailyUsage,
    /// On or off.
    Hold(ServiceId, bool),
    Restore(ServiceId, RestoreRoute),
    Node,
    Credentials,
    UpdateCredentials,
    Cluster,
    Map,
    MapDomains,
    Upgrade,
    Member(MemberRoute),
    /// With the tenant that asks, unless the operator does.
    Certificate(Option<Name>, CertificateName, CertificateRoute),
    Acme(AcmeRoute),
    Recovery(RecoveryRoute),
    Tenants,
    Tenant(Name, TenantRoute),
    List(Name),
    Service(ServiceId),
    Delete(ServiceId),
    Prune(ServiceId),
    Upload(ServiceId, Digest),
    Download(ServiceId, Digest),
    UploadFiles(ServiceId, (FileUpload, Digest)),
    DownloadFiles(ServiceId, (FileUpload, Digest)),
    History(ServiceId),
    Change(ServiceId),
    Generation(ServiceId, Generation),
    Outcome(ServiceId, CallKey),
    Schedules(ServiceId),
    Logs(ServiceId),
    Requests(ServiceId),
    Stats(ServiceId),
    Domains(ServiceId, DomainRoute),
    Store(ServiceId, String, StoreRoute),
    Jobs(ServiceId, JobRoute),
    /// To one channel, or else GRIP's items.
    Publish(ServiceId, Option<Channel>),
    SetSecret(ServiceId, String),
    DeleteSecret(ServiceId, String),
}

impl Route {
    pub fn parse(method: &Method, path: &str) -> Result<Route, Problem> {
        if let Some(route) = find(method.as_str(), path).map_err(invalid)? {
            return Ok(route);
        }
        let methods = methods_of(path);
        Err(match methods.is_empty() {
            true => Code::NotFound.because("the control API has no such path"),
            false => Code::MethodNotAllowed.because(format!("this path takes only {methods}")),
        })
    }

    pub fn service(&self) -> Option<&ServiceId> {
        match self {
            Route::Service(service)
            | Route::Delete(service)
            | Route::Prune(service)
            | Route::Hold(service, _)
            | Route::Restore(service, _)
            | Route::Upload(service, _)
            | Route::Download(service, _)
            | Route::UploadFiles(service, _)
            | Route::DownloadFiles(service, _)
            | Route::History(service)
            | Route::Change(service)
            | Route::Generation(service, _)
            | Route::Schedules(service)
            | Route::Store(service, ..)
            | Route::Jobs(service, _)
            | Route::Publish(service, _)
            | Route::Domains(service, _)
            | Route::SetSecret(service, _)
            | Route::DeleteSecret(service, _)
            | Route::Logs(service)
            | Route::Requests(service)
            | Route::Stats(service)
            | Route::Outcome(service, _) => Some(service),
            _ => None,
        }
    }

    /// The tenant whose business it is. None if it is the operator's.
    pub fn owner(&self) -> Option<&Name> {
        match self {
            Route::List(owner) => Some(owner),
            Route::Hold(..) | Route::Restore(..) => None,
            Route::Activity(owner) | Route::Top(owner) | Route::Certificate(owner, ..) => {
                owner.as_ref()
            }
            Route::Tenant(owner, route) => Some(owner).filter(|_| route.is_the_tenants()),
            _ => self.service().map(|service| &service.tenant),
        }
    }

    /// Whether a `GET` of it has the core read what a tenant can make large.
    pub fn reads_records(&self) -> bool {
        self.owner().is_some() && !matches!(self, Route::Download(..) | Route::DownloadFiles(..))
    }

    /// Where its records lie, if that is in one shard.
    pub fn home(&self) -> Option<Hash> {
        match self {
            Route::Outcome(service, key) => Some(Hash::of_call(service, key)),
            Route::Logs(_) | Route::Requests(_) | Route::Stats(_) => None,
            _ => self.service().map(Hash::of_service),
        }
    }

    /// What its owner's token must have.
    pub fn scope(&self) -> Scope {
        match self {
            Route::Logs(_) | Route::Requests(_) | Route::Outcome(..) => Scope::Logs,
            Route::Delete(_) | Route::Prune(_) => Scope::Delete,
            Route::Upload(..) | Route::Download(..) | Route::Change(_) => Scope::Deploy,
            Route::UploadFiles(..) | Route::DownloadFiles(..) => Scope::Deploy,
            Route::SetSecret(..) | Route::DeleteSecret(..) => Scope::Deploy,
            Route::Store(..) | Route::Jobs(..) | Route::Publish(..) => Scope::Data,
            Route::Domains(_, DomainRoute::List) => Scope::Read,
            Route::Domains(..) => Scope::Deploy,
            Route::Activity(_)
            | Route::Top(_)
            | Route::Tenant(..)
            | Route::List(_)
            | Route::Service(_) => Scope::Read,
            Route::Stats(_) | Route::History(_) | Route::Generation(..) | Route::Schedules(_) => {
                Scope::Read
            }
            Route::Certificate(.., route) => route.scope(),
            // These have no owner.
            Route::Health
            | Route::Ready
            | Route::Metrics
            | Route::ReaderToken(_)
            | Route::Console(_)
            | Route::Node
            | Route::Credentials
            | Route::UpdateCredentials
            | Route::Cluster
            | Route::Map
            | Route::MapDomains
            | Route::Upgrade
            | Route::DailyUsage
            | Route::Hold(..)
            | Route::Restore(..)
            | Route::Member(_)
            | Route::Acme(_)
            | Route::Recovery(_)
            | Route::Tenants => Scope::Read,
        }
    }

    /// A path that names no tenant may be the business of the one that asks.
    pub fn come_from(&mut self, tenant: &Name) {
        if let Route::Certificate(asker, ..) = self {
            *asker = Some(tenant.clone());
        }
    }

    /// Whether a token of `tenant` is enough.
    pub fn admit(&self, tenant: &Name) -> Result<(), Problem> {
        let detail = match self.owner() {
            Some(owner) if owner == tenant => return Ok(()),
            Some(owner) => format!("the token is for the tenant {tenant}, not {owner}"),
            None => "this needs the operator's token".into(),
        };
        Err(Code::Forbidden.because(detail))
    }
}

/// The value of `Allow`.
pub(super) fn methods_of(path: &str) -> String {
    let methods = ["GET", "HEAD", "PUT", "POST", "DELETE"].into_iter();
    methods.filter(|method| find(method, path) != Ok(None)).collect::<Vec<_>>().join(", ")
}

fn find(method: &str, path: &str) -> Result<Option<Route>, Invalid> {
    // Split first: an encoded slash is part of its segment.
    let decode = |segment| percent_decode_str(segment).decode_utf8_lossy();
    let decoded: Vec<_> = path.split('/').skip(1).map(decode).collect();
    let segments: Vec<&str> = decoded.iter().map(AsRef::as_ref).collect();
    let method = if method == "HEAD" { "GET" } else { method };
    Ok(Some(match (method, &segments[..]) {
        ("GET", ["healthz"]) => Route::Health,
        ("GET", ["readyz"]) => Route::Ready,
        ("GET", ["metrics"]) => Route::Metrics,
        ("GET", [""] | ["console", ..]) => {
            return Ok(ConsoleRoute::find(&segments).map(Route::Console));
        }
        ("GET", ["v1", "activity"]) => Route::Activity(None),
        ("GET", ["v1", "tenants", tenant, "activity"]) => Route::Activity(Some(tenant.parse()?)),
        ("GET", ["v1", "top"]) => Route::Top(None),
        ("GET", ["v1", "tenants", tenant, "top"]) => Route::Top(Some(tenant.parse()?)),
        ("GET", ["v1", "usage"]) => Route::DailyUsage,
        ("GET", ["v1", "node"]) => Route::Node,
        ("GET", ["v1", "node", "credentials"]) => Route::Credentials,
        ("PUT", ["v1", "node", "credentials"]) => Route::UpdateCredentials,
        ("GET", ["v1", "cluster"]) => Route::Cluster,
        ("GET", ["v1", "cluster", "metrics-token"]) => Route::ReaderToken(Reader::Metrics),
        ("GET", ["v1", "cluster", "map-token"]) => Route::ReaderToken(Reader::Map),
        ("POST", ["v1", "cluster", "upgrade"]) => Route::Upgrade,
        ("GET", ["v1", "cluster", "acme"]) => Route::Acme(AcmeRoute::Get),
        ("PUT", ["v1", "cluster", "acme"]) => Route::Acme(AcmeRoute::Put),
        ("DELETE", ["v1", "cluster", "acme"]) => Route::Acme(AcmeRoute::Delete),
        (_, ["v1", "certificates", name, rest @ ..]) => {
            match CertificateRoute::find(method, rest) {
                Some(route) => Route::Certificate(None, name.parse()?, route),
                None => return Ok(None),
            }
        }
        ("GET", ["v1", "map"]) => Route::Map,
        ("GET", ["v1", "map", "domains"]) => Route::MapDomains,
        (_, ["v1", "cluster", "members", name, rest @ ..]) => {
            return Ok(MemberRoute::find(method, name, rest)?.map(Route::Member));
        }
        ("POST", ["v1", "cluster", "backup", "rows"]) => Route::Recovery(RecoveryRoute::Rows),
        ("POST", ["v1", "cluster", "backup", "code"]) => Route::Recovery(RecoveryRoute::Code),
        ("POST", ["v1", "cluster", "backup", "sign"]) => Route::Recovery(RecoveryRoute::Sign),
        ("POST", ["v1", "cluster", "backup", "made"]) => Route::Recovery(RecoveryRoute::Made),
        ("POST", ["v1", "cluster", "trust-disks"]) => Route::Recovery(RecoveryRoute::TrustDisks),
        ("POST", ["v1", "cluster", "recover"]) => Route::Recovery(RecoveryRoute::Recover),
        ("GET", ["v1", "tenants"]) => Route::Tenants,
        ("GET", ["v1", "tenants", tenant, "services"]) => Route::List(tenant.parse()?),
        (_, ["v1", "tenants", tenant, "services", service, rest @ ..]) => {
            let id = || Ok(ServiceId { tenant: tenant.parse()?, service: service.parse()? });
            match (method, rest) {
                ("GET", []) => Route::Service(id()?),
                ("DELETE", []) => Route::Delete(id()?),
                ("PUT", ["components", digest]) => Route::Upload(id()?, digest.parse()?),
                ("GET", ["components", digest]) => Route::Download(id()?, digest.parse()?),
                ("GET" | "PUT", [kind @ ("parts" | "listings"), digest]) => {
                    let kind =
                        if *kind == "parts" { FileUpload::Part } else { FileUpload::Listing };
                    let route =
                        if method == "GET" { Route::DownloadFiles } else { Route::UploadFiles };
                    route(id()?, (kind, digest.parse()?))
                }
                ("GET", ["generations"]) => Route::History(id()?),
                ("POST", ["generations"]) => Route::Change(id()?),
                ("GET", ["generations", number]) => {
                    let invalid = || Invalid("a generation is a whole number".into());
                    Route::Generation(id()?, parse::generation(number).ok_or_else(invalid)?)
                }
                ("PUT" | "DELETE", ["hold"]) => Route::Hold(id()?, method == "PUT"),
                (_, ["restore", rest @ ..]) => {
                    let Some(route) = RestoreRoute::find(method, rest)? else { return Ok(None) };
                    Route::Restore(id()?, route)
                }
                ("POST", ["prune"]) => Route::Prune(id()?),
                ("POST", ["channels", name]) => Route::Publish(id()?, Some(name.parse()?)),
                ("POST", ["publish"] | ["publish", ""]) => Route::Publish(id()?, None),
                ("GET", ["logs"]) => Route::Logs(id()?),
                ("GET", ["requests"]) => Route::Requests(id()?),
                ("GET", ["stats"]) => Route::Stats(id()?),
                ("GET", ["schedules"]) => Route::Schedules(id()?),
                ("PUT", ["secrets", name]) => Route::SetSecret(id()?, secret_name(name)?),
                ("DELETE", ["secrets", name]) => Route::DeleteSecret(id()?, secret_name(name)?),
                (_, ["domains", rest @ ..]) => {
                    let Some(route) = DomainRoute::find(method, rest)? else { return Ok(None) };
                    Route::Domains(id()?, route)
                }
                (_, ["jobs", rest @ ..]) => {
                    let Some(route) = JobRoute::find(method, rest)? else { return Ok(None) };
                    Route::Jobs(id()?, route)
                }
                (_, ["stores", store, rest @ ..]) => {
                    let Some(route) = StoreRoute::find(method, rest) else { return Ok(None) };
                    percent_decode_str(path)
                        .decode_utf8()
                        .or(Err(Invalid("a key must be UTF-8".into())))?;
                    Route::Store(id()?, store.to_string(), route)
                }
                // A key may hold slashes, and not every client encodes them.
                ("GET", ["calls", key @ ..]) if !key.is_empty() => {
                    Route::Outcome(id()?, key.join("/").parse()?)
                }
                _ => return Ok(None),
            }
        }
        (_, ["v1", "tenants", tenant, rest @ ..]) => match TenantRoute::find(method, rest)? {
            Some(route) => Route::Tenant(tenant.parse()?, route),
            None => return Ok(None),
        },
        _ => return Ok(None),
    }))
}

fn secret_name(name: &str) -> Result<String, Invalid> {
    torpor_model::secret::validate_name(name).map(|()| name.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn route(request: &str) -> Result<Route, Problem> {
        let request = request.replace("/S", "/v1/tenants/Acme/services/hello");
        let (method, path) = request.split_once(' ').unwrap();
        Route::parse(&method.parse().unwrap(), path)
    }

    #[test]
    fn a_key_is_decoded_once() {
        let Ok(Route::Outcome(service, key)) = route("GET /S/calls/a%2Fb%20%2541+/c") else {
            panic!("not an outcome");
        };
        assert_eq!((&*service.to_string(), key.as_str()), ("acme/hello", "a/b %41+/c"));
    }

    #[test]
    fn a_bad_request_line_is_told_its_fault() {
        for (request, code, cause) in [
            ("GET /S/nothing", Code::NotFound, "no such path"),
            ("PUT /S/generations", Code::MethodNotAllowed, "only GET, HEAD, POST"),
            ("GET /S/generations/x", Code::InvalidRequest, "whole number"),
            ("PUT /S/components/md5:0", Code::InvalidRequest, "64 hex digits"),
            ("PUT /v1/tenants/a_b", Code::InvalidRequest, "only letters"),
        ] {
            let problem = route(request).unwrap_err();
            assert!(problem.code == code && problem.detail.contains(cause), "{problem}");
        }
    }

    #[test]
    fn a_tenant_reaches_only_its_own_services() {
        let admitted =
            |request, tenant: &str| route(request).unwrap().admit(&tenant.parse().unwrap()).is_ok();
        for own in
            ["DELETE /S", "GET /S/calls/k", "GET /S/schedules", "GET /v1/tenants/acme/services"]
        {
            assert!(admitted(own, "acme") && !admitted(own, "other"), "{own}");
        }
        for request in ["POST /v1/tenants/acme/tokens", "PUT /v1/tenants/acme", "GET /metrics"] {
            assert!(!admitted(request, "acme"), "{request}");
        }
    }
}
