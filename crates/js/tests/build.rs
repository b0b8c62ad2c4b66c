//! What a build accepts and refuses. The tests of the `torpor` command run what it makes.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime};

use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use torpor_js::{Built, componentize};
use torpor_model::preparation::PrepareWhen;
use torpor_snapshot::{Preparer, prepare_when};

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

fn handler(code: &str) -> String {
    format!(
        "import {{ open }} from 'torpor:key-value'; let kept;
         export default {{ async fetch(request, env, context) {{ {code}; return new Response() }} }}"
    )
}

/// Builds a handler that runs `code`, with one warm-up.
fn warmed(code: &str) -> Result<Built, String> {
    build(&handler(code), json!([{"path": "/a"}]))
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
        ("context.waitUntil(open().has('a'))", "use key-value data"),
    ] {
        for code in [code, &format!("try {{ {code} }} catch {{}}")] {
            let cause = format!("only a real call can {deed},");
            fails(warmed(code), &["the warm-up GET /a failed", &cause, "app.js:2"]);
        }
    }
}

#[test]
fn a_warm_up_may_take_times_and_random_numbers_and_is_dropped_if_it_keeps_any() {
    for code in [
        "kept = Date.now() / 1000 > 0",
        "const start = performance.now(); kept = performance.now() - start",
        "console.log(new Date().toISOString(), new Date().toUTCString(), { at: Date.now() })",
        "new AbortController().abort()",
        "kept = Math.random() < 1 && crypto.randomUUID().length",
        "await crypto.subtle.generateKey('Ed25519', false, ['sign'])",
        "kept = await new Promise((done) => setTimeout(done, 60_000, 1))",
    ] {
        let built = warmed(code).unwrap_or_else(|error| panic!("{code}: {error}"));
        assert!(!built.log.contains("warning"), "{code}: {}", built.log);
        assert!(built.component != build(&handler(code), json!([])).unwrap().component, "{code}");
    }
    for value in [
        "Math.floor(new Date().getMonth() / 3)",
        "Date.now() > Date.parse('2031-02-01') & Date.now() < Date.parse('2031-03-01')",
        "Date.now() > Date.parse('2031-02-12') & Date.now() < Date.parse('2031-03-01')",
        "Date.now()",
        "new Date().getFullYear()",
        "new Date().getDay()",
        "performance.now()",
        "Date.now() < Date.parse('2040-01-01')",
        "Math.random()",
        "crypto.randomUUID()",
        "crypto.getRandomValues(new Uint8Array(1))[0] & 1",
        "await crypto.subtle.generateKey('Ed25519', false, ['sign'])",
    ] {
        let code = format!("kept ??= {value}");
        let built = warmed(&code).unwrap();
        assert!(built.log.starts_with("warning: the warm-up GET /a is dropped"), "{value}");
        assert!(built.component == build(&handler(&code), json!([])).unwrap().component, "{value}");
    }
}

#[test]
fn warm_ups_repeat_until_their_cost_is_steady() {
    // The last number that the app has kept tells how many it has seen.
    let seen = |work: &str| {
        let source = format!(
            "let calls = 0, kept; const spin = (n) => {{ while (n--); }};
            export default {{ fetch() {{ kept = ['seen', ++calls, ''].join(':'); {work}; return new Response() }} }}"
        );
        let component = build(&source, json!([{"path": "/"}])).unwrap().component;
        let holds = |text: &str| component.windows(text.len()).any(|it| it == text.as_bytes());
        Vec::from_iter((1..20).filter(|count| holds(&format!("seen:{count}:"))))
    };
    assert_eq!(seen("spin(1e5)"), [1]);
    // It compiles at its third use, as zod does.
    assert_eq!(seen("spin(calls == 3 ? 4e5 : 1e5)"), [3]);
    assert_eq!(seen("spin(1e5 * calls)"), [1]);
    assert_eq!(seen("spin(1e5 >> calls); if (calls > 2) throw 0"), [1]);
    assert_eq!(
        seen("spin(calls < 3 ? 2e5 : 1e5); if (calls == 2) globalThis.id = Math.random()"),
        [1]
    );
}

#[test]
fn preparing_repeats_warm_ups_as_often_as_the_build_has() {
    let source = "let calls = +process.env.FIRST || 0; const spin = (n) => { while (n--); };
        export default { fetch() { console.log(++calls); spin(calls == 3 ? 4e5 : 1e5); return new Response() } }";
    let component = build(source, json!([{"path": "/"}])).unwrap().component;
    let (preparer, settings) = (Preparer::compile(&component), vec![("FIRST".into(), "10".into())]);
    let prepared = preparer.unwrap().prepare(&component, settings, SystemTime::now(), [0; 32]);
    assert_eq!(prepared.unwrap().log, "11\n12\n13\n");
}

#[test]
fn a_warm_up_leaves_no_timer_behind() {
    let built = warmed("setTimeout(() => console.log('late'), 3_600_000)").unwrap();
    assert_eq!(built.log, "late\n");
    for delay in [0, 1000] {
        fails(warmed(&format!("setInterval(() => {{}}, {delay})")), &["keep a timer running"]);
    }
}

