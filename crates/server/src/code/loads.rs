//! Reading records from this node's disk, on threads that no write and no upload can hold.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::error::Elapsed;
use torpor_cell::now;
use torpor_model::Digest;
use torpor_packs::Record;

use super::{CodeService, held};

/// A load takes no further record once it has this much.
const LOAD_BYTES: usize = 8 << 20;
/// A disk that takes longer than these together counts as hung, and a peer does better to ask another.
const WAIT_MAX: Duration = Duration::from_secs(2);
const WAIT_PER_RECORD: Duration = Duration::from_millis(20);
const BYTES_PER_SECOND_MIN: f64 = 2e6;

/// Which copies will do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Copies {
    Whole,
    /// Also those that are damaged, and can still run.
    Remains,
    /// Also those that cannot run, and still hold what was uploaded.
    Uploads,
}

impl CodeService {
    /// This node's sound copies of the first few of `names`, in order.
    pub(super) async fn load(&self, names: Vec<Digest>) -> Vec<Record> {
        let load = |names| self.load_within(names, Copies::Whole, Duration::MAX);
        first_sound(names, load).await.unwrap_or_default()
    }

    /// The same, unless the disk hangs. It may still wait for memory, which only transfers hold.
    ///
    /// The peer takes a name that is passed over to be gone, so the packs are searched for it first.
    pub(super) async fn load_for_peer(
        self: &Arc<Self>,
        names: Vec<Digest>,
        copies: Copies,
    ) -> Result<Vec<Record>, Elapsed> {
        first_sound(names, |names| self.search_and_load(names, copies)).await
    }

    async fn search_and_load(self: &Arc<Self>, names: Vec<Digest>, copies: Copies) -> Loaded {
        let (files, asked) = (self.files.clone(), names.clone());
        let find = self.readers.run(move || {
            let mut total = 0;
            let due = |name: &Digest| {
                let is_due = total < LOAD_BYTES;
                total += files.size_bytes(*name).filter(|_| files.has(*name)).unwrap_or(0);
                is_due
            };
            asked.into_iter().take_while(due).find(|name| !files.is_indexed(*name))
        });
        let wait_max = WAIT_MAX + WAIT_PER_RECORD * names.len() as u32;
        if let Some(name) = tokio::time::timeout(wait_max, find).await? {
            // It outlasts the wait, so that a slow one keeps its turn and takes only one thread.
            let code = self.clone();
            let search = self.runtime.spawn(async move { code.search_for(name).await });
            _ = tokio::time::timeout(WAIT_MAX, search).await?;
        }
        self.load_within(names, copies, WAIT_MAX).await
    }

    async fn load_within(&self, names: Vec<Digest>, copies: Copies, wait_max: Duration) -> Loaded {
        let (files, same_files) = (self.files.clone(), self.files.clone());
        let choose = move || {
            let (mut chosen, mut total) = (Vec::new(), 0);
            let mut names = names.into_iter();
            let will_do = |name| match copies {
                Copies::Whole => false,
                Copies::Remains => true,
                Copies::Uploads => files.holds_upload(name),
            };
            while total < LOAD_BYTES
                && let Some(name) = names.next()
            {
                if let Some(bytes) = files.size_bytes(name)
                    && (files.claim(name) || will_do(name))
                {
                    chosen.push(name);
                    total += bytes;
                }
            }
            (chosen, total, names.collect())
        };
        let (chosen, bytes, unread) =
            tokio::time::timeout(wait_max, self.readers.run(choose)).await?;
        // A thread that hangs must not hold it.
        let claim = Arc::new(self.outgoing.acquire(None, bytes, now()).await);
        let reading = WAIT_PER_RECORD * chosen.len() as u32
            + Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_MIN);
        let read = move |name| match copies {
            Copies::Whole => same_files.get(name),
            Copies::Remains => same_files.remains(name),
            Copies::Uploads => same_files.with_upload(name),
        };
        let get = move || Vec::from_iter(chosen.into_iter().filter_map(read));
        let read = tokio::time::timeout(wait_max.saturating_add(reading), self.readers.run(get));
        Ok((read.await?.into_iter().map(|record| held(record, claim.clone())).collect(), unread))
    }
}

/// The sound ones of the records that one load has read, and the names that it has not looked at.
type Loaded = Result<(Vec<Record>, Vec<Digest>), Elapsed>;

/// Gives nothing only if none of `names` is sound, for that is how a peer takes it.
async fn first_sound<F: Future<Output = Loaded>>(
    mut names: Vec<Digest>,
    load: impl Fn(Vec<Digest>) -> F,
) -> Result<Vec<Record>, Elapsed> {
    loop {
        let (records, unread) = load(names).await?;
        if !records.is_empty() || unread.is_empty() {
            return Ok(records);
        }
        names = unread;
    }
}
