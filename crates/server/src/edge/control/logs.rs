//! Reading a service's log. A page of long lines can take tens of megabytes as JSON, so readers share
//! a number of lines while their pages are made.

use std::time::Duration;

use http::request::Parts;
use torpor_cell::now;
use torpor_core::control::ControlRequest;
use torpor_model::limits::PAGE_ITEMS_MAX;
use torpor_model::{Problem, ServiceId};

use super::{Answer, ControlEdge, author, parse, render};
use crate::budget::no_room_for;
use crate::driver::ControlSeat;

pub(crate) const LOG_LINES_MAX: usize = PAGE_ITEMS_MAX * 5 / 2;
const WAIT_MAX: Duration = Duration::from_secs(5);

impl ControlEdge {
    pub(super) async fn logs(
        &self,
        service: ServiceId,
        seat: ControlSeat<'_>,
        head: &Parts,
    ) -> Result<Answer, Problem> {
        let (after, limit) = parse::page(head, |text| text.parse().ok())?;
        let permit =
            tokio::time::timeout(WAIT_MAX, self.log_lines.acquire(seat.tenant(), limit, now()));
        let _permit = permit.await.map_err(|_| no_room_for("readers of logs"))?;
        let for_operator = author(&seat).is_none();
        let reply =
            seat.ask(ControlRequest::Logs { service, after, limit, for_operator }, None).await?;
        Ok(render::reply(reply, None, &head.method))
    }
}
