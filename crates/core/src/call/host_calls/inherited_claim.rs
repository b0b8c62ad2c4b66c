//! What a callee inherits from each caller above it that has a key: a claim for its writes to leave.
//!
//! A recovery can lose that key's record and keep those writes, and then the key runs again. So until the
//! callee's shard is settled, the caller first asks it for an earlier claim, as a new key asks its own
//! service's (`shard/rpc/recovery_check.rs`). If the ledger never had that claim, the caller ends as `lease_lost`.

use serde::{Deserialize, Serialize};
use torpor_model::call::Request;
use torpor_model::host_call::HostCallId;
use torpor_model::{Digest, Instant, Problem, ServiceId};
use torpor_state::map::Hash;
use torpor_state::{Query, ShardResponse, WriteClaim};

use crate::call::PinnedCall;
use crate::io::Io;
use crate::shard::rpc::RpcCaller;
use crate::wire::{Op, RpcId};

/// The callee's holder takes it out, so no guest sees it.
const HEADER: &str = "torpor-heritage";

#[derive(Clone, Serialize, Deserialize)]
pub(in crate::call) struct InheritedClaim {
    ledger: Hash,
    /// Its key is a digest of the caller's service and key, apart from the callee's own keys.
    claim: WriteClaim,
}

/// Whether a callee has written for an earlier run of a caller's key, of which the record is lost.
pub(super) struct Doubt {
    /// The last is being asked about.
    claims: Vec<InheritedClaim>,
    callee: ServiceId,
    rpc: RpcId,
    pub expires: Instant,
}

impl PinnedCall {
    /// What each of its writes leaves.
    pub(in crate::call) fn write_claims(&self) -> impl Iterator<Item = &WriteClaim> {
        let inherited = self.inherited_claims.iter().map(|it| &it.claim);
        self.write_claim.as_deref().into_iter().chain(inherited)
    }

    /// Whether a recovery may have lost an earlier run of its key, or of a caller's.
    pub(super) fn may_be_repeat(&self, io: &Io) -> bool {
        self.write_claims().any(|claim| {
            claim.begun.segment != 0 && io.now < io.recovery_epoch_since + claim.retention
        })
    }
}

impl InheritedClaim {
    pub(super) fn all_of(caller: &PinnedCall) -> Vec<InheritedClaim> {
        let service = &caller.accepted.call.service;
        let own = caller.write_claim.as_deref().map(|claim| {
            let name = Digest::of(format!("{service} {}", claim.key).as_bytes());
            let key = name.hex().parse().expect("it is short and printable");
            let ledger = Hash::of_call(service, &claim.key);
            InheritedClaim { ledger, claim: WriteClaim { key, ..*claim } }
        });
        own.into_iter().chain(caller.inherited_claims.iter().cloned()).collect()
    }

    pub(super) fn pass(claims: &[InheritedClaim], request: &mut Request) {
        if !claims.is_empty() {
            request.headers.push(HEADER, postcard::to_stdvec(claims).expect("our types encode"));
        }
    }

    pub fn take(request: &mut Request) -> Box<[InheritedClaim]> {
        let Some(value) = request.headers.get(HEADER) else { return Box::default() };
        let claims = postcard::from_bytes(value).unwrap_or_default();
        request.headers.retain(|name| name != HEADER);
        claims
    }

    fn writes_to(&self, callee: &ServiceId, io: &Io) -> Query {
        let (service, key) = (callee.clone(), self.claim.key.clone());
        Query::Writes { service, key, recovery_epoch: io.recovery_epoch }
    }
}

impl Doubt {
    /// None if there is no need to ask.
    pub fn raise(
        id: HostCallId,
        claims: Vec<InheritedClaim>,
        callee: &ServiceId,
        expires: Instant,
        io: &mut Io,
    ) -> Option<Doubt> {
        if io.rpcs.is_settled(callee, &io.config.map, io.recovery_epoch) {
            return None;
        }
        let rpc = ask(id, claims.last()?.writes_to(callee, io), expires, io);
        Some(Doubt { claims, callee: callee.clone(), rpc, expires })
    }

    /// Returns whether the callee may run, or None while the ledger is asked.
    pub fn answered(
        &mut self,
        id: HostCallId,
        found: ShardResponse,
        io: &mut Io,
    ) -> Option<Result<bool, Problem>> {
        let InheritedClaim { ledger: home, claim } = self.claims.last().expect("it has asked");
        let in_doubt = match found {
            // The ledger has all of the segment in which it took the present claim.
            ShardResponse::Writes(it) => it.begun.filter(|it| it.segment != claim.begun.segment),
            ShardResponse::Holds(_, _, true) => None,
            ShardResponse::Holds(_, _, false) => return Some(Ok(false)),
            ShardResponse::Rejected(problem) => return Some(Err(problem)),
            other => unreachable!("{other:?} answers neither question"),
        };
        let query = if let Some(point) = in_doubt {
            Query::Holds { tenant: self.callee.tenant.clone(), home: *home, point, is_claim: true }
        } else {
            self.claims.pop();
            let Some(next) = self.claims.last() else { return Some(Ok(true)) };
            next.writes_to(&self.callee, io)
        };
        self.rpc = ask(id, query, self.expires, io);
        None
    }

    pub fn cancel(&self, io: &mut Io) {
        io.rpcs.cancel(self.rpc);
    }
}

fn ask(id: HostCallId, query: Query, expires: Instant, io: &mut Io) -> RpcId {
    let group = io.config.map.shard_of(query.home().expect("each is about one hash"));
    io.ask(group, Op::Query(query), RpcCaller::HostCall(id), expires)
}
