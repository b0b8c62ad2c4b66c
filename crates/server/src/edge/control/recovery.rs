//! The operator's requests for a backup or a recovery.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use http::StatusCode;
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_model::api::TrustDisksBody;
use torpor_model::cron::UNIX_SECONDS_MAX;
use torpor_model::recovery::RecoverBody;
use torpor_model::{Code, Name, Problem};

use super::{ControlEdge, parse, render, unix_ms};
use crate::backup::{CodeAsk, REQUESTS, Report, RowsAnswer, Signer};
use crate::driver::ControlSeat;
use crate::edge::{Answer, Body, answer_of, invalid};
use crate::metrics::Reading;
use crate::setup::secret_key;

const BINARY: &str = "application/octet-stream";

#[derive(Debug, PartialEq, Eq)]
pub(super) enum RecoveryRoute {
    Rows,
    Code,
    Sign,
    Made,
    Recover,
    TrustDisks,
}

/// When the newest backups began of which this node was told, in seconds since 1970. Zero if there was none.
#[derive(Default)]
pub(crate) struct NewestBackup {
    any: AtomicU64,
    followed: AtomicU64,
}

impl NewestBackup {
    pub fn readings(&self) -> [Reading; 2] {
        [
            (
                "backup_timestamp_seconds",
                "When the newest backup began that was reported to it, or 0",
                self.any.load(Relaxed),
            ),
            (
                "backup_followed_timestamp_seconds",
                "The same for backups with --follow",
                self.followed.load(Relaxed),
            ),
        ]
    }
}

impl ControlEdge {
    /// The cluster that backups of this node's rows are of. A reading copy has a history of its own.
    fn origin(&self) -> Name {
        let cluster = &self.keyring.cluster;
        match self.watched.links.notices.is_reading_copy() {
            true => format!("{:.50}-copy", cluster.as_str()).parse().expect("it is still a name"),
            false => cluster.clone(),
        }
    }

    /// No node that others count on, or whose schedules would fire, may become a reading copy.
    fn check_may_read(&self) -> Result<(), Problem> {
        let links = &self.watched.links;
        let obstacle = match () {
            _ if !links.is_shut_out() && !links.notices.is_reading_copy() => "is not shut out",
            _ if !self.is_drill => {
                "would fire its schedules: start it with `drill = true` in its file"
            }
            _ if links.peers_linked() > 0 => "has links to other nodes: stop those",
            _ => return Ok(()),
        };
        let name = &self.health.name;
        Err(Code::Conflict
            .because(format_args!("{name} cannot be recovered to read it, as it {obstacle}")))
    }

