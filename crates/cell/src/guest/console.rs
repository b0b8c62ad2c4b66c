//! A guest's standard output and error, as bounded lines of text with its secrets masked.
//!
//! Writing never blocks and never fails, so a guest behaves the same however much it prints. Secrets
//! are masked in whole lines, so that one which is written in pieces is still found.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use tokio::io::AsyncWrite;
use torpor_model::Size;
use torpor_model::activation::Secrets;
use torpor_model::logs::{CALL_BYTES_MAX, CALL_LINES_MAX, LINE_BYTES_MAX, Stream};
use wasmtime_wasi::cli::{IsTerminal, StdoutStream};
use wasmtime_wasi::p2::{OutputStream, Pollable, StreamError, StreamResult};

use super::javascript::Warnings;
use super::line::Line;

const MASK: &str = "[secret]";
/// These come on top of the guest's own, so that a trap is told even after a flood.
const REMARKS_MAX: usize = 16;

#[derive(Default)]
pub(super) struct Console {
    /// Of standard output, and of standard error.
    unfinished: [Vec<u8>; 2],
    finished: Vec<(Stream, String)>,
    bytes: usize,
    lines: usize,
    remarks: usize,
    dropped_bytes: u64,
}

impl Console {
    pub fn print(&mut self, stream: Stream, mut bytes: &[u8], secrets: &Secrets) {
        while !bytes.is_empty() && self.dropped_bytes == 0 && self.lines < CALL_LINES_MAX {
            let room = &bytes[..bytes.len().min(CALL_BYTES_MAX - self.bytes)];
            let Some(piece) = room.split_inclusive(|byte| *byte == b'\n').next() else { break };
            self.unfinished[stream as usize].extend_from_slice(piece);
            (self.bytes, bytes) = (self.bytes + piece.len(), &bytes[piece.len()..]);
            if piece.ends_with(b"\n") {
                self.finish(stream, secrets);
            }
        }
        self.dropped_bytes += bytes.len() as u64;
    }

    fn finish(&mut self, stream: Stream, secrets: &Secrets) {
        let line = std::mem::take(&mut self.unfinished[stream as usize]);
        let line = line.strip_suffix(b"\n").unwrap_or(&line);
        let line = String::from_utf8_lossy(line.strip_suffix(b"\r").unwrap_or(line));
        self.finished.push((stream, masked(&line, secrets)));
        self.lines += 1;
    }

    pub fn remark(&mut self, text: &str, secrets: &Secrets) {
        if self.remarks < REMARKS_MAX {
            self.remarks += 1;
            self.finished.push((Stream::Torpor, masked(text, secrets)));
        }
    }

    pub fn close(&mut self, secrets: &Secrets) {
        for stream in [Stream::Stdout, Stream::Stderr] {
            if !self.unfinished[stream as usize].is_empty() {
                self.finish(stream, secrets);
            }
        }
        if self.dropped_bytes > 0 {
            let (dropped, limit) = (self.dropped_bytes, Size(CALL_BYTES_MAX as u64));
            let text = format!(
                "dropped {dropped} bytes: a call may print {CALL_LINES_MAX} lines or {limit}"
            );
            self.finished.push((Stream::Torpor, text));
        }
    }

    pub fn has_lines(&self) -> bool {
        !self.finished.is_empty()
    }

    pub fn take_lines(&mut self) -> Vec<(Stream, String)> {
        std::mem::take(&mut self.finished)
    }
}

