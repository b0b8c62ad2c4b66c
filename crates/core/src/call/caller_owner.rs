//! Which owner of its tenant's name a guest's call to a service comes from.
//!
//! A deletion ends the tenant's calls, but a node can miss word of it. So the callee's holder compares the two routes.
//! They are of two owners if the name was erased after the last order that one of them knows. The numbers of their
//! ownerships alone would not do: a tenant that a recovery has brought back has another in each shard that had erased it.

use serde::{Deserialize, Serialize};
use torpor_model::call::{Call, Kind, Request};
use torpor_model::{Code, Problem};
use torpor_state::Route;

/// Left out for a name that never had an order. The callee's holder takes it out, so no guest sees it.
const HEADER: &str = "torpor-owner";

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Owner {
    order: u64,
    /// The number of the last deletion.
    deletion: u64,
}

impl Owner {
    fn of(route: &Route) -> Owner {
        Owner { order: route.order, deletion: route.ownership.number }
    }

    fn is_other_than(self, other: Owner) -> bool {
        self.order < other.deletion || other.order < self.deletion
    }
}

pub(super) fn pass(caller: &Route, request: &mut Request) {
    pass_owner((caller.order, caller.ownership.number), request);
}

/// The same for an attempt, given the numbers of its tenant's last order and last deletion as its job was claimed.
pub(crate) fn pass_owner((order, deletion): (u64, u64), request: &mut Request) {
    let owner = Owner { order, deletion };
    if owner != Owner::default() {
        request.headers.push(HEADER, postcard::to_stdvec(&owner).expect("our types encode"));
    }
}

/// Refuses a guest's call, or an attempt, to a service of another owner.
pub(super) fn check(Call { kind, request, .. }: &Call, callee: &Route) -> Result<(), Problem> {
    let callee = Owner::of(callee);
    let caller = || request.header(HEADER).and_then(|it| postcard::from_bytes(it).ok());
    if matches!(kind, Kind::Service | Kind::OwnFile(_) | Kind::Attempt { .. })
        && callee.is_other_than(caller().unwrap_or_default())
    {
        let detail = "the tenant was deleted, and the caller and the callee have different owners";
        return Err(Code::TenantSuspended.because(detail));
    }
    Ok(())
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
        let owner = |order, deletion| Owner { order, deletion };
        let (suspended, resumed, next) = (owner(1, 0), owner(2, 0), owner(4, 3));
        assert!(!suspended.is_other_than(resumed) && !next.is_other_than(owner(6, 3)));
        assert!(resumed.is_other_than(next) && next.is_other_than(resumed));
        let revived_where_never_erased = owner(5, 0);
        assert!(!revived_where_never_erased.is_other_than(owner(5, 3)));
    }
}
