//! Carries out the core's effects on code in bulk, and tells it what the disk has found.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use torpor_cell::HostChannels;
use torpor_core::code::audit::Count;
use torpor_core::code::in_use::InUse;
use torpor_core::code::repair::{CodeEffect, CodeEvent};
use torpor_core::event::Event;
use torpor_packs::Marks;
use torpor_store::Store;

use super::{CodeService, lock};
use crate::driver::Inputs;
use crate::driver::disk::or_exit;

const WATCH_INTERVAL: Duration = Duration::from_millis(250);
const COUNT_RETRY: Duration = Duration::from_secs(5);

impl CodeService {
    pub async fn carry_out(
        self: Arc<Self>,
        effect: CodeEffect,
        store: Arc<Store>,
        hosts: Arc<HostChannels>,
    ) -> Event {
        let code = self.clone();
        Event::Code(match effect {
            CodeEffect::Fetch { batch, components, from } => {
                let (mut obtained, mut lacks_rest) = self.fetch_many(from, &components).await;
                let mut others = components;
                others.retain(|it| from == code.node && !obtained.contains(it));
                if !others.is_empty() {
                    let (made, is_final) = code.make_again(others.clone(), store).await;
                    others.retain(|it| !made.contains(it));
                    obtained.extend(made);
                    lacks_rest &= is_final;
                }
                let runnable = code.runnable(others).await;
                CodeEvent::Fetched { batch, obtained, lacks_rest, runnable }
            }
            CodeEffect::BeginCollection => {
                let marks = self.pool.run(move || code.files.begin_collection()).await;
                *lock(&self.marks) = Some(marks);
                CodeEvent::CollectionBegun
            }
            CodeEffect::Count(count) => CodeEvent::Counted(self.count(count, store).await),
            CodeEffect::ReadBack => {
                self.read_back(store).await;
                CodeEvent::ReadBack
            }
            CodeEffect::Mark => {
                CodeEvent::Marked { lacks_named: self.pool.run(move || code.mark(&store)).await }
            }
            CodeEffect::Sweep(in_use) => {
                let sweep = move || {
                    let marks = lock(&code.marks).take().expect("it has begun");
                    let swept = marks.and_then(|marks| code.sweep(marks, &in_use, &store, &hosts));
                    let freed = swept.unwrap_or_else(|cause| {
                        super::exit_if_disk_failed(&cause);
                        tracing::warn!(event = "CollectionFailed", %cause, "cannot collect code");
                        false
                    });
                    CodeEvent::Collected { freed }
                };
                self.pool.run(sweep).await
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

    /// Says whether rows name code that is not here.
    fn mark(&self, store: &Store) -> bool {
        let Some(Ok(marks)) = &mut *lock(&self.marks) else { return false };
        let mut lacks_named = false;
        let marked = store.each_code(|naming| {
            marks.add(naming.component);
            lacks_named = lacks_named || !self.files.has(naming.component);
        });
        or_exit("read", marked);
        lacks_named
    }

    /// Says whether the disk got room back.
    fn sweep(
        &self,
        mut marks: Marks,
        in_use: &InUse,
        store: &Store,
        hosts: &HostChannels,
    ) -> io::Result<bool> {
        let parts = in_use.listings.iter().flat_map(|listing| self.parts_of(*listing));
        in_use
            .components
            .union(&in_use.listings)
            .copied()
            .chain(parts)
            .for_each(|it| marks.add(it));
        // The same component may come back in other pieces, which a host could not add to those that it has.
        hosts.forget_code(&self.files.unmarked_in_pieces(&mut marks)?);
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
            for component in self.files.take_awaited() {
                inputs.complete(Event::Code(CodeEvent::Awaited(component))).await;
            }
            if self.files.take_damage() {
                inputs.complete(Event::Code(CodeEvent::Damaged)).await;
            }
        }
    }
}
