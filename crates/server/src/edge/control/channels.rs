//! Publishing to a service's channels, for its owner.

use http::StatusCode;
use http::header::CONTENT_TYPE;
use http::request::Parts;
use torpor_cell::now;
use torpor_core::config::LEASE;
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_grip::publish;
use torpor_model::channel::Channel;
use torpor_model::{MachineTime, Problem, ServiceId};

use super::{ControlEdge, JSON_TIME_MAX, hold};
use crate::driver::ControlSeat;
use crate::edge::{Answer, Body, answer_of};

impl ControlEdge {
    /// Without a channel, the body has GRIP's items.
    pub(super) async fn publish(
        &self,
        (service, channel): (ServiceId, Option<Channel>),
        seat: ControlSeat<'_>,
        head: &Parts,
        body: &mut Body,
    ) -> Result<Answer, Problem> {
        let body =
            self.read_in_turn(seat.tenant(), body, publish::BODY_BYTES_MAX, JSON_TIME_MAX).await?;
        let content_type = head.headers.get(CONTENT_TYPE).map_or(&[][..], |it| it.as_bytes());
        let items = match channel {
            Some(channel) => publish::message(channel, content_type, &body)?,
            None => publish::items(&body)?,
        };
        // A token's revocation is acknowledged only a lease after it.
        let expires = MachineTime(now() + LEASE);
        if super::author(&seat).is_some() {
            hold::check(&seat.steps(), &service).await?;
        }
        self.confirm(seat.bearer.as_ref().expect("it has a token")).await?;
        match seat.ask(ControlRequest::Publish { service, items, expires }, None).await? {
            ControlReply::Published(count) => {
                Ok(answer_of(StatusCode::OK, "application/json", publish::receipt(count)))
            }
            reply => unreachable!("{reply:?} for a publish"),
        }
    }
}
