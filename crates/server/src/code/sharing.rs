//! Uploads whose code others have brought before: each needs an image, and no compile.
//!
//! An engine is obtained once, however many uploads wait for it: from a peer if one has it, and
//! otherwise from a compiler. If that fails, the upload is compiled whole.
//!
//! Nodes that want a large one at the same time ask one member, chosen by its name, who was first. They
//! wait for that node while it answers. This only saves work: after any failure each compiles for itself.

use std::collections::{HashMap, VecDeque};
use std::hash::Hash;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{OnceCell, SetOnce};
use tokio::time::{sleep, timeout};
use torpor_cell::parts::{self, Needs, Packed, Packer, Plan};
use torpor_cell::{Compiler, Source};
use torpor_fair::Tenant;
use torpor_model::{Code, Digest, Name, Problem};
use torpor_packs::{Packs, PutError, Record};
use torpor_state::map::NodeId;

use super::{CodeService, attempt, lock};
use crate::pool::Pool;

/// Every replica of any of its services has an engine, so one that is in use is soon found.
const PEERS_ASKED_MAX: usize = 8;
/// About as long as compiling an interpreter takes.
pub(super) const ASKING_TIMEOUT: Duration = Duration::from_secs(5);
/// On a busy node a compile gets a tenth of a core. Its peers are likely to be as busy.
const MAKER_TIMEOUT: Duration = Duration::from_secs(300);
const MAKER_CHECK_INTERVAL: Duration = Duration::from_secs(20);
const MAKERS_MAX: usize = 1024;
const YIELDING_THREADS: usize = 2;

pub(super) struct Sharing {
    packer: Arc<Packer>,
    /// At most one for each upload or repair under way.
    obtaining: Mutex<HashMap<Digest, Weak<tokio::sync::Mutex<()>>>>,
    /// Likewise. Tenants are apart, so that none waits in another's place in the queue.
    building: Mutex<HashMap<(Tenant, Digest), Weak<Build>>>,
    /// Likewise. The first tenant's build that ends does for all.
    built: Mutex<HashMap<Digest, Weak<SetOnce<Record>>>>,
    /// The oldest first.
    makers: Mutex<VecDeque<(Digest, NodeId)>>,
    /// Each compile of a large engine holds a reference.
    large_compiles: Arc<()>,
    /// Makes images meanwhile, at the compilers' priority. An import would otherwise starve that compile.
    yielding: Pool,
}

/// What equal uploads share.
type Build = OnceCell<Record>;

impl CodeService {
    /// None if it is to be compiled whole.
    pub(super) async fn split(
        &self,
        tenant: &Name,
        digest: Digest,
        upload: &Bytes,
    ) -> Result<Option<Packed>, Problem> {
        let (bytes, owner, upload) = (parts::packing_bytes(upload), tenant.clone(), upload.clone());
        self.pack(tenant, bytes, move |packer, packs| packer.plan(packs, &owner, digest, &upload))
            .await
    }

    /// Follows a plan, which takes `bytes` of memory.
    pub(super) async fn pack(
        &self,
        tenant: &Name,
        bytes: usize,
        plan: impl FnOnce(&Packer, &Packs) -> Result<Plan, PutError> + Clone + Send + Sync + 'static,
    ) -> Result<Option<Packed>, Problem> {
        let plan = async || {
            let (packer, files, plan) =
                (self.sharing.packer.clone(), self.files.clone(), plan.clone());
            let memory = self.compiles.claim_memory(Some(tenant.clone()), bytes).await?;
            let plan = move || (plan(&packer, &files), memory).0;
            let must_yield = Arc::strong_count(&self.sharing.large_compiles) > 1;
            let pool = if must_yield { &self.sharing.yielding } else { &self.pool };
            pool.run(plan).await.map_err(no_room)
        };
        let mut planned = plan().await?;
        if let Plan::Engine { name, skeleton } = planned {
            self.obtain_engine(Some(tenant.clone()), name, skeleton).await?;
            planned = plan().await?;
        }
        Ok(match planned {
            Plan::Packed(packed) => Some(packed),
            Plan::Whole | Plan::Engine { .. } => None,
        })
    }

    /// Makes a split service whole again, if only the native code of its engine is unusable.
    pub(super) async fn restore_engine(&self, service: Record, needs: Needs) -> anyhow::Result<()> {
        let files = self.files.clone();
        let skeleton = self.pool.run(move || files.with_upload(needs.engine)?.rest().ok()).await;
        let skeleton = skeleton.ok_or_else(|| anyhow::anyhow!("its engine is lost"))?;
        self.obtain_engine(None, needs.engine, skeleton).await?;
        Ok(self.store(vec![service]).await?)
    }

