//! Takes each compile through its turns in the [`CompileQueue`].
//!
//! A job first asks for what its size suggests. If it runs out, it starts again with more, up to all
//! that the node has for one. Memory that is borrowed goes back as soon as the node needs it.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use torpor_cell::{Allowance, Compiled, Compiler, Source, now};
use torpor_fair::{Budget, Permit, Tenant};
use torpor_model::{Code, Problem, Span};

use super::lock;
use super::queue::{Capacity, CompileQueue, Turn};
use crate::budget::tie;
use crate::metrics::Level;
use crate::resident;

/// What a component of a megabyte takes, and the least that any job gets.
pub(crate) const JOB_BYTES_MIN: usize = 48 << 20;
/// Go, JavaScript and Python take 19 to 27 times their size.
const BYTES_PER_COMPONENT_BYTE: usize = 28;
/// A skeleton has no data, which costs little. The interpreters' take 33 to 39 times their size.
const BYTES_PER_SKELETON_BYTE: usize = 44;
/// Preparing holds a few copies of its sources, and of a memory that is about as large.
const BYTES_PER_PREPARED_BYTE: usize = 8;
const GROWTH: usize = 4;
/// Borrowed memory goes back when less than one part in this many of the node's is free.
const FREE_PARTS: usize = 8;
const WATCH_INTERVAL: Duration = Duration::from_millis(25);
/// For a turn, and again for memory for its output.
const WAIT_MAX: Duration = Duration::from_secs(300);

pub(crate) struct Compiles {
    compiler: Compiler,
    pub(super) capacity: Capacity,
    /// For one job.
    bytes_max: usize,
    queue: Mutex<CompileQueue>,
    /// Code that is being packed, or is not yet stored on its replicas.
    artifacts: Budget,
    /// Those for no tenant: after damage, or for a change of engine.
    recompiled: AtomicU64,
}

/// A job's place in the queue, which it leaves when this is dropped.
struct Ticket<'a>(&'a Mutex<CompileQueue>, u64);

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        lock(self.0).leave(self.1, now());
    }
}

impl Compiles {
    pub fn new(compiler: Compiler, capacity: Capacity, artifact_bytes: usize) -> Compiles {
        Compiles {
            compiler,
            capacity,
            bytes_max: capacity.common_bytes.min(Allowance::most().memory_bytes),
            queue: Mutex::new(CompileQueue::new(capacity)),
            artifacts: Budget::new(artifact_bytes),
            recompiled: AtomicU64::new(0),
        }
    }

    /// Dropping the future stops the compile.
    pub async fn compile(&self, tenant: Tenant, source: Source) -> Result<Compiled, Problem> {
        source.check()?;
        let ticket = Ticket(&self.queue, lock(&self.queue).join(tenant.clone()));
        let mut bytes = JOB_BYTES_MIN.max(likely_bytes(&source, self.capacity));
        loop {
            let turn = lock(&self.queue).wait(ticket.1, bytes.min(self.bytes_max), now());
            let turn = patiently(turn).await?.expect("a job stays until it leaves");
            let verdict = tokio::select! {
                biased;
                verdict = self.run(&tenant, source.clone(), turn.allowance) => verdict,
                ended = self.watch(&ticket, turn) => {
                    ended?;
                    continue;
                }
            };
            let had = turn.allowance.memory_bytes;
            match verdict {
                Err(it) if it.code == Code::BodyTooLarge && had < self.bytes_max => {
                    bytes = GROWTH * had
                }
                verdict => return verdict,
            }
        }
    }

    /// Memory for the copies that are made of code of this size on its way to the disks.
    pub async fn claim_memory(&self, tenant: Tenant, bytes: usize) -> Result<Permit, Problem> {
        patiently(self.artifacts.acquire(tenant, 3 * bytes, now())).await
    }

    async fn run(
        &self,
        tenant: &Tenant,
        source: Source,
        allowance: Allowance,
    ) -> Result<Compiled, Problem> {
        let compiled = self.compiler.compile_source(source, allowance).await?;
        let memory = self.claim_memory(tenant.clone(), compiled.artifact.len()).await?;
        self.recompiled.fetch_add(tenant.is_none().into(), Ordering::Relaxed);
        Ok(Compiled { artifact: tie(compiled.artifact, memory), ..compiled })
    }

    /// Returns when the turn must end: with an error, if the job must too.
    async fn watch(&self, ticket: &Ticket<'_>, turn: Turn) -> Result<(), Problem> {
        let full_bytes = self.capacity.node_bytes / FREE_PARTS * (FREE_PARTS - 1);
        while !lock(&self.queue).must_give_way(ticket.1, now()) {
            if turn.borrows && resident::node_bytes() > full_bytes {
                let detail = "this node has too little memory free to compile this component now";
                return Err(Code::Overloaded.because(detail));
            }
            tokio::time::sleep(WATCH_INTERVAL).await;
        }
        Ok(())
    }

    pub fn recompiled(&self) -> u64 {
        self.recompiled.load(Ordering::Relaxed)
    }

    pub fn levels(&self) -> [Level; 3] {
        let [compiles, bytes] = lock(&self.queue).levels();
        [compiles, bytes, Level::of_awaited("artifact_bytes", &self.artifacts)]
    }
}

fn likely_bytes(source: &Source, capacity: Capacity) -> usize {
    match source {
        Source::Component(bytes) => BYTES_PER_COMPONENT_BYTE * bytes.len(),
        Source::Skeleton(bytes) | Source::Preparer(bytes) => BYTES_PER_SKELETON_BYTE * bytes.len(),
        // Only the reserve is never held by another tenant's endless code. Most fit, and the rest soon find out.
        Source::Preparation(it) => {
            let bytes = BYTES_PER_PREPARED_BYTE * (it.component.len() + it.preparer.len());
            bytes.min(capacity.reserve_bytes)
        }
    }
}

async fn patiently<T>(wait: impl Future<Output = T>) -> Result<T, Problem> {
    tokio::time::timeout(WAIT_MAX, wait).await.map_err(|_| {
        Code::Overloaded.because(format!("the compilers were busy for {}", Span(WAIT_MAX)))
    })
}
