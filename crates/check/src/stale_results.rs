//! Promise 2, for fencing: no result is returned from a holder whose lease had ended.
//!
//! A node that is frozen, cut off or down for longer than a lease has a gap in it, so whatever it
//! held then is stale. Staleness is judged at the last fence: the entry's check before its write
//! or, for a call with a key, the ledger's. A valid result may be delayed for any time after that,
//! so each test uses the earliest moment at which the last fence can have been passed.
//!
//! A node whose clock stood still knows of that only from another machine, so its last fence is its
//! last word with one: after the call arrived, and shortly before the result was made.
//!
//! A real client does not know the holder. It goes by the guest's clock: a result that was overdue
//! for more than a lease of a freeze or a cut can only have been held up by that fault.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::{Code, Instant};

use crate::faults::Faults;
use crate::history::{Call, Fault, FaultKind, GuestClock, Run};
use crate::service::{Seen, Service};
use crate::verdict::{At, Findings, Rule};
use crate::{Delays, Rules};

/// The most that a node's own clock counts from its last word with another machine to a result.
const CHECK_AGE_MAX: Duration = Duration::from_millis(102);

pub fn check(
    service: &Service,
    faults: &Faults,
    delays: &Delays,
    rules: &Rules,
    findings: &mut Findings,
) {
    let runs: BTreeMap<u64, &Run> = service.runs.iter().map(|run| (run.nonce, *run)).collect();
    let judge = Judge { faults, delays, rules };
    for seen in service.answers() {
        let guest = seen.answer.guest.as_ref();
        let known = guest.and_then(|guest| runs.get(&guest.nonce));
        let clock = guest.and_then(|guest| guest.clock);
        let fault = known
            .and_then(|run| judge.gap_of_holder(&seen, run))
            .or_else(|| judge.hold_up(&seen, clock?))
            .or_else(|| judge.isolation_of_entry(&seen, clock));
        if let Some(Fault { node, kind, start, end, .. }) = fault {
            let (start, end) = (At(*start), At(*end));
            let detail = format_args!(
                "got a result that outlived a lease while node {node} was {kind:?} \
                 ({start} to {end}): {:?}",
                seen.answer
            );
            findings.blame(Rule::StaleResult, seen.call, detail);
        }
    }
}

struct Judge<'a> {
    faults: &'a Faults,
    delays: &'a Delays,
    rules: &'a Rules,
}