    pub(super) async fn obtain_engine(
        &self,
        tenant: Tenant,
        name: Digest,
        skeleton: Bytes,
    ) -> Result<(), Problem> {
        let turn = self.sharing.turn(name);
        let _alone = turn.lock().await;
        let (packer, files) = (self.sharing.packer.clone(), self.files.clone());
        if self.pool.run(move || files.claim(name) || packer.is_refused(name)).await
            || attempt("obtain", name, ASKING_TIMEOUT, self.engine_from_peers(name)).await
        {
            return Ok(());
        }
        let is_large = parts::is_large_engine(&skeleton);
        if tenant.is_some()
            && is_large
            && attempt("obtain", name, MAKER_TIMEOUT, self.engine_from_maker(name)).await
        {
            return Ok(());
        }
        let _counted = is_large.then(|| self.sharing.large_compiles.clone());
        match self.compiles.compile(tenant, Source::Skeleton(skeleton.clone())).await {
            Ok(compiled) => {
                tracing::info!(event = "EngineCompiled", %name, "compiled code that services share");
                let seal = move || parts::engine_record(&skeleton, &compiled.artifact);
                self.store(vec![self.pool.run(seal).await]).await.map_err(no_room)
            }
            Err(problem) if problem.code == Code::InvalidComponent => {
                tracing::debug!(event = "NoEngine", %name, cause = %problem, "cannot be an engine");
                self.sharing.packer.refuse(name);
                Ok(())
            }
            Err(problem) => Err(problem),
        }
    }

    async fn engine_from_maker(&self, name: Digest) -> anyhow::Result<bool> {
        let rank = |node: &NodeId| Digest::of(format!("{name} {node:?}").as_bytes());
        let asked = lock(&self.clients).keys().copied().chain([self.node]).max_by_key(rank);
        let maker = match asked.and_then(|node| self.client(node)) {
            Some(peer) => timeout(ASKING_TIMEOUT, peer.maker(name)).await??,
            None => self.sharing.maker(name, self.node),
        };
        let Some(maker) = self.client(maker) else { return Ok(false) };
        let falls_silent = async {
            let answers = || timeout(MAKER_CHECK_INTERVAL, maker.get(&[], &self.incoming));
            while let Ok(Ok(_)) = answers().await {
                sleep(MAKER_CHECK_INTERVAL).await;
            }
        };
        let engine = tokio::select! {
            engine = maker.awaited(name, &self.incoming) => engine?,
            () = falls_silent => anyhow::bail!("the node that compiles it does not answer"),
        };
        Ok(!engine.is_empty() && self.store(engine).await.is_ok())
    }

    pub(super) async fn engine_from_peers(&self, name: Digest) -> anyhow::Result<bool> {
        let mut peers: Vec<_> =
            lock(&self.clients).iter().map(|(id, it)| (*id, it.clone())).collect();
        peers.sort_by_key(|(peer, _)| *peer < self.node);
        for (_, peer) in peers.into_iter().take(PEERS_ASKED_MAX) {
            let engine = peer.get(&[name], &self.incoming).await.unwrap_or_default();
            if !engine.is_empty() && self.store(engine).await.is_ok() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Sharing {
    pub(super) fn new(bases_bytes: usize) -> std::io::Result<Sharing> {
        let (obtaining, building, built, makers, large_compiles) = Default::default();
        let packer = Arc::new(Packer::new(bases_bytes));
        let yielding = Pool::start_below("code-images", YIELDING_THREADS, Compiler::NICENESS)?;
        Ok(Sharing { packer, obtaining, building, built, makers, large_compiles, yielding })
    }

    pub(super) fn turn(&self, engine: Digest) -> Arc<tokio::sync::Mutex<()>> {
        join(&self.obtaining, engine)
    }

    pub(super) fn build(&self, tenant: Tenant, upload: Digest) -> Arc<Build> {
        join(&self.building, (tenant, upload))
    }

    pub(super) fn first_built(&self, upload: Digest) -> Arc<SetOnce<Record>> {
        join(&self.built, upload)
    }

    pub(super) fn maker(&self, engine: Digest, asker: NodeId) -> NodeId {
        let mut makers = lock(&self.makers);
        if let Some((_, maker)) = makers.iter().find(|(name, _)| *name == engine) {
            return *maker;
        }
        if makers.len() == MAKERS_MAX {
            makers.pop_front();
        }
        makers.push_back((engine, asker));
        asker
    }
}

/// What others hold under this key, or else a new one.
fn join<Key: Eq + Hash, T: Default>(held: &Mutex<HashMap<Key, Weak<T>>>, key: Key) -> Arc<T> {
    let mut held = lock(held);
    held.retain(|_, it| it.strong_count() > 0);
    let joined = held.get(&key).and_then(Weak::upgrade).unwrap_or_default();
    held.insert(key, Arc::downgrade(&joined));
    joined
}

pub(super) fn no_room(error: PutError) -> Problem {
    Code::Overloaded.because(format!("this node cannot store shared code: {error}"))
}
