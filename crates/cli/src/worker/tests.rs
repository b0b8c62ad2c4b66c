use std::fs;

use super::*;

fn read(files: &[(&str, &str)]) -> Result<Manifest, String> {
    let folder = tempfile::tempdir().unwrap();
    for (name, text) in files {
        fs::create_dir_all(folder.path().join(name).parent().unwrap()).unwrap();
        fs::write(folder.path().join(name), text).unwrap();
    }
    Manifest::read(folder.path()).map_err(|error| format!("{error:#}"))
}

#[test]
fn each_format_gives_the_same_and_a_manifest_goes_before_it() {
    let jsonc = "\u{feff}{ // a\r\n\"name\": \"my_app\", \"main\": \"a.js\", \"vars\": {\"A\": \"1\", \"B\": [2],}, \
        \"kv_namespaces\": [{\"binding\": \"X\", \"id\": \"1\"}, {\"binding\": \"Y\", \"id\": \"1\"}], }";
    let toml = "name = 'my_app'\nmain = 'a.js'\nvars = { A = '1', B = [2] }\nkv_namespaces = [{ binding = 'X' }]";
    for file in [("wrangler.jsonc", jsonc), ("wrangler.toml", toml)] {
        let own =
            ("torpor.toml", "variables.A = 'own'\ncapabilities.key_value_stores = ['default']");
        let manifest = read(&[file, own]).unwrap();
        assert_eq!(
            json!([manifest.name, manifest.variables]),
            json!(["my-app", {"A": "own", "B": "[2]"}])
        );
        assert_eq!(manifest.capabilities.key_value_stores, ["default"]);
        assert_eq!(manifest.namespaces.as_ref().unwrap()[0].bindings[0], "X");
        assert_eq!(read(&[file]).unwrap().variables["A"], "1");
        let plain = read(&[file, ("torpor.toml", "name = 'b'\nsource = 'b.wasm'")]).unwrap();
        assert!(plain.variables.is_empty());
    }
}

