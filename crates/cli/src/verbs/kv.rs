//! `torpor kv`. An export has one entry in JSON on each line, and an import reads the same.

use std::io::{Read, stdin};

use anyhow::Context;
use serde_json::json;
use torpor_model::key_value::{
    Entry, KeyValueCall, KeyValueOp, OPERATION_BYTES_MAX, OPERATION_KEYS_MAX,
};
use torpor_model::{Name, text_file};

use crate::client::{escape, service_path};
use crate::input::take_at_most;
use crate::settings::{Naming, Settings};
use crate::{exit, output};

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
    },
    /// Delete a key, whether it is there or not
    Delete(Key),
    /// List the keys, in byte order
    List(Store),
    /// Print all keys and values, one entry in JSON on each line
    Export(Store),
    /// Set the entries of an export, which is read from standard input. Other keys stay
    Import(Store),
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
            output::body(&client.value(&store.path(settings)?, &key).await?)
        }
        Verb::Put { key: Key { store, key }, value } => {
            let store = store.path(settings)?;
            let read = || take_at_most(stdin(), OPERATION_BYTES_MAX, "a value");
            let value = value.map_or_else(read, |text| Ok(text.into()))?;
            client.set_entries(&store, &[Entry::new(key, &value)]).await?;
            done("set", 1)
        }
        Verb::Delete(Key { store, key }) => {
            client.delete_key(&store.path(settings)?, &key).await?;
            done("deleted", 1)
        }
        Verb::List(store) => {
            let keys: Vec<String> = client.list(store.path(settings)? + "/keys").await?;
            match settings.json {
                true => output::result(settings.json, &keys, ""),
                false => {
                    keys.iter().try_for_each(|key| output::body(format!("{key}\n").as_bytes()))
                }
            }
        }
        Verb::Export(store) => {
            let line = |entry: &Entry| output::body(format!("{}\n", json!(entry)).as_bytes());
            client
                .pages(store.path(settings)? + "/entries", |page| page.iter().try_for_each(line))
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
    let (key, value) = entry.pair()?;
    let bytes = key.len() + value.len();
    KeyValueCall { store: String::new(), op: KeyValueOp::Set(vec![(key, value)]) }.validate()?;
    Ok((entry, bytes))
}
