//! Who gets the next compiler. A compile cannot be interrupted, so sharing happens before it starts.
//!
//! One compiler is kept from large components. So a small one waits at most for a few other small
//! ones, however many uploads another tenant has sent.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use torpor_cell::{Compiled, Compiler, Source};
use torpor_model::{Code, Problem, Span};

use crate::budget::tie;
use crate::metrics::Level;
use crate::shares::{Shares, Tenant};

/// Components with a language's runtime in them are far larger, and take seconds to compile.
const SMALL_COMPONENT_BYTES_MAX: usize = 1 << 20;
/// Each may take gigabytes of memory.
const LARGE_COMPILES_MAX: usize = 16;
/// Native code that is not yet stored on its replicas.
const ARTIFACT_BYTES_MAX: usize = 1 << 30;
/// For a compiler, and again for room for its output.
const WAIT_MAX: Duration = Duration::from_secs(300);

pub(crate) struct Compiles {
    compiler: Compiler,
    all: Shares,
    large: Shares,
    artifacts: Shares,
    pub(super) processes: usize,
    /// Those for no tenant: after damage, or for a change of engine.
    recompiled: AtomicU64,
}

impl Compiles {
    pub fn new(compiler: Compiler, processes: usize) -> Compiles {
        assert!(processes >= 2, "one is kept for small components");
        Compiles {
            compiler,
            all: Shares::new(processes),
            large: Shares::new(LARGE_COMPILES_MAX.min(processes - 1)),
            artifacts: Shares::new(ARTIFACT_BYTES_MAX),
            processes,
            recompiled: AtomicU64::new(0),
        }
    }

    pub async fn compile(&self, tenant: Tenant, mut source: Source) -> Result<Compiled, Problem> {
        let turn = Arc::new(patiently(self.turn(&tenant, source.bytes().len())).await?);
        // A job that has started keeps the turn, even if its client hangs up.
        *source.bytes() = tie(source.bytes().clone(), turn.clone());
        let compiled = self.compiler.compile_source(source).await?;
        self.recompiled.fetch_add(tenant.is_none().into(), Ordering::Relaxed);
        let room = patiently(self.artifacts.claim(tenant, compiled.artifact.len())).await?;
        Ok(Compiled { artifact: tie(compiled.artifact, room), ..compiled })
    }

    async fn turn(&self, tenant: &Tenant, component_bytes: usize) -> impl Send + Sync + use<> {
        let large = match component_bytes > SMALL_COMPONENT_BYTES_MAX {
            true => Some(self.large.claim(tenant.clone(), 1).await),
            false => None,
        };
        (large, self.all.claim(tenant.clone(), 1).await)
    }

    pub fn recompiled(&self) -> u64 {
        self.recompiled.load(Ordering::Relaxed)
    }

    pub fn levels(&self) -> [Level; 3] {
        [
            self.all.level_with_wait("compiles"),
            self.large.level_with_wait("large_compiles"),
            self.artifacts.level_with_wait("artifact_bytes"),
        ]
    }
}

async fn patiently<T>(wait: impl Future<Output = T>) -> Result<T, Problem> {
    tokio::time::timeout(WAIT_MAX, wait).await.map_err(|_| {
        Code::Overloaded.because(format!("the compilers were busy for {}", Span(WAIT_MAX)))
    })
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use torpor_cell::{ChildCommand, CompilerConfig};

    use super::*;
    use crate::shares::tests::tenant;

    #[test]
    fn a_burst_of_large_components_leaves_a_compiler_for_a_small_one() {
        let idle = CompilerConfig::new(ChildCommand::new("/bin/sleep", ["60"]), 1);
        let compiles = Compiles::new(Compiler::start(idle).unwrap(), 3);
        let turns = |name, bytes| -> Vec<_> {
            std::iter::from_fn(|| compiles.turn(&tenant(name), bytes).now_or_never()).collect()
        };
        assert_eq!(turns("burst", SMALL_COMPONENT_BYTES_MAX).len(), 3);
        let large = turns("burst", SMALL_COMPONENT_BYTES_MAX + 1);
        assert_eq!((large.len(), turns("modest", SMALL_COMPONENT_BYTES_MAX).len()), (2, 1));
    }
}
