//! What an entry knows of host names: their rows, each under a *name lease* from the leader of its shard.
//!
//! No leader remembers who has a lease. A change to a name is acknowledged a whole lease after it committed.
//! A driver finds a call's service with `LookUp`. It may be slow, so the call is held to the lease again here.
//!
//! No other node knows which lease a call came in by. So a lease counts only once the clock is checked up to its use.

mod leases;
mod retirement;

use std::collections::BTreeMap;

use torpor_fair::may_take;
use torpor_model::call::Call;
use torpor_model::domain::Host;
use torpor_model::overload::Overload;
use torpor_model::{Code, Instant, Problem};
use torpor_state::map::{GroupId, Hash};
use torpor_state::planted::Bug;
use torpor_state::{Query, ShardResponse};

pub use self::leases::{NAME_LEASE, NameLease, NameLeases};
use self::retirement::Retirements;
use crate::call::{Client, ROUTE_WAIT};
use crate::config::LEASE;
use crate::control::ControlReply;
use crate::event::{Effect, RequestId};
use crate::io::{Io, Signal, Waiter};
use crate::shard::rpc::RpcCaller;
use crate::timed::{NameTable, Timed};
use crate::wire::{Op, RpcId};

/// The `LookUp`s that may wait. Shards share them, as one without a leader keeps its own for long.
pub const LOOKUPS_MAX: usize = 2048;

#[derive(Default)]
pub(crate) struct Names {
    pub leases: NameLeases,
    /// The names whose leaders are being asked, each with those who wait for that.
    asking: NameTable<Host, Vec<RequestId>>,
    rpcs: Timed<RpcId, Host>,
    /// For a lease, or for a check of the clock. A driver bounds its calls.
    waiting: Timed<RequestId, Waiting>,
    lookups: BTreeMap<GroupId, usize>,
    pub retirements: Retirements,
}

struct Waiting {
    host: Host,
    since: Instant,
    asker: Asker,
}

enum Asker {
    LookUp { counts_for: GroupId },
    Call(Client, Box<Call>),
}

impl Names {
    pub fn len(&self) -> usize {
        self.leases.len()
    }

    pub fn next_due(&self) -> Instant {
        self.waiting.next_due()
    }

    pub fn look_up(&mut self, id: RequestId, host: Host, io: &mut Io) {
        let shard = io.config.map.shard_of(Hash::of_host(&host));
        let held = self.lookups.entry(shard).or_default();
        if !may_take(*held, LOOKUPS_MAX.saturating_sub(self.waiting.len())) {
            let lease = self.lease(&host, io).filter(|it| it.row.service.is_some());
            return reply(id, lease.ok_or_else(|| Overload::HostNames.into()), io);
        }
        *held += 1;
        let waiting = Waiting { host, since: io.now, asker: Asker::LookUp { counts_for: shard } };
        self.begin(id, waiting, Instant::NEVER, io);
    }

    /// Takes a call that came for a custom domain.
    pub fn call(&mut self, host: Host, client: Client, call: Call, io: &mut Io) {
        let waiting = Waiting { host, since: io.now, asker: Asker::Call(client, call.into()) };
        self.begin(client.id, waiting, client.refuse_by(), io);
    }

    fn begin(&mut self, id: RequestId, waiting: Waiting, refuse_by: Instant, io: &mut Io) {
        match self.usable(id, &waiting.host, waiting.since, io) {
            Some(lease) => self.end(id, waiting, Ok(lease), io),
            None => self.waiting.insert(id, refuse_by.min(io.now + ROUTE_WAIT), waiting),
        }
    }

    pub fn retry(&mut self, id: RequestId, io: &mut Io) {
        let Some(Waiting { host, since, .. }) = self.waiting.get(id) else { return };
        if let Some(lease) = self.usable(id, &host.clone(), *since, io) {
            let waiting = self.waiting.remove(id).expect("just found");
            self.end(id, waiting, Ok(lease), io);
        }
    }

