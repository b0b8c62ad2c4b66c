//! Results go to stdout and progress to stderr. Other people's text never reaches a terminal as
//! control characters, and a reader that went away changes no exit code.

use std::fmt::Display;
use std::io::{self, IsTerminal, Write};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Context;
use serde::Serialize;

static READER_LEFT: AtomicBool = AtomicBool::new(false);

/// Whether a result could not be written, because nobody reads stdout any more.
pub fn reader_left() -> bool {
    READER_LEFT.load(Ordering::Relaxed)
}

pub fn progress(message: impl Display) {
    // There is nowhere left to report that stderr failed.
    let _ = io::stderr().write_all(format!("{}\n", printable(&message.to_string())).as_bytes());
}

/// Awaits `work`. While that takes long, it says what `stage` the work has reached, ever more rarely.
pub async fn waiting<T>(stage: impl Fn() -> String, work: impl Future<Output = T>) -> T {
    const PAUSE_MIN: Duration = Duration::from_secs(2);
    const PAUSE_MAX: Duration = Duration::from_secs(15);
    let (start, mut work) = (Instant::now(), std::pin::pin!(work));
    loop {
        let pause = (start.elapsed() / 2).clamp(PAUSE_MIN, PAUSE_MAX);
        match tokio::time::timeout(pause, &mut work).await {
            Ok(done) => return done,
            Err(_) => progress(format_args!("  {} s: {}", start.elapsed().as_secs(), stage())),
        }
    }
}

/// Prints `value` under `--json`, and otherwise `text`.
pub fn result(json: bool, value: &impl Serialize, text: impl Display) -> anyhow::Result<()> {
    let text = match json {
        true => serde_json::to_string(value)?,
        false => printable(text.to_string().trim_end()),
    };
    write(format!("{text}\n").as_bytes())
}

pub fn names<'a>(names: impl IntoIterator<Item = &'a torpor_model::Name>) -> String {
    names.into_iter().map(|name| name.as_str()).collect::<Vec<_>>().join(" ")
}

/// Prints a guest's body: exactly into a file or a pipe, and as harmless text on a terminal.
pub fn body(bytes: &[u8]) -> anyhow::Result<()> {
    if !io::stdout().is_terminal() {
        return write(bytes);
    }
    write(printable(&String::from_utf8_lossy(bytes).replace("\r\n", "\n")).as_bytes())
}

/// Prints a body in pieces, as [`body`] does. It holds the start of a character that the next piece ends.
#[derive(Default)]
pub struct Pieces(Vec<u8>);

impl Pieces {
    pub fn print(&mut self, piece: &[u8]) -> anyhow::Result<()> {
        if !io::stdout().is_terminal() {
            return write(piece);
        }
        body(&self.complete(piece))
    }

    pub fn finish(self) -> anyhow::Result<()> {
        body(&self.0)
    }

    fn complete(&mut self, piece: &[u8]) -> Vec<u8> {
        self.0.extend(piece);
        let held = self.0.utf8_chunks().last().map_or(0, |it| it.invalid().len());
        self.0.drain(..self.0.len() - held).collect()
    }
}

fn write(bytes: &[u8]) -> anyhow::Result<()> {
    let mut stdout = io::stdout().lock();
    match stdout.write_all(bytes).and_then(|()| stdout.flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => {
            READER_LEFT.store(true, Ordering::Relaxed);
            Ok(())
        }
        written => written.context("cannot write the result to stdout"),
    }
}

fn printable(text: &str) -> String {
    let mut printable = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() && !matches!(character, '\n' | '\t') {
            printable.extend(character.escape_default());
        } else {
            printable.push(character);
        }
    }
    printable
}

/// Aligns `rows` under `heading`.
pub fn table<const COLUMNS: usize>(
    heading: [&str; COLUMNS],
    rows: impl Iterator<Item = [String; COLUMNS]>,
) -> String {
    let rows: Vec<_> = std::iter::once(heading.map(String::from)).chain(rows).collect();
    let widths: [usize; COLUMNS] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0)
    });
    let line = |row: &[String; COLUMNS]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        format!("{}\n", cells.collect::<String>().trim_end())
    };
    rows.iter().map(line).collect()
}

pub fn time(unix_ms: u64) -> String {
    /// The end of the year 9999, beyond which RFC 3339 has no spelling.
    const UNIX_MS_MAX: u64 = 253_402_300_799_000;
    let time = UNIX_EPOCH + Duration::from_millis(unix_ms.min(UNIX_MS_MAX));
    humantime::format_rfc3339_seconds(time).to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn control_characters_are_spelled_out() {
        assert_eq!(printable("é\u{1b}[2J\r\u{9b}\n"), "é\\u{1b}[2J\\r\\u{9b}\n");
    }

    #[test]
    fn a_character_may_span_two_pieces() {
        let mut pieces = Pieces::default();
        assert_eq!(pieces.complete(b"a\xe2\x82"), b"a");
        assert_eq!(pieces.complete(b"\xacb"), "€b".as_bytes());
    }

    #[test]
    fn columns_are_as_wide_as_their_widest_cell() {
        let rows = [["longer".to_string(), "1".to_string()]];
        assert_eq!(table(["A", "B"], rows.into_iter()), "A       B\nlonger  1\n");
    }
}
