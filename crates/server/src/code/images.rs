//! Making the image of a [recipe](torpor_model::preparation): for a change, or because it is lost.
//!
//! A change expires within seconds, and an image may take longer. So it is made apart from the request, and a repeat of
//! that joins the work. The memory that a compiler process has prepared is never written anywhere but in its record.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::anyhow;
use bytes::Bytes;
use tokio::sync::watch;
use tokio::time::sleep;
use torpor_cell::parts::{self, Packed};
use torpor_cell::{Compiled, Preparation, Source};
use torpor_fair::Permit;
use torpor_model::activation::ComponentFacts;
use torpor_model::preparation::Recipe;
use torpor_model::secret::SecretKey;
use torpor_model::{Code, Digest, Name, Problem};
use torpor_packs::Record;
use torpor_snapshot::{Preparer, check_preparable};
use torpor_state::map::NodeId;
use torpor_store::Store;

use super::fetch::FETCH_TIMEOUT;
use super::sharing::{ASKING_TIMEOUT, no_room};
use super::{Bundle, CodeService, attempt, lock};
use crate::certificates::unix_ms;
use crate::driver::disk::or_exit;
use crate::setup::token::random;

/// Work, or its result, for which no request has waited for this many seconds is dropped.
const UNWANTED_SECONDS_MAX: u32 = 60;

/// An image as a record, or ready for its upload.
#[derive(Clone)]
pub struct Image<T> {
    /// With the time and the salt that it has got.
    pub recipe: Recipe,
    pub content: T,
    pub facts: ComponentFacts,
    pub warnings: Vec<String>,
}

type Made = Result<Image<Record>, Problem>;

#[derive(Default)]
pub(super) struct Images {
    pub secret_key: Option<SecretKey>,
    /// By their revisions' digests. Each holds memory of the control listener's, which so bounds their number.
    making: Mutex<HashMap<Digest, watch::Sender<Option<Made>>>>,
}

impl CodeService {
    /// `room` is for a copy of the component. It goes on for a while if this is dropped.
    pub async fn image(
        self: &Arc<Self>,
        recipe: &Recipe,
        replicas: Vec<NodeId>,
        room: impl Future<Output = Permit>,
    ) -> Result<Image<Bundle>, Problem> {
        let name = recipe.revision_digest();
        let joined = lock(&self.images.making).get(&name).map(watch::Sender::subscribe);
        let mut result = match joined {
            Some(result) => result,
            None => {
                let room = room.await;
                let begin = || {
                    let result = watch::Sender::new(None);
                    let recipe = Recipe { unix_ms: unix_ms(), salt: random(), ..recipe.clone() };
                    let work = self.clone().make_for(result.clone(), recipe, replicas);
                    self.runtime.spawn(async { (work.await, room) });
                    result
                };
                lock(&self.images.making).entry(name).or_insert_with(begin).subscribe()
            }
        };
        let dropped = |_| Code::Overloaded.because("this node has given up preparing the revision");
        let made = result.wait_for(Option::is_some).await.map_err(dropped)?.clone();
        lock(&self.images.making).remove(&name);
        let Image { recipe, content, facts, warnings } = made.expect("it was waited for")?;
        Ok(Image { recipe, content: Bundle::new(content), facts, warnings })
    }

    async fn make_for(
        self: Arc<Self>,
        result: watch::Sender<Option<Made>>,
        recipe: Recipe,
        replicas: Vec<NodeId>,
    ) {
        let name = recipe.revision_digest();
        let is_listed =
            || lock(&self.images.making).get(&name).is_some_and(|it| it.same_channel(&result));
        let work = async {
            result.send_replace(Some(self.make(&recipe, &replicas).await));
            // One who has waited takes it at once.
            result.closed().await;
            while is_listed() {
                sleep(Duration::from_secs(1)).await;
            }
        };
        let unwanted = async {
            let mut seconds = 0;
            while seconds < UNWANTED_SECONDS_MAX {
                sleep(Duration::from_secs(1)).await;
                seconds = if result.is_closed() { seconds + 1 } else { 0 };
            }
        };
        tokio::select! { () = work => {}, () = unwanted => {} }
        lock(&self.images.making).retain(|_, it| !it.same_channel(&result));
    }

