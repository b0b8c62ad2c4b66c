//! The operator's changes to the cluster's members.

use http::StatusCode;
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_model::api::{Admission, JoinBody, MemberChange};
use torpor_model::{Code, Invalid, Name, Problem};

use super::{ControlEdge, parse, render};
use crate::driver::ControlSeat;
use crate::edge::{Answer, Body, invalid};
use crate::setup::founding::check_member;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum MemberRoute {
    Join(Name),
    Drain(Name),
    Remove(Name),
}

impl MemberRoute {
    /// `rest` is what follows the member's name in the path.
    pub fn find(method: &str, name: &str, rest: &[&str]) -> Result<Option<MemberRoute>, Invalid> {
        Ok(Some(match (method, rest) {
            ("PUT", []) => MemberRoute::Join(name.parse()?),
            ("POST", ["drain"]) => MemberRoute::Drain(name.parse()?),
            ("DELETE", []) => MemberRoute::Remove(name.parse()?),
            _ => return Ok(None),
        }))
    }
}

impl ControlEdge {
    pub(super) async fn change_member(
        &self,
        route: MemberRoute,
        seat: ControlSeat<'_>,
        body: &mut Body,
    ) -> Result<Answer, Problem> {
        let change = match route {
            MemberRoute::Drain(name) => MemberChange::Drain { name },
            MemberRoute::Remove(name) => MemberChange::Remove { name },
            MemberRoute::Join(name) => {
                let JoinBody { cluster, zone, peer } =
                    parse::object(&self.read_json(&seat, body).await?)?;
                check_member(&name, &zone, &peer).map_err(invalid)?;
                if cluster != self.keyring.cluster {
                    return Err(
                        Code::Conflict.because("the inviter's secrets are of another cluster")
                    );
                }
                MemberChange::Join { name, zone, peer }
            }
        };
        let joins = matches!(change, MemberChange::Join { .. });
        Ok(match seat.ask(ControlRequest::Member(change), None).await? {
            ControlReply::Map(map) if joins => {
                let admission = Admission { map_epoch: map.epoch, map: hex::encode(map.encode()) };
                render::json(StatusCode::OK, &admission)
            }
            reply => render::reply(reply, None, &http::Method::PUT),
        })
    }
}
