//! Puts the hot pieces of native code where they will run, with breakpoints between them.
//!
//! Code with mapped images goes into a file without a name, because Wasmtime then maps its data straight
//! from there. Other code goes into [pages](CodePages) that may have been used before.

use std::cell::RefCell;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result};
use torpor_model::Digest;
use torpor_packs::{Damaged, Piece, Pieces, Span, Spans};
use wasmtime::Engine;

use crate::artifact::{self, HEADER_BYTES};
use crate::engine::{Executable, Profile};
use crate::host::code_pages::{CodePages, Pages};
use crate::text;

thread_local! {
    static EXPANDED: RefCell<Spans> = RefCell::default();
}

pub(super) struct Placing {
    pub profile: Profile,
    /// The pages with cold functions, as offsets into the code.
    gapped: Range<usize>,
    place: Place,
}

enum Place {
    Pages(Pages),
    /// With the spans of the gapped pages, which the file does not get.
    File(File, Vec<(usize, Vec<u8>)>),
}

impl Placing {
    /// `stored` is the first of the pieces.
    pub fn begin(
        name: Digest,
        pieces: &Pieces,
        stored: &[u8],
        stock: &CodePages,
        is_kept: bool,
    ) -> Result<Placing> {
        EXPANDED.with_borrow_mut(|spans| {
            pieces.hot().first().ok_or(Damaged)?.expand(stored, spans)?;
            let (_, start) = spans.at(0).ok_or(Damaged)?;
            artifact::verify_header(start, name, pieces.plain_bytes)?;
            let profile = Profile::of_code(&start[HEADER_BYTES..]);
            let profile = profile.context("it is for an unknown engine")?;
            let Range { start, end } = pieces.cold_extent();
            // A tick bars such code's pages, and could do so while a function is written to them.
            anyhow::ensure!(
                start == end || profile.checks_epochs(),
                "an engine's code has cold functions"
            );
            let gapped = text::pages_of(
                start.saturating_sub(HEADER_BYTES)..end.saturating_sub(HEADER_BYTES),
            );
            let place = match profile {
                Profile::Mapped => Place::File(text::unsealed_file("torpor-code")?, Vec::new()),
                Profile::Copied | Profile::Plain | Profile::Unchecked | Profile::Deep => {
                    Place::Pages(stock.take_gapped(pieces.plain_bytes, gapped.clone(), is_kept)?)
                }
            };
            let mut placing = Placing { profile, gapped, place };
            spans.iter().try_for_each(|span| placing.write(span))?;
            Ok(placing)
        })
    }

    /// A damaged piece changes nothing.
    pub fn add(&mut self, piece: &Piece, stored: &[u8]) -> Result<()> {
        EXPANDED.with_borrow_mut(|spans| {
            piece.expand(stored, spans)?;
            spans.iter().try_for_each(|span| self.write(span))
        })
    }

    fn write(&mut self, (offset, bytes): Span) -> Result<()> {
        match &mut self.place {
            Place::Pages(pages) => pages.as_mut()[offset..][..bytes.len()].copy_from_slice(bytes),
            Place::File(file, gapped) => {
                let at =
                    |place: usize| (HEADER_BYTES + place).saturating_sub(offset).min(bytes.len());
                let place = |at: usize| (offset + at).saturating_sub(HEADER_BYTES);
                let [code, start, end] = [0, self.gapped.start, self.gapped.end].map(at);
                file.write_all_at(&bytes[code..start], place(code) as u64)?;
                gapped.extend((start < end).then(|| (place(start), bytes[start..end].to_vec())));
                file.write_all_at(&bytes[end..], place(end) as u64)?;
            }
        }
        Ok(())
    }

    /// # Safety
    ///
    /// It must have been given all the hot pieces, and `stock` must be the engine's code memory.
    pub unsafe fn finish(self, engine: &Engine, stock: &CodePages) -> Result<Executable> {
        let (file, spans) = match self.place {
            // SAFETY: the pieces' checksums show that these are the bytes which a compiler made.
            Place::Pages(pages) => return Ok(unsafe { stock.deserialize(engine, pages) }?),
            Place::File(file, spans) => (file, spans),
        };
        text::seal(&file)?;
        // SAFETY: likewise, and nothing runs the code before it has all its hot functions.
        unsafe {
            let code = Executable::in_file(engine, &file)?;
            let start = code.image().as_ptr().expose_provenance();
            let gapped = start + self.gapped.start..start + self.gapped.end;
            text::cover(gapped.clone())?;
            text::rewrite(gapped, |text| {
                for (offset, bytes) in spans {
                    text[offset - self.gapped.start..][..bytes.len()].copy_from_slice(&bytes);
                }
            })?;
            Ok(code)
        }
    }
}
