//! The trace format: one JSON object per line, read as a stream.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Seek};

use anyhow::{Context, Result, anyhow, bail};
use serde::{Deserialize, Serialize};
use torpor_model::{CallKey, Name};

const LINE_BYTES_MAX: u64 = 64 * 1024;
const BOM: &[u8] = b"\xEF\xBB\xBF";

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case", deny_unknown_fields)]
pub enum Line {
    Service {
        tenant: Name,
        service: Name,
        kind: Kind,
        size_kb: u32,
    },
    Call(CallLine),
    Rollout(ChangeLine),
    Rollback(ChangeLine),
    Deploy(ChangeLine),
    Delete(ChangeLine),
    Fault {
        at_us: u64,
        action: FaultAction,
        #[serde(default)]
        nodes: Vec<usize>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CallLine {
    pub at_us: u64,
    pub tenant: Name,
    pub service: Name,
    #[serde(default)]
    pub body_bytes: u32,
    #[serde(default)]
    pub work_us: u32,
    pub deadline_ms: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub call_id: Option<CallKey>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChangeLine {
    pub at_us: u64,
    pub tenant: Name,
    pub service: Name,
    /// The new component's size. A rollout keeps its service's by default.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub size_kb: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Echo,
    Json,
    Cpu,
    Sleep,
    Big,
    Trap,
    Spin,
    Hog,
}

impl Kind {
    pub fn as_str(self) -> &'static str {
        match self {
            Kind::Echo => "echo",
            Kind::Json => "json",
            Kind::Cpu => "cpu",
            Kind::Sleep => "sleep",
            Kind::Big => "big",
            Kind::Trap => "trap",
            Kind::Spin => "spin",
            Kind::Hog => "hog",
        }
    }

    /// Whether its guest never answers.
    pub fn is_hostile(self) -> bool {
        matches!(self, Kind::Trap | Kind::Spin | Kind::Hog)
    }

    /// Whether its guest spends a call's `work_us`.
    pub fn works(self) -> bool {
        matches!(self, Kind::Cpu | Kind::Sleep)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultAction {
    Kill,
    Restart,
    Wipe,
    Stale,
    Freeze,
    Thaw,
    Cut,
    Heal,
    Roll,
}

/// Hands over every line of the file, from its start. Any error gets its line's number.
pub fn read(mut file: &File, mut each: impl FnMut(Line) -> Result<()>) -> Result<()> {
    file.rewind()?;
    let mut reader = BufReader::with_capacity(1 << 20, file);
    let mut text = Vec::new();
    for number in 1_u64.. {
        text.clear();
        if reader.by_ref().take(LINE_BYTES_MAX).read_until(b'\n', &mut text)? == 0 {
            break;
        }
        let handled = parse(&text).and_then(|line| line.map_or(Ok(()), &mut each));
        handled.with_context(|| format!("line {number}"))?;
    }
    Ok(())
}

fn parse(text: &[u8]) -> Result<Option<Line>> {
    if text.len() as u64 == LINE_BYTES_MAX {
        bail!("it is longer than {LINE_BYTES_MAX} bytes");
    }
    if text.starts_with(b"\xFF\xFE") || text.starts_with(b"\xFE\xFF") {
        bail!("the file is UTF-16; save it as UTF-8");
    }
    let text = text.strip_prefix(BOM).unwrap_or(text).trim_ascii_end();
    if text.is_empty() {
        return Ok(None);
    }
    serde_json::from_slice(text).map(Some).map_err(|error| {
        let message = error.to_string().replace(" at line 1 column ", " at column ");
        anyhow!("{}", message.replace(char::is_control, "\u{FFFD}"))
    })
}
