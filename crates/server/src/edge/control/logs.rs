//! Reading a service's log. A page of long lines can take tens of megabytes as JSON, so readers share
//! a number of lines while their pages are made.

use std::time::Duration;

use http::request::Parts;
use torpor_cell::now;
use torpor_core::control::ControlRequest;
use torpor_logs::Span;
use torpor_model::limits::PAGE_ITEMS_MAX;
use torpor_model::{Problem, ServiceId};

use super::parse::PAGE_ITEMS_DEFAULT;
use super::requests::{number, parameters};
use super::{Answer, ControlEdge, author, render};
use crate::budget::no_room_for;
use crate::driver::ControlSeat;
use crate::edge::invalid;

pub(crate) const LOG_LINES_MAX: usize = PAGE_ITEMS_MAX * 5 / 2;
const WAIT_MAX: Duration = Duration::from_secs(5);

impl ControlEdge {
    pub(super) async fn logs(
        &self,
        service: ServiceId,
        seat: ControlSeat<'_>,
        head: &Parts,
    ) -> Result<Answer, Problem> {
        let (mut after, mut times, mut limit) = (None, Span::ALL, PAGE_ITEMS_DEFAULT);
        for (name, value) in parameters(head) {
            let unix_us = || number(&name, &value, 0).map(|it| it.saturating_mul(1000));
            match &*name {
                "after" if value.is_empty() => after = None,
                "after" => {
                    let rule = |_| invalid("\"after\" must be the \"next\" of an earlier page");
                    after = Some(value.parse().map_err(rule)?);
                }
                "limit" => limit = number(&name, &value, 1)?.min(PAGE_ITEMS_MAX as u64) as usize,
                "since_unix_ms" => times.0 = unix_us()?.max(1),
                "until_unix_ms" => times.1 = unix_us()?,
                _ => {
                    return Err(invalid(
                        "this takes only the parameters after, limit, since_unix_ms and until_unix_ms",
                    ));
                }
            }
        }
        if times.0 > times.1 {
            return Err(invalid("\"until_unix_ms\" is before \"since_unix_ms\""));
        }
        let permit =
            tokio::time::timeout(WAIT_MAX, self.log_lines.acquire(seat.tenant(), limit, now()));
        let _permit = permit.await.map_err(|_| no_room_for("readers of logs"))?;
        let for_operator = author(&seat).is_none();
        let reply = seat
            .ask(ControlRequest::Logs { service, after, times, limit, for_operator }, None)
            .await?;
        Ok(render::reply(reply, None, &head.method))
    }
}
