//! From an empty folder to a running service: `new`, `build`, `check` and `dev`.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};

use crate::guests::{Streamed, assert_first_piece_arrives};
use crate::harness::process::{self, Owned, Signal};
use crate::harness::{Ask, Cluster, HELLO, HELLO_P3, repo, run, wait_for, wait_until};

/// `torpor dev --json`, whose outputs go to files.
struct Dev<'a> {
    folder: &'a Cluster,
    process: Owned,
}

impl Dev<'_> {
    fn start<'a>(folder: &'a Cluster, arguments: &[&str]) -> Dev<'a> {
        let mut command = folder.command(&[&["dev", "--json"], arguments].concat());
        let log = |name| File::create(folder.path(name)).unwrap();
        Dev { folder, process: Owned::spawn(command.stdout(log("out.log")).stderr(log("err.log"))) }
    }

    #[track_caller]
    fn wait_for(&mut self, log: &str, text: &str) -> String {
        let read = || fs::read_to_string(self.folder.path(log)).unwrap();
        wait_until(text, || {
            assert_eq!(self.process.ended(), None, "`torpor dev` ended");
            read().contains(text)
        });
        read()
    }

    #[track_caller]
    fn serves(&mut self, generation: u64, service: &str) -> String {
        self.wait_for("out.log", &format!("\"generation\":{generation},"));
        self.folder.cli(&["call", service]).ok()
    }
}

#[test]
fn new_makes_a_project_and_overwrites_nothing() {
    let folder = Cluster::unfounded(0);
    for language in ["rust", "JavaScript", "ts", "py"] {
        let made = folder.cli(&["new", language, "--lang", language, "--json"]).json();
        assert_eq!(made["service"], language.to_lowercase());
        for file in made["files"].as_array().unwrap() {
            assert!(folder.path(language).join(file.as_str().unwrap()).is_file(), "{file}");
        }
        folder.cli(&["check", language]).fails(1, "app.wasm does not exist: run `torpor build`");
    }
    fs::write(folder.path("rust/torpor.toml"), "mine").unwrap();
    folder.cli(&["new", "rust"]).fails(4, "name a new folder");
    assert_eq!(fs::read_to_string(folder.path("rust/torpor.toml")).unwrap(), "mine");
    folder.cli(&["new", "my app"]).fails(2, "--name");
    assert!(!folder.path("my app").exists());
    assert!(folder.cli(&["new", "my app", "--name", "app"]).ok().contains("cd 'my app' &&"));
}

#[test]
fn build_runs_the_commands_in_order_and_stops_at_a_failure() {
    let folder = Cluster::unfounded(0);
    folder.cli(&["build"]).fails(2, "torpor new");
    fs::create_dir_all(folder.path("app/api")).unwrap();
    let build = |first: &str| {
        let text = format!(
            "name = 'a'\nbuild.command = ['{first}', 'echo noise']\n\
             [[routes]]\nroute = '/'\nsource = 'api/out'\n\
             build = {{ command = 'cp ../first out', workdir = 'api' }}"
        );
        fs::write(folder.path("app/torpor.toml"), text).unwrap();
        run(folder.command(&["build", "app", "--json"]).env("TORPOR_TOKEN", "secret"))
    };
    build("exit 3").fails(1, "failed at `exit 3` (exit status: 3)");
    build("./absent").fails(1, "install the program");
    let built = build("echo token=$TORPOR_TOKEN > first").json();
    assert_eq!(built, json!({"service": "a", "sources": ["app/api/out"]}));
    assert_eq!(fs::read_to_string(folder.path("app/api/out")).unwrap(), "token=\n");

    folder.manifest("a", "absent.wasm", "build.command = 'true'");
    folder.cli(&["build"]).fails(1, "no build made");
}

