//! What a leader checks before it proposes a command.
//!
//! A claim and a result have their own rules for a fence. Any other command that comes after its fence has been
//! dropped by then (`requests::write_fence`).

use torpor_model::{Code, Problem};
use torpor_state::Command;
use torpor_state::planted::Bug;

use super::Leader;
use crate::io::Io;
use crate::shard::lease::Claim;
use crate::telemetry::note::Note;
use crate::wire::Guard;

impl Leader {
    pub(super) fn check(
        &mut self,
        command: &mut Command,
        guard: Guard,
        io: &mut Io,
    ) -> Result<(), Problem> {
        match (command, guard) {
            (Command::Begin(begin), guard) => {
                let is_in_time = matches!(guard, Guard::Fence(fence) | Guard::FenceAnd(fence, _) if io.now < fence);
                // The fence would hide the first two, which are in guards behind it.
                if io.planted(Bug::ConfirmWithoutLease)
                    || io.planted(Bug::RefuseWhatMayCount)
                    || io.planted(Bug::ClaimOnStaleRoute)
                {
                    begin.recorded.take_if(|_| !is_in_time);
                } else if !is_in_time && !io.planted(Bug::ClaimPastFence) {
                    let detail = "the claim reached the ledger after its route lease had ended";
                    return Err(Code::RouteUnavailable.because(detail));
                }
                // A query can see the claim on disk before the leader hears that it was applied.
                self.claims.open(Claim::Key(begin.token), io.now);
            }
            (
                Command::Finish(finish),
                guard @ (Guard::Fence(valid_until) | Guard::FenceWhileActing(valid_until)),
            ) => {
                let is_claimed = self.claims.is_alive(Claim::Key(finish.token));
                if !(is_claimed && io.now < valid_until || io.planted(Bug::NoReceiverFence)) {
                    io.note(Note::FinishFenced, self.group);
                    let detail = "the result reached the ledger after its lease had ended";
                    if is_claimed && matches!(guard, Guard::FenceWhileActing(_)) {
                        return Err(Code::LeaseLost.because(detail));
                    }
                    finish.recorded = Code::LeaseLost.because(detail).into();
                }
            }
            (_, Guard::Synced(synced)) => {
                let replicas = io.config.map.replicas(self.group);
                let current = synced.iter().filter(|(node, incarnation)| {
                    replicas.contains(node) && io.peers.incarnation(*node) == Some(*incarnation)
                });
                let quorum = io.config.map.quorum(self.group);
                if current.count() < quorum && !io.planted(Bug::CodeWithoutQuorum) {
                    return Err(Code::ShardUnavailable
                        .because("a replica restarted or moved during the upload"));
                }
            }
            _ => {}
        }
        Ok(())
    }
}
