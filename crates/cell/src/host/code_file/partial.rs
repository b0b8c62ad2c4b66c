//! Loaded code that lacks its cold functions, and reads each when a guest comes to it.
//!
//! The guest waits, and its host does not. If the piece is missing or damaged, it waits for the repair.
//! The node is told of each miss, so that the next wake has that function. Code that is called often is
//! completed in the background, and then no longer depends on the disk.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use torpor_model::Digest;
use torpor_packs::{Piece, Pieces, Span, Spans};

use super::disk::Disk;
use super::{PLAIN_BYTES_PER_TURN, Stretch, ring};
use crate::artifact::HEADER_BYTES;
use crate::engine::Executable;
use crate::guest::{Missing, Work};
use crate::text;

/// How much a miss brings into the page cache, once the code has had so many reads from the disk. A guest
/// that keeps missing is likely to want much more.
const WINDOWS: [(usize, usize); 3] = [(0, 1), (2, 64 << 10), (24, STRETCH_BYTES)];
const STRETCH_BYTES: usize = 512 << 10;
/// After so many misses, each brings its whole piece.
const SINGLE_MISSES_MAX: usize = 1024;
/// Functions that run together often lie together.
const RECENT_PIECES_MAX: usize = 16;
/// The rest of the host's buffers are for wakes.
const READS_MAX: usize = 8;
pub(super) const REPAIR_POLL: Duration = Duration::from_millis(25);
const CALLS_PER_COMPLETION: usize = 256;
/// Further misses are not reported, until the node has been sent these.
const REPORTS_MAX: usize = 256;
const OFFSETS_PER_REPORT_MAX: usize = 2048;

/// Functions that guests came to, and that their wake had not loaded.
#[derive(Debug, Serialize, Deserialize)]
pub struct Missed {
    pub component: Digest,
    /// In its artifact.
    pub offsets: Vec<usize>,
    /// A guest waits, because a function or an archive could not be read.
    pub is_unreadable: bool,
}

thread_local! {
    static UNREPORTED: RefCell<Vec<Missed>> = RefCell::default();
    /// The latest last.
    static RECENT: RefCell<VecDeque<((Digest, Piece), Spans)>> = RefCell::default();
}

pub(super) static READS: Semaphore = Semaphore::const_new(READS_MAX);
static COMPLETING: Semaphore = Semaphore::const_new(1);

impl Missed {
    /// Since this was last asked on the thread that runs guests.
    pub(in crate::host) fn take() -> Vec<Missed> {
        UNREPORTED.take()
    }

    pub(super) fn note_unreadable(component: Digest) {
        Missed::note(component, |it| it.is_unreadable = true);
    }

    fn note(component: Digest, change: impl FnOnce(&mut Missed)) {
        UNREPORTED.with_borrow_mut(|all| {
            let has_room = |it: &Missed| {
                it.component == component && it.offsets.len() < OFFSETS_PER_REPORT_MAX
            };
            let place = all.iter().rposition(has_room).unwrap_or(all.len());
            if place == all.len() && place < REPORTS_MAX {
                all.push(Missed { component, offsets: Vec::new(), is_unreadable: false });
            }
            all.get_mut(place).map(change);
        });
    }
}

pub(super) struct Partial {
    name: Digest,
    pieces: Pieces,
    disk: Arc<Disk>,
    runtime: Handle,
    code: Option<Executable>,
    calls: AtomicUsize,
    misses: AtomicUsize,
    reads: AtomicUsize,
    is_complete: AtomicBool,
    is_lost: AtomicBool,
}

impl Partial {
    pub fn new(name: Digest, pieces: Pieces, code: Executable, disk: Arc<Disk>) -> Partial {
        let (calls, misses, reads, is_complete, is_lost) = Default::default();
        let (code, runtime) = (Some(code), Handle::current());
        Partial { name, pieces, disk, runtime, code, calls, misses, reads, is_complete, is_lost }
    }

    fn code(&self) -> &Executable {
        self.code.as_ref().expect("only the drop takes it")
    }

    /// Where the artifact would begin.
    fn start(&self) -> usize {
        self.code().image().as_ptr().expose_provenance() - HEADER_BYTES
    }

