//! When a job runs again: a dead one once its owner has retried it, and one that is done after a restore.

use torpor_model::WallInterval;
use torpor_model::call::job::{AttemptResult, JobCall, JobId, JobKey, JobOp, JobRequest, NewJob};
use torpor_model::key_value::{KeyValueCall, KeyValueOp};

use super::*;
use crate::jobs::{Ended, JobsCommand, Tokens, Verdict, Visit};

const JOB: JobId = JobId([1; 16]);

impl Group {
    fn token(&self) -> Token {
        Token { incarnation: Incarnation(1), number: self.index }
    }

    fn write_job(&mut self, op: JobOp, unix_ms: u64) {
        self.write_job_as(Generation(1), op, unix_ms);
    }

    fn write_job_as(&mut self, generation: Generation, op: JobOp, unix_ms: u64) {
        let op = KeyValueOp::Job(JobCall { op, unix_ms });
        let call = KeyValueCall { store: String::new(), op };
        let access = Access { service: service("s"), generation, call };
        let found =
            self.run(Command::KeyValue(KeyValueCommand::new(access, self.token(), 1 << 24)));
        assert!(matches!(found, ShardResponse::KeyValue(_)), "{found:?}");
    }

    /// Returns the claim of the attempt that it starts, if any.
    fn visit_jobs(&mut self, ended: Option<Ended>, unix_ms: u64) -> Option<Token> {
        let (ended, claims) =
            (ended.into_iter().collect(), Tokens { first: self.token(), count: 1 });
        let visits = vec![Visit { ended, claims: Some(claims), ..Visit::of(service("s")) }];
        let applied =
            self.apply(Command::Jobs(JobsCommand { present: WallInterval::at(unix_ms), visits }));
        applied.jobs.unwrap().prospects[0].1.claimed.first().map(|it| it.claim)
    }
}

/// Its job's only attempt has ended at 10 s.
fn with_dead_job(verdict: Verdict) -> Group {
    let (mut group, mut revision) = (Group::default(), Revision::of(Digest::of(b"app")));
    revision.jobs = Some(Default::default());
    group.upload("s", "app", 0);
    group.change(Change::Deploy { revision, percent: 100 }).unwrap();
    let request = JobRequest::of_tick(&service("s"), "", "/", 0);
    let job = NewJob { id: JOB, request, delay_ms: 0, attempts: 1, backlog: 1, key: None };
    group.write_job(JobOp::Send(job.into()), 9000);
    let claim = group.visit_jobs(None, 9000).unwrap();
    assert_eq!(group.visit_jobs(Some(Ended { id: JOB, claim, verdict }), 10_000), None);
    group
}

#[test]
fn a_retry_waits_just_while_the_last_attempt_may_still_act() {
    let result = AttemptResult { status: 0, code: None, detail: String::new(), generation: None };
    for may_still_act in [true, false] {
        let failed = Verdict::Failed { result: result.clone(), after: None, may_still_act };
        for verdict in [failed, Verdict::Rejected { result: result.clone(), may_still_act }] {
            let mut group = with_dead_job(verdict);
            group.write_job(JobOp::Retry(JOB), 10_001);
            let starts = [10_001, 12_000, 12_500].map(|ms| group.visit_jobs(None, ms).is_some());
            assert_eq!(starts, [!may_still_act, false, may_still_act]);
        }
    }
}

#[test]
fn a_canary_of_0_6_that_alone_has_jobs_runs_those_that_it_now_takes() {
    let (mut group, stable) = (Group::default(), Revision::of(Digest::of(b"app")));
    let canary = Revision { jobs: Some(Default::default()), ..stable.clone() };
    group.upload("s", "app", 0);
    for (revision, percent) in [(stable, 100), (canary, 50)] {
        let change = Change::Deploy { revision, percent };
        group.run(Command::Change0_6(command("s", change, group.index)));
    }
    // Only the first could be in a log of 0.6.0.
    for (generation, starts) in [(1, false), (2, true)] {
        let (id, request) =
            (JobId([generation; 16]), JobRequest::of_tick(&service("s"), "", "/", 0));
        let job = NewJob { id, request, delay_ms: 0, attempts: 1, backlog: 9, key: None };
        group.write_job_as(Generation(generation.into()), JobOp::Send(job.into()), 9000);
        assert_eq!(group.visit_jobs(None, 9000).is_some(), starts);
    }
}

