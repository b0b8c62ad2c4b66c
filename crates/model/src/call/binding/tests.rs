use std::collections::BTreeSet;

use super::*;
use crate::call::job::{JobId, JobSettings, Sending};
use crate::{Canary, Schedule, ServiceId};

const ATTEMPT: Kind = Kind::Attempt { job: JobId([7; 16]), number: 2 };
const CRON: &str = "* * * * *";
const ASKS: (&str, &str) = (header::PREFER, "respond-async");
const DELAY: (&str, &str) = (header::DELAY_MS, "0");

fn call(kind: Kind, headers: &[(&str, &str)]) -> Call {
    let headers = headers.iter().copied().collect();
    let request =
        Request { method: "POST".into(), target: "/work".into(), headers, ..Request::default() };
    Call::new(kind, ServiceId::from_host("s.t.d", "d").unwrap(), request)
}

fn plain(name: &str) -> Revision {
    Revision::of(Digest::of(name.as_bytes()))
}

fn with_jobs(name: &str) -> Revision {
    Revision { jobs: Some(JobSettings::default()), ..plain(name) }
}

fn halves(stable: Revision, revision: Revision) -> Release {
    Release { stable, canary: Some(Canary { percent: 50, revision }) }
}

fn alone(stable: Revision) -> Release {
    Release { stable, canary: None }
}

/// Those that get the call with any lot.
fn components(call: &Call, release: &Release) -> BTreeSet<Digest> {
    (0..100).filter_map(|lot| bind(call, release, || lot).ok()?.component).collect()
}

fn named<const COUNT: usize>(names: [&str; COUNT]) -> BTreeSet<Digest> {
    names.map(|it| Digest::of(it.as_bytes())).into()
}

#[test]
fn an_attempt_draws_only_among_the_revisions_that_can_take_it() {
    let mut elsewhere = with_jobs("b");
    elsewhere.routes[0].prefix = "/other".into();
    let takers = |stable, canary| components(&call(ATTEMPT, &[]), &halves(stable, canary));
    assert_eq!(takers(with_jobs("a"), with_jobs("b")), named(["a", "b"]));
    assert_eq!(takers(with_jobs("a"), plain("b")), named(["a"]));
    assert_eq!(takers(plain("a"), with_jobs("b")), named(["b"]));
    assert_eq!(takers(with_jobs("a"), elsewhere), named(["a"]));
    assert_eq!(takers(plain("a"), plain("b")), named([]));
}

#[test]
fn a_retried_tick_stays_with_the_revision_that_has_its_schedule() {
    let schedules = vec![Schedule::new(CRON.parse().unwrap(), "/work")];
    let release = halves(Revision { schedules, ..with_jobs("a") }, with_jobs("b"));
    assert_eq!(components(&call(ATTEMPT, &[(header::SCHEDULE, CRON)]), &release), named(["a"]));
}

#[test]
fn a_job_for_a_route_with_only_files_is_refused_and_one_that_is_kept_waits() {
    let mut site = with_jobs("a");
    site.routes[0].files = Some(Default::default());
    let (site, mut sent) = (alone(site), call(Kind::Service, &[ASKS, DELAY]));
    let send = |call: &Call| Sending::begin(call, &site, JobId([0; 16]), (None, "d", None)).err();
    assert!(send(&sent).unwrap().detail.contains("only files"));
    assert_eq!(components(&call(ATTEMPT, &[]), &site), named([]));
    sent.request.method = "GET".into();
    assert_eq!(send(&sent), None);
}

#[test]
fn a_private_job_needs_a_header_that_no_client_can_pass_on() {
    let release = alone(with_jobs("a"));
    let submits = |kind, headers| {
        bind(&call(kind, headers), &release, || 0).map(|it| it.is_submission).map_err(|it| it.code)
    };
    assert_eq!(submits(Kind::Service, &[ASKS, DELAY]), Ok(true));
    assert_eq!(submits(Kind::Service, &[ASKS]), Err(Code::Forbidden));
    assert_eq!(submits(Kind::Client, &[ASKS, DELAY]), Err(Code::Forbidden));
    assert_eq!(submits(Kind::OwnFile(site("/a").into()), &[ASKS]), Ok(false));
}

fn site(fallback: &str) -> Route {
    let pages = crate::files::Pages { component_first: vec!["/a".into()], ..Default::default() };
    let files =
        crate::files::Files { fallback: Some(fallback.into()), pages, ..Default::default() };
    Route { prefix: "/".into(), component: Digest::of(b"listing"), files: Some(files.into()) }
}

#[test]
fn a_components_own_file_has_its_callers_settings_at_any_holder() {
    let with = |route| Revision { routes: vec![route], ..Revision::of(Digest::of(b"a")) };
    let canary = Some(crate::Canary { percent: 1, revision: with(site("new")) });
    let release = Release { stable: with(site("old")), canary };
    for (fallback, lot) in [("old", Release::STABLE_LOT), ("new", 0), ("gone", Release::STABLE_LOT)]
    {
        let sent = postcard::to_stdvec(&Kind::OwnFile(site(fallback).into())).unwrap();
        let service =
            crate::ServiceId { tenant: "t".parse().unwrap(), service: "s".parse().unwrap() };
        let call = Call::new(postcard::from_bytes(&sent).unwrap(), service, Request::default());
        assert_eq!(bind(&call, &release, || 0).unwrap().lot, lot);
        assert_eq!(first_route(&call, release.revision(lot)), Some(&site(fallback)));
    }
}

#[test]
fn firings_and_attempts_come_over_https_to_a_name_that_clients_know() {
    let schedules = vec![Schedule::new(CRON.parse().unwrap(), "/work")];
    let release = alone(Revision { schedules, ..with_jobs("a") });
    let presented = |kind, authority: &str| {
        let mut call = call(kind, &[(FORWARDED_PROTO, "http")]);
        call.request.authority = authority.into();
        let binding = bind(&call, &release, || 0).unwrap();
        binding.present(&mut call, Generation(0), "d").unwrap();
        let protos = Vec::from_iter(call.request.headers.get_all(FORWARDED_PROTO));
        assert_eq!((call.request.scheme, &protos[..]), (Scheme::Https, &[&b"https"[..]][..]));
        call.request.authority
    };
    assert_eq!(presented(Kind::Firing { cron: CRON.into(), tick_ms: 0 }, ""), "s.t.d");
    assert_eq!(presented(ATTEMPT, "self.jobs.torpor.internal"), "s.t.d");
    assert_eq!(presented(ATTEMPT, "S.Torpor.Internal.:80"), "s.t.d");
    assert_eq!(presented(ATTEMPT, "shop.example:8443"), "shop.example:8443");
}
