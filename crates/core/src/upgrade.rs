//! Changing the program of all members at once.
//!
//! ```text
//! prepare ──► each member checks ──► switch ──► each runs the other program, which raises its store
//! ```
//!
//! Each step is an [`Order`]. The node that takes the operator's request makes it from the last one, if every
//! member's status allows that, and the root keeps only the first order of each number. Orders then spread
//! with every status. A driver keeps the latest on disk, and shows it to members of any protocol.
//!
//! No promise to a client rests on this: to every other protocol a switch is a restart.

use std::sync::Arc;
use std::time::Duration;

use torpor_model::api::Membership;
use torpor_model::upgrade::{Check, Order, Program, ProgramStatus, Slot, Step, Switch};
use torpor_model::{Code, Instant, Name, Problem};
use torpor_state::planted::{Bug, Planted};
use torpor_state::timing::SENT_ERROR_MAX;

use crate::event::Effect;
use crate::io::Io;

/// A node serves on for this long after it has heard of a switch, so that all have heard before any pauses.
pub const NOTICE: Duration = Duration::from_millis(500);
/// How long it then waits for calls in flight.
pub const DRAIN_MAX: Duration = Duration::from_millis(1300);
/// For the failures of the calls that are left to reach their clients.
pub const CUT_MAX: Duration = Duration::from_millis(100);
/// How long the next program lets clients wait for a cluster that does not answer.
pub const RESUME_MAX: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub enum UpgradeEvent {
    /// From this node's disk, or from a member to which it has no link.
    Ordered(Order),
    /// The end of preparing for the order with this number, or the reason why the node cannot switch.
    Checked(u64, Check),
    /// New clients wait from now on.
    Closing,
    /// No further `Event::Call` comes. Gets `Proceed` once no member has a call left.
    Closed,
    /// The time for that is over. Guests are stopped, and their calls fail.
    Cut,
    /// The process has taken over from another, and clients wait. Gets `Proceed` once it can answer them.
    Resuming,
}

#[derive(Debug)]
pub enum UpgradeEffect {
    /// Keep it durably, and then switch or prepare as it says.
    Follow(Order),
    /// It may never come, so a driver waits only for so long.
    Proceed,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Wait {
    ForQuiet,
    ForHolders,
}

pub(crate) struct Upgrade {
    pub status: Arc<ProgramStatus>,
    pub wait: Option<Wait>,
    /// When this process learned the last order.
    ordered_at: Option<Instant>,
}

impl Upgrade {
    pub fn new(running: Program) -> Upgrade {
        Upgrade {
            status: Arc::new(ProgramStatus { running, ..Default::default() }),
            wait: None,
            ordered_at: None,
        }
    }

    pub fn learn(&mut self, order: Order, now: Instant, effects: &mut Vec<Effect>) {
        if order.number > self.status.order.number {
            self.ordered_at = Some(now);
            let status = Arc::make_mut(&mut self.status);
            (status.order, status.check) = (order, None);
            effects.push(Effect::Upgrade(UpgradeEffect::Follow(order)));
        }
    }

    /// A step follows the order that its sender knew. This catches the repeats that have no receipt.
    pub fn refuse_overtaken(&self, age: Duration, now: Instant) -> Result<(), Problem> {
        match self.ordered_at.is_some_and(|at| age > now - at + SENT_ERROR_MAX) {
            true => Err(Code::Overloaded
                .because("by this node's clock the step was sent before the last one was taken")),
            false => Ok(()),
        }
    }
}

type Roll<'a> = [(&'a Name, &'a ProgramStatus)];

/// Whether a silent member holds `step` up. Only the next program could be missing when it comes back. Going back
/// must not wait for good, as the new release may be why it is down.
fn is_needed(membership: Option<Membership>, step: Step, last: Order) -> bool {
    let slot = match step {
        Step::Prepare { program } => Some(program),
        Step::Switch {} => last.prepare,
        Step::Confirm {} => None,
    };
    match membership {
        Some(Membership::Active) => true,
        Some(Membership::Leaving) | None => false,
        Some(_) => slot == Some(Slot::Next),
    }
}

/// The order that takes `step`.
pub(crate) fn order_for(step: Step, io: &Io) -> Result<Order, Problem> {
    let (map, mut roll) = (&io.config.map, Vec::new());
    for member in &map.members {
        let is_linked = io.peers.is_linked(member.id, io.now);
        match io.peers.peer_status(member.id, io.now).filter(|_| is_linked) {
            Some(status) => roll.push((&member.name, &*status.program)),
            None if !is_needed(map.membership(member.id), step, io.upgrade.status.order) => {}
            None => {
                return Err(Code::Conflict.because(format_args!(
                    "every member must take part, so start {} or remove it",
                    member.name
                )));
            }
        }
    }
    next_order(step, &io.upgrade.status, &roll, io.config.planted)
}

fn next_order(
    step: Step,
    &ProgramStatus { running, order: last, .. }: &ProgramStatus,
    roll: &Roll,
    planted: Planted,
) -> Result<Order, Problem> {
    if step == (Step::Switch {}) && last.prepare.is_none() {
        let unprepared = || Code::Conflict.because("no program has been prepared");
        return last.switch.map(|_| last).ok_or_else(unprepared);
    }
    for (name, status) in roll {
        if status.order != last || status.is_switching() {
            let detail = format_args!("{name} has yet to follow the last order");
            return Err(Code::ShardUnavailable.because(detail));
        }
        if status.running != running {
            return Err(Code::Conflict.because(format_args!(
                "all members must run one release, but {name} runs {} and another {running}",
                status.running
            )));
        }
    }
    // A member that was away still needs the switch that led here. One that none could follow is dropped.
    let switch = last.switch.filter(|it| it.to == running && !planted.has(Bug::ForgetSwitch));
    let store_format = running.store_format;
    let next = Order { number: last.number + 1, prepare: None, switch, store_format };
    Ok(match step {
        Step::Prepare { program } => Order { prepare: Some(program), ..next },
        Step::Confirm {} => next,
        Step::Switch {} => {
            let to = checked_by_all(roll, planted)?;
            if to == running {
                return Err(Code::Conflict.because(format_args!("all members run {to} already")));
            }
            if to.store_format < store_format && !planted.has(Bug::BackPastFormat) {
                return Err(Code::Conflict.because(format_args!(
                    "{to} cannot read the stores of {running}: the way back is to restore a backup"
                )));
            }
            Order { switch: Some(Switch { from: running, to }), ..next }
        }
    })
}

fn checked_by_all(roll: &Roll, planted: Planted) -> Result<Program, Problem> {
    let conflict = |detail: String| Code::Conflict.because(detail);
    let mut first = None;
    for (name, status) in roll {
        let program = match &status.check {
            Some(Check::Passed(program)) => *program,
            _ if planted.has(Bug::SwitchUnchecked) => continue,
            Some(Check::Failed(cause)) => {
                return Err(conflict(format!("{name} failed its check: {cause}")));
            }
            // Or this node has yet to hear that it is done.
            None => {
                return Err(
                    Code::ShardUnavailable.because(format_args!("{name} is still preparing"))
                );
            }
        };
        let (other, expected) = *first.get_or_insert((name, program));
        if program != expected {
            return Err(conflict(format!("{name} would run {program}, but {other} {expected}")));
        }
    }
    first
        .map(|(_, program)| program)
        .ok_or_else(|| conflict("no member has checked a program".into()))
}
