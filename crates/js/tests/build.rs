//! What a build accepts and refuses. The tests of the `torpor` command run what it makes.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime};

use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use torpor_js::{Built, componentize};

/// On 9 February 2031.
const NOW_MS: u64 = 1_928_400_000_000;

fn build(source: &str, warm_ups: Value) -> Result<Built, String> {
    build_at(NOW_MS, source, warm_ups)
}

/// The time is the seed too.
fn build_at(unix_ms: u64, source: &str, warm_ups: Value) -> Result<Built, String> {
    let now = SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms);
    let warm_ups: Vec<_> = serde_json::from_value(warm_ups).unwrap();
    componentize(source, &warm_ups, now, unix_ms).map_err(|error| format!("{error:#}"))
}

/// Builds a handler that runs `code`, with one warm-up.
fn warmed(code: &str) -> Result<Built, String> {
    let source = format!(
        "import {{ open }} from 'torpor:key-value'; let kept;
         export default {{ async fetch(request, env, context) {{ {code}; return new Response() }} }}"
    );
    build(&source, json!([{"path": "/a"}]))
}

#[track_caller]
fn fails(built: Result<Built, String>, parts: &[&str]) {
    let error = built.err().unwrap_or_else(|| panic!("it should fail with {parts:?}"));
    assert!(parts.iter().all(|part| error.contains(part)), "{parts:?}: {error}");
}

#[test]
fn a_warm_up_gets_its_request_and_leaves_only_what_the_service_keeps() {
    let source = "const kept = [];
        export default { async fetch(request) {
            console.log(request.method, request.url, request.headers.get('authorization'));
            kept.push((await request.text()).toUpperCase());
            return new Response(null, { status: 404 });
        } }";
    let request = json!([{
        "method": "PUT", "path": "/a?b", "status": 404,
        "headers": {"Authorization": "a passing token"}, "body": "a lasting body",
    }]);
    let built = build(source, request.clone()).unwrap();
    assert_eq!(built.log, "PUT http://localhost/a?b a passing token\n");
    let holds = |text: &str| built.component.windows(text.len()).any(|it| it == text.as_bytes());
    assert!(holds("A LASTING BODY") && !holds("passing token") && !holds("lasting body"));
    assert!(
        build_at(NOW_MS + 1, source, request).unwrap().component == built.component,
        "builds differ"
    );
}

#[test]
fn a_warm_up_cannot_use_the_host_even_if_it_catches_the_error() {
    for (code, deed) in [
        ("await fetch('http://127.0.0.1/')", "send a request"),
        ("await open().get('a')", "use key-value data"),
        ("kept ??= env.API_KEY", "read env.API_KEY"),
        ("kept = { ...env }", "read env"),
        ("Math.random()", "take random numbers"),
        ("crypto.randomUUID()", "take random numbers"),
        ("await crypto.subtle.generateKey('Ed25519', false, ['sign'])", "take random numbers"),
        ("setTimeout(() => {})", "set a timer"),
        ("context.waitUntil(open().has('a'))", "use key-value data"),
    ] {
        for code in [code, &format!("try {{ {code} }} catch {{}}")] {
            let cause = format!("only a real call can {deed},");
            fails(warmed(code), &["the warm-up GET /a failed", &cause, "app.js:2"]);
        }
    }
}

#[test]
fn a_warm_up_may_read_the_clock_but_keep_nothing_of_it() {
    for code in [
        "kept = Date.now() / 1000 > 0",
        "const start = performance.now(); kept = performance.now() - start",
        "console.log(new Date().toISOString(), new Date().toUTCString(), { at: Date.now() })",
        "new AbortController().abort()",
    ] {
        let built = warmed(code).unwrap_or_else(|error| panic!("{code}: {error}"));
        assert!(!built.log.contains("warning"), "{code}: {}", built.log);
    }
    for value in [
        "Math.floor(new Date().getMonth() / 3)",
        "Date.now() > Date.parse('2031-02-01') & Date.now() < Date.parse('2031-03-01')",
        "Date.now() > Date.parse('2031-02-12') & Date.now() < Date.parse('2031-03-01')",
    ] {
        fails(warmed(&format!("return Response.json(kept ??= {value})")), &["depends on the time"]);
        let log = warmed(&format!("kept ??= {value}")).unwrap().log;
        assert!(log.starts_with("warning: the warm-up leaves other memory"), "{value}: {log}");
    }
    for code in [
        "kept = Date.now()",
        "kept = new Date().getFullYear()",
        "kept = new Date().getDay()",
        "kept = performance.now()",
        "kept = Date.now() < Date.parse('2040-01-01')",
    ] {
        fails(warmed(code), &["depends on the time"]);
    }
}

#[test]
fn top_level_code_gets_true_values_and_a_warning_if_it_keeps_them() {
    let loaded = |unix_ms, code: &str| {
        let source = format!("export default {{ fetch() {{}} }};\n{code}");
        build_at(unix_ms, &source, json!([])).unwrap()
    };
    let passing = "console.log(new Date().getFullYear(), performance.now(), Math.random() * 9 | 0)";
    let [first, second] = [NOW_MS, NOW_MS + 1].map(|it| loaded(it, passing));
    assert!(first.log.starts_with("2031 0 ") && first.log.lines().count() == 1, "{}", first.log);
    assert!(first.log != second.log && first.component == second.component);
    for value in ["Math.random()", "Date.now()", "new Date().getFullYear()"] {
        let log = loaded(NOW_MS, &format!("export const kept = {value}")).log;
        assert!(log.starts_with("warning: app.js:2: top-level code keeps"), "{value}: {log}");
    }
}

#[test]
fn a_warm_up_that_goes_wrong_fails_the_build() {
    fails(warmed("throw new Error('as asked')"), &["GET /a", "Error: as asked", "app.js:2"]);
    fails(warmed("return new Response('', { status: 401 })"), &["add `status = 401`"]);
    fails(warmed("return 'text'"), &["must give a Response"]);
    fails(warmed("await new Promise(() => {})"), &["nothing can settle"]);
}

#[test]
fn a_script_that_cannot_load_is_told_why() {
    for (source, cause) in [
        ("", "It has no handler"),
        ("\nlet 1", "app.js:2"),
        ("import 'node:fs'", "node:fs"),
        ("await null; throw new RangeError('as asked')", "RangeError: as asked"),
        ("const id = crypto.randomUUID()", "only a real call can take random numbers"),
        ("const down = () => down() + 1; down()", "call stack"),
    ] {
        fails(build(source, json!([])), &["failed as it loaded", cause]);
    }
}

#[test]
fn the_engine_was_built_from_these_sources() {
    fn digests(root: &Path, name: &str) -> Vec<String> {
        let Ok(entries) = fs::read_dir(root.join(name)) else {
            return vec![format!(
                "{:x}  {name}",
                Sha256::digest(fs::read(root.join(name)).unwrap())
            )];
        };
        let names = entries.map(|it| format!("{name}/{}", it.unwrap().file_name().display()));
        names.flat_map(|name| digests(root, &name)).collect()
    }
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("engine");
    let sources = ["Cargo.lock", "Cargo.toml", "cldr", "package.json", "patches", "src", "web"];
    let now = BTreeSet::from_iter(sources.into_iter().flat_map(|name| digests(&root, name)));
    let then = BTreeSet::from_iter(include_str!("../engine.sha256").lines().map(String::from));
    assert!(now == then, "run crates/js/engine/build.sh, as these changed: {:#?}", &now ^ &then);
}