    /// Without one, `id` is tried again when there may be one.
    fn usable(
        &mut self,
        id: RequestId,
        host: &Host,
        since: Instant,
        io: &mut Io,
    ) -> Option<NameLease> {
        let Some(lease) = self.lease(host, io) else {
            self.ask(host, io).push(id);
            return None;
        };
        let is_checked = io.is_checked(since, Waiter::Name(id));
        (is_checked || io.planted(Bug::UncheckedNameLease)).then_some(lease)
    }

    fn lease(&mut self, host: &Host, io: &mut Io) -> Option<NameLease> {
        let (lease, is_due) = self.leases.get(host, io.on_machine(io.now))?;
        let lease = lease.clone();
        if is_due {
            self.ask(host, io);
        }
        Some(lease)
    }

    /// Returns those who wait for the answer.
    fn ask(&mut self, host: &Host, io: &mut Io) -> &mut Vec<RequestId> {
        self.asking.entry(host.clone()).or_insert_with(|| {
            let (shard, expires) = (io.config.map.shard_of(Hash::of_host(host)), io.now + LEASE);
            let rpc = io.ask(shard, Op::Query(Query::Name(host.clone())), RpcCaller::Name, expires);
            self.rpcs.insert(rpc, expires, host.clone());
            Vec::new()
        })
    }

    pub fn answered(&mut self, rpc: RpcId, found: ShardResponse, asked: Instant, io: &mut Io) {
        let host = self.rpcs.remove(rpc).expect("it is cancelled when it is due");
        let waiters = self.asking.swap_remove(&host).expect("it was being asked");
        match found {
            ShardResponse::Name(row) => {
                let asked = if io.planted(Bug::NameLeaseFromReceipt) { io.now } else { asked };
                let until = io.on_machine(asked + NAME_LEASE);
                self.leases.put(host, NameLease { row, until }, io.on_machine(io.now));
                waiters.into_iter().for_each(|id| self.retry(id, io));
            }
            ShardResponse::Rejected(problem) => {
                for id in waiters {
                    let Some(waiting) = self.waiting.remove(id) else { continue };
                    self.end(id, waiting, Err(problem.clone()), io);
                }
            }
            other => unreachable!("{other:?} is no name's row"),
        }
    }

    fn end(
        &mut self,
        id: RequestId,
        Waiting { host, asker, .. }: Waiting,
        found: Result<NameLease, Problem>,
        io: &mut Io,
    ) {
        match (asker, found) {
            (Asker::LookUp { counts_for }, found) => {
                *self.lookups.get_mut(&counts_for).expect("it was counted") -= 1;
                reply(id, found, io);
            }
            (Asker::Call(client, call), Ok(NameLease { row, .. })) => match row.service {
                Some(service) if service == call.service || io.planted(Bug::TrustEdgesName) => {
                    io.signal(Signal::Enter(client, *call));
                }
                _ => {
                    let detail = format_args!("the domain {host} has just been moved or removed");
                    client.reject(Code::RouteUnavailable.because(detail), io);
                }
            },
            (Asker::Call(client, _), Err(problem)) => client.reject(problem, io),
        }
    }

    pub fn hung_up(&mut self, id: RequestId) {
        self.waiting.remove(id);
    }

    pub fn poll(&mut self, io: &mut Io) {
        while let Some((id, waiting)) = self.waiting.pop_due(io.now) {
            let detail = format_args!("no replica can answer for {} just now", waiting.host);
            let shard = io.config.map.shard_of(Hash::of_host(&waiting.host));
            let problem = io.name_awaited(Code::RouteUnavailable.because(detail), &[shard]);
            self.end(id, waiting, Err(problem), io);
        }
    }

    pub fn tick(&mut self, io: &mut Io) {
        self.leases.forget_old(io.on_machine(io.now));
        self.lookups.retain(|_, held| *held > 0);
        self.retirements.tick(io);
        while let Some((rpc, host)) = self.rpcs.pop_due(io.now) {
            io.rpcs.cancel(rpc);
            let waiters = self.asking.swap_remove(&host).expect("it was being asked");
            waiters.into_iter().for_each(|id| self.retry(id, io));
        }
    }
}

fn reply(id: RequestId, found: Result<NameLease, Problem>, io: &mut Io) {
    io.effects.push(Effect::ControlReply { id, reply: found.map(ControlReply::Name) });
}