#[test]
fn a_warm_up_leaves_no_store_of_async_local_storage_behind() {
    let source = "import { AsyncLocalStorage } from 'node:async_hooks';
        const user = new AsyncLocalStorage(); user.enterWith('nobody');
        export default { fetch() { console.log(user.getStore()); user.enterWith('demo'); return new Response() } }";
    let built = build(source, json!([{"path": "/a"}, {"path": "/b"}])).unwrap();
    assert_eq!(built.log, "nobody\nnobody\n");
}

/// A node finds a secret only where it is whole.
#[test]
fn an_error_quotes_a_value_whole_or_not_at_all() {
    let source = "import assert from 'node:assert'; export default { fetch() {} };
        const secret = 'swordfish-'.repeat(60);
        for (const fail of [
            () => Buffer.alloc(secret), () => Buffer.alloc(1).fill('a', secret), () => null[secret],
            () => JSON.parse(secret), () => assert.equal(secret, 1), () => assert.notDeepEqual(secret + secret, secret + secret),
            () => new RegExp(`(${secret}`), () => BigInt(secret), () => new URL(secret), () => Object.freeze({})[secret] = 1,
            () => new Headers({ a: `${secret}\\0` }), () => Buffer.from('a', secret), () => atob(secret),
        ]) try { fail(); console.log('no error', fail) } catch (error) { console.log(error.message.replaceAll(secret, '')) }";
    let log = build(source, json!([])).unwrap().log;
    assert!(!log.contains("sword") && !log.contains("no error"), "{log}");
}

#[test]
fn a_build_notes_the_settings_that_its_code_has_looked_for() {
    let names = |names: &[&str]| {
        Some(PrepareWhen::OneIsSet(names.iter().map(|it| it.to_string()).collect()))
    };
    for (code, expected) in [
        ("", None),
        ("process.env.A = 1; delete process.env.B; process.env.A + process.env.B", None),
        ("process.env.A; 'B' in process.env; process.env.C ??= 1", names(&["A", "B", "C"])),
        ("({ ...process.env })", Some(PrepareWhen::AnyIsSet)),
        ("process.env.A.length", Some(PrepareWhen::Always)),
    ] {
        let built = build(&format!("export default {{ fetch() {{}} }}; {code}"), json!([]));
        assert_eq!(prepare_when(&built.unwrap().component).unwrap(), expected, "{code}");
    }
    let built = warmed("kept ??= env.KEY").unwrap();
    assert_eq!(prepare_when(&built.component).unwrap(), names(&["KEY"]));
}

#[test]
fn preparing_runs_it_all_again_with_the_settings() {
    let source = "const key = process.env.KEY.toUpperCase(); console.log('loaded', key);
        export default { fetch(_, env) { console.log('warmed', env.KEY); return new Response() } }";
    let built = build(source, json!([{"path": "/"}])).unwrap();
    assert!(built.log.starts_with("warning: with no variables") && built.log.contains("app.js:1"));
    let preparer = Preparer::compile(&built.component).unwrap();
    let prepare = |name: &str| {
        let settings = vec![(name.into(), "swordfish".into()), ("UNREAD".into(), "marlin".into())];
        preparer.prepare(&built.component, settings, SystemTime::now(), [0; 32])
    };
    let prepared = prepare("KEY").unwrap();
    assert_eq!(prepared.log, "loaded SWORDFISH\nwarmed swordfish\n");
    let holds = |text: &str| prepared.memory.windows(text.len()).any(|it| it == text.as_bytes());
    assert!(holds("SWORDFISH") && !holds("marlin"));
    let error = format!("{:#}", prepare("OTHER").err().unwrap());
    assert!(error.contains("TypeError") && error.contains("app.js:1"), "{error}");
}

#[test]
fn top_level_code_gets_true_values_and_a_warning_if_it_keeps_them() {
    let loaded = |unix_ms, code: &str| {
        let source = format!("export default {{ fetch() {{}} }};\n{code}");
        build_at(unix_ms, &source, json!([])).unwrap()
    };
    let passing = "console.log(new Date().getFullYear(), performance.now(), Math.random() * 9 | 0)";
    let [first, second] = [NOW_MS, NOW_MS + 1].map(|it| loaded(it, passing));
    let start = format!("2031 {NOW_MS} ");
    assert!(first.log.starts_with(&start) && first.log.lines().count() == 1, "{}", first.log);
    assert!(first.log != second.log && first.component == second.component);
    for value in ["Math.random()", "Date.now()", "new Date().getFullYear()", "performance.now()"] {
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
        ("import 'hono'", "cannot import hono: bundle it"),
        ("import 'cloudflare:email'", "cloudflare:email: Torpor has no such module"),
        ("await null; throw new RangeError('as asked')", "RangeError: as asked"),
        ("const id = crypto.randomUUID()", "only a real call can take random numbers"),
        ("setTimeout(() => {}); export default { fetch() {} }", "only a real call can set a timer"),
        ("await new Promise((it) => setTimeout(it))", "only a real call can set a timer"),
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
    let sources = [
        "Cargo.lock",
        "Cargo.toml",
        "cldr",
        "getrandom",
        "modules",
        "package.json",
        "patches",
        "src",
        "web",
    ];
    let now = BTreeSet::from_iter(sources.into_iter().flat_map(|name| digests(&root, name)));
    let then = BTreeSet::from_iter(include_str!("../engine.sha256").lines().map(String::from));
    assert!(now == then, "run crates/js/engine/build.sh, as these changed: {:#?}", &now ^ &then);
}
