//! Each key of a Worker's configuration is honoured, has no effect here, or is refused by its name.

use anyhow::{Result, ensure};
use serde_json::Value;

/// Each place, where `[]` stands for any item, with the keys that [`super::config::Config`] honours there. Then come
/// those that concern an account, an address, a named environment, a batch of many messages or wrangler's own work.
const KEYS: [(&str, &str, &str); 9] = [
    (
        "",
        "alias assets build compatibility_date compatibility_flags define jsx_factory jsx_fragment kv_namespaces main \
         name queues rules services triggers tsconfig vars workers_dev",
        "$schema account_id base_dir compliance_region configPath definedEnvironments dependencies_instrumentation dev \
         env find_additional_modules keep_names keep_vars legacy_env limits logpush migrations minify no_bundle \
         observability placement preserve_file_names preview_urls previews python_modules route routes secrets \
         send_metrics targetEnvironment topLevelName upload_source_maps userConfigPath",
    ),
    ("build.", "command cwd", "watch_dir"),
    ("kv_namespaces[].", "binding id", "experimental_remote preview_id remote"),
    ("queues.", "consumers producers", ""),
    (
        "queues.consumers[].",
        "max_concurrency max_retries queue retry_delay type",
        "max_batch_size max_batch_timeout visibility_timeout_ms",
    ),
    ("queues.producers[].", "binding queue", "experimental_remote remote"),
    ("rules[].", "globs type", "fallthrough"),
    ("services[].", "binding service", "experimental_remote remote"),
    ("triggers.", "crons", ""),
];
/// What to use in place of some that we lack.
const ADVICE: [(&str, &str); 5] = [
    ("d1_databases", "D1: use PostgreSQL, or KV"),
    ("durable_objects", "Durable Objects"),
    ("hyperdrive", "Hyperdrive: put the database's URL into a secret"),
    ("r2_buckets", "R2: use an S3 client"),
    ("site", "Workers Sites: use `assets`"),
];
/// Some of the work on a list grows with the square of its length.
pub const ITEMS_MAX: usize = 1000;

/// The keys that say something, and that we lack.
pub fn lacking(config: &Value) -> Result<Vec<String>> {
    let mut found = Vec::new();
    search(config, "", &mut found).map(|()| found)
}

fn search(value: &Value, place: &str, found: &mut Vec<String>) -> Result<()> {
    let Some((_, honoured, ignored)) = KEYS.iter().find(|it| it.0 == place) else { return Ok(()) };
    let has = |names: &str, key: &str| names.split_whitespace().any(|it| it == key);
    for (key, value) in value.as_object().into_iter().flatten() {
        let name = format!("{place}{}", key.escape_debug());
        match value {
            _ if has(ignored, key) => {}
            Value::Array(items) if has(honoured, key) => {
                ensure!(items.len() <= ITEMS_MAX, "{name} may have {ITEMS_MAX} entries");
                items.iter().try_for_each(|it| search(it, &format!("{name}[]."), found))?;
            }
            _ if has(honoured, key) => search(value, &format!("{name}."), found)?,
            _ if is_empty(value) => {}
            _ => found.push(match ADVICE.iter().find(|it| it.0 == name) {
                Some((_, advice)) => format!("{name} ({advice})"),
                None => name,
            }),
        }
    }
    Ok(())
}

/// Frameworks write every key that there is, such as `"durable_objects": {"bindings": []}`.
fn is_empty(value: &Value) -> bool {
    match value {
        Value::Array(items) => items.is_empty(),
        Value::Object(members) => members.values().all(is_empty),
        other => matches!(other, Value::Null | Value::Bool(false)) || other == 0,
    }
}