/// Each line of a secret is masked by itself. So is the start of one at the end of `line`, where the
/// limit on output may have cut it.
fn masked(line: &str, secrets: &Secrets) -> String {
    /// A shorter start is more likely chance than a secret.
    const START_BYTES_MIN: usize = 4;
    let kept = &line[..line.floor_char_boundary(LINE_BYTES_MAX)];
    let mut hidden = vec![false; if secrets.0.is_empty() { 0 } else { kept.len() }];
    let parts = secrets.0.values().flat_map(|value| value.lines()).map(str::trim);
    for part in parts.filter(|part| !part.is_empty()) {
        for (start, _) in kept.match_indices(part) {
            hidden[start..start + part.len()].fill(true);
        }
        let ends_with = |bytes: &usize| kept.as_bytes().ends_with(&part.as_bytes()[..*bytes]);
        if let Some(bytes) = (START_BYTES_MIN..part.len().min(kept.len() + 1)).rfind(ends_with) {
            hidden[kept.len() - bytes..].fill(true);
        }
    }
    if !hidden.contains(&true) {
        return kept.into();
    }
    let mut text = String::new();
    for (index, char) in kept.char_indices() {
        match hidden[index] {
            false => text.push(char),
            true if index == 0 || !hidden[index - 1] => text.push_str(MASK),
            true => {}
        }
    }
    text.truncate(text.floor_char_boundary(LINE_BYTES_MAX));
    text
}

/// One of the two streams.
#[derive(Clone)]
pub(super) struct Printer(pub Arc<Line>, pub Stream);

impl IsTerminal for Printer {
    fn is_terminal(&self) -> bool {
        false
    }
}

impl StdoutStream for Printer {
    fn async_stream(&self) -> Box<dyn AsyncWrite + Send + Sync> {
        Box::new(self.clone())
    }

    fn p2_stream(&self) -> Box<dyn OutputStream> {
        Box::new(PrinterP2(self.clone(), Warnings::default()))
    }
}

struct PrinterP2(Printer, Warnings);

impl OutputStream for PrinterP2 {
    fn write(&mut self, bytes: Bytes) -> StreamResult<()> {
        let PrinterP2(Printer(line, stream), warnings) = self;
        line.print(*stream, &bytes);
        if *stream == Stream::Stderr && line.is_sending() {
            warnings.follow(&bytes).map_err(|gave_up| StreamError::Trap(gave_up.into()))?;
        }
        Ok(())
    }

    fn flush(&mut self) -> StreamResult<()> {
        Ok(())
    }

    fn check_write(&mut self) -> StreamResult<usize> {
        Ok(CALL_BYTES_MAX)
    }
}

#[async_trait::async_trait]
impl Pollable for PrinterP2 {
    async fn ready(&mut self) {}
}

impl AsyncWrite for Printer {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.0.print(self.1, bytes);
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn printed(secret: &str, writes: &[&[u8]]) -> Vec<String> {
        let secrets = Secrets([("name".into(), secret.into())].into());
        let mut console = Console::default();
        writes.iter().for_each(|bytes| console.print(Stream::Stdout, bytes, &secrets));
        console.close(&secrets);
        console.take_lines().into_iter().map(|(_, text)| text).collect()
    }

    #[test]
    fn writes_become_lines_of_text() {
        let lines = printed("", &[b"one\r\nt", b"wo \xff\n\n", b"last"]);
        assert_eq!(lines, ["one", "two \u{fffd}", "", "last"]);
    }

    #[test]
    fn a_secret_is_masked_in_pieces_over_lines_and_where_it_is_cut() {
        assert_eq!(printed("hunter2", &[b"a hun", b"ter2 b\n"]), ["a [secret] b"]);
        assert_eq!(printed("top\nsecret\n", &[b"top\nsecret\n"]), [MASK, MASK]);
        let cut = [&vec![b' '; LINE_BYTES_MAX - 6][..], b"hunter2"].concat();
        assert!(!printed("hunter2", &[&cut])[0].contains("hunt"));
    }

    #[test]
    fn a_flood_is_cut_and_counted() {
        let lines = printed("", &[&b"x\n".repeat(CALL_LINES_MAX + 5)]);
        assert_eq!(lines.len(), CALL_LINES_MAX + 1);
        assert!(lines[CALL_LINES_MAX].starts_with("dropped 10 bytes"));
        let lines = printed("", &[&vec![b'x'; CALL_BYTES_MAX + 3], b"\n"]);
        assert_eq!(lines[0].len(), LINE_BYTES_MAX);
        assert!(lines[1].starts_with("dropped 4 bytes"));
    }
}
