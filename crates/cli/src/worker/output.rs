//! The build output of a Worker that has `cloudflare.config.ts`. That file is a program, and its build writes what it means.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use heck::ToSnakeCase;
use serde::Deserialize;
use serde_json::{Map, Value, json};

use super::document::{Document, Ordered};

pub const SOURCE: &str = "cloudflare.config.ts";
/// Within the project. The folders `bundle` and `assets` lie beside it.
pub const CONFIG: &str = ".cloudflare/output/v1/workers/default/worker.config.json";

/// They concern an address, or a cache before it.
const IGNORED: [&str; 2] = ["cache", "domains"];
/// Wrangler's keys for the types of some bindings that we lack, and have advice for.
const KEYS: [(&str, &str); 4] = [
    ("d1", "d1_databases"),
    ("durable-object", "durable_objects"),
    ("hyperdrive", "hyperdrive"),
    ("r2", "r2_buckets"),
];

/// The same in the terms of `wrangler.json`. What has none there keeps its name, and is so refused. `file` is its [`CONFIG`].
pub fn as_wrangler(output: Value, file: &Path) -> Result<Value> {
    let Value::Object(mut output) = output else { anyhow::bail!("it is no object") };
    let mut take = |key| output.remove(key).unwrap_or_default();
    let [assets, env, exports, manifest, triggers] =
        ["assets", "env", "exports", "manifest", "triggers"].map(&mut take);
    output.retain(|key, _| !IGNORED.contains(&key.as_str()));
    let mut config = snake_cased(&output.into());
    for made in ["queues", "triggers"] {
        config[made] = json!({});
    }
    if let Some(main) = manifest["mainModule"].as_str() {
        config["main"] = format!("bundle/{main}").into();
    }
    config["assets"] = snake_cased(&assets);
    if file.with_file_name("assets").is_dir() {
        config["assets"]["directory"] = "assets".into();
    }
    for (name, binding) in env.as_object().into_iter().flatten() {
        add_binding(&mut config, name, binding).with_context(|| format!("env.{name}"))?;
    }
    for trigger in triggers.as_array().into_iter().flatten() {
        match type_of(trigger).context("triggers")? {
            "fetch" => {}
            "scheduled" => push(&mut config["triggers"]["crons"], trigger["schedule"].clone()),
            "queue" => {
                let mut consumer = snake_cased(trigger);
                (consumer["queue"], consumer["type"]) = (consumer["name"].take(), Value::Null);
                push(&mut config["queues"]["consumers"], consumer);
            }
            other => config[format!("the trigger {other}")] = true.into(),
        }
    }
    for (name, export) in exports.as_object().into_iter().flatten() {
        if export["type"] != "worker" {
            config[format!("the export {name}")] = true.into();
        }
    }
    Ok(config)
}

/// Those of its bindings that are variables.
pub fn variables(output: &Document) -> Result<BTreeMap<String, Ordered>> {
    #[derive(Deserialize)]
    struct Output {
        env: Option<BTreeMap<String, Binding>>,
    }
    #[derive(Deserialize)]
    struct Binding {
        #[serde(rename = "type")]
        kind: String,
        value: Option<Ordered>,
    }
    let bindings = output.parse::<Output>()?.env.into_iter().flatten();
    let variables = bindings.filter(|(_, it)| ["json", "text"].contains(&&*it.kind));
    Ok(variables.map(|(name, it)| (name, it.value.unwrap_or(Ordered("null".into())))).collect())
}

fn add_binding(config: &mut Value, name: &str, binding: &Value) -> Result<()> {
    match type_of(binding)? {
        "json" | "secret" | "text" => {}
        "assets" => config["assets"]["binding"] = name.into(),
        "kv" => push(&mut config["kv_namespaces"], json!({"binding": name, "id": binding["id"]})),
        "queue" => {
            ensure!(binding["name"].is_string(), "give the queue's `name`");
            let (queue, delay) = (&binding["name"], &binding["deliveryDelay"]);
            let producer = json!({"binding": name, "queue": queue, "delivery_delay": delay});
            push(&mut config["queues"]["producers"], producer);
        }
        "worker" => {
            let (service, entrypoint) = (&binding["worker"], &binding["exportName"]);
            let service = json!({
                "binding": name, "service": service, "entrypoint": entrypoint, "props": binding["props"],
            });
            push(&mut config["services"], service);
        }
        other => {
            let key = KEYS.iter().find(|it| it.0 == other).map(|it| it.1.into());
            config[key.unwrap_or_else(|| format!("the binding {name} ({other})"))] = true.into();
        }
    }
    Ok(())
}

fn type_of(value: &Value) -> Result<&str> {
    value["type"].as_str().context("it has no `type`")
}

fn push(list: &mut Value, item: Value) {
    match list {
        Value::Array(items) => items.push(item),
        _ => *list = json!([item]),
    }
}

/// Only its own keys change.
fn snake_cased(object: &Value) -> Value {
    let renamed = |(key, value): (&String, &Value)| (key.to_snake_case(), value.clone());
    Map::from_iter(object.as_object().into_iter().flatten().map(renamed)).into()
}
