//! Takes jobs from a leader's dispatcher to the entry, and their results to whichever node leads by then.

use torpor_model::call::Reply;
use torpor_model::call::requests::Origin;
use torpor_model::{Code, Instant};
use torpor_state::jobs::{JobsCommand, Visit};
use torpor_state::map::Hash;
use torpor_state::planted::Bug;
use torpor_state::{Command, Token};

use super::Node;
use crate::call::{Client, pass_owner};
use crate::config::CONTROL_TIMEOUT;
use crate::event::{FencedReply, RequestId};
use crate::jobs::{Dispatcher, Finished, Remains, Start, Term};
use crate::shard::lease::Claim;
use crate::shard::rpc::RpcCaller;
use crate::wire::{CallMessage, Guard, Op, RpcId};

/// The results in one RPC.
const RECORDS_MAX: usize = 256;

impl Node {
    fn dispatcher(&mut self, (group, term): Term) -> Option<&mut Dispatcher> {
        let leader = self.groups.get_mut(&group)?.leader.as_mut();
        leader.filter(|it| it.term == term).map(|it| &mut it.scheduler.jobs)
    }

    pub(super) fn start_jobs(&mut self, term: Term, starts: Vec<Start>) {
        let claimed_until = self.dispatcher(term).map_or(Instant(0), |it| it.leads_until());
        for Start { service, owner, jobs } in starts {
            for job in jobs {
                let secret = self.io.config.secret_key.as_ref();
                let (id, mut call) = match self.attempts.begin((&service, term), job, secret) {
                    Ok(begun) => begun,
                    Err(finished) => {
                        self.record_attempt(*finished);
                        continue;
                    }
                };
                let io = &mut self.io;
                pass_owner(owner, &mut call.request);
                let client = Client::new(id, &call, io.now, claimed_until);
                if io.now >= claimed_until {
                    let problem = Code::RouteUnavailable.because("the job's claim has ended");
                    client.reply(Reply::unrecorded(problem, false), Instant::NEVER, io);
                    continue;
                }
                self.own_calls.open(id, &call, Origin::Job, io);
                self.entry.call(client, call, &self.cells, &self.leases, io);
            }
        }
    }

    /// Until when the guest of an attempt may act, unless its claim is renewed.
    pub(super) fn attempt_claimed_until(&mut self, id: RequestId) -> Instant {
        let until = match self.attempts.claim_of(id) {
            _ if self.io.planted(Bug::AttemptWithoutClaim) => Some(Instant::NEVER),
            Some((_, Some(term))) => self.dispatcher(term).map(|it| it.leads_until()),
            Some((claim, None)) => self.io.claims.ends(Claim::Job(claim), self.io.now),
            None => None,
        };
        until.unwrap_or_default()
    }

    pub(super) fn attempted(&mut self, id: RequestId, reply: FencedReply) {
        self.own_calls.replied(id, &reply, &mut self.io);
        let finished = self.attempts.finish(id, reply, self.io.on_machine(self.io.now));
        self.record_attempt(finished);
    }

    fn record_attempt(&mut self, Finished { service, term, ended, waited }: Finished) {
        let now = self.io.now;
        match term.and_then(|term| self.dispatcher(term)) {
            Some(dispatcher) => dispatcher.ended(service, ended, waited, now),
            None => self.tell_leader(Visit {
                service,
                ended: vec![ended],
                abandoned: None,
                claims: None,
            }),
        }
    }

    pub(super) fn outlive_term(&mut self, term: Term, Remains { leads_until, visits }: Remains) {
        for (claim, home) in self.attempts.outlive(term) {
            self.io.claims.hold(Claim::Job(claim), home, leads_until);
        }
        for mut visit in visits {
            let home = Hash::of_service(&visit.service);
            for ended in &visit.ended {
                self.io.claims.hold(Claim::Job(ended.claim), home, leads_until);
            }
            while visit.ended.len() > RECORDS_MAX {
                let ended = visit.ended.split_off(visit.ended.len() - RECORDS_MAX);
                let service = visit.service.clone();
                self.tell_leader(Visit { service, ended, abandoned: None, claims: None });
            }
            self.tell_leader(visit);
        }
    }

    /// An RPC is about one service, so that it follows that through a split.
    fn tell_leader(&mut self, visit: Visit) {
        let (io, claims) = (&mut self.io, visit.ended.iter().map(|it| it.claim).collect());
        let (shard, expires) = (io.shard_of(&visit.service), io.now + CONTROL_TIMEOUT);
        // Its leader dates it.
        let command = Command::Jobs(JobsCommand {
            present: torpor_model::WallInterval::at(0),
            visits: vec![visit],
        });
        let rpc = io.ask(shard, Op::Command(command, Guard::None), RpcCaller::Job, expires);
        self.attempts.recording.insert(rpc, expires, claims);
    }

    pub(super) fn attempts_recorded(&mut self, rpc: RpcId) {
        let claims = self.attempts.recording.remove(rpc);
        self.release_claims(claims.expect("an RPC is cancelled with its record"));
    }

    fn release_claims(&mut self, claims: Vec<Token>) {
        claims.into_iter().for_each(|claim| self.io.claims.release(Claim::Job(claim)));
    }

    pub(super) fn tick_attempts(&mut self) {
        while let Some((rpc, claims)) = self.attempts.pop_unanswered(self.io.now) {
            self.io.rpcs.cancel(rpc);
            self.release_claims(claims);
        }
        let io = &mut self.io;
        for ((entry, incarnation), successes) in
            io.successes.tick(|it| io.peers.has_relay(it), io.now)
        {
            if io.peers.incarnation(entry) == Some(incarnation) {
                io.send(entry, CallMessage::Successes(successes));
            }
        }
        if io.planted(Bug::AttemptWithoutClaim) {
            return;
        }
        let has_ended = |claim| io.claims.ends(Claim::Job(claim), io.now).is_none();
        self.attempts.unclaimed(has_ended).into_iter().for_each(|id| self.entry.lose(id, io));
    }
}