    /// The mark is for good, so only the plan's code makes it. A notice with another code is dropped.
    async fn prepare_to_read<'a>(
        &self,
        body: &mut RecoverBody,
        unix_ms: u64,
        seat: ControlSeat<'a>,
    ) -> Result<ControlSeat<'a>, Problem> {
        self.check_may_read()?;
        let (Some(code), Some(notice)) = (body.confirm.clone(), body.notice.take()) else {
            return Ok(seat);
        };
        let (steps, unconfirmed) = (seat.steps(), RecoverBody { confirm: None, ..body.clone() });
        let request = ControlRequest::Recover { body: unconfirmed, unix_ms };
        let ControlReply::Recovery(plan) = seat.ask(request, None).await? else {
            unreachable!("a recovery gets its plan");
        };
        let seat = steps.seat()?;
        if plan.notice.is_some() && code.eq_ignore_ascii_case(&plan.code) {
            self.check_may_read()?;
            let failed = |cause| Code::ShardUnavailable.because(format_args!("{cause:#}"));
            self.watched.links.become_reading_copy().await.map_err(failed)?;
            body.notice = Some(notice);
        }
        Ok(seat)
    }

    pub(super) async fn recovery(
        &self,
        route: RecoveryRoute,
        mut seat: ControlSeat<'_>,
        body: &mut Body,
    ) -> Result<Answer, Problem> {
        let body = self.read_json(&mut seat, body).await?;
        let malformed = |error| {
            invalid(format!(
                "use the `torpor` that the cluster runs, as this body is not from it: {error}"
            ))
        };
        match route {
            RecoveryRoute::Recover => {
                let mut body: RecoverBody = parse::settings(&body)?;
                let unix_ms = body.unix_ms.unwrap_or_else(unix_ms).min(UNIX_SECONDS_MAX * 1000);
                if body.to_read {
                    seat = self.prepare_to_read(&mut body, unix_ms, seat).await?;
                }
                if body.notice.as_ref().is_some_and(|it| !self.watched.links.notices.is_genuine(it))
                {
                    return Err(Code::Forbidden.because(
                        "no authority that this node trusts signed the notice: give this cluster's \
                         secrets, as they were when the node last took part in a rotation",
                    ));
                }
                let request = ControlRequest::Recover { body, unix_ms };
                Ok(render::reply(seat.ask(request, None).await?, None, &http::Method::POST))
            }
            RecoveryRoute::TrustDisks => {
                let order: TrustDisksBody = parse::settings(&body)?;
                if order.boots.is_none() {
                    return Err(invalid(
                        "give `boots`: each member's name with its `boot` in GET /v1/cluster",
                    ));
                }
                let reply = seat.ask(ControlRequest::TrustDisks(order), None).await?;
                Ok(render::reply(reply, None, &http::Method::POST))
            }
            RecoveryRoute::Rows => {
                let request = ControlRequest::Backup(REQUESTS.decode(&body).map_err(malformed)?);
                let ControlReply::Page(page) = seat.ask(request, None).await? else {
                    unreachable!("a cursor gets a page");
                };
                let (cluster, domain) = (self.origin(), self.health.domain.clone());
                let engine = torpor_cell::artifact::fingerprint();
                let recovery_epoch = self.watched.links.map().recovery_epoch();
                let key = self.secret_key.as_ref().map(secret_key::check_value);
                let answer = REQUESTS.encode(&RowsAnswer {
                    cluster,
                    domain,
                    engine,
                    page,
                    recovery_epoch,
                    key,
                });
                Ok(answer_of(StatusCode::OK, BINARY, answer))
            }
            RecoveryRoute::Sign => {
                let checksum = REQUESTS.decode(&body).map_err(malformed)?;
                let key = self.secret_key.as_ref();
                let signer = Signer {
                    signature: key.map(|it| secret_key::sign_backup(it, checksum)),
                    cluster: self.origin(),
                    key: key.map(secret_key::check_value),
                };
                Ok(answer_of(StatusCode::OK, BINARY, REQUESTS.encode(&signer)))
            }
            RecoveryRoute::Made => {
                let Report { age_ms, follows } = REQUESTS.decode(&body).map_err(malformed)?;
                let (newest, began) =
                    (&self.watched.newest_backup, unix_ms().saturating_sub(age_ms) / 1000);
                newest.any.store(began, Relaxed);
                if follows {
                    newest.followed.store(began, Relaxed);
                }
                Ok(answer_of(StatusCode::OK, BINARY, REQUESTS.encode(&())))
            }
            RecoveryRoute::Code => {
                let CodeAsk { hash, names } = REQUESTS.decode(&body).map_err(malformed)?;
                let first = *names.first().ok_or_else(|| invalid("the body names no code"))?;
                let ControlReply::Replicas(replicas) =
                    seat.ask(ControlRequest::Replicas(hash), None).await?
                else {
                    unreachable!("a hash gets its replicas");
                };
                let absent = format!("no replica that answers has a sound copy of {first}");
                let records = self.code.lend(&names, replicas).await;
                let records = records.ok_or_else(|| Code::ShardUnavailable.because(absent))?;
                Ok(answer_of(StatusCode::OK, BINARY, records))
            }
        }
    }
}