#[test]
fn a_prune_of_a_deleted_service_keeps_its_ended_jobs_keys() {
    let is_kept = |delete: fn(ChangeCommand) -> Command| {
        let (mut group, mut revision) = (Group::default(), Revision::of(Digest::of(b"app")));
        revision.jobs = Some(Default::default());
        group.upload("s", "app", 0);
        group.change(Change::Deploy { revision, percent: 100 }).unwrap();
        let request = JobRequest::of_tick(&service("s"), "", "/", 0);
        let retention = std::time::Duration::from_millis(DAY_MS);
        let key = Some(JobKey { fingerprint: Digest::of(b"job").into(), retention });
        let job = NewJob { id: JOB, request, delay_ms: 9000, attempts: 1, backlog: 1, key };
        group.write_job(JobOp::Send(job.into()), 9000);
        group.write_job(JobOp::Cancel(JOB), 9000);
        let found = group.run(delete(command("s", Change::Delete, group.index)));
        assert!(matches!(found, ShardResponse::Changed { .. }), "{found:?}");
        let stored = |group: &Group| crate::key_value::stored_bytes(group, &service("s")).unwrap();
        assert!(stored(&group) > 0);
        let (token, author) = (group.token(), None);
        let prune = PruneCommand { service: service("s"), keep: 1, token, author, unix_ms: 9000 };
        assert_eq!(group.run(Command::Prune(prune)), ShardResponse::Stored { created: false });
        stored(&group) > 0
    };
    assert!(is_kept(Command::Change));
    let is_kept = is_kept(Command::Change0_6);
    torpor_check::expect_failure("0.6.0 deleted it", || assert!(is_kept));
}

#[test]
fn a_restore_opens_the_jobs_that_have_ended_since_a_backup_read_them() {
    for (callees, bytes_max, expected) in [(1, 1, 40), (1, 1 << 20, 40), (0, 1, 0)] {
        let (mut group, mut revision) = (Group::default(), Revision::of(Digest::of(b"app")));
        revision.jobs = Some(Default::default());
        revision.capabilities.allowed_services = vec![service("other").service; callees];
        group.upload("s", "app", 0);
        group.change(Change::Deploy { revision, percent: 100 }).unwrap();
        for number in 0..40 {
            let (id, request) =
                (JobId([number; 16]), JobRequest::of_tick(&service("s"), "", "/", 0));
            let job = NewJob { id, request, delay_ms: 0, attempts: 1, backlog: 99, key: None };
            group.write_job(JobOp::Send(job.into()), 9000);
        }
        let stored = crate::key_value::stored_bytes(&group, &service("s")).unwrap();
        let (mut open, mut after) = (Vec::new(), None);
        loop {
            let page = crate::jobs::doubted::read_open(&group, after, 9000, bytes_max).unwrap();
            after = page.after;
            open.extend(page.rows);
            if after.is_none() {
                break;
            }
        }
        assert_eq!(open.len(), expected);
        // Some keep their records, and the last is still open.
        for number in 0..39 {
            let claim = group.visit_jobs(None, 9000).unwrap();
            let result =
                AttemptResult { status: 200, code: None, detail: String::new(), generation: None };
            let ended =
                vec![Ended { id: JobId([number; 16]), claim, verdict: Verdict::Done(result) }];
            group.time = GroupTime(if number < 20 { 0 } else { DAY_MS });
            let visits = vec![Visit { ended, ..Visit::of(service("s")) }];
            group.run(Command::Jobs(JobsCommand { present: WallInterval::at(9000), visits }));
        }
        for row in open {
            restore_row(&row.amendment(), &mut group, &(Hash(0)..=Hash(u64::MAX))).unwrap();
        }
        let is_whole = crate::key_value::stored_bytes(&group, &service("s")).unwrap() == stored;
        let visits = vec![Visit::of(service("s"))];
        let applied =
            group.apply(Command::Jobs(JobsCommand { present: WallInterval::at(9000), visits }));
        let due = applied.jobs.unwrap().prospects[0].1.due;
        assert_eq!((due, is_whole), (expected.max(1) as u64, callees > 0));
    }
}

#[test]
fn a_review_reaches_every_delayed_job_in_entries_of_bounded_size() {
    const AHEAD_MS: u64 = 1 << 40;
    let mut group = with_dead_job(Verdict::lost(""));
    let request = JobRequest::of_tick(&service("s"), "", "/", 0);
    for number in 0..1500u128 {
        let (id, request) = (JobId(number.to_be_bytes()), request.clone());
        let job = NewJob { id, request, delay_ms: 60_000, attempts: 1, backlog: 9999, key: None };
        group.write_job(JobOp::Send(job.into()), AHEAD_MS);
    }
    let mut entry = |unix_ms| {
        let present = WallInterval::at(unix_ms);
        let outlook = group.apply(Command::Jobs(JobsCommand { present, visits: Vec::new() })).jobs;
        outlook.unwrap().waits.unwrap().need_review(present)
    };
    assert_eq!([AHEAD_MS, 20_000, 20_000].map(&mut entry), [false, true, false]);
    let index = crate::jobs::first_indexed(&group).unwrap();
    assert!(index.is_some_and(|it| (80_000..85_000).contains(&it)), "{index:?}");
}