impl<'a> Judge<'a> {
    fn gap_of_holder(&self, seen: &Seen, run: &Run) -> Option<&'a Fault> {
        let faults = self.faults.of(run.holder).filter(|fault| fault.kind != FaultKind::Slow);
        // With a key, the holder may lead the ledger itself.
        let judge = seen.call.filter(|it| it.key.is_none()).map_or(run.holder, |it| it.entry);
        let unnoticed = |fault: &&Fault| fault.stopped_clock_within(CHECK_AGE_MAX, run.end);
        self.outlasting(faults, run.start, || {
            let stops = self.faults.of(judge).filter(unnoticed).map(|fault| fault.start);
            stops.fold(self.last_fence(seen, run.end), Instant::min)
        })
    }

    fn hold_up(&self, seen: &Seen, clock: GuestClock) -> Option<&'a Fault> {
        if seen.end - clock.due <= self.rules.lease {
            return None;
        }
        let holds = |fault: &&Fault| matches!(fault.kind, FaultKind::Frozen | FaultKind::Cut);
        let faults = self.faults.all().filter(holds);
        self.outlasting(faults, clock.due, || self.last_fence(seen, clock.finished))
    }

    /// An entry that is cut off can neither renew its own lease nor hear from a holder.
    fn isolation_of_entry(&self, seen: &Seen, clock: Option<GuestClock>) -> Option<&'a Fault> {
        let call = seen.call.filter(|_| seen.is_first_hand())?;
        if seen.answer.guest.is_none() && seen.answer.code != Some(Code::ServiceNotFound) {
            return None;
        }
        let ready = clock.map_or(call.start, |clock| clock.finished);
        self.faults.of(call.entry).find(|fault| {
            let [from, until] = fault.certain();
            fault.kind == FaultKind::Cut && from + self.rules.lease < ready && call.end < until
        })
    }

    fn outlasting(
        &self,
        faults: impl Iterator<Item = &'a Fault>,
        since: Instant,
        until: impl Fn() -> Instant,
    ) -> Option<&'a Fault> {
        let limit = self.rules.lease;
        let mut candidates = faults.filter(|fault| fault.overlap(since, Instant::NEVER) > limit);
        let first = candidates.next()?;
        let until = until();
        [first].into_iter().chain(candidates).find(|fault| fault.overlap(since, until) > limit)
    }

    /// The earliest that a result made at `ready` can have passed its last fence.
    fn last_fence(&self, seen: &Seen, ready: Instant) -> Instant {
        match seen.call {
            Some(call @ Call { key: None, .. }) => {
                let stalls = self.faults.of(call.entry).filter(|fault| match fault.kind {
                    // A freeze that began before the result was made also came before its fence.
                    FaultKind::Frozen => ready <= fault.certain()[0],
                    FaultKind::Slow => ready <= fault.end,
                    FaultKind::Down | FaultKind::Cut | FaultKind::ClockStopped => false,
                });
                let reading = self.delays.get(&call.id).copied().unwrap_or_default().reading;
                stalls.map(|fault| fault.start).fold(call.end - reading, Instant::min)
            }
            _ => ready,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::*;
    use crate::history::Record;

    const STALE: [Rule; 1] = [Rule::StaleResult];
    const ENTRY: u32 = 0;
    const HOLDER: u32 = 1;

    fn deployed() -> Record {
        deploy(1, 0, 1).acknowledged(1).into()
    }

    fn answered(end: u64) -> Call {
        call(1, 10, end).success(1, 1)
    }

    fn frozen(node: u32, start: u64) -> Record {
        fault(node, FaultKind::Frozen, start, 15_000)
    }

    #[test]
    fn a_thawed_holder_returns_nothing() {
        let after = |fault: Record| broken![deployed(), fault, run(1, 11, 12), answered(15_001)];
        assert_eq!(after(frozen(HOLDER, 13)), STALE);
        assert_eq!(after(fault(HOLDER, FaultKind::Cut, 13, 3000)), STALE);
        assert_eq!(after(fault(HOLDER, FaultKind::Frozen, 13, 2000)), []);
        assert_eq!(after(frozen(2, 13)), []);
    }

    #[test]
    fn a_frozen_entry_may_deliver_only_what_it_can_have_checked_before() {
        let local = |end| Run { holder: ENTRY, ..run(1, 11, end) };
        assert_eq!(broken![deployed(), frozen(ENTRY, 13), local(12), answered(15_001)], []);
        assert_eq!(broken![deployed(), frozen(ENTRY, 13), local(14), answered(15_001)], STALE);
    }

    #[test]
    fn a_stopped_clock_excuses_only_a_local_result_that_was_all_but_made() {
        let after = |holder, end| {
            let stopped = fault(holder, FaultKind::ClockStopped, 13, 15_000);
            let ran = Run { holder, ..run(1, 11, end) };
            broken![deployed(), frozen(holder, 13), stopped, ran, answered(end + 1)]
        };
        assert_eq!(after(ENTRY, 15_050), []);
        assert_eq!(after(ENTRY, 15_200), STALE);
        assert_eq!(after(HOLDER, 15_050), STALE);
    }

    #[test]
    fn a_keyed_result_is_judged_when_its_run_ends() {
        let keyed = |end| {
            broken![deployed(), frozen(HOLDER, 13), run(1, 11, end), answered(15_002).key("k")]
        };
        assert_eq!(keyed(12), []);
        assert_eq!(keyed(15_001), STALE);
    }

    #[test]
    fn a_real_client_goes_by_the_guests_clock() {
        let seen = |node, due, finished| {
            broken![deployed(), frozen(node, 100), answered(15_002).clock(due, finished)]
        };
        assert_eq!(seen(HOLDER, 50, 50), STALE);
        assert_eq!(seen(HOLDER, 500, 15_001), STALE);
        assert_eq!(seen(HOLDER, 15_001, 15_001), [], "a long sleep on a healthy node");
        assert_eq!(seen(ENTRY, 50, 50), [], "delayed on the last hop");
        assert_eq!(seen(ENTRY, 500, 500), STALE);
    }

    #[test]
    fn a_fault_counts_only_while_it_was_certainly_in_force() {
        let after = |from, until| {
            let (kind, in_force) = (FaultKind::Frozen, Some([ms(from), ms(until)]));
            let fault = Fault { node: HOLDER, kind, start: ms(100), end: ms(9000), in_force };
            broken![deployed(), fault, answered(9001).clock(50, 50)]
        };
        assert_eq!(after(4000, 6100), []);
        assert_eq!(after(4000, 6101), STALE);
    }

    #[test]
    fn a_result_that_the_observer_left_unread_was_not_held_up_by_the_fault() {
        let history = [deployed(), frozen(HOLDER, 100), answered(15_002).clock(50, 50).into()];
        let held = |call| {
            let delay = crate::Delay { reading: ms(14_900) - ms(0), ..Default::default() };
            crate::check_delayed(&history, &[(call, delay)].into(), &Rules::default()).held()
        };
        assert!(held(1));
        assert!(!held(2));
    }

    #[test]
    fn a_cut_off_entry_answers_for_one_lease_at_most() {
        let cut = || fault(ENTRY, FaultKind::Cut, 100, 9000);
        let at = |start| broken![deployed(), cut(), call(1, start, start + 5).success(1, 1)];
        assert_eq!(at(2000), []);
        assert_eq!(at(2500), STALE);
        assert_eq!(at(8999), []);
        assert_eq!(broken![cut(), call(1, 2500, 2501).problem(Code::ServiceNotFound)], STALE);
        assert_eq!(broken![cut(), call(1, 2500, 2501).problem(Code::RouteUnavailable)], []);
    }
}
