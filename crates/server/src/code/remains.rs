//! The last resorts, for code of which no whole copy can be had.

use std::collections::{BTreeMap, BTreeSet};

use tokio::time::Instant;
use torpor_model::Digest;
use torpor_packs::Record;

use super::fetch::{FETCH_TIMEOUT, after, pace, unheld};
use super::transfer::Client;
use super::{CodeService, attempt};

impl CodeService {
    /// Takes the uploads that this node lacks from a peer that has no native code for them.
    /// Returns whether it has taken all that the peer has.
    pub(super) async fn take_uploads(&self, peer: &Client, names: Vec<Digest>) -> bool {
        let lacking = self.without_upload(names).await;
        let mut unasked = &lacking[..];
        while !unasked.is_empty() {
            let take = async {
                let began = Instant::now();
                let records =
                    Vec::from_iter(peer.uploads(unasked, &self.incoming).await?.iter().map(unheld));
                for need in self.without_upload(needs_of(&records)).await {
                    self.keep_uploads(peer.uploads(&[need], &self.incoming).await?).await?;
                }
                self.keep_uploads(records.clone()).await?;
                pace(began, records.iter().map(|it| it.bytes().len()).sum()).await;
                Ok(Some(after(unasked, records.last().map(Record::name))))
            };
            match attempt("obtain", unasked[0], FETCH_TIMEOUT, take).await {
                Some(rest) => unasked = rest,
                None => return false,
            }
        }
        true
    }

    /// Then this node cannot deny that it has them.
    pub(super) async fn fails_to_read_any(&self, names: Vec<Digest>) -> bool {
        let files = self.files.clone();
        self.readers.run(move || names.into_iter().any(|name| files.fails_to_read(name))).await
    }

    async fn without_upload(&self, mut names: Vec<Digest>) -> Vec<Digest> {
        let files = self.files.clone();
        let sort_out = move || {
            let mut has_upload = files.whole_uploads();
            names.retain(|name| !has_upload(*name));
            names
        };
        self.pool.run(sort_out).await
    }

    async fn keep_uploads(&self, records: Vec<Record>) -> std::io::Result<()> {
        let files = self.files.clone();
        let kept = self.pool.run(move || files.keep_uploads(records)).await;
        kept.inspect_err(|error| self.note_refusal(error))
    }

    /// For those of `names` of which nothing is here, takes the peer's damaged copies that can still run.
    pub(super) async fn take_remains(&self, peer: &Client, names: &[Digest]) -> anyhow::Result<()> {
        loop {
            let absent = self.absent(names.to_vec()).await;
            if absent.is_empty() {
                return Ok(());
            }
            // They must not hold memory while what they need waits for it.
            let records =
                Vec::from_iter(peer.remains(&absent, &self.incoming).await?.iter().map(unheld));
            for need in self.absent(needs_of(&records)).await {
                self.keep_remains(peer.remains(&[need], &self.incoming).await?).await?;
            }
            if self.keep_remains(records).await? == 0 {
                return Ok(());
            }
        }
    }

    /// Compiles the uploaded bytes, if they can be put together. Returns whether they could.
    pub(super) async fn compile_original(&self, name: Digest) -> anyhow::Result<bool> {
        let Some(bytes) = self.own_original(name).await else { return Ok(false) };
        self.store(vec![self.build(None, name, bytes).await?]).await?;
        Ok(true)
    }

    /// Those of `names` that a cell host could run from what is here.
    pub(super) async fn runnable(&self, mut names: Vec<Digest>) -> Vec<Digest> {
        if names.is_empty() {
            return names;
        }
        let (files, mut shared) = (self.files.clone(), BTreeMap::new());
        let runs = move |name: &mut Digest| {
            let need_runs = |need: &Digest| {
                *shared.entry(*need).or_insert_with(|| files.remains(*need).is_some())
            };
            files.remains(*name).is_some_and(|record| record.header().needs.iter().all(need_runs))
        };
        self.pool.run(move || names.extract_if(.., runs).collect()).await
    }

    async fn absent(&self, mut names: Vec<Digest>) -> Vec<Digest> {
        let files = self.files.clone();
        self.pool.run(move || names.extract_if(.., |name| !files.has_any(*name)).collect()).await
    }

    async fn keep_remains(&self, records: Vec<Record>) -> std::io::Result<usize> {
        let files = self.files.clone();
        match records.is_empty() {
            true => Ok(0),
            false => self.pool.run(move || files.keep_remains(records)).await,
        }
    }
}

fn needs_of(records: &[Record]) -> Vec<Digest> {
    let needs: BTreeSet<_> = records.iter().flat_map(|it| &it.header().needs).copied().collect();
    needs.into_iter().collect()
}
