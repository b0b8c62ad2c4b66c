//! Whose token a control request bears, and whether that token is still good.
//!
//! A client decides how long its request stays open. So the token is checked when the head arrives,
//! again when the body has, and again before what was read is returned.

use http::header::AUTHORIZATION;
use http::request::Parts;
use torpor_core::control::{Bearer, ControlReply, ControlRequest};
use torpor_model::tenant::Scope;
use torpor_model::{Code, Problem};

use super::ControlEdge;
use crate::edge::headers;
use crate::setup::token::{self, Reader};

fn unauthorized(detail: &str) -> Problem {
    Code::Unauthorized.because(detail)
}

fn token_in(head: &Parts) -> Option<&str> {
    let (scheme, token) = headers::single(&head.headers, AUTHORIZATION).ok()??.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

impl ControlEdge {
    pub(super) fn token_of(&self, reader: Reader) -> String {
        token::for_reader(reader, self.keyring.keys().operator.digest)
    }

    pub(super) fn bears_token_of(&self, reader: Reader, head: &Parts) -> bool {
        self.keyring.keys().operator.serial().is_some()
            && token_in(head)
                .is_some_and(|it| token::matches(it, token::digest(&self.token_of(reader))))
    }

    pub(super) async fn authenticate(&self, head: &Parts, scope: Scope) -> Result<Bearer, Problem> {
        let token = token_in(head);
        let token =
            token.ok_or_else(|| unauthorized("send one header \"Authorization: Bearer TOKEN\""))?;
        let Some(tenant) = token::tenant_of(token) else { return self.as_operator(token).await };
        let bearer = Bearer::Tenant { tenant, token: token::digest(token) };
        self.confirm_for(&bearer, scope).await.map(|()| bearer)
    }

    async fn as_operator(&self, token: &str) -> Result<Bearer, Problem> {
        if self.watched.links.map().members.len() > 1 {
            self.keyring.await_peer().await;
        }
        let operator = &self.keyring.keys().operator;
        let serial = operator.serial().ok_or_else(|| {
            Code::ShardUnavailable.because(
                "this node was made from a join token, and takes the operator's token only once it \
                 has reached another member: its log says why it has not",
            )
        })?;
        match token::matches(token, operator.digest) {
            true => Ok(Bearer::Operator { serial }),
            false => Err(unauthorized("the token is not one of this cluster")),
        }
    }

    pub(super) async fn confirm(&self, bearer: &Bearer) -> Result<(), Problem> {
        self.confirm_for(bearer, Scope::Read).await
    }

    async fn confirm_for(&self, bearer: &Bearer, scope: Scope) -> Result<(), Problem> {
        match bearer.clone() {
            Bearer::Operator { serial }
                if self.keyring.keys().operator.serial() == Some(serial) => {}
            Bearer::Operator { .. } => return Err(unauthorized("the token was just rotated")),
            Bearer::Tenant { tenant, token } => {
                let seat = self.inputs.control_seat(Some(tenant.clone()))?;
                let reply = seat.ask(ControlRequest::CheckToken { tenant, token }, None).await?;
                match reply {
                    ControlReply::Authorized => {}
                    ControlReply::Scopes(own) if scope == Scope::Read || own.contains(&scope) => {}
                    _ => {
                        let detail = format_args!("the token lacks the scope {}", scope.as_str());
                        return Err(Code::Forbidden.because(detail));
                    }
                }
            }
        }
        Ok(())
    }
}