#[test]
fn check_and_deploy_agree() {
    let cluster = Cluster::start(1);
    let hello = fs::read(repo(HELLO)).unwrap();
    let verdicts = |code: &[u8], rest: &str| {
        fs::write(cluster.path("a.wasm"), code).unwrap();
        let text = format!("name = 'a'\nsource = 'a.wasm'\n{rest}");
        fs::write(cluster.path("torpor.toml"), text).unwrap();
        // With an empty token, any use of the cluster would be an error.
        let checked = run(cluster.command(&["check", "--json"]).env("TORPOR_TOKEN", ""));
        [checked, cluster.cli(&["deploy"])]
    };
    for (code, rest, cause) in [
        (&b"\0asm\x01\0\0\0"[..], "", "core module"),
        (b"\0asm\x0d\0\x01\0", "", "wasi:http"),
        (&hello[..hello.len() / 2], "", "truncated"),
        (&hello, "limits.memory = '64KiB'", "but limits.memory is 64KiB"),
        (&hello, "limits.cpu = '1h'", "cpu"),
    ] {
        verdicts(code, rest).into_iter().for_each(|ran| ran.fails(1, cause));
    }
    let [checked, deployed] = verdicts(&hello, "");
    deployed.ok();
    let status = cluster.cli(&["status", "--json"]).json();
    assert_eq!(checked.json()["components"][0]["component"], status["component"]);
}

#[test]
fn deploy_builds_only_when_asked() {
    let cluster = Cluster::start(1);
    let text =
        format!("name = 'a'\nsource = 'a.wasm'\nbuild.command = 'cp \"{}\" a.wasm'", repo(HELLO));
    fs::write(cluster.path("torpor.toml"), text).unwrap();
    cluster.cli(&["deploy"]).fails(1, "run `torpor build`");
    assert_eq!(cluster.change(&["deploy", "--build"]), 1);
}

#[test]
fn a_slow_upload_says_how_far_it_is() {
    let cluster = Cluster::start(1);
    process::signal(cluster.pid(0), Signal::STOP);
    let log = File::create(cluster.path("deploy.log")).unwrap();
    let mut deploy = Owned::spawn(cluster.command(&["deploy", &repo(HELLO)]).stderr(log));
    let said = || fs::read_to_string(cluster.path("deploy.log")).unwrap();
    wait_until("progress", || said().contains(" s: ") && said().contains("sent"));
    process::signal(cluster.pid(0), Signal::CONT);
    assert!(wait_for("the deploy to end", || deploy.ended()).success());
}

#[test]
fn dev_follows_edits_and_outlives_mistakes() {
    let folder = Cluster::unfounded(1);
    let save = |name: &str, bytes: &[u8]| {
        fs::write(folder.path("draft"), bytes).unwrap();
        fs::rename(folder.path("draft"), folder.path(name)).unwrap();
    };
    let manifest = |greeting: &str| {
        let build = "command = 'cp src/*.in a.wasm'\nwatch = ['src/**/*.in']";
        let text =
            format!("name='a'\nsource='a.wasm'\nvariables.greeting={greeting}\n[build]\n{build}");
        save("torpor.toml", text.as_bytes());
    };
    fs::create_dir(folder.path("src")).unwrap();
    manifest("'one'");
    folder.cli(&["dev"]).fails(1, "the build failed");

    let mut dev = Dev::start(&folder, &["--watch"]);
    dev.wait_for("err.log", "Watching for changes");
    save("src/a.in", &fs::read(repo(HELLO)).unwrap());
    assert_eq!(dev.serves(1, "a"), "one\n");
    manifest("two");
    dev.wait_for("err.log", "torpor.toml: line 3");
    assert_eq!(dev.serves(1, "a"), "one\n");
    manifest("'two'");
    assert_eq!(dev.serves(2, "a"), "two\n");
    save("src/a.in", b"rubbish");
    dev.wait_for("err.log", "not WebAssembly");
    assert_eq!(dev.serves(2, "a"), "two\n");
    save("src/a.in", &fs::read(repo(HELLO_P3)).unwrap());
    assert_eq!(dev.serves(3, "a"), "two\n");

    let nodes = process::children(dev.process.pid(), "--config");
    assert_eq!(nodes.len(), 1);
    assert!(dev.process.stop(Signal::INT).success());
    process::wait_gone(&nodes);
    folder.cli(&["list"]).fails(3, "Start the cluster with");
}