#[test]
fn the_file_that_a_framework_has_made_counts() {
    let manifest = read(&[
        (".wrangler/deploy/config.json", r#"{"configPath": "../../dist/server/wrangler.json"}"#),
        (
            "dist/server/wrangler.json",
            r#"{"name": "made", "assets": {"directory": "../client"}, "durable_objects": {"bindings": []}}"#,
        ),
    ]);
    assert!(manifest.unwrap().routes[0].1.path().ends_with("dist/server/../client"));
}

#[test]
fn the_build_output_stands_for_a_configuration_that_is_a_program() {
    let source = (output::SOURCE, "export default {}");
    assert!(read(&[source]).unwrap_err().contains("run `vite build`"));
    let with = |env: Value, triggers: Value| {
        let manifest = json!({"type": "partial", "mainModule": "index.js", "modules": {}});
        let config = json!({
            "name": "made", "compatibilityDate": "2026-11-01", "workersDev": true, "manifest": manifest,
            "assets": {"notFoundHandling": "404-page"}, "env": env, "triggers": triggers,
        });
        let file = output::CONFIG.replace("worker.config.json", "assets/a.txt");
        let old = ("wrangler.json", r#"{"name": "old"}"#);
        read(&[source, old, (&file, ""), (output::CONFIG, &config.to_string())])
    };
    let env = json!({
        "A": {"type": "text", "value": "1"}, "B": {"type": "json", "value": {"someKey": 2}}, "C": {"type": "secret"},
        "D": {"type": "kv"}, "E": {"type": "worker", "worker": "other"}, "F": {"type": "queue", "name": "mail"},
    });
    let triggers = json!([
        {"type": "scheduled", "schedule": "0 * * * 1"}, {"type": "queue", "name": "mail", "maxRetries": 7},
    ]);
    let made = with(env, triggers).unwrap();
    assert_eq!(
        json!([made.name, made.variables, made.capabilities.allowed_services]),
        json!(["made", {"A": "1", "B": r#"{"someKey":2}"#}, ["other"]])
    );
    assert_eq!(made.namespaces.as_ref().unwrap()[0].bindings, ["D"]);
    assert_eq!((made.schedules.len(), made.jobs.unwrap().attempts), (1, 8));
    assert!(made.routes[1].1.path().ends_with("workers/default/assets"));

    let env = json!({"DB": {"type": "d1"}, "AI": {"type": "ai"}});
    let error = with(env, json!([{"type": "email"}])).unwrap_err();
    for lacking in ["d1_databases (D1", "the binding AI (ai)", "the trigger email"] {
        assert!(error.contains(lacking), "{error}");
    }
}

#[test]
fn whatever_is_lacking_or_wrong_is_named() {
    for (rest, fault) in [
        (
            r#""d1_databases": [{}], "ai": {"binding": "AI"}"#,
            "take them out:\n  ai\n  d1_databases (D1",
        ),
        (r#""assets": {"html_handling": 1}"#, "assets.html_handling: invalid type"),
        (r#""triggers": {"crons": ["0 0 * * 0"]}"#, "a weekday is from 1 to 7"),
        (r#""queues": {"producers": [{"binding": "A", "queue": "b"}]}"#, "in another Worker"),
        (r#""workers_dev": false"#, "workers_dev = false (every service has a public"),
        (
            r#""compatibility_flags": ["nodejs_compat", "url_original"]"#,
            ":\n  the flag url_original",
        ),
        (r#""compatibility_date": "2021-11-02""#, "a compatibility_date before 2021-11-03"),
        (
            r#""services": [{"binding": "A", "service": "b", "props": {"c": 1}}]"#,
            "services[].props",
        ),
        (r#""triggers": {"events": [{}]}"#, "triggers.events"),
        (r#""queues": {"consumers": [{"queue": "a", "type": "http_pull"}]}"#, "is no Worker"),
        (
            r#""queues": {"consumers": [{"queue": "a", "dead_letter_queue": "b"}]}"#,
            "dead_letter_queue",
        ),
        (r#""rules": [{"type": "PythonModule", "globs": []}]"#, "unknown variant `PythonModule`"),
        ("\n\n]", "line 3"),
    ] {
        let text = format!(r#"{{"name": "a", "main": "a.js", {rest}}}"#);
        let error = read(&[("wrangler.json", &text)]).unwrap_err();
        assert!(error.contains("wrangler.json") && error.contains(fault), "{error}");
    }
}

#[test]
fn each_limit_that_was_written_down_holds() {
    let consumers =
        json!([{"queue": "a", "max_concurrency": 1, "retry_delay": 60}, {"queue": "b"}]);
    let config =
        json!({"name": "a", "main": "a.js", "queues": {"consumers": consumers}}).to_string();
    for (own, expected) in
        [("", (4, 1, 60)), ("jobs.backlog = 9", (4, 1, 60)), ("jobs.concurrency = 2", (4, 2, 60))]
    {
        let jobs = read(&[("wrangler.json", &config), ("torpor.toml", own)]).unwrap().jobs.unwrap();
        assert_eq!((jobs.attempts, jobs.concurrency, jobs.backoff.0.as_secs()), expected, "{own}");
    }
}

#[test]
fn two_names_must_agree() {
    let with = |own| {
        read(&[("wrangler.json", r#"{"name": "a_b", "main": "a.js"}"#), ("torpor.toml", own)])
    };
    assert_eq!(with("name = 'a-b'").unwrap().name.to_string(), "a-b");
    assert!(with("name = 'c'").unwrap_err().contains("a-b, but torpor.toml names c"));
}

#[test]
fn a_variable_keeps_the_order_of_its_keys() {
    let json =
        r#"{"name": "a", "main": "a.js", "vars": {"A": {"z": [{"y": 1.5, "x": "\""}], "a": -16}}}"#;
    let toml = "name = 'a'\nmain = 'a.js'\n[vars.A]\nz = [{ y = 1.5, x = '\"' }]\na = -1_6";
    for file in [("wrangler.json", json), ("wrangler.toml", toml)] {
        assert_eq!(read(&[file]).unwrap().variables["A"], r#"{"z":[{"y":1.5,"x":"\""}],"a":-16}"#);
    }
    let dated = read(&[("wrangler.toml", &format!("{toml}\nb = 2027-01-10"))]);
    assert!(dated.unwrap_err().contains("put the date 2027-01-10 into quotes"));
}

#[test]
fn a_long_list_or_deep_nesting_is_refused() {
    let bindings = Value::from_iter(
        (0..20_000).map(|at| json!({"binding": format!("A{at}"), "id": format!("{at}")})),
    );
    let long = json!({"name": "a", "main": "a.js", "kv_namespaces": bindings}).to_string();
    assert!(read(&[("wrangler.json", &long)]).unwrap_err().contains("may have 1000 entries"));
    let deep = 200_000;
    for (name, text) in [
        ("wrangler.json", format!(r#"{{"vars": {{"A": {}}}}}"#, "[".repeat(deep))),
        ("wrangler.toml", format!("vars.A = {}", "[".repeat(deep))),
        ("wrangler.toml", format!("vars{} = 1", ".a".repeat(deep))),
        ("wrangler.toml", format!("[vars{}]", ".a".repeat(deep))),
    ] {
        assert!(read(&[(name, &text)]).is_err());
    }
}

/// Each value of a full configuration in turn is replaced by one of each type.
#[test]
fn no_value_in_any_place_panics() {
    fn places(value: &Value, at: String) -> Vec<String> {
        let members = value.as_object().into_iter().flatten().map(|(key, it)| (key.clone(), it));
        let items =
            value.as_array().into_iter().flatten().enumerate().map(|(at, it)| (at.to_string(), it));
        let inner = members.chain(items).flat_map(|(key, it)| places(it, format!("{at}/{key}")));
        inner.chain([at.clone()]).collect()
    }
    let wrangler = json!({
        "name": "a", "main": "a.js", "compatibility_date": "2025-01-01", "compatibility_flags": ["nodejs_als"],
        "assets": {"directory": "a", "not_found_handling": "404-page", "run_worker_first": ["/a"]},
        "vars": {"A": 1}, "env": {"a": {}}, "build": {"command": "a", "cwd": "a"}, "triggers": {"crons": ["* * * * 1"]},
        "queues": {"producers": [{"binding": "A", "queue": "a"}], "consumers": [{"queue": "a", "max_retries": 1, "retry_delay": 1}]},
        "kv_namespaces": [{"binding": "A", "id": "a"}], "services": [{"binding": "A", "service": "a"}],
    });
    let built = json!({
        "name": "a", "manifest": {"mainModule": "a.js"}, "assets": {}, "kvNamespaces": [], "services": [], "exports": {"a": {"type": "worker"}},
        "env": {"A": {"type": "kv"}, "B": {"type": "json", "value": 1}, "C": {"type": "assets"}, "D": {"type": "worker", "worker": "a"}},
        "triggers": [{"type": "scheduled", "schedule": "* * * * *"}, {"type": "queue", "name": "a"}],
    });
    let others = [
        json!(null),
        json!(u64::MAX),
        json!(-0.5),
        json!(""),
        json!("é \0/-"),
        json!([[]]),
        json!({"type": 1}),
    ];
    for (name, whole) in [("wrangler.json", wrangler), (output::CONFIG, built)] {
        let with = |config: &Value| read(&[(output::SOURCE, ""), (name, &config.to_string())]);
        with(&whole).unwrap();
        for (place, other) in places(&whole, String::new())
            .iter()
            .flat_map(|at| others.iter().map(move |it| (at, it)))
        {
            let mut changed = whole.clone();
            *changed.pointer_mut(place).unwrap() = other.clone();
            assert!(with(&changed).err().is_none_or(|it| it.contains(".json")), "{place}: {other}");
        }
    }
}

#[test]
fn a_workers_week_starts_with_one_for_sunday() {
    for (theirs, ours) in [
        ("1", "SUN"),
        ("2-6,7", "MON-FRI,SAT"),
        ("2/2", "MON-SAT/2"),
        ("*/2", "*/2"),
        ("tue", "tue"),
    ] {
        assert_eq!(cron_of(&format!("1  2 * * {theirs}")).unwrap(), format!("1 2 * * {ours}"));
    }
}
