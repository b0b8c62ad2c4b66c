//! The operator's changes to the cluster's members.

use http::StatusCode;
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_model::api::{Admission, ClusterStatus, JoinBody, MemberChange, Membership};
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
    /// Clients may still trust a removed member's certificate, and its view stands still for good.
    /// It can be shut out before it hears of its removal.
    pub(super) async fn view(&self, seat: ControlSeat<'_>) -> Result<ClusterStatus, Problem> {
        let reply = seat.ask(ControlRequest::Cluster, None).await?;
        let ControlReply::Cluster(status) = reply else { unreachable!("it asked for that") };
        let name = &self.health.name;
        let is_alone = status.members.iter().all(|it| it.name == *name || !it.alive);
        match status.members.iter().find(|it| it.name == *name) {
            None if self.watched.links.map().removed.iter().any(|it| it.name == *name) => {
                Err(Code::Forbidden.because(format_args!("{name} has been removed: ask a member")))
            }
            Some(own) if is_alone && own.membership == Membership::Leaving && own.groups == 0 => {
                Err(Code::ShardUnavailable.because(format_args!(
                    "{name} hears no other member, and may have been removed: ask a member"
                )))
            }
            _ => Ok(status),
        }
    }

    pub(super) async fn change_member(
        &self,
        route: MemberRoute,
        mut seat: ControlSeat<'_>,
        body: &mut Body,
    ) -> Result<Answer, Problem> {
        let change = match route {
            MemberRoute::Drain(name) => MemberChange::Drain { name },
            MemberRoute::Remove(name) => MemberChange::Remove { name },
            MemberRoute::Join(name) => {
                let JoinBody { cluster, zone, peer } =
                    parse::object(&self.read_json(&mut seat, body).await?)?;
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
