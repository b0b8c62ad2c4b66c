//! Builds small histories for the tests: one service, entry 0, holder 1, times in milliseconds.

use torpor_model::{Code, Generation, Instant, OutcomeKind, ServiceId};

use crate::history::*;

/// The rules that a history of these records breaks.
macro_rules! broken {
    ($($record:expr),* $(,)?) => {{
        let verdict = crate::check(&[$($record.into()),*], &crate::Rules::default());
        verdict.counts.into_keys().collect::<Vec<crate::Rule>>()
    }};
}
pub(crate) use broken;

pub fn ms(milliseconds: u64) -> Instant {
    Instant(milliseconds * 1_000_000)
}

pub fn service() -> ServiceId {
    ServiceId { tenant: "t".parse().unwrap(), service: "s".parse().unwrap() }
}

/// A call that got no answer.
pub fn call(id: u64, start: u64, end: u64) -> Call {
    let (service, start, end, ending) = (service(), ms(start), ms(end), Ending::Unanswered);
    Call { id, service, key: None, request: 0, entry: 0, timeout_ms: 30_000, start, end, ending }
}

/// A change whose result is unknown.
pub fn change(action: Action, start: u64, end: u64) -> Change {
    let (start, end) = (ms(start), ms(end));
    Change { service: service(), key: None, action, start, end, result: ChangeResult::Unknown }
}

pub fn deploy(version: u64, start: u64, end: u64) -> Change {
    change(Action::Deploy { version }, start, end)
}

pub fn read(start: u64, end: u64, generation: Option<u64>) -> Read {
    let (start, end, generation) = (ms(start), ms(end), generation.map(Generation));
    Read { service: service(), asked: None, start, end, generation, version: None }
}

/// A run of generation 1 whose nonce is its call's ID.
pub fn run(call: u64, start: u64, end: u64) -> Run {
    let (start, end, generation) = (ms(start), ms(end), Generation(1));
    Run {
        service: service(),
        call,
        holder: 1,
        generation,
        version: 1,
        secret: Some(1),
        reads_files: false,
        nonce: call,
        start,
        end,
        unwarned: false,
        acted: Some(start),
    }
}

pub fn fault(node: Node, kind: FaultKind, start: u64, end: u64) -> Record {
    Record::Fault(Fault { node, kind, start: ms(start), end: ms(end), in_force: None })
}

pub fn guest(answer: &mut Answer) -> &mut GuestReply {
    answer.guest.as_mut().unwrap()
}

impl Call {
    pub(crate) fn key(self, key: &str) -> Call {
        Call { key: key.parse().ok(), ..self }
    }

    pub(crate) fn ending(self, ending: Ending) -> Call {
        Call { ending, ..self }
    }

    /// A success whose nonce is the call's ID.
    pub(crate) fn success(self, generation: u64, version: u64) -> Call {
        let (request, nonce) = (self.request, self.id);
        self.ending(Ending::Answered(Answer {
            outcome: OutcomeKind::Success,
            status: 200,
            code: None,
            executed: None,
            generation: Some(Generation(generation)),
            replayed: false,
            guest: Some(GuestReply { service: service(), version, request, nonce, clock: None }),
        }))
    }

    pub(crate) fn problem(self, code: Code) -> Call {
        self.ending(Ending::Answered(Answer {
            outcome: code.kind(),
            status: code.status(),
            code: Some(code),
            executed: Some(code.because("").executed),
            generation: None,
            replayed: false,
            guest: None,
        }))
    }

    pub(crate) fn edit(self, edit: impl FnOnce(&mut Answer)) -> Call {
        let mut answer = self.answer().unwrap().clone();
        edit(&mut answer);
        self.ending(Ending::Answered(answer))
    }

    pub(crate) fn replayed(self) -> Call {
        self.edit(|answer| answer.replayed = true)
    }

    pub(crate) fn nonce(self, nonce: u64) -> Call {
        self.edit(|answer| guest(answer).nonce = nonce)
    }

    pub(crate) fn clock(self, due: u64, finished: u64) -> Call {
        let clock = GuestClock { due: ms(due), finished: ms(finished) };
        self.edit(|answer| guest(answer).clock = Some(clock))
    }

    pub(crate) fn lookup(self) -> Lookup {
        let answer = self.answer().unwrap().clone();
        let Call { service, key, start, end, .. } = self;
        Lookup { service, key: key.unwrap(), start, end, answer }
    }
}

impl Change {
    pub(crate) fn key(self, key: &str) -> Change {
        Change { key: key.parse().ok(), ..self }
    }

    pub(crate) fn acknowledged(self, generation: u64) -> Change {
        Change { result: ChangeResult::Acknowledged(Generation(generation)), ..self }
    }

    pub(crate) fn rejected(self) -> Change {
        Change { result: ChangeResult::Rejected(Code::ShardUnavailable), ..self }
    }
}
