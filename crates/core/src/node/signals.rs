//! Hands each signal to the protocol that it is for.

use torpor_model::call::requests::Origin;

use super::Node;
use crate::control::{ControlRequest, Counter};
use crate::io::Signal;

impl Node {
    /// Hands each signal to its protocol, until none is left.
    pub(super) fn settle(&mut self) {
        while let Some(signal) = self.io.signals.pop_front() {
            self.stirred |= !matches!(
                signal,
                Signal::Loopback(_)
                    | Signal::Claim(_)
                    | Signal::WantClaim(..)
                    | Signal::Confirm(..)
                    | Signal::Discard(_)
                    | Signal::Admit(_)
                    | Signal::Record(..)
                    | Signal::Succeeded(_)
                    | Signal::ShortTimeout(_)
                    | Signal::Warm { .. }
                    | Signal::Nest(..)
                    | Signal::Enter(..)
                    | Signal::Nested(..)
                    | Signal::Publish(..)
                    | Signal::RefencePublish(..)
                    | Signal::Answer(..)
                    | Signal::StartJobs(..)
                    | Signal::Attempted(..)
                    | Signal::KeepJob(..)
            );
            let (io, leases) = (&mut self.io, &self.leases);
            match signal {
                Signal::Loopback(message) => self.receive(self.io.config.node, message),
                Signal::Claim(pinned) => self.keyed.take(pinned, leases, io),
                Signal::AskOtherPlace(pinned, request) => {
                    self.keyed.ask_other_place(pinned, *request, io)
                }
                Signal::WantClaim(id, bytes) => self.keyed.want_claim(id, bytes, leases, io),
                Signal::TellClaims => self.keyed.tick(io),
                Signal::Confirm(id, begun) => {
                    if let Some(activation) = self.cells.confirm(id, begun, io) {
                        self.host_calls.resume(activation, &mut self.cells, leases, io);
                    }
                }
                Signal::Discard(id) => self.cells.discard(id, io),
                Signal::Recall(accepted, refusal, of_jobs) => {
                    self.keyed.recall(*accepted, refusal, of_jobs, io)
                }
                Signal::ShortTimeout(id) => self.resolver.short_timeouts.push(id),
                Signal::Admit(pinned) => self.cells.admit(pinned, leases, io),
                Signal::Record(id, fenced, wrote) => {
                    self.keyed.record(id, fenced, wrote, leases, io)
                }
                Signal::Succeeded(id) => self.succeeded(id),
                Signal::Cancelled(activation) => self.host_calls.activation_ended(activation, io),
                Signal::Remark(id, output) => {
                    self.cells.screen(id, *output).into_iter().for_each(|it| self.logs.add(it, io))
                }
                Signal::Fire { client, call, holder } => {
                    self.own_calls.open(client.id, &call, Origin::Schedule, io);
                    self.entry.dispatch(client, call, holder, io)
                }
                Signal::Fired(id, reply) => {
                    self.own_calls.replied(id, &reply, io);
                    self.with_firing(id, |firings, io| firings.replied(id, reply, io))
                }
                Signal::StartJobs(term, starts) => self.start_jobs(term, starts),
                Signal::Attempted(id, reply) => self.attempted(id, reply),
                Signal::JobsOutlived(term, remains) => self.outlive_term(term, remains),
                Signal::KeepJob(activation, write) => {
                    self.host_calls.keep_job(activation, *write, &mut self.cells, leases, io)
                }
                Signal::Enter(client, call) => {
                    self.entry.call(client, call, &self.cells, leases, io)
                }
                Signal::Nest(client, call) => {
                    self.own_calls.open(client.id, &call, Origin::Service, io);
                    self.entry.call(client, call, &self.cells, leases, io)
                }
                Signal::Inherit(id, until) => self.entry.renew_call_lease(id, until, io),
                Signal::Extend(id, until) => self.entry.extend(id, until, io),
                Signal::Nested(id, reply) => {
                    self.own_calls.replied(id, &reply, io);
                    self.host_calls.replied(id, reply, io)
                }
                Signal::HangUp(id) => {
                    self.own_calls.hung_up(id, io);
                    self.entry.hung_up(id, io)
                }
                Signal::Publish(id, publish, fence) => {
                    let present = self.resolver.present(&publish.0, leases, io);
                    self.channels.publish_for_guest(id, *publish, (present, fence), io)
                }
                Signal::RefencePublish(id, fence) => self.channels.refence(id, fence, io.now),
                Signal::Answer(id, result) => {
                    self.host_calls.answer(id, result, &mut self.cells, io)
                }
                Signal::Recount(tenant) => self.control.recount(tenant, Counter::First, io),
                Signal::CarryOut(tenant) => self.control.carry_out(tenant, io),
                Signal::RefreshStandings(shard, missing) => {
                    self.control.refresh_standings(shard, missing, io)
                }
                Signal::SealDeletions(shard) => self.control.seal_deletions(shard, io),
                Signal::Retire(retirement) => self.names.retirements.carry_out(retirement, io.now),
                Signal::Gather(id, request, floor) => match *request {
                    ControlRequest::Logs { service, after, times, limit, .. } => {
                        self.logs.request(
                            id,
                            torpor_logs::Query { service, floor, times, limit },
                            after,
                            io,
                        );
                    }
                    ControlRequest::Calls { question, .. } => {
                        self.gathering.request(id, question, floor, io);
                    }
                    other => unreachable!("{other:?} does not ask every node"),
                },
                Signal::LeaseLapsed(group) => self.cells.lease_lapsed(group, leases, io),
                Signal::Warm { .. } if io.stopping.has_begun() => {}
                Signal::Warm { service, hot } => self.leases.subleases.warm(service, hot, io),
                Signal::CodeUnusable(component, group) => self.repair.hurry(component, group, io),
                Signal::CodeRepaired { component, whole } => {
                    self.cells.code_repaired(component, whole, leases, io);
                    self.leases.subleases.code_fetched(component, whole, io);
                }
            }
        }
    }
}