#[test]
fn dev_notices_a_manifest_that_is_added_to_a_worker() {
    let folder = Cluster::unfounded(1);
    let save = |name: &str, text: &str| fs::write(folder.path(name), text).unwrap();
    fs::create_dir(folder.path("public")).unwrap();
    save("public/index.html", "page");
    save("wrangler.json", r#"{"name": "a", "assets": {"directory": "public"}}"#);
    let mut dev = Dev::start(&folder, &["--watch"]);
    dev.wait_for("err.log", "Watching for changes");
    save("torpor.toml", "limits.cpu = '1s'");
    dev.wait_for("out.log", "\"generation\":2,");
}

#[test]
fn dev_gives_a_url_that_answers_and_shows_the_logs() {
    let folder = Cluster::unfounded(1);
    folder.manifest("probe", "guests/capable.wasm", "");
    let mut dev = Dev::start(&folder, &[]);
    let served: Value = serde_json::from_str(&dev.wait_for("out.log", "\n")).unwrap();
    let host = served["url"].as_str().unwrap().strip_prefix("http://").unwrap().trim_matches('/');
    let address = host.replace("probe.default.localhost", "127.0.0.1");
    Ask::new(&address, host, "/").post("print\nfrom the guest\n").send().text();
    dev.wait_for("out.log", "from the guest");
}

#[test]
fn dev_starts_and_leaves_a_deleted_service_with_data_alone() {
    let folder = Cluster::unfounded(1);
    folder.manifest("app", "guests/capable.wasm", "capabilities.key_value_stores = ['default']");
    let kv =
        |order: &str| folder.cli(&["call", "app", "--body", &format!("kv default {order}")]).ok();
    let mut dev = Dev::start(&folder, &[]);
    dev.wait_for("err.log", "Ctrl-C stops it");
    assert_eq!(kv("set k\nkept"), "done");
    folder.change(&["delete"]);
    assert!(dev.process.stop(Signal::INT).success());

    let mut dev = Dev::start(&folder, &[]);
    let said = dev.wait_for("err.log", "Ctrl-C stops it");
    assert!(said.contains("rollback") && said.contains("--purge"), "{said}");
    folder.change(&["rollback"]);
    assert_eq!(kv("get k"), "kept");
}

fn a_new_project_serves(language: &str, prepare: impl Fn(&mut Command)) -> Cluster {
    let cluster = Cluster::start(1);
    cluster.cli(&["new", "2-fresh", "--language", language]).ok();
    let mut build = cluster.command(&["build", "2-fresh"]);
    prepare(&mut build);
    run(&mut build).ok();
    assert_eq!(cluster.change(&["deploy", "2-fresh"]), 1);
    assert_eq!(cluster.cli(&["call", "2-fresh"]).ok(), "Hello from 2-fresh!\n");
    cluster
}

#[test]
#[ignore = "needs the target wasm32-wasip2, or the sysroot that `guests/lint.sh` builds"]
fn a_new_rust_project_serves() {
    let version = run(Command::new("rustc").arg("-V")).ok();
    let sysroot = repo(&format!("guests/target/sysroot-{}", version.split(' ').nth(1).unwrap()));
    a_new_project_serves("rust", |build| {
        if Path::new(&sysroot).is_dir() {
            build.env("RUSTFLAGS", format!("--sysroot {sysroot}"));
        }
    });
}

#[test]
#[ignore = "needs Node and its registry"]
fn a_new_javascript_project_serves_and_takes_a_package() {
    let cluster = a_new_project_serves("javascript", |_| ());
    let install = ["install", "--no-audit", "--no-fund", "hono@4.13.28"];
    run(Command::new("npm").args(install).current_dir(cluster.path("2-fresh"))).ok();
    let source = "import { Hono } from 'hono';
        import { streamText } from 'hono/streaming';
        const app = new Hono().get('/:sum', (it) => it.text(Number(it.req.param('sum')).toLocaleString()));
        class Context { static of() { return new Context() } }
        app.get('/a/text', (it) => it.text(`${() => { const inner = () => 1; return inner }}`));
        app.get('/a/name', (it) => it.text(`${Context.of().constructor.name} ${it.constructor.name}`));
        app.get('/', (it) => streamText(it, (out) => out.writeln('first').then(() => out.sleep(900_000))));
        app.post('/', (it) => new Response(it.req.raw.body.pipeThrough(new TextDecoderStream()).pipeThrough(new TextEncoderStream())));
        export default app;";
    fs::write(cluster.path("2-fresh/app.js"), source).unwrap();
    let deployed = cluster.cli(&["deploy", "--build", "2-fresh"]);
    assert!(!deployed.stderr.contains("warning: "), "{deployed:?}");
    deployed.ok();
    assert_eq!(cluster.call(0, "2-fresh", "/1234.5").send().whole(), "1,234.5");
    assert_eq!(cluster.call(0, "2-fresh", "/a/name").send().whole(), "Context Context");
    let text = cluster.call(0, "2-fresh", "/a/text").send().whole().to_owned();
    assert!(text.contains("inner") && !text.contains("__name"), "{text}");
    assert_first_piece_arrives(&cluster, "2-fresh", "/");
    let beyond_a_whole_body = "0123456789".repeat(2_000_000);
    let echo = cluster.call(0, "2-fresh", "/").post(beyond_a_whole_body.clone()).send();
    assert!(echo.whole() == beyond_a_whole_body);
}

#[test]
#[ignore = "needs Node and its registry"]
fn a_new_typescript_project_has_data_and_secrets_as_it_is() {
    let cluster = a_new_project_serves("typescript", |_| ());
    let source = "import { open } from 'torpor:key-value';
        const store = open();
        export default {
          fetch: async (_, env) => new Response(`${env.WORD} ${await store.increment('calls')}`),
        } satisfies Service;";
    fs::write(cluster.path("2-fresh/app.ts"), source).unwrap();
    run(Command::new("npm").args(["run", "lint"]).current_dir(cluster.path("2-fresh"))).ok();
    let mut deploy = cluster.command(&["deploy", "--build", "2-fresh", "--secret", "WORD"]);
    run(deploy.env("WORD", "hush")).ok();
    for answer in ["hush 1", "hush 2"] {
        assert_eq!(cluster.call(0, "2-fresh", "/").send().whole(), answer);
    }
}

#[test]
#[ignore = "needs Python and its registry"]
fn a_new_python_project_serves_and_imports_inside_a_call() {
    let cluster = a_new_project_serves("python", |_| ());
    // A node stores all but a few blocks of that once.
    assert!(fs::metadata(cluster.path("2-fresh/app.wasm")).unwrap().len() < 34_000_000);
    fs::copy(repo("guests/probe-py/late.py"), cluster.path("2-fresh/app.py")).unwrap();
    cluster.cli(&["deploy", "--build", "2-fresh"]).ok();
    let call =
        |path: &str| cluster.call(0, "2-fresh", &format!("/{path}")).send().whole().to_owned();
    let answers = (0..).map(|it: u32| call(&it.to_string())).take_while(|it| it != "end");
    assert_eq!(answers.collect::<Vec<_>>(), ["right"; 14]);
    assert_ne!(call("random"), call("random"));
}

#[test]
fn completions_know_the_verbs_and_their_flags() {
    let folder = Cluster::unfounded(0);
    for shell in ["bash", "zsh", "fish"] {
        let script = folder.cli(&["completions", shell]).ok();
        assert!(script.contains("rollback") && script.contains("if-generation"), "{shell}");
    }
    folder.cli(&["completions", "nope"]).fails(2, "bash");
}

#[test]
fn a_build_is_not_shown_the_secrets_of_its_deploy() {
    let folder = Cluster::unfounded(0);
    folder.manifest("a", HELLO, "[build]\ncommand = 'echo \"key=$KEY.\"; false'");
    let mut deploy = folder.command(&["deploy", "--build", "--secret", "KEY"]);
    run(deploy.env("KEY", "hush")).fails(1, "key=.");
}