    async fn load(&self, offset: usize) -> Result<()> {
        let piece = self.pieces.cold_at(offset).expect("only cold functions are breakpoints");
        let key = (self.name, piece);
        let known =
            RECENT.with_borrow_mut(|all| all.remove(all.iter().position(|it| it.0 == key)?));
        let spans = match known {
            Some((_, spans)) => spans,
            None => {
                let stored = self.read(piece).await?;
                let is_full = RECENT.with_borrow(|all| all.len() >= RECENT_PIECES_MAX);
                let oldest = RECENT.with_borrow_mut(|all| all.pop_front_if(|_| is_full));
                let mut spans = oldest.map(|(_, spans)| spans).unwrap_or_default();
                piece.expand(&stored, &mut spans).map(|()| spans)?
            }
        };
        if self.misses.fetch_add(1, Relaxed) < SINGLE_MISSES_MAX {
            self.write(&[spans.at(offset).expect("only cold functions are breakpoints")])?;
        } else {
            self.write(&Vec::from_iter(spans.iter()))?;
        }
        RECENT.with_borrow_mut(|all| all.push_back((key, spans)));
        Missed::note(self.name, |it| it.offsets.push(offset));
        Ok(())
    }

    async fn read(&self, piece: Piece) -> Result<Bytes> {
        let (found, wanted) = (self.disk.find(self.name).await?, piece.place());
        let is_uncached = || ring::is_uncached(&found.part(wanted.clone()));
        let turn = if is_uncached() { Some(READS.acquire().await?) } else { None };
        if turn.is_none() || !is_uncached() {
            return self.disk.read(found.part(wanted), true).await;
        }
        let (reads, cold) = (self.reads.fetch_add(1, Relaxed), Stretch(self.pieces.cold()));
        let (_, bytes) = WINDOWS[WINDOWS.partition_point(|(after, _)| *after <= reads) - 1];
        let start = wanted.start - (wanted.start - cold.place().start) % bytes;
        let end = (start + bytes).clamp(wanted.end, cold.place().end);
        let around = self.disk.read(found.part(start..end), true).await?;
        Ok(around.slice(wanted.start - start..wanted.end - start))
    }

    /// They are of one piece, in order.
    fn write(&self, spans: &[Span]) -> Result<()> {
        let (first, (last, bytes)) = (spans[0].0, spans[spans.len() - 1]);
        let write = |text: &mut [u8]| {
            for (offset, bytes) in spans {
                text[offset - first..][..bytes.len()].copy_from_slice(bytes);
            }
        };
        // SAFETY: the spans are verified and whole functions, and this is the thread that runs guests.
        Ok(unsafe {
            text::rewrite(self.start() + first..self.start() + last + bytes.len(), write)
        }?)
    }

    /// Calls get a turn after each piece.
    async fn complete(&self) -> Result<()> {
        let mut spans = Spans::default();
        for stretch in Stretch::all(self.pieces.cold(), STRETCH_BYTES) {
            let stored = stretch.read(&self.disk, self.name).await?;
            for (piece, stored) in stretch.within(&stored) {
                piece.expand(stored, &mut spans)?;
                self.write(&Vec::from_iter(spans.iter()))?;
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }

    /// Whether a repair has compiled the component into other pieces.
    async fn is_replaced(&self) -> bool {
        let pieces = self.disk.run(self.name, true).await.map(|run| run.pieces());
        pieces.is_ok_and(|it| {
            it.is_none_or(|it| it.is_ok_and(|it| it.checksum != self.pieces.checksum))
        })
    }
}

impl Missing for Partial {
    fn supply(self: Arc<Self>, address: usize) -> Work {
        Box::pin(async move {
            let mut is_news = true;
            while let Err(error) = self.load(address - self.start()).await {
                if std::mem::take(&mut is_news) {
                    let (digest, cause) = (self.name, format!("{error:#}"));
                    tracing::warn!(event = "CodeUnusable", %digest, cause, "cannot load a function");
                }
                if Box::pin(self.is_replaced()).await {
                    self.is_lost.store(true, Relaxed);
                    wasmtime::bail!("it is lost");
                }
                Missed::note_unreadable(self.name);
                tokio::time::sleep(REPAIR_POLL).await;
            }
            Ok(())
        })
    }

    fn trap_address(&self) -> usize {
        self.code().trap_address().expect("without one, a compiler leaves nothing cold")
    }

    /// If other code is being completed, or this fails, a later call tries again.
    fn note_call(self: Arc<Self>) {
        if !self.is_complete.load(Relaxed)
            && self.calls.fetch_add(1, Relaxed) >= CALLS_PER_COMPLETION
            && let Ok(alone) = COMPLETING.try_acquire()
        {
            tokio::spawn(async move {
                self.is_complete.store(self.complete().await.is_ok(), Relaxed);
                self.calls.store(0, Relaxed);
                drop(alone);
            });
        }
    }

    fn is_lost(&self) -> bool {
        self.is_lost.load(Relaxed)
    }
}

impl Drop for Partial {
    /// Large code takes longer than a turn to free.
    fn drop(&mut self) {
        if let Some(code) = self.code.take_if(|_| self.pieces.plain_bytes > PLAIN_BYTES_PER_TURN) {
            self.runtime.spawn_blocking(move || drop(code));
        }
    }
}
