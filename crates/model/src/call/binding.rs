//! What a call's [`Kind`] and its service's release make of it: who gets it, and what its guest sees.

use super::job::{asks_for_job, can_take};
use super::{Call, Kind, Request, Scheme, header};
use crate::channel::socket_call;
use crate::grants::SERVICE_DOMAIN;
use crate::removed_headers::FORWARDED_PROTO;
use crate::schedule::format_tick;
use crate::stream::Streams;
use crate::{Code, Digest, Generation, Problem, Release, Revision, Route};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Binding {
    /// Chooses the revision.
    pub lot: u64,
    /// None if no route has its path.
    pub component: Option<Digest>,
    /// The most that its bodies may do.
    pub streams: Streams,
    /// It is to be kept as a job, and no guest runs now.
    pub is_submission: bool,
    takes_websockets: bool,
}

/// `draw` gives a uniformly random number, and is called only if the call's side is left to chance.
pub fn bind(
    call: &Call,
    release: &Release,
    draw: impl FnOnce() -> u64,
) -> Result<Binding, Problem> {
    let Call { kind, request, .. } = call;
    let mut lot = match kind {
        Kind::OwnFile(route) => {
            let has_route = |lot: &u64| release.revision(*lot).routes.contains(route);
            Some(Release::CANARY_LOT).filter(has_route).unwrap_or(Release::STABLE_LOT)
        }
        Kind::Firing { cron, .. } if has_schedule(&release.stable, cron.as_bytes(), request) => {
            Release::STABLE_LOT
        }
        // The route lease thus ends a schedule at the acknowledgment, even if a tick was claimed.
        Kind::Firing { .. } => return Err(Code::NotFound.because("the schedule is gone")),
        Kind::Client | Kind::Service | Kind::Socket(_) | Kind::Attempt { .. } => {
            release.settled_lot(call).unwrap_or_else(draw)
        }
    };
    let has_websockets =
        |it: &Revision| it.websockets && first_route(call, it).is_some_and(|it| it.files.is_none());
    let is_submission = match kind {
        Kind::OwnFile(_) | Kind::Firing { .. } | Kind::Attempt { .. } => false,
        // Each of a connection's calls has its handshake's headers, and none can wait as a job.
        Kind::Socket(_) if has_websockets(release.revision(lot)) => false,
        Kind::Client | Kind::Service | Kind::Socket(_) => is_submission(call, release)?,
    };
    if is_submission || kind.is_attempt() {
        lot = lot_of_job(request, release, lot);
    }
    let revision = release.revision(lot);
    if kind.is_attempt() && !can_take(revision, request) {
        let detail = match revision.jobs {
            Some(_) => "no component of the present generation has the job's path",
            None => "the present generation takes no jobs",
        };
        return Err(Code::NotFound.because(detail));
    }
    let route = first_route(call, revision);
    let has_files = route.is_some_and(|it| it.files.is_some());
    let streams = match call.key {
        _ if is_submission => Streams::Neither,
        Some(_) => Streams::Neither,
        // Its component may yet need the body.
        None if has_files && revision.route(&request.target) != route => Streams::Response,
        None if revision.streams_on(route) => Streams::Both,
        None => Streams::Announced,
    };
    let component = route.map(|route| route.component);
    Ok(Binding {
        lot,
        component,
        streams,
        is_submission,
        takes_websockets: has_websockets(revision),
    })
}

impl Call {
    /// Whether one release would run it and another keep it as a job, so that its key may have been used for either.
    pub fn has_key_for_either(&self) -> bool {
        self.key.is_some()
            && asks_for_job(&self.request)
            && self.request.header(header::DELAY_MS).is_none()
            && matches!(self.kind, Kind::Client | Kind::Service)
    }
}

