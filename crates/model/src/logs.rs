//! What guests print, on its way to their node and from there to their tenant.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::activation::ActivationId;
use crate::call::{CallIds, CallUid};
use crate::text::{Invalid, serde_as_text};
use crate::{Generation, Name, ServiceId};

/// A longer line is cut short.
pub const LINE_BYTES_MAX: usize = 8 << 10;
/// What one call may print. The rest is dropped, and a last line says so.
pub const CALL_BYTES_MAX: usize = 64 << 10;
pub const CALL_LINES_MAX: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stream {
    Stdout,
    Stderr,
    /// Torpor's own remarks on the call: a denial, a trap, or dropped output.
    Torpor,
}

impl Stream {
    pub fn as_str(self) -> &'static str {
        match self {
            Stream::Stdout => "stdout",
            Stream::Stderr => "stderr",
            Stream::Torpor => "torpor",
        }
    }
}

/// The lines that one guest finished in one turn. They hold no line end and no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Output {
    pub service: ServiceId,
    pub generation: Generation,
    pub activation: ActivationId,
    pub trace_id: Option<TraceId>,
    pub lines: Vec<(Stream, String)>,
}

/// Output with its call, which the node knows and a cell host does not.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CallOutput {
    pub ids: CallIds,
    pub output: Output,
}

/// The part of a `traceparent` header that all calls of one trace share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TraceId(pub [u8; 16]);
serde_as_text!(TraceId);

impl TraceId {
    pub fn of(traceparent: &[u8]) -> Option<TraceId> {
        str::from_utf8(traceparent).ok()?.split('-').nth(1)?.parse().ok()
    }
}

/// A `traceparent` header: the trace that a call belongs to, and the span that made it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TraceParent {
    pub trace: TraceId,
    pub span: Option<[u8; 8]>,
}

impl TraceParent {
    pub fn parse(header: &[u8]) -> Option<TraceParent> {
        let span = header
            .split(|byte| *byte == b'-')
            .nth(2)
            .and_then(|it| hex::FromHex::from_hex(it).ok());
        Some(TraceParent { trace: TraceId::of(header)?, span })
    }
}

impl FromStr for TraceId {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<TraceId, Invalid> {
        let id = hex::FromHex::from_hex(text);
        id.map(TraceId).map_err(|_| Invalid("a trace ID has 32 hex digits".into()))
    }
}

impl fmt::Display for TraceId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&hex::encode(self.0))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogLine {
    /// When the line reached its node, by that node's wall clock.
    pub unix_us: u64,
    pub node: Name,
    pub generation: Generation,
    pub call_id: CallUid,
    pub activation: ActivationId,
    pub trace_id: Option<TraceId>,
    pub stream: Stream,
    pub text: String,
}

/// The body of `GET S/logs`. A log has no end, so there is always a `next`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPage {
    pub items: Vec<LogLine>,
    /// What may be missing between the earlier page and this one.
    pub gaps: Vec<Gap>,
    pub next: Cursor,
    /// Whether `next` may have further lines already.
    pub more: bool,
    /// The nodes that did not answer. Their lines come on a later page.
    pub silent: Vec<Name>,
}

/// Lines or records of one node that are gone, and that the reader may not have got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    pub node: Name,
    pub cause: GapCause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GapCause {
    /// The node dropped them to make room.
    Overflow,
    /// The node stopped before it had written them, or has lost its disk.
    Restart,
    Removed,
    /// They were older than the node keeps.
    Expired,
    /// The node cannot read their file.
    Damaged,
}

/// How far a reader has come on each node, as no two nodes share a clock or a counter.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cursor(pub BTreeMap<u32, Position>);
serde_as_text!(Cursor);

/// The number up to which the lines of one node are behind the reader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// Part of the node's boot, because a later one may have lost the lines up to that number.
    pub boot: u32,
    pub number: u64,
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("c")?;
        self.0
            .iter()
            .try_for_each(|(node, it)| write!(f, ".{node:x}-{:x}-{:x}", it.boot, it.number))
    }
}

impl FromStr for Cursor {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Cursor, Invalid> {
        let position = |text: &str| {
            let mut fields = text.splitn(3, '-').map(|it| u64::from_str_radix(it, 16).ok());
            let (node, boot) = (fields.next()??.try_into().ok()?, fields.next()??.try_into().ok()?);
            Some((node, Position { boot, number: fields.next()?? }))
        };
        let mut parts = text.split('.');
        let positions = parts.next().filter(|it| *it == "c").and(parts.map(position).collect());
        positions.map(Cursor).ok_or_else(|| Invalid("this is not the cursor of a log".into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_survives_as_text() {
        let two = [(1, Position { boot: 7, number: 9 }), (20, Position { boot: 0, number: 0 })];
        for cursor in [Cursor::default(), Cursor(two.into())] {
            assert_eq!(cursor.to_string().parse(), Ok(cursor));
        }
        for bad in ["", "x", "c.", "c.1-2", "c.1-2-3-4", "c.1-100000000-3"] {
            assert!(bad.parse::<Cursor>().is_err(), "{bad}");
        }
    }
}
