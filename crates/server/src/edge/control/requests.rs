//! `GET S/requests` and `GET S/stats`.

use std::time::Duration;

use http::request::Parts;
use torpor_core::control::ControlReply;
use torpor_core::telemetry::calls::{Answer as Gathered, Question};
use torpor_model::activity::KEPT_SECONDS;
use torpor_model::call::requests::{RecordFilter, Selection, Start};
use torpor_model::limits::PAGE_ITEMS_MAX;
use torpor_model::{Generation, Problem, ServiceId};

use super::{ControlEdge, calls, render, unix_ms};
use crate::driver::ControlSeat;
use crate::edge::{Answer, headers, invalid};
use crate::path_masks::{PathMask, UNKNOWN};

const STATS_AGE_DEFAULT: Duration = Duration::from_secs(300);
const AGE_MAX: Duration = Duration::from_secs(KEPT_SECONDS);
const RECORDS_DEFAULT: usize = 100;
const SELECTORS: &str = "seconds, since_unix_ms, generation, revision, canary and status";

pub(super) fn stats(service: ServiceId, head: &Parts) -> Result<Question, Problem> {
    let mut selection = Selection { age: STATS_AGE_DEFAULT, ..Selection::default() };
    for (name, value) in parameters(head) {
        if name == "made_unix_ms" {
            selection.start = Some(Start::Made(number(&name, &value, 0)?));
        } else if !select(&mut selection, &name, &value)? {
            return Err(invalid(format!(
                "this takes only the parameters made_unix_ms, {SELECTORS}"
            )));
        } else if selection.age > AGE_MAX {
            return Err(invalid(format!(
                "\"{name}\" reaches back too far: counts are kept for {KEPT_SECONDS} s"
            )));
        }
    }
    if matches!(selection.start, Some(Start::Made(_))) && selection.generation.is_none() {
        return Err(invalid("\"made_unix_ms\" needs \"generation\""));
    }
    Ok(Question::Stats(service, selection))
}

impl ControlEdge {
    pub(super) async fn requests(
        &self,
        service: ServiceId,
        seat: ControlSeat<'_>,
        head: &Parts,
    ) -> Result<Answer, Problem> {
        let request = calls(records(service.clone(), head)?, &seat);
        let mut reply = seat.ask(request, None).await?;
        if let ControlReply::Calls(answer) = &mut reply
            && let Gathered::Requests(found) = &mut **answer
            && !found.items.is_empty()
        {
            let mask = PathMask::read(&service, &self.inputs, self.secret_key.as_ref()).await;
            for record in &mut found.items {
                let mask =
                    mask.as_ref().filter(|it| it.covers(record.generation, record.unix_us / 1000));
                record.path = mask.and_then(|it| it.hide(&record.path)).unwrap_or(UNKNOWN.into());
                // All tenants' control requests share this thread.
                if mask.is_some_and(PathMask::is_costly) {
                    tokio::task::yield_now().await;
                }
            }
        }
        Ok(render::reply(reply, Some(&service), &head.method))
    }
}

fn records(service: ServiceId, head: &Parts) -> Result<Question, Problem> {
    let mut selection = Selection { age: Duration::MAX, ..Selection::default() };
    let mut filter = RecordFilter { limit: RECORDS_DEFAULT, ..RecordFilter::default() };
    for (name, value) in parameters(head) {
        match &*name {
            "id" => filter.id = Some(value.parse().map_err(invalid)?),
            "after" if value.is_empty() => filter.before = None,
            "after" => filter.before = Some(value.parse().map_err(invalid)?),
            "until_unix_ms" => filter.until_unix_ms = Some(number(&name, &value, 0)?),
            "min_ms" => filter.total_min = Duration::from_millis(number(&name, &value, 0)?),
            "limit" => filter.limit = number(&name, &value, 1)?.min(PAGE_ITEMS_MAX as u64) as usize,
            _ if select(&mut selection, &name, &value)? => {}
            _ => {
                return Err(invalid(format!(
                    "this takes only the parameters id, min_ms, limit, after, until_unix_ms, {SELECTORS}"
                )));
            }
        }
    }
    Ok(Question::Requests(service, selection, filter))
}

pub(super) fn parameters(head: &Parts) -> form_urlencoded::Parse<'_> {
    form_urlencoded::parse(head.uri.query().unwrap_or("").as_bytes())
}

/// Returns whether it knows the parameter.
fn select(selection: &mut Selection, name: &str, value: &str) -> Result<bool, Problem> {
    match name {
        "seconds" => selection.age = Duration::from_secs(number(name, value, 1)?),
        "since_unix_ms" => {
            let since_ms = number(name, value, 0)?;
            selection.start = Some(Start::At(since_ms));
            selection.age = Duration::from_millis(unix_ms().saturating_sub(since_ms));
        }
        "generation" => selection.generation = Some(Generation(number(name, value, 1)?)),
        "revision" => selection.revision = Some(value.parse().map_err(invalid)?),
        "canary" => {
            selection.canary =
                Some(value.parse().map_err(|_| invalid("\"canary\" must be true or false"))?)
        }
        "status" => {
            let rule =
                || invalid("\"status\" must be a status, such as 404, or a class, such as 5xx");
            selection.statuses = Some(statuses(value).ok_or_else(rule)?);
        }
        _ => return Ok(false),
    }
    Ok(true)
}

pub(super) fn number(name: &str, value: &str, least: u64) -> Result<u64, Problem> {
    let number = headers::whole_number(value).filter(|it| *it >= least);
    number.ok_or_else(|| invalid(format!("\"{name}\" must be a whole number, {least} or more")))
}

fn statuses(text: &str) -> Option<(u16, u16)> {
    let bound = |digits| {
        let status =
            text.strip_suffix("xx").map_or(text.into(), |class| format!("{class}{digits}"));
        status.parse::<http::StatusCode>().ok().map(u16::from)
    };
    bound("00").zip(bound("99"))
}
