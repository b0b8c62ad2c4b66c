//! Which owner of its tenant's name a guest's call to a service comes from, and which life of that service if it is its own.
//!
//! A deletion ends the tenant's calls, but a node can miss word of it. So the callee's holder compares the two routes.
//! They are of two owners if the name was erased after the last order that one of them knows. The numbers of their
//! ownerships alone would not do: a tenant that a recovery has brought back has another in each shard that had erased it.

use serde::{Deserialize, Serialize};
use torpor_model::call::{Call, Kind, Request};
use torpor_model::{Code, Generation, Problem};
use torpor_state::Route;

/// Left out if it has nothing to say. The callee's holder takes it out, so no guest sees it.
const HEADER: &str = "torpor-owner";

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Owner {
    order: u64,
    /// The number of the last deletion.
    deletion: u64,
    /// If it comes from the service that it goes to: the generation that it comes from.
    own: Option<Generation>,
}

impl Owner {
    fn of(route: &Route) -> Owner {
        Owner { order: route.order, deletion: route.ownership.number, own: None }
    }

    fn is_other_than(self, other: Owner) -> bool {
        self.order < other.deletion || other.order < self.deletion
    }
}

pub(super) fn pass(caller: &Route, is_to_itself: bool, request: &mut Request) {
    push(Owner { own: is_to_itself.then_some(caller.generation), ..Owner::of(caller) }, request);
}

/// The same for an attempt, given its [`Prospect::owner`](torpor_state::jobs::Prospect) as its job was claimed.
pub(crate) fn pass_owner((order, deletion, own): (u64, u64, Generation), request: &mut Request) {
    push(Owner { order, deletion, own: Some(own) }, request);
}

fn push(owner: Owner, request: &mut Request) {
    if owner != Owner::default() {
        request.headers.push(HEADER, postcard::to_stdvec(&owner).expect("our types encode"));
    }
}

/// Refuses a guest's call, or an attempt, to a service of another owner, or to a later life of its own service.
pub(super) fn check(
    Call { kind, request, service, .. }: &Call,
    callee: &Route,
) -> Result<(), Problem> {
    if !matches!(kind, Kind::Service | Kind::OwnFile(_) | Kind::Attempt { .. }) {
        return Ok(());
    }
    let caller = request.header(HEADER).and_then(|it| postcard::from_bytes(it).ok());
    let caller: Owner = caller.unwrap_or_default();
    if Owner::of(callee).is_other_than(caller) {
        let detail = "the tenant was deleted, and the caller and the callee have different owners";
        return Err(Code::TenantSuspended.because(detail));
    }
    match caller.own.is_some_and(|own| own < callee.life.floor) {
        true => Err(torpor_state::outlived(service)),
        false => Ok(()),
    }
}

/// Only once the call can no longer be sent back to its entry.
pub(super) fn remove(request: &mut Request) {
    if request.header(HEADER).is_some() {
        request.headers.retain(|name| name != HEADER);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_erasure_between_two_routes_makes_them_two_owners() {
        let owner = |order, deletion| Owner { order, deletion, own: None };
        let (suspended, resumed, next) = (owner(1, 0), owner(2, 0), owner(4, 3));
        assert!(!suspended.is_other_than(resumed) && !next.is_other_than(owner(6, 3)));
        assert!(resumed.is_other_than(next) && next.is_other_than(resumed));
        let revived_where_never_erased = owner(5, 0);
        assert!(!revived_where_never_erased.is_other_than(owner(5, 3)));
    }
}
