//! Carries out the core's effects on code in bulk, and tells it what the disk has found.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Context;
use torpor_core::code::audit::Count;
use torpor_core::code::repair::{CodeEffect, CodeEvent};
use torpor_core::event::Event;
use torpor_store::Store;

use super::{CodeService, lock};
use crate::driver::Inputs;
use crate::driver::disk::or_exit;

const WATCH_INTERVAL: Duration = Duration::from_millis(250);
const COUNT_RETRY: Duration = Duration::from_secs(5);

impl CodeService {
    pub async fn carry_out(self: Arc<Self>, effect: CodeEffect, store: Arc<Store>) -> Event {
        let code = self.clone();
        Event::Code(match effect {
            CodeEffect::Fetch { batch, components, from } => {
                let (obtained, lacks_rest) = self.fetch_many(from, &components).await;
                let others =
                    components.into_iter().filter(|it| from == code.node && !obtained.contains(it));
                let runnable = code.runnable(others.collect()).await;
                CodeEvent::Fetched { batch, obtained, lacks_rest, runnable }
            }
            CodeEffect::BeginCollection => {
                self.pool
                    .run(move || *lock(&code.marks) = Some(code.files.begin_collection()))
                    .await;
                CodeEvent::CollectionBegun
            }
            CodeEffect::Count(count) => CodeEvent::Counted(self.count(count, store).await),
            CodeEffect::ReadBack => {
                self.read_back(store).await;
                CodeEvent::ReadBack
            }
            CodeEffect::Collect => {
                let mut lacks_named = false;
                let collect = move || {
                    let freed = code.collect(&store, &mut lacks_named).unwrap_or_else(|error| {
                        let cause = format!("{error:#}");
                        tracing::warn!(event = "CollectionFailed", cause, "cannot collect code");
                        false
                    });
                    CodeEvent::Collected { lacks_named, freed }
                };
                self.pool.run(collect).await
            }
        })
    }

    /// A count that fails has shown nothing, so it is repeated until it can be made.
    async fn count(&self, mut count: Box<Count>, store: Arc<Store>) -> Box<Count> {
        let mut lacks = loop {
            let files = self.files.clone();
            match self.pool.run(move || files.detached_lacking()).await {
                Ok(lacks) => break lacks,
                Err(cause) => {
                    tracing::warn!(event = "CensusFailed", %cause, "cannot look for missing code");
                    tokio::time::sleep(COUNT_RETRY).await;
                }
            }
        };
        let files = self.files.clone();
        let compare = move || {
            let mut has_upload = files.whole_uploads();
            let compared = store.each_code(|naming| {
                if lacks(&files, naming.component) {
                    count.add(naming, &mut has_upload);
                }
            });
            or_exit("read", compared);
            count
        };
        self.pool.run(compare).await
    }

    /// Says whether the disk got room back.
    fn collect(&self, store: &Store, lacks_named: &mut bool) -> anyhow::Result<bool> {
        let mut marks = lock(&self.marks).take().context("none was begun")??;
        store.each_code(|naming| {
            marks.add(naming.component);
            *lacks_named |= !self.files.has(naming.component);
        })?;
        let collected = self.files.collect_with(marks, &|bytes| store.lend_spare(bytes))?;
        if collected != Default::default() {
            let (records, freed_mib) = (collected.records, collected.freed_bytes >> 20);
            tracing::info!(event = "CodeCollected", records, freed_mib, "collected unused code");
        }
        Ok(collected.freed_bytes > 0)
    }

    pub async fn watch(self: Arc<Self>, inputs: Inputs) {
        loop {
            tokio::time::sleep(WATCH_INTERVAL).await;
            if self.refused.swap(false, Ordering::Relaxed) {
                inputs.complete(Event::Code(CodeEvent::Refused)).await;
            }
            if self.unanswered.swap(false, Ordering::Relaxed) {
                inputs.complete(Event::Code(CodeEvent::Unanswered)).await;
            }
            if self.files.take_damage() {
                inputs.complete(Event::Code(CodeEvent::Damaged)).await;
            }
        }
    }
}
