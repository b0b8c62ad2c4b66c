//! The trace: a line per event, with its true time. A run is the same with and without one.

use std::fmt;
use std::io::{self, BufWriter, Write};

use torpor_model::Instant;
use xxhash_rust::xxh3::Xxh3Default;

/// The first line, which versions the format.
const HEADER: &str = "torpor trace 1";

/// Adds a line, and does not even evaluate its arguments in a run without a trace.
macro_rules! trace {
    ($world:expr, $($format:tt)*) => {
        if let Some(trace) = &mut $world.trace {
            trace.line($world.now, format_args!($($format)*));
        }
    };
}
pub(crate) use trace;

pub struct Trace {
    out: BufWriter<Box<dyn Write>>,
    /// The first failure to write, kept for the end so that it cannot change the run.
    written: io::Result<()>,
    hasher: Xxh3Default,
}

impl Trace {
    pub fn new(out: Box<dyn Write>) -> Trace {
        let hasher = Xxh3Default::new();
        let mut trace = Trace { out: BufWriter::new(out), written: Ok(()), hasher };
        trace.line(Instant(0), format_args!("{HEADER}"));
        trace
    }

    pub fn line(&mut self, now: Instant, text: fmt::Arguments<'_>) {
        let line = format!("{:3}.{:09} {text}\n", now.0 / 1_000_000_000, now.0 % 1_000_000_000);
        self.hasher.update(line.as_bytes());
        if self.written.is_ok() {
            self.written = self.out.write_all(line.as_bytes());
        }
    }

    /// Returns the digest of all lines.
    pub fn finish(mut self) -> io::Result<String> {
        self.written?;
        self.out.flush()?;
        Ok(format!("{:032x}", self.hasher.digest128()))
    }
}
