//! Finds the functions that a wake need not load, by calling a component that has just been compiled.
//!
//! All its functions are replaced with breakpoints, and those that a few plain requests do not bring back
//! are cold. The guest gets no settings and no host calls, and its output is dropped. Its clocks stand
//! still and its random numbers are fixed, so another compile finds the same. Whatever goes wrong only
//! leaves more functions to be loaded on a miss.

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rustix::time::ClockId;
use torpor_model::activation::{Activation, ActivationId, ActivationLease};
use torpor_model::call::Request;
use torpor_model::{Digest, Generation, Instant, Limits, MachineTime, ServiceId, Size};
use wasmtime::{Store, UpdateDeadline, ensure};

use crate::artifact::HEADER_BYTES;
use crate::engine::Executable;
use crate::guest::{self, Budget, Handler, Machine, Missing, State, Wait, Work};
use crate::host::HostCallRouter;
use crate::{clock, text};

/// Each has a method, a target, a type of content and a body.
const REQUESTS: [[&str; 4]; 4] = [
    ["GET", "/", "", ""],
    ["GET", "/items/1?page=2", "", ""],
    ["POST", "/", "application/json", r#"{"name":"a","counts":[1,2.5],"done":true}"#],
    ["POST", "/items", "text/plain", "Some plain text."],
];
/// A call ends after so many entries to functions and rounds of loops.
const CHECKS_MAX: u32 = 100_000;
/// Or when it has waited for so many rounds of Tokio's tasks.
const POLLS_MAX: usize = 64;
/// For all calls together. Only a guest that keeps the host busy gets this far.
const CPU_MAX: Duration = Duration::from_secs(1);
const CHECKS_PER_CLOCK: u32 = 256;
/// Beyond what the component starts with.
const MEMORY_BYTES: u64 = 8 << 20;

/// The places of the cold functions in the artifact. The `code` cannot be used afterwards.
pub(super) async fn cold_functions(
    code: Executable,
    handler: Handler,
    serialized: Arc<Vec<u8>>,
    memory_bytes_min: u64,
) -> Option<Vec<Range<usize>>> {
    let (start, trap_address) = (code.image().as_ptr().expose_provenance(), code.trap_address()?);
    let mut functions = code.functions()?;
    // Another thread may unwind through the trampolines, so their pages must never be rewritten.
    let end = functions.last()?.end / text::PAGE_BYTES_MAX * text::PAGE_BYTES_MAX;
    functions.retain(|function| function.end <= end);
    let all = functions.first()?.start..functions.last()?.end;
    // SAFETY: no instance has been made.
    unsafe { text::rewrite(start + all.start..start + all.end, text::fill) }.ok()?;
    let unused = Mutex::new(functions.iter().map(|it| (it.start, it.end)).collect());
    let cpu_until = clock::read(ClockId::ThreadCPUTime) + CPU_MAX;
    let trial = Arc::new(Trial { start, trap_address, serialized, unused, cpu_until });
    let handler = handler.with_missing(Some(trial.clone()));
    for request in REQUESTS {
        let (budget, call) = (Budget::new(u64::MAX), activation(request, memory_bytes_min)?);
        let mut call = pin!(guest::run(trial.clone(), &budget, &handler, call, |_, _| ()));
        for _ in 0..POLLS_MAX {
            tokio::select! {
                biased;
                _ = &mut call => break,
                () = tokio::task::yield_now() => {}
            }
        }
    }
    let unused = trial.unused.lock().ok()?;
    let cold = unused.iter().map(|(start, end)| HEADER_BYTES + start..HEADER_BYTES + end);
    (unused.len() < functions.len()).then(|| cold.filter(|it| it.len() <= COLD_BYTES_MAX).collect())
}

/// A miss must not take longer than a turn.
const COLD_BYTES_MAX: usize = 256 << 10;

fn activation([method, target, kind, body]: [&'static str; 4], memory: u64) -> Option<Activation> {
    let mut headers = vec![("accept", "*/*"), ("user-agent", "torpor")];
    let length = body.len().to_string();
    if !body.is_empty() {
        headers.extend([("content-type", kind), ("content-length", &length)]);
    }
    let (name, never) = ("trial".parse().ok()?, Instant::NEVER);
    Some(Activation {
        kind: Default::default(),
        lease: ActivationLease {
            id: ActivationId(0),
            generation: Generation(1),
            granted: MachineTime(never),
            turn_by: MachineTime(never),
            start_by: MachineTime(never),
            deadline: MachineTime(never),
            may_be_extended: false,
        },
        service: ServiceId { tenant: Clone::clone(&name), service: name },
        component: Digest([0; 32]),
        image: None,
        limits: Limits { memory: Size(memory + MEMORY_BYTES), ..Limits::default() },
        variables: Default::default(),
        secrets: Default::default(),
        streaming: false,
        response_bytes_max: 1 << 20,
        request: Request {
            method: method.into(),
            authority: "trial.localhost".into(),
            target: target.into(),
            headers: headers.into_iter().collect(),
            body: body.into(),
            ..Request::default()
        },
    })
}

struct Trial {
    /// The address of the code's image, from which the offsets here count.
    start: usize,
    trap_address: usize,
    serialized: Arc<Vec<u8>>,
    /// The start and the end of each function that has not run.
    unused: Mutex<BTreeMap<usize, usize>>,
    cpu_until: Duration,
}

impl Missing for Trial {
    fn supply(self: Arc<Self>, address: usize) -> Work {
        Box::pin(async move {
            let mut unused = self.unused.lock().expect("a panic ends the compiler");
            let function = unused.range(..=address - self.start).next_back();
            let (&start, &end) = function.expect("only those have breakpoints");
            unused.remove(&start);
            let write = |text: &mut [u8]| text.copy_from_slice(&self.serialized[start..end]);
            // SAFETY: this is what the place held before, and only this thread runs guests.
            Ok(unsafe { text::rewrite(self.start + start..self.start + end, write) }?)
        })
    }

    fn trap_address(&self) -> usize {
        self.trap_address
    }
}

impl Machine for Trial {
    fn now(&self) -> Instant {
        Instant(0)
    }

    fn unix_time(&self) -> Duration {
        crate::deterministic::UNIX_TIME_AT_BOOT
    }

    fn sleep_until(&self, at: Instant) -> Wait<'_> {
        if at <= self.now() { Box::pin(async {}) } else { Box::pin(std::future::pending()) }
    }

    fn random(&self) -> StdRng {
        StdRng::seed_from_u64(0)
    }

    fn router(&self) -> Option<&HostCallRouter> {
        None
    }

    fn arm(&self, store: &mut Store<State>) {
        let (mut checks, cpu_until) = (0, self.cpu_until);
        store.epoch_deadline_callback(move |_| {
            checks += 1;
            let has_time = || clock::read(ClockId::ThreadCPUTime) < cpu_until;
            ensure!(
                checks < CHECKS_MAX && (checks % CHECKS_PER_CLOCK != 0 || has_time()),
                "enough"
            );
            Ok(UpdateDeadline::Continue(0))
        });
    }

    fn charge(&self, step: &mut dyn FnMut()) -> Duration {
        step();
        Duration::ZERO
    }
}
