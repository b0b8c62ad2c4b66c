//! The guests of keyed calls that have started before their claims, and may turn out to be second runs.
//!
//! Nothing of such a *tentative* run leaves its node. Its log lines and its usage wait here, its effects in
//! `host_calls/` and its result in `keyed/`. The ledger's answer then confirms the run, or discards it.

use torpor_fair::may_take;
use torpor_model::activation::ActivationId;
use torpor_model::logs::{CallOutput, Output};
use torpor_model::tenant::Usage;
use torpor_state::Point;
use torpor_state::planted::Bug;

use super::{Answer, Cells};
use crate::call::{CallId, EffectLease, PinnedCall};
use crate::io::{Io, Signal};
use crate::telemetry::note::Note;
use crate::tenancy::meter::{self, Payer};
use crate::timed::Table;

/// For the log lines of all tentative runs. Beyond a run's share of it, its lines are dropped.
const OUTPUT_BYTES_MAX: usize = 16 << 20;

/// Bounded by the keyed calls and the cells.
#[derive(Default)]
pub(super) struct TentativeRuns {
    runs: Table<CallId, Withheld>,
    output_bytes: usize,
}

#[derive(Default)]
struct Withheld {
    outputs: Vec<CallOutput>,
    output_bytes: usize,
    usage: Option<Box<(Payer, Usage)>>,
    /// It is kept only until its host has freed its cell.
    is_discarded: bool,
}

impl TentativeRuns {
    pub fn len(&self) -> usize {
        self.runs.len()
    }

    pub fn begin(&mut self, pinned: &PinnedCall) {
        if pinned.is_tentative() {
            self.runs.insert(pinned.accepted.id, Withheld::default());
        }
    }

    fn end(&mut self, id: CallId) -> Option<Withheld> {
        self.runs.swap_remove(&id).inspect(|run| self.output_bytes -= run.output_bytes)
    }

    /// The call's activation has left its cell.
    pub fn vacate(&mut self, id: CallId) {
        if self.runs.get(&id).is_some_and(|run| run.is_discarded) {
            self.end(id);
        }
    }

    /// Bills a call, now or once its run is confirmed.
    pub fn bill(&mut self, id: CallId, payer: &Payer, usage: Usage, io: &mut Io) {
        match self.runs.get_mut(&id).filter(|_| !io.planted(Bug::BillTentative)) {
            Some(run) => {
                run.usage.get_or_insert_with(|| (payer.clone(), Usage::default()).into()).1 += usage
            }
            None => meter::record(payer, usage, io),
        }
    }
}

impl Cells {
    /// Bills an activation that is still running.
    pub fn bill(&mut self, activation: ActivationId, usage: Usage, io: &mut Io) {
        if let Some((_, id, payer, _)) = self.activations.get(&activation) {
            self.tentative.bill(*id, payer, usage, io);
        }
    }

    /// Gives a guest's log lines back, unless its run is tentative.
    pub fn screen_output(&mut self, output: Output) -> Option<CallOutput> {
        let &(_, id, _, ids) = self.activations.get(&output.activation)?;
        self.screen(id, CallOutput { ids, output })
    }

    pub fn screen(&mut self, id: CallId, output: CallOutput) -> Option<CallOutput> {
        let TentativeRuns { runs, output_bytes } = &mut self.tentative;
        let Some(run) = runs.get_mut(&id) else { return Some(output) };
        let bytes = size_of::<CallOutput>() + torpor_state::size_of(&output.output);
        if may_take(run.output_bytes, OUTPUT_BYTES_MAX.saturating_sub(*output_bytes + bytes)) {
            run.outputs.push(output);
            run.output_bytes += bytes;
            *output_bytes += bytes;
        }
        None
    }

    /// The run is its key's only one, as of `begun` in the ledger. Returns the activation whose effects may
    /// now go on. Those after a response wait for its success.
    pub fn confirm(&mut self, id: CallId, begun: Point, io: &mut Io) -> Option<ActivationId> {
        let Withheld { outputs, usage, .. } = self.tentative.end(id)?;
        outputs.into_iter().for_each(|output| io.signal(Signal::Remark(id, Box::new(output))));
        usage.into_iter().for_each(|usage| meter::record(&usage.0, usage.1, io));
        let admitted = self.jobs.get_mut(id)?;
        admitted.pinned.confirm(begun);
        admitted.activation().filter(|_| matches!(admitted.answer, Answer::Owed))
    }

    /// Stops the call's run if it is still tentative, and leaves no trace of it.
    pub fn discard(&mut self, id: CallId, io: &mut Io) {
        if self.tentative.end(id).is_none() {
            return;
        }
        io.note(Note::RunDiscarded, None);
        self.take(id, io);
        if self.activations.values().any(|(_, call, ..)| *call == id) {
            self.tentative.runs.insert(id, Withheld { is_discarded: true, ..Withheld::default() });
        }
    }
}

impl PinnedCall {
    pub(in crate::call) fn is_tentative(&self) -> bool {
        matches!(self.accepted.lease, EffectLease::Claim { is_durable: false, .. })
    }

    pub(in crate::call) fn confirm(&mut self, begun: Point) {
        if let EffectLease::Claim { is_durable, .. } = &mut self.accepted.lease {
            *is_durable = true;
        }
        self.write_claim.as_mut().expect("it has a key").begun = begun;
    }
}
