//! `GET /v1/top` and `GET /v1/tenants/{tenant}/top`.

use http::StatusCode;
use http::request::Parts;
use torpor_core::control::ControlReply;
use torpor_core::telemetry::calls::{Answer as Gathered, Question, TopQuestion};
use torpor_model::activity::KEPT_SECONDS;
use torpor_model::top::{Measure, RANKED_MAX, Top};
use torpor_model::{Name, Problem};

use super::requests::{number, parameters};
use super::{calls, render};
use crate::driver::ControlSeat;
use crate::edge::{Answer, invalid};

const SECONDS_DEFAULT: u64 = 60;
const RANKED_DEFAULT: usize = 20;

pub(super) async fn answer(
    tenant: Option<Name>,
    seat: ControlSeat<'_>,
    head: &Parts,
) -> Result<Answer, Problem> {
    let (of_services, by, seconds) = (tenant.is_some(), Measure::default(), SECONDS_DEFAULT);
    let mut question = TopQuestion { tenant, of_services, by, seconds, among: Vec::new() };
    let mut limit = RANKED_DEFAULT;
    for (name, value) in parameters(head) {
        match (&*name, &*value) {
            ("by", _) => question.by = value.parse().map_err(invalid)?,
            ("of", "services") => question.of_services = true,
            ("of", "tenants") => question.of_services = false,
            ("seconds", _) => question.seconds = number(&name, &value, 1)?,
            ("limit", _) => limit = number(&name, &value, 1)?.min(RANKED_MAX as u64) as usize,
            _ => {
                return Err(invalid(
                    "this takes only by, seconds, limit, and of=tenants or of=services",
                ));
            }
        }
    }
    if question.seconds > KEPT_SECONDS {
        return Err(invalid(format!(
            "\"seconds\" reaches back too far: counts are kept for {KEPT_SECONDS} s"
        )));
    }
    let ask = async |question: &TopQuestion| -> Result<Top, Problem> {
        match seat.steps().ask(calls(Question::Top(question.clone()), &seat)).await? {
            ControlReply::Calls(ref answer) if let Gathered::Top(top) = &**answer => {
                Ok(top.clone())
            }
            other => unreachable!("{other:?} is no ranking"),
        }
    };
    let mut top = ask(&question).await?;
    if !top.items.is_empty() {
        question.among = top.items.into_iter().map(|it| (it.tenant, it.service)).collect();
        top = ask(&question).await?;
    }
    top.items.truncate(limit);
    Ok(render::json(StatusCode::OK, &top))
}
