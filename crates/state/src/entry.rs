//! The data of a log entry: its time and its command, and then what the leader has added.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::tenant::Quotas;

use crate::rows::{self, DiskError};
use crate::{Command, GroupTime, Limit, Token};

/// No [`Limit`] begins with it.
const TERMS_FOLLOW: u8 = 0x7f;

/// Entries have them since store format 6. A command without them applies as it did in version 0.4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// Names the RPC that brought the command, at whichever leader.
    pub attempt: Token,
    pub premise: Premise,
}

/// What a command's sender has found out beforehand.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Premise {
    #[default]
    None,
    /// Its tenant has these quotas. Unless it `may_add` its service or its upload, that was there already.
    Admitted { quotas: Quotas, may_add: bool },
    /// Earlier entries of its prune have come to this row.
    PrunedTo(Bytes),
    /// Its client sent it this long before its node took it. The other premise holds too.
    Sent(Duration, Box<Premise>),
}

impl Premise {
    pub(crate) fn age(&self) -> Option<Duration> {
        if let Premise::Sent(age, _) = self { Some(*age) } else { None }
    }
}

impl Command {
    /// Whether its entry has [`Terms`]. Those that calls make have no use for them.
    pub fn takes_terms(&self) -> bool {
        match self {
            Command::Begin(_) | Command::Finish(_) => false,
            Command::KeyValue(write) => write.token.is_from_a_key(),
            _ => true,
        }
    }
}

pub fn encode(time: GroupTime, command: &Command) -> Bytes {
    encode_with(time, command, None, None)
}

pub fn encode_with(
    time: GroupTime,
    command: &Command,
    terms: Option<Terms>,
    limit: Option<Limit>,
) -> Bytes {
    let mut data = rows::encode(&(time, command));
    terms.iter().for_each(|terms| rows::encode_onto(&mut data, &(TERMS_FOLLOW, terms)));
    limit.iter().for_each(|limit| rows::encode_onto(&mut data, limit));
    // A log keeps thousands of these, so none may keep spare room.
    Bytes::copy_from_slice(&data)
}

pub(crate) fn decode(
    mut data: &[u8],
) -> Result<(GroupTime, Command, Option<Terms>, Option<Limit>), DiskError> {
    // Raft itself writes an empty entry for each new leader.
    if data.is_empty() {
        return Ok((GroupTime::default(), Command::Mark, None, None));
    }
    let (time, command) = rows::take(&mut data)?;
    let terms: Option<(u8, Terms)> =
        data.starts_with(&[TERMS_FOLLOW]).then(|| rows::take(&mut data)).transpose()?;
    let limit = (!data.is_empty()).then(|| rows::decode(data)).transpose()?;
    Ok((time, command, terms.map(|(_, terms)| terms), limit))
}
