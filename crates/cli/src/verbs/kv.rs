//! `torpor kv`. An export has one entry in JSON on each line, and an import reads the same.

use std::io::{Read, stdin};

use anyhow::Context;
use serde_json::json;
use torpor_model::key_value::{
    Batch, BatchBody, Entry, KeyValueCall, KeyValueOp, OPERATION_BYTES_MAX, OPERATION_KEYS_MAX,
};
use torpor_model::{Name, Span, text_file};

use crate::client::{escape, service_path};
use crate::exit::Exit;
use crate::input::take_at_most;
use crate::settings::{Naming, Settings};
use crate::{exit, output};

/// More than a node takes.
const BATCH_BYTES_MAX: usize = 8 * OPERATION_BYTES_MAX;

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Print a key's value, byte for byte
    Get(Key),
    /// Set a key to the bytes on standard input
    Put {
        #[command(flatten)]
        key: Key,
        /// The value, in place of standard input
        #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
        value: Option<String>,
        /// Have the key expire after so long, such as 30m [default: never]
        #[arg(long, value_name = "DURATION")]
        ttl: Option<Span>,
    },
    /// Delete a key, whether it is there or not
    Delete(Key),
    /// List the keys, in byte order
    List(Range),
    /// Print all keys and values, one entry in JSON on each line
    Export(Range),
    /// Set the entries of an export, which is read from standard input. Other keys stay
    Import(Store),
    /// Make several writes at once if their conditions hold, from JSON on standard input
    Batch(Store),
}

#[derive(clap::Args)]
pub struct Store {
    /// The service [default: the manifest's name]
    service: Option<Name>,
    /// One of its key_value_stores
    #[arg(long, default_value = "default")]
    store: String,
    #[command(flatten)]
    naming: Naming,
}

#[derive(clap::Args)]
#[command(allow_missing_positional = true)]
pub struct Key {
    #[command(flatten)]
    store: Store,
    /// The key
    key: String,
}

#[derive(clap::Args)]
pub struct Range {
    #[command(flatten)]
    store: Store,
    /// Only the keys that start with this
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    prefix: Option<String>,
}

impl Range {
    fn path(self, list: &str, settings: &Settings) -> anyhow::Result<String> {
        let query = self.prefix.map(|it| format!("?prefix={}", escape(&it))).unwrap_or_default();
        Ok(format!("{}/{list}{query}", self.store.path(settings)?))
    }
}

impl Store {
    fn path(self, settings: &Settings) -> anyhow::Result<String> {
        let id = self.naming.service(self.service, settings)?;
        Ok(format!("{}/stores/{}", service_path(&id), escape(&self.store)))
    }
}

pub async fn run(verb: Verb, settings: &Settings) -> anyhow::Result<()> {
    let client = settings.client()?;
    let done = |verb: &str, count: usize| {
        let noun = if count == 1 { "key" } else { "keys" };
        output::result(
            settings.json,
            &json!({ verb: count }),
            format_args!("{verb} {count} {noun}"),
        )
    };
    match verb {
        Verb::Get(Key { store, key }) => {
            let value = client.value(&store.path(settings)?, &key).await?;
            match settings.json {
                true => output::result(settings.json, &Entry::new(key, &value), ""),
                false => output::body(&value),
            }
        }
        Verb::Put { key: Key { store, key }, value, ttl } => {
            let store = store.path(settings)?;
            let read = || take_at_most(stdin(), OPERATION_BYTES_MAX, "a value");
            let value = value.map_or_else(read, |text| Ok(text.into()))?;
            let ttl_ms = ttl.map(|it| it.0.as_millis().try_into().unwrap_or(u64::MAX));
            client.set_entries(&store, &[Entry { ttl_ms, ..Entry::new(key, &value) }]).await?;
            done("set", 1)
        }
        Verb::Delete(Key { store, key }) => {
            client.delete_key(&store.path(settings)?, &key).await?;
            done("deleted", 1)
        }
        Verb::List(range) => {
            let keys: Vec<String> = client.list(range.path("keys", settings)?).await?;
            match settings.json {
                true => output::result(settings.json, &keys, ""),
                false => {
                    keys.iter().try_for_each(|key| output::body(format!("{key}\n").as_bytes()))
                }
            }
        }
        Verb::Export(range) => {
            let line = |entry: &Entry| output::body(format!("{}\n", json!(entry)).as_bytes());
            client
                .pages(range.path("entries", settings)?, |page| page.iter().try_for_each(line))
                .await
        }
        Verb::Import(store) => {
            let (store, mut export) = (store.path(settings)?, Vec::new());
            stdin().read_to_end(&mut export)?;
            let batches = batches(text_file::decode(&export)?)?;
            let (mut set, all) = (0, batches.iter().map(Vec::len).sum());
            for batch in &batches {
                client.set_entries(&store, batch).await?;
                set += batch.len();
                exit::took_partial_effect(format_args!(
                    "The first {set} of {all} keys are set. Run this again to set them all."
                ));
            }
            done("set", all)
        }
        Verb::Batch(store) => {
            let (store, input) =
                (store.path(settings)?, take_at_most(stdin(), BATCH_BYTES_MAX, "a batch")?);
            let json = text_file::decode(&input)?;
            let Batch { conditions, writes } =
                serde_json::from_str::<BatchBody>(json).context("the batch")?.batch()?;
            let answer = client.write_batch(&store, json).await?;
            if !answer.committed {
                exit::had_no_effect();
                let failed = answer.failed.iter().filter_map(|place| conditions.get(*place));
                let keys = Vec::from_iter(failed.map(|(key, _)| json!(key).to_string())).join(", ");
                let cause = format!("nothing was written, as a condition does not hold for {keys}");
                return Err(Exit::Conflict.because(cause).into());
            }
            let sums = String::from_iter(answer.counters.iter().map(|sum| format!("\n{sum}")));
            let noun = if writes.len() == 1 { "write" } else { "writes" };
            output::result(
                settings.json,
                &answer,
                format_args!("made {} {noun}{sums}", writes.len()),
            )
        }
    }
}

/// Each fits one operation. So a bad line is found before anything is set.
fn batches(export: &str) -> anyhow::Result<Vec<Vec<Entry>>> {
    let (mut batches, mut room) = (Vec::<Vec<Entry>>::new(), 0);
    for (number, line) in (1..).zip(export.lines()).filter(|it| !it.1.trim().is_empty()) {
        let (entry, bytes) = entry_of(line).with_context(|| format!("line {number}"))?;
        if bytes > room || batches.last().is_none_or(|it| it.len() == OPERATION_KEYS_MAX) {
            batches.push(Vec::new());
            room = OPERATION_BYTES_MAX;
        }
        room -= bytes;
        batches.last_mut().expect("there is one by now").push(entry);
    }
    Ok(batches)
}

/// With the size of its key and its value.
fn entry_of(line: &str) -> anyhow::Result<(Entry, usize)> {
    let entry: Entry = serde_json::from_str(line)?;
    let (key, write) = entry.write()?;
    let bytes = key.len() + write.value_bytes();
    let batch = Batch { conditions: Vec::new(), writes: vec![(key, write)] };
    KeyValueCall { store: String::new(), op: KeyValueOp::Batch(batch) }.validate()?;
    Ok((entry, bytes))
}