/// The route that takes a call first.
pub fn first_route<'a>(
    Call { kind, request, .. }: &'a Call,
    of: &'a Revision,
) -> Option<&'a Route> {
    match kind {
        Kind::OwnFile(route) => Some(route),
        // A WebSocket's handshake is a `GET` that no file could answer.
        Kind::Socket(_) if of.websockets => of.route(&request.target),
        _ => of.first_route(request),
    }
}

fn has_schedule(revision: &Revision, cron: &[u8], request: &Request) -> bool {
    revision.schedules.iter().any(|it| it.is_named(cron, &request.target))
}

/// The lot that was `drawn`, unless the other side is fitter for the job.
fn lot_of_job(request: &Request, release: &Release, drawn: u64) -> u64 {
    let fitness = |lot: &u64| {
        let revision = release.revision(*lot);
        // A tick that has become a job was stored with this header.
        let cron = request.header(header::SCHEDULE);
        (can_take(revision, request), cron.is_some_and(|it| has_schedule(revision, it, request)))
    };
    // Among equals, the last wins.
    [Release::CANARY_LOT, Release::STABLE_LOT, drawn]
        .into_iter()
        .max_by_key(fitness)
        .unwrap_or(drawn)
}

/// A service that takes no jobs runs the request at once, as a preference allows, unless it has a delay.
fn is_submission(Call { kind, request, .. }: &Call, release: &Release) -> Result<bool, Problem> {
    let has_delay = request.header(header::DELAY_MS).is_some();
    match (release.of_jobs().jobs, kind) {
        (None, _) if !has_delay => Ok(false),
        _ if !asks_for_job(request) => match has_delay {
            true => Err(Code::InvalidRequest
                .because("Torpor-Delay-Ms needs the header \"Prefer: respond-async\"")),
            false => Ok(false),
        },
        (None, _) => Ok(true),
        (Some(jobs), _) if jobs.public => Ok(true),
        // A guest may pass on its client's `Prefer` unawares, but never gets a client's delay.
        (Some(_), Kind::Service) if has_delay => Ok(true),
        (Some(_), Kind::Service) => Err(Code::Forbidden.because(
            "the service lacks `public = true` under [jobs], so another service must send its job \
             with Torpor-Delay-Ms, which may be 0",
        )),
        (Some(_), _) => Err(Code::Forbidden.because(
            "the service takes jobs only from its tenant's services and tokens, \
             as it lacks `public = true` under [jobs]",
        )),
    }
}

impl Binding {
    /// Makes the request what its guest is to see, once the call can no longer be sent back. `domain` is the cluster's.
    pub fn present(&self, call: &mut Call, floor: Generation, domain: &str) -> Result<(), Problem> {
        let Call { service, kind, request, .. } = call;
        match kind {
            Kind::Firing { cron, tick_ms } => {
                request.headers.push(header::SCHEDULE, cron.as_bytes());
                request.headers.push(header::TICK, format_tick(*tick_ms));
            }
            Kind::Attempt { job, number } => {
                request.headers.push(header::JOB, job.to_string());
                request.headers.push(header::ATTEMPT, number.to_string());
            }
            Kind::Client | Kind::Service | Kind::OwnFile(_) | Kind::Socket(_) => {}
        }
        // Frameworks turn away a request in the clear, or for a host that they do not know.
        if kind.is_background() {
            request.scheme = Scheme::Https;
            request.headers.retain(|name| name != FORWARDED_PROTO);
            request.headers.push(FORWARDED_PROTO, request.scheme.as_str());
            if !is_public(&request.authority) {
                request.authority = service.host(domain).into();
            }
        }
        socket_call::present(request, kind.socket(), self.takes_websockets, floor)
    }
}

/// Whether a client could have named it.
fn is_public(authority: &str) -> bool {
    let host = authority.split(':').next().unwrap_or_default().trim_end_matches('.');
    !authority.is_empty() && !host.to_ascii_lowercase().ends_with(SERVICE_DOMAIN)
}

#[cfg(test)]
mod tests;
