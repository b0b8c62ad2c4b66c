//! What the checkers found: every violation is counted, and the first few of each rule are kept.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::Serialize;
use torpor_model::ServiceId;

use crate::history::Call;

const EXAMPLES_PER_RULE_MAX: u64 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    /// An answer contradicts itself or the interface.
    MalformedAnswer,
    /// An answer comes from another service, or belongs to another request.
    ForeignAnswer,
    /// A call or a read saw something older than an earlier acknowledgment.
    StaleGeneration,
    /// A generation that was acknowledged is gone.
    LostGeneration,
    /// No change that may have taken effect explains a generation.
    PhantomGeneration,
    /// A generation ran or named code other than its own.
    WrongVersion,
    /// A guest ran with code or a secret that its generation does not hold.
    WrongRevision,
    /// A change got a number that was already taken or passed.
    GenerationReused,
    /// The attempts at one change got different generations.
    ChangeRepeated,
    /// One key has two terminal outcomes, or two that claim to be the first.
    TwoOutcomes,
    /// A request got another request's outcome, or `key_reused` with no cause.
    KeyConfused,
    /// Two calls got the result of one run.
    NonceRepeated,
    /// A result was returned after its holder's lease had ended.
    StaleResult,
    RanTwice,
    /// A guest ran for a call that was refused or never made, or a result has no run.
    RunUnexplained,
    /// A guest started after its caller was answered.
    RanAbandoned,
    /// A schedule's tick has no outcome and is not reported as missed, or is counted twice.
    TickUnaccounted,
    /// No order of the accesses to a key explains their results, or only one in which a stale
    /// activation wrote.
    NotLinearizable,
    LateAnswer,
    NoAnswer,
}

impl Rule {
    /// The number of the promise that this rule guards.
    pub fn promise(self) -> u8 {
        use Rule::*;
        match self {
            MalformedAnswer | ForeignAnswer | StaleGeneration | LostGeneration
            | PhantomGeneration | WrongVersion | WrongRevision | GenerationReused
            | ChangeRepeated => 1,
            TwoOutcomes | KeyConfused | NonceRepeated | StaleResult | RanTwice | RunUnexplained
            | RanAbandoned | TickUnaccounted | NotLinearizable => 2,
            LateAnswer | NoAnswer => 3,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    pub rule: Rule,
    #[serde(flatten)]
    pub service: ServiceId,
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Violation { rule, service, detail } = self;
        write!(f, "promise {} ({rule:?}), {service}: {detail}", rule.promise())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Verdict {
    pub counts: BTreeMap<Rule, u64>,
    pub examples: Vec<Violation>,
    /// Keys with so many writes of unknown fate that the search for an order was given up.
    pub unjudged_keys: u64,
    pub excused: Excused,
    /// The `id` of each call that broke a rule.
    #[serde(skip)]
    pub wrong_calls: BTreeSet<u64>,
}

/// The late and missing answers that broke no promise, by their excuse.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Excused {
    /// Late by no more than the allowance.
    pub allowance: u64,
    /// The observer held that very call up.
    pub observer: u64,
    /// The call's entry was unwell, or had no processor, for at least that long.
    pub entry: u64,
}

impl Verdict {
    pub fn held(&self) -> bool {
        self.counts.is_empty()
    }

    pub(crate) fn about<'a>(&'a mut self, service: &'a ServiceId) -> Findings<'a> {
        Findings { verdict: self, service }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.held() {
            return write!(f, "every promise held");
        }
        write!(f, "broken promises: {:?}", self.counts)?;
        self.examples.iter().try_for_each(|violation| write!(f, "\n  {violation}"))
    }
}

/// Where a checker reports on one service.
pub(crate) struct Findings<'a> {
    verdict: &'a mut Verdict,
    service: &'a ServiceId,
}

impl Findings<'_> {
    pub fn excused(&mut self) -> &mut Excused {
        &mut self.verdict.excused
    }

    pub fn leave_unjudged(&mut self) {
        self.verdict.unjudged_keys += 1;
    }

    pub fn add(&mut self, rule: Rule, detail: fmt::Arguments<'_>) {
        let count = self.verdict.counts.entry(rule).or_default();
        *count += 1;
        if *count <= EXAMPLES_PER_RULE_MAX {
            let (service, detail) = (self.service.clone(), detail.to_string());
            self.verdict.examples.push(Violation { rule, service, detail });
        }
    }

    /// Reports on a call, or on a request to the control API if there is none.
    pub fn blame(&mut self, rule: Rule, call: Option<&Call>, detail: fmt::Arguments<'_>) {
        let Some(Call { id, entry, start, end, .. }) = call else {
            return self.add(rule, format_args!("a control request {detail}"));
        };
        self.verdict.wrong_calls.insert(*id);
        let (start, end) = (At(*start), At(*end));
        self.add(rule, format_args!("call {id} (node {entry}, {start} to {end}) {detail}"));
    }
}

/// Shows a time in seconds.
pub(crate) struct At(pub torpor_model::Instant);

impl fmt::Display for At {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.6}s", self.0.0 as f64 / 1e9)
    }
}
