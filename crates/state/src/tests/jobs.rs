//! When a dead job runs again, once its owner has retried it.

use torpor_model::call::job::{AttemptResult, JobCall, JobId, JobOp, JobRequest, NewJob};
use torpor_model::key_value::{KeyValueCall, KeyValueOp};

use super::*;
use crate::jobs::{Ended, JobsCommand, Tokens, Verdict, Visit};

const JOB: JobId = JobId([1; 16]);

impl Group {
    fn token(&self) -> Token {
        Token { incarnation: Incarnation(1), number: self.index }
    }

    fn write_job(&mut self, op: JobOp, unix_ms: u64) {
        let op = KeyValueOp::Job(JobCall { op, unix_ms });
        let call = KeyValueCall { store: String::new(), op };
        let access = Access { service: service("s"), generation: Generation(1), call };
        let found =
            self.run(Command::KeyValue(KeyValueCommand::new(access, self.token(), 1 << 20)));
        assert!(matches!(found, ShardResponse::KeyValue(_)), "{found:?}");
    }

    /// Returns the claim of the attempt that it starts, if any.
    fn visit_jobs(&mut self, ended: Option<Ended>, unix_ms: u64) -> Option<Token> {
        let (ended, claims) =
            (ended.into_iter().collect(), Tokens { first: self.token(), count: 1 });
        let visits = vec![Visit { ended, claims: Some(claims), ..Visit::of(service("s")) }];
        let applied = self.apply(Command::Jobs(JobsCommand { unix_ms, visits }));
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
