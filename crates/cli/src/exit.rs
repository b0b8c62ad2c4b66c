//! How a command ends. Scripts decide from the exit code whether it is safe to go on or to repeat.
//!
//! The codes 1 to 4 all say that the command did not take effect. So once it may have, or has, any
//! failure is exit 5: see [`Attempts`] and [`took_effect`].

use std::fmt::Display;
use std::process::ExitCode;
use std::sync::Mutex;

use torpor_model::{Code, Executed, Problem};

use crate::output;

pub const HELP: &str =
    "Exit codes: 0 done, 1 failed, 2 usage, 3 refused (nothing happened), 4 conflict, 5 unknown.";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    Failed = 1,
    Usage = 2,
    /// Nothing happened, and the same command may succeed later.
    Refused = 3,
    Conflict = 4,
    /// It may or may not have happened. The message says how to find out.
    Unknown = 5,
}

/// An error with its exit code. Every other error is [`Exit::Failed`].
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct Stop {
    pub exit: Exit,
    /// The cluster's name for the cause, if the cluster gave one.
    pub code: Option<Code>,
    /// A server runs, but TLS with it has failed.
    pub failed_tls: bool,
    message: String,
}

impl Exit {
    pub fn because(self, message: impl Display) -> Stop {
        Stop { exit: self, code: None, failed_tls: false, message: message.to_string() }
    }
}

/// A problem from the control API.
impl From<Problem> for Stop {
    fn from(problem: Problem) -> Stop {
        let exit = match problem.code {
            _ if problem.executed == Executed::Maybe => Exit::Unknown,
            Code::GenerationMismatch | Code::Conflict | Code::KeyReused => Exit::Conflict,
            code if code.is_transient() => Exit::Refused,
            _ => Exit::Failed,
        };
        Stop { exit, code: Some(problem.code), failed_tls: false, message: problem.to_string() }
    }
}

/// What is known of the attempts at one request.
#[derive(Default)]
pub struct Attempts {
    /// One may have reached a node, and was not answered.
    unknown: bool,
}

impl Attempts {
    pub fn failed(&mut self, stop: &Stop) {
        self.unknown |= stop.exit == Exit::Unknown;
    }

    pub fn may_have_taken_effect(&self) -> bool {
        self.unknown
    }

    /// How the request ends after its `last` attempt. One that changes something has a `next_step`,
    /// which says how to find out. An earlier attempt can commit after a later one was refused.
    pub fn give_up(self, last: Stop, next_step: Option<&str>) -> Stop {
        match next_step {
            Some(step) if self.unknown => Exit::Unknown
                .because(format_args!("{last}\nIt may have been done, or may yet be. {step}")),
            None if last.exit == Exit::Unknown => Stop { exit: Exit::Refused, ..last },
            _ => last,
        }
    }
}

fn effect() -> impl std::ops::DerefMut<Target = Option<String>> {
    static EFFECT: Mutex<Option<String>> = Mutex::new(None);
    EFFECT.lock().expect("no holder panics")
}

/// From now on a failure of this command is exit 5, with this `advice`. The first advice counts.
pub fn took_effect(advice: impl Display) {
    effect().get_or_insert_with(|| advice.to_string());
}

/// The same after each step of a command that makes several changes. It replaces all earlier advice.
pub fn took_partial_effect(advice: impl Display) {
    *effect() = Some(advice.to_string());
}

/// The cluster's answer says that it has changed nothing after all.
pub fn had_no_effect() {
    *effect() = None;
}

/// Whether the cluster answered with `code`.
pub fn is(error: &anyhow::Error, code: Code) -> bool {
    error.downcast_ref::<Stop>().is_some_and(|stop| stop.code == Some(code))
}

/// A command that `serves` until it is interrupted makes many changes, and its code speaks of the last.
pub fn report(result: anyhow::Result<()>, serves: bool) -> ExitCode {
    let Err(error) = result else { return ExitCode::SUCCESS };
    output::progress(format_args!("error: {error:#}"));
    if let Some(advice) = effect().take().filter(|_| !serves) {
        output::progress(advice);
        return ExitCode::from(Exit::Unknown as u8);
    }
    let stop = error.downcast_ref::<Stop>();
    stop.and_then(|stop| next_step(stop.code?)).inspect(|step| output::progress(step));
    ExitCode::from(stop.map_or(Exit::Failed, |stop| stop.exit) as u8)
}

/// The cluster says what is wrong, but does not know this program's commands.
fn next_step(code: Code) -> Option<&'static str> {
    Some(match code {
        Code::ServiceNotFound => "See `torpor list`, with --tenant if it is another tenant's.",
        Code::GenerationNotFound => "See `torpor history` for the generations that there are.",
        Code::Unauthorized => {
            "Check TORPOR_TOKEN or the context. The operator's token is in the cluster file, \
             and `torpor tenant token` makes a tenant's. \
             If `torpor cluster rotate token` was broken off, run it again."
        }
        _ => return None,
    })
}
