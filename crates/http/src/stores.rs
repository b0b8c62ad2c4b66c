//! The requests about one key-value store. Its owner sends them to the control API, and a guest to
//! [`STORES_HOST`](torpor_model::key_value::STORES_HOST). Each is one operation.

use bytes::Bytes;
use http::StatusCode;
use serde::{Deserialize, Serialize};
use torpor_model::api::Page;
use torpor_model::key_value::{
    Batch, BatchAnswer, BatchBody, Entry, Expiry, Item, KeyValueOp, KeyValueReply, Listing,
    OPERATION_BYTES_MAX, Write,
};
use torpor_model::{Code, Problem};

use crate::{Answer, answer_of, headers, invalid, json_line, parse};

/// JSON can take six bytes for one.
const JSON_BYTES_MAX: usize = 7 * OPERATION_BYTES_MAX;

#[derive(Debug, PartialEq, Eq)]
pub enum StoreRoute {
    Keys,
    Entries,
    SetEntries,
    Batch,
    Get(String),
    Put(String),
    Delete(String),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entries {
    items: Vec<Entry>,
}

impl StoreRoute {
    /// `segments` follow the store's name, and are decoded.
    pub fn find(method: &str, segments: &[&str]) -> Option<StoreRoute> {
        Some(match (method, segments) {
            ("GET", ["keys"]) => StoreRoute::Keys,
            ("GET", ["entries"]) => StoreRoute::Entries,
            ("POST", ["entries"]) => StoreRoute::SetEntries,
            ("POST", ["batch"]) => StoreRoute::Batch,
            (_, ["keys"]) => return None,
            // A key may hold slashes, and not every client encodes them.
            ("GET", ["keys", key @ ..]) => StoreRoute::Get(key.join("/")),
            ("PUT", ["keys", key @ ..]) => StoreRoute::Put(key.join("/")),
            ("DELETE", ["keys", key @ ..]) => StoreRoute::Delete(key.join("/")),
            _ => return None,
        })
    }

    pub fn reads_query(&self) -> bool {
        matches!(self, StoreRoute::Keys | StoreRoute::Entries | StoreRoute::Put(_))
    }

    /// None if it has no body.
    pub fn body_bytes_max(&self) -> Option<usize> {
        match self {
            StoreRoute::SetEntries | StoreRoute::Batch => Some(JSON_BYTES_MAX),
            StoreRoute::Put(_) => Some(OPERATION_BYTES_MAX),
            _ => None,
        }
    }

    pub fn operation(&self, query: &str, body: &[u8]) -> Result<KeyValueOp, Problem> {
        if !self.reads_query() && !query.is_empty() {
            return Err(invalid("this request takes no query"));
        }
        if let Some(most) = self.body_bytes_max().filter(|most| body.len() > *most) {
            return Err(Code::BodyTooLarge.because(format!("the body is over {most} bytes long")));
        }
        Ok(match self {
            StoreRoute::Keys => listing(query, false)?,
            StoreRoute::Entries => listing(query, true)?,
            StoreRoute::Get(key) => KeyValueOp::Get(vec![key.clone()]),
            StoreRoute::SetEntries => {
                let Entries { items } = parse::object(parse::with_few_values(body)?)?;
                set(items.iter().map(Entry::write).collect::<Result<_, _>>()?)
            }
            StoreRoute::Batch => KeyValueOp::Batch(
                parse::object::<BatchBody>(parse::with_few_values(body)?)?.batch()?,
            ),
            // The body may hold a permit, and a log may keep its command for long.
            StoreRoute::Put(key) => {
                set(vec![(key.clone(), Write::Set(Bytes::copy_from_slice(body), expiry(query)?))])
            }
            StoreRoute::Delete(key) => KeyValueOp::Delete(vec![key.clone()]),
        })
    }

    /// `reply` is to its [operation](StoreRoute::operation).
    pub fn answer(&self, reply: KeyValueReply) -> Result<Answer, Problem> {
        Ok(match (self, reply) {
            (StoreRoute::Keys, KeyValueReply::Listed { items, cursor }) => {
                json(&Page { items: items.into_iter().map(|it| it.key).collect(), next: cursor })
            }
            (_, KeyValueReply::Listed { items, cursor }) => {
                let entry = |Item { key, value, expires_unix_ms }| Entry {
                    expires_unix_ms,
                    ..Entry::new(key, &value)
                };
                json(&Page { items: items.into_iter().map(entry).collect(), next: cursor })
            }
            (_, KeyValueReply::Values(mut values)) => {
                let absent = || Code::NotFound.because("the store has no such key");
                let value = values.pop().flatten().ok_or_else(absent)?;
                answer_of(StatusCode::OK, "application/octet-stream", value)
            }
            (StoreRoute::Batch, KeyValueReply::Batch(result)) => json(&BatchAnswer::from(result)),
            _ => json(&serde_json::Map::new()),
        })
    }
}

fn json(value: &impl Serialize) -> Answer {
    answer_of(StatusCode::OK, "application/json", json_line(value))
}

/// A receipt is named after its operation, so writes without an expiry stay the `Set` that earlier releases made of them.
fn set(writes: Vec<(String, Write)>) -> KeyValueOp {
    let pair = |(key, write): &(String, Write)| match write {
        Write::Set(value, Expiry::Never) => Some((key.clone(), value.clone())),
        _ => None,
    };
    match writes.iter().map(pair).collect() {
        Some(pairs) => KeyValueOp::Set(pairs),
        None => KeyValueOp::Batch(Batch { conditions: Vec::new(), writes }),
    }
}

fn listing(query: &str, has_values: bool) -> Result<KeyValueOp, Problem> {
    let (mut prefixes, rest): (Vec<_>, Vec<_>) =
        form_urlencoded::parse(query.as_bytes()).partition(|(name, _)| name == "prefix");
    let (from, limit) = parse::page_among(rest, |cursor| Some(cursor.to_owned()))?;
    let prefix = prefixes.pop().map(|(_, prefix)| prefix.into()).unwrap_or_default();
    Ok(KeyValueOp::List(Listing { prefix, from: from.unwrap_or_default(), limit, has_values }))
}

fn expiry(query: &str) -> Result<Expiry, Problem> {
    let (mut ttl_ms, mut expires_unix_ms) = (None, None);
    for (name, value) in form_urlencoded::parse(query.as_bytes()) {
        match (&*name, headers::whole_number(&value)) {
            ("ttl_ms", ms @ Some(_)) => ttl_ms = ms,
            ("expires_unix_ms", ms @ Some(_)) => expires_unix_ms = ms,
            _ => return Err(invalid("this takes only ttl_ms or expires_unix_ms, a whole number")),
        }
    }
    Expiry::of(ttl_ms, expires_unix_ms)
}
