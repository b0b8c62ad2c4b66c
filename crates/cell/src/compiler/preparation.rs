//! The job that runs a component's top-level code with the settings of a revision.
//!
//! It takes the engine's native code from an earlier job. So no process that has run a tenant's code makes any that
//! another tenant's secrets will meet.

use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::activation::{ComponentFacts, Secrets};
use torpor_model::{Code, Problem, Size};
use torpor_snapshot::Preparer;
use torpor_split::IMAGE_BYTES_MAX;

use super::{Compiled, Verdict, build};
use crate::Mask;

/// For the top-level code and all warm-ups together.
pub(super) const TIME_MAX: Duration = Duration::from_secs(60);
/// An error keeps its first line, and as many of its last ones as fit.
const ERROR_BYTES_MAX: usize = 8 << 10;
/// They travel in the head of an answer.
const WARNINGS_MAX: usize = 10;
const WARNING_CHARACTERS_MAX: usize = 300;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Preparation {
    pub component: Bytes,
    /// What a compiler has made of [`super::Source::Preparer`], for this component's module.
    pub preparer: Bytes,
    pub variables: BTreeMap<String, String>,
    pub secrets: Secrets,
    pub unix_ms: u64,
    pub seed: [u8; 32],
}

pub(super) fn compile_preparer(module: &[u8]) -> Verdict {
    let code = Preparer::native_code(module)
        .map_err(|it| build::invalid(wasmtime::Error::from_anyhow(it)))?;
    let facts = ComponentFacts { size_bytes: code.len() as u64, memory_bytes_min: 0 };
    Ok(Compiled { artifact: code.into(), cold: Vec::new(), facts, warnings: Vec::new() })
}

fn shown(mask: &Mask, line: &str) -> String {
    mask.line(line, true).replace(|it: char| it.is_control() && it != '\t', "\u{fffd}")
}

impl Preparation {
    pub(super) fn run(&self) -> Verdict {
        let mut settings = self.variables.clone();
        settings.extend(self.secrets.0.clone());
        // SAFETY: the node has it from a compiler, or from a record whose checksum it has checked.
        let preparer = unsafe { Preparer::load(&self.preparer) };
        let (settings, now) =
            (Vec::from_iter(settings), UNIX_EPOCH + Duration::from_millis(self.unix_ms));
        let prepared =
            preparer.and_then(|it| it.prepare(&self.component, settings, now, self.seed));
        let prepared = prepared.map_err(|error| self.refusal(&format!("{error:#}")))?;
        let mask = Mask::new(&self.secrets);
        let short = |line| shown(&mask, line).chars().take(WARNING_CHARACTERS_MAX).collect();
        let warnings = prepared.warnings().take(WARNINGS_MAX).map(short).collect();
        let mut memory = prepared.memory;
        let memory_bytes_min = memory.len() as u64;
        memory.truncate(memory.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1));
        if memory.len() as u64 > IMAGE_BYTES_MAX {
            let limit = Size(IMAGE_BYTES_MAX);
            return Err(self.refusal(&format!("the app holds over {limit} once it has loaded")));
        }
        let facts = ComponentFacts { size_bytes: memory.len() as u64, memory_bytes_min };
        Ok(Compiled { artifact: memory.into(), cold: Vec::new(), facts, warnings })
    }

    /// The app's own words, less its secrets.
    fn refusal(&self, error: &str) -> Problem {
        let mask = Mask::new(&self.secrets);
        let mut lines = error.lines().map(|line| shown(&mask, line));
        let (first, mut room) = (lines.next().unwrap_or_default(), ERROR_BYTES_MAX);
        let fits =
            |line: &String| room.checked_sub(line.len() + 1).inspect(|it| room = *it).is_some();
        let mut kept = Vec::from_iter(lines.rev().take_while(fits).chain([first]));
        kept.reverse();
        Code::InvalidComponent.because(format_args!("with these settings, {}", kept.join("\n")))
    }
}