    /// Makes those of the wanted records that are images. Returns them, and whether another try could make no more.
    pub(super) async fn make_again(
        self: &Arc<Self>,
        wanted: Vec<Digest>,
        store: Arc<Store>,
    ) -> (Vec<Digest>, bool) {
        let recipe = move |name| or_exit("read", store.recipe_of(name));
        let recipes = self.pool.run(move || Vec::from_iter(wanted.into_iter().filter_map(recipe)));
        let (mut made, mut is_final) = (Vec::new(), true);
        for recipe in recipes.await {
            let (name, mut may_pass) = (recipe.name(), true);
            let make = async {
                let is_passing = |it: &Problem| it.code == Code::Overloaded;
                let made = self.make(&recipe, &[]).await;
                // The app's own words are not for the node's log.
                let image = made
                    .inspect_err(|it| may_pass = is_passing(it))
                    .map_err(|it| anyhow!("{}: {}", recipe.service, it.code))?;
                self.store(vec![image.content]).await?;
                tracing::info!(event = "ImageRemade", service = %recipe.service, "prepared a revision again");
                Ok(true)
            };
            match attempt("prepare", name, FETCH_TIMEOUT, make).await {
                true => made.push(name),
                false => is_final &= !may_pass,
            }
        }
        (made, is_final)
    }

    async fn make(self: &Arc<Self>, recipe: &Recipe, replicas: &[NodeId]) -> Made {
        let (key, tenant) = (self.images.secret_key.as_ref(), &recipe.service.tenant);
        let secrets = recipe.secrets.open(key, &recipe.service)?;
        let absent = || Code::ShardUnavailable.because("no replica that answers has the component");
        let component = self.original(recipe.component, replicas).await.ok_or_else(absent)?;
        let preparer = self.preparer(tenant, component.clone()).await?;
        let (variables, unix_ms, seed) =
            (recipe.variables.clone(), recipe.unix_ms, recipe.seed(key));
        let preparation = Preparation {
            component: component.clone(),
            preparer,
            variables,
            secrets,
            unix_ms,
            seed,
        };
        let source = Source::Preparation(preparation.into());
        let prepared = self.compiles.compile(Some(tenant.clone()), source).await?;
        // It must hold no memory of the compiles' while it waits for more.
        let prepared =
            Compiled { artifact: Bytes::copy_from_slice(&{ prepared.artifact }), ..prepared };

        let warnings = prepared.warnings.clone();
        let (image, owner) = (recipe.secrets.image(recipe.name(), key), tenant.clone());
        let bytes = parts::packing_bytes(&component) + prepared.artifact.len();
        let packed = self.pack(tenant, bytes, move |packer, packs| {
            packer.plan_image(packs, &owner, image, &component, &prepared)
        });
        let unshared = || {
            Code::InvalidComponent.because(
                "its top-level code reads a setting, and can run again only in a component that \
                 shares its engine: it must start with under 64 MiB of data",
            )
        };
        let Packed { record, facts } = packed.await?.ok_or_else(unshared)?;
        let size_bytes = facts.size_bytes + torpor_state::size_of(recipe) as u64;
        let facts = ComponentFacts { size_bytes, ..facts };
        Ok(Image { recipe: recipe.clone(), content: record, facts, warnings })
    }

    /// The native code that prepares the component: this node's, a peer's, or a compiler's.
    async fn preparer(&self, tenant: &Name, component: Bytes) -> Result<Bytes, Problem> {
        let named = self.pool.run(move || {
            check_preparable(&component)?;
            Preparer::module_of(&component).map(|module| (Preparer::name_of(&module), module))
        });
        let (name, module) = named.await.map_err(|it| Code::InvalidComponent.because(it))?;
        let stored = async || {
            let record = self.load(vec![name]).await.pop()?;
            self.pool.run(move || record.run().ok()).await
        };
        let turn = self.sharing.turn(name);
        let _alone = turn.lock().await;
        if let Some(code) = stored().await {
            return Ok(code);
        }
        if attempt("obtain", name, ASKING_TIMEOUT, self.engine_from_peers(name)).await
            && let Some(code) = stored().await
        {
            return Ok(code);
        }
        let source = Source::Preparer(module.into());
        let compiled = self.compiles.compile(Some(tenant.clone()), source).await?;
        let seal = move || {
            let code = Bytes::copy_from_slice(&compiled.artifact);
            (parts::preparer_record(name, &code), code)
        };
        let (record, code) = self.pool.run(seal).await;
        self.store(vec![record]).await.map_err(no_room).map(|()| code)
    }
}
