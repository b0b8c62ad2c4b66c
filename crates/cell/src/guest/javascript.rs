//! Tells when the engine of componentize-js, StarlingMonkey, gives up on a body, and which uploads of JavaScript are unsafe.
//!
//! If the stream of a response or an upload fails, the engine finishes the body as if it were whole.
//! All that sets this apart is a warning on standard error, so the end of that line is a trap.
//!
//! A guest could print the same words, so they count only as one whole write, while a body is under way.
//! JavaScript can log [`STOPPED`] in just that way, so it counts only if the body is finished next.

use memchr::memmem;
use torpor_model::{Code, Problem};
use wasmtime_environ::wasmparser::{Parser, Payload};

use super::exchange::Answer;

pub(super) const STOPPED: &[u8] =
    b"Warning: JS event loop terminated without completing the request.\n";

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum GaveUp {
    #[error("the stream of a body threw an exception")]
    Threw,
    /// The engine has finished the response just before it says this.
    #[error("the stream of the response gave a chunk that is no Uint8Array")]
    BadChunk,
    #[error("the event loop stopped with work unfinished")]
    Stopped,
}

/// Follows the writes to standard error.
#[derive(Default)]
pub(super) struct Warnings(Option<GaveUp>);

impl Warnings {
    /// The cause may follow the engine's words on their line, and belongs in the log.
    pub fn follow(&mut self, written: &[u8], answer: &Answer) -> Result<(), GaveUp> {
        self.0 = self.0.or(match written {
            b"Warning: body ReadableStream closed during body streaming. Exception: " => {
                Some(GaveUp::Threw)
            }
            b"Error: read operation on body ReadableStream didn't respond with a Uint8Array. \
              Received value: " => {
                answer.disown();
                Some(GaveUp::BadChunk)
            }
            _ => None,
        });
        self.0.filter(|_| written.ends_with(b"\n")).map_or(Ok(()), Err)
    }
}

/// Refuses a component that has the engine, and no standard streams for its warnings. Such a one still
/// imports standard error, for its adapter's use.
///
/// It is for new uploads alone, so that what is deployed already can be compiled again.
pub fn check_warnings_show(component: &[u8]) -> Result<(), Problem> {
    if !has_engine(component) {
        return Ok(());
    }
    let mut depth = 0;
    for payload in Parser::new(0).parse_all(component) {
        match payload {
            Ok(Payload::Version { .. }) => depth += 1,
            Ok(Payload::End(_)) => depth -= 1,
            Ok(Payload::ComponentImportSection(imports)) if depth == 1 => {
                let mut names = imports.into_iter().map_while(Result::ok).map(|it| it.name.name);
                if names.any(|name| name.starts_with("wasi:cli/stdout@")) {
                    return Ok(());
                }
            }
            Ok(_) => {}
            // The compiler has better words for that.
            Err(_) => return Ok(()),
        }
    }
    Err(Code::InvalidComponent.because(
        "this JavaScript was built with `--disable stdio`, so a broken stream would pass for a whole \
         body: build it without that option",
    ))
}

pub(super) fn has_engine(component: &[u8]) -> bool {
    memmem::find(component, STOPPED.trim_ascii_end()).is_some()
}
