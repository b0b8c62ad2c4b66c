//! Python's engine: WSGI and ASGI, files, packages, the HTTP clients, TLS and the warm-up.

mod like_cpython;
mod settings;
mod trials;

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

use serde_json::{Value, json};

use super::{Streamed, assert_first_piece_arrives};
use crate::harness::{Cluster, OPEN_LOOPBACK, Origin, repo, run, wait_until};
use crate::overload::{add_tenant, level};

/// A new project in the folder `app`, which may reach the origin.
fn project(source: &str) -> (Cluster, Origin) {
    let (cluster, origin) = (Cluster::start_with(1, &OPEN_LOOPBACK), Origin::start("http"));
    cluster.cli(&["new", "app", "--language", "python"]).ok();
    fs::copy(repo(source), cluster.path("app/app.py")).unwrap();
    let more = weather("more.toml").replace("https://api.example.com", &origin.url);
    append(&cluster, "torpor.toml", &more);
    (cluster, origin)
}

/// Makes or changes the project in the folder `app`. The lines are the end of its manifest.
fn bare_project(cluster: &Cluster, source: &str, lines: &str) {
    let manifest =
        format!("name = 'app'\nsource = 'app.wasm'\nbuild.python = 'app:app'\n{lines}\n");
    fs::create_dir_all(cluster.path("app")).unwrap();
    fs::write(cluster.path("app/torpor.toml"), manifest).unwrap();
    fs::write(cluster.path("app/app.py"), source).unwrap();
}

/// For a manifest. Each path is given without its first slash.
fn warm_ups(paths: impl IntoIterator<Item = impl std::fmt::Display>) -> String {
    paths.into_iter().map(|it| format!("[[build.warm_up]]\npath = '/{it}'\n")).collect()
}

fn weather(file: &str) -> String {
    fs::read_to_string(repo(&format!("examples/weather/{file}"))).unwrap()
}

fn append(cluster: &Cluster, file: &str, text: &str) {
    let path = cluster.path("app").join(file);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(&path, fs::read_to_string(&path).unwrap_or_default() + text).unwrap();
}

fn post_chunked(cluster: &Cluster, bytes: usize) -> String {
    let call = cluster.call(0, "app", "/length").header("transfer-encoding", "chunked");
    call.post("x".repeat(bytes)).send().whole().to_owned()
}

/// Two calls to `/state` differ in each value of `fresh`. Gives the second's answer.
fn fresh_state(cluster: &Cluster) -> Value {
    let [first, second] = [(); 2].map(|()| {
        serde_json::from_str::<Value>(cluster.call(0, "app", "/state").send().whole()).unwrap()
    });
    assert!((0..3).all(|it| first["fresh"][it] != second["fresh"][it]), "{first} {second}");
    second
}

#[test]
#[ignore = "needs Python and its registry"]
fn packages_find_what_a_forking_server_gives_them() {
    let (cluster, origin) = project("guests/probe-py/packages.py");
    let packages = "bottle==0.13.4 pymongo==4.21.0 python-dateutil==2.9.0.post0 pytz==2025.2 \
        requests==2.34.2 unidecode==1.4.0 webob==1.8.11";
    append(&cluster, "requirements.txt", &packages.replace(' ', "\n"));
    let deployed = cluster.cli(&["deploy", "--build", "app"]);
    let warnings = deployed.stderr.lines().filter_map(|it| it.strip_prefix("warning: app.py:"));
    assert_eq!(
        Vec::from_iter(warnings.map(|it| it.split(['.', ',']).next().unwrap())),
        [
            "26: top-level code takes the time",
            "26: top-level code takes a random value",
            "27: top-level code takes the time",
        ],
        "{deployed:?}"
    );
    deployed.ok();
    let (hooks, time) = ("['before', 'child']", " 3:04pm JUL 5 15  7 %Q 5%");
    let file = r"(2, b'\x00\x00', '.csv')";
    let same = json!([
        hooks,
        "True",
        "True",
        "RuntimeError",
        "11",
        "0",
        time,
        "2",
        "True",
        file,
        "Weiss, Moskva",
        "False",
        "Error",
        "True",
        "15 UTC"
    ]);
    assert_eq!(fresh_state(&cluster)["same"], same);
    assert_eq!(
        cluster.call(0, "app", &format!("/clients?{}", origin.url)).send().whole(),
        "2 RetryError b'first' ReadTimeout ConnectionError ValueError URLError True 0.0.0.0 URLError"
    );
    for bytes in [0, 100, 50_000, 3_000_000] {
        assert_eq!(post_chunked(&cluster, bytes), bytes.to_string());
    }
    let part = "--b\r\ncontent-disposition: form-data; name=a; filename=a\r\n\r\n";
    let upload =
        cluster.call(0, "app", "/file").header("content-type", "multipart/form-data; boundary=b");
    let upload = upload.post(format!("{part}{}\r\n--b--\r\n", "x".repeat(200_000)));
    assert_eq!(upload.send().whole(), "200000");

    let steady = cluster.call(0, "app", &format!("/steady?{}", origin.url)).send();
    assert_eq!(steady.whole(), "200");
    assert_eq!(cluster.call(0, "app", "/idle").send().whole(), "OSError");
    assert_eq!(cluster.call(0, "app", "/modules").send().whole(), "True");
    assert_eq!(cluster.call(0, "app", "/deep").send().whole(), "RecursionError");
}

#[test]
#[ignore = "needs Python and its registry"]
fn deep_recursion_gives_a_value_or_an_exception_and_any_chain_is_freed() {
    let (cluster, _) = project("guests/probe-py/deep.py");
    cluster.cli(&["deploy", "--build", "app"]).ok();
    let call = |path: &str| cluster.call(0, "app", path).send().text().to_owned();
    for name in call("/").split(' ') {
        let usual = if name == "sorted" { 300 } else { 1000 };
        let deepest = if name.starts_with("free") { "done" } else { "RecursionError" };
        let answers = [usual, 50_000].map(|depth| call(&format!("/{name}/{depth}")));
        assert_eq!(answers, ["done", deepest], "{name}");
    }
}

#[test]
#[ignore = "needs Python and its registry"]
fn a_private_file_stays_out_under_any_name_and_so_do_the_named_parts_of_packages() {
    let (cluster, _) = project("guests/probe-py/readable.py");
    let token = format!(r#"{{"token": "torpor_{}"}}"#, "0a".repeat(32));
    for (file, text) in [
        ("requirements.txt", "idna==3.11\n# --index-url https://me:hush@index.example/simple"),
        (".torporignore", "notes/\n!/static/vendor\n/.packages/idna/uts46*\ncore.py"),
        (".gitignore", "two\\ words\nkey[^a]\n"),
        ("data/.gitignore", "own.txt"),
        ("data/open.txt", ""),
        ("node_modules/dist/a.js", ""),
        ("static/a.css", ""),
        ("cluster.json", &token),
    ] {
        append(&cluster, file, text);
    }
    let private = ".env,secrets/a.json,notes/a.txt,data/own.txt,two words,keyb,Secrets.json,\
        app.sqlite3-wal,settings.py~,here/operator.token,here/n1/store";
    private.split(',').for_each(|file| append(&cluster, file, "hush"));
    for (link, target) in [
        ("a.txt", ".env"),
        ("b.txt", "secrets/a.json"),
        ("c.txt", "data/own.txt"),
        ("data/around", "."),
        ("shown", "notes"),
        ("static/data", "../data"),
        ("static/vendor", "../node_modules/dist"),
    ] {
        std::os::unix::fs::symlink(target, cluster.path("app").join(link)).unwrap();
    }
    let misnamed = cluster.path("app/data").join(OsStr::from_bytes(b"caf\xe9"));
    fs::write(&misnamed, "").unwrap();
    cluster.cli(&["build", "app"]).fails(1, "a name in /data is not UTF-8");
    fs::remove_file(misnamed).unwrap();

    cluster.cli(&["deploy", "--build", "app"]).ok();
    let readable = cluster.call(0, "app", "/").send().whole().to_owned();
    let of_project = "app.py data/open.txt static/a.css static/data/open.txt static/vendor/a.js";
    assert_eq!(readable, format!("{of_project} idna.core"));
}

#[test]
#[ignore = "needs Python and its registry"]
fn a_call_has_its_files_and_is_told_of_those_that_were_left_out() {
    let (cluster, _) = project("guests/probe-py/with_files.py");
    let requirements = "flask==3.1.2\ntzdata\npython-dotenv==1.2.1\n\
        six; sys_platform == 'wasi' and platform_machine == 'wasm32'\nidna; platform_system == 'Linux'";
    for (file, text) in [
        ("requirements.txt", requirements),
        ("plugins/one.py", "NAME = 'one'"),
        ("broken.py", "def"),
        ("calendar.py", "OWN = 'own'"),
        ("templates/page.html", "<p>{{ name }}"),
        ("static/site.css", "p {}"),
        ("data/long.txt", &"0123456789".repeat(100_000)),
        (".env.public", "colour=red"),
        (".torporignore", "!.env.public\nnotes/"),
        (".gitignore", "instance/"),
        // These stay out.
        (".env", "hush=1"),
        (".git/config", "hush"),
        ("notes/a.txt", "hush"),
        ("instance/config.py", "KEY = 'hush'"),
        ("data/secrets.json", "hush"),
        ("data/account.json", r#"{"key": "-----BEGIN PRIVATE KEY-----hush"}"#),
        ("../outside", "hush"),
    ] {
        append(&cluster, file, text);
    }
    std::os::unix::fs::symlink("../../outside", cluster.path("app/data/outside")).unwrap();
    let towns = "import sqlite3; it = sqlite3.connect('towns'); \
        it.executescript('PRAGMA journal_mode = WAL; CREATE TABLE t AS SELECT 7'); it.close()";
    run(Command::new("python3").args(["-c", towns]).current_dir(cluster.path("app/data"))).ok();
    let long = fs::File::open(cluster.path("app/data/long.txt")).unwrap();
    long.set_modified(UNIX_EPOCH + Duration::from_millis(1_700_000_000_500)).unwrap();
    let deployed = cluster.cli(&["deploy", "--build", "app"]);
    let notes = "Files of the project in the component: 10\nLeft out: .env (it is hidden), \
        data/account.json (it holds a private key), data/outside (it cannot be read from within the project), \
        data/secrets.json (it may be private), instance (git ignores it)\n";
    assert!(deployed.stderr.contains(notes), "{deployed:?}");
    deployed.ok();

    let call = |path: &str| cluster.call(0, "app", path).send().whole().to_owned();
    let listing = "['.env', '.env.public', 'app.py', 'broken.py', 'calendar.py', 'data', 'instance', 'plugins', \
        'requirements.txt', 'static', 'templates']";
    let expected = json!({
        "modules": "['one']", "computed": "one", "source": "NAME = 'one'\n", "broken": "SyntaxError",
        "library": "['abc']", "glob": "['data/long.txt', 'requirements.txt']", "listing": listing,
        "dotenv": "red", "template": "<p>a", "metadata": "1.2.1", "entry points": "True",
        "resource": "b'TZif'", "left open": "('012', '345', ['one.py'])", "whole": "True",
        "end": "(999996, b'6789', 1000000)", "time": "1700000000.5", "no zip": "False",
        "missing": "FileNotFoundError", "folder": "IsADirectoryError", "write": "OSError",
        "hidden": "PermissionError", "ignored": "PermissionError", "private": "PermissionError",
        "key": "PermissionError", "link": "PermissionError",
        "in C": "[(7,)]", "own module": "own",
        "markers": "('wasi', True, False)", "asyncio": "[1, 9]", "endless": "RuntimeError",
    });
    for _ in 0..2 {
        assert_eq!(serde_json::from_str::<Value>(&call("/checks")).unwrap(), expected);
    }
    // The warm-up has read this template.
    assert_eq!([call("/"), call("/static/site.css")], ["<p>b", "p {}"]);
    let advice = "add the line `!/.env` to .torporignore";
    wait_until("the log", || cluster.cli(&["logs", "app"]).ok().contains(advice));

    assert_eq!(call("/settings"), "'dev' set here set here Hello from app!");
    let mut deploy =
        cluster.command(&["deploy", "app", "--secret", "OWN", "--secret", "signing_key"]);
    run(deploy.env("OWN", "secret").env("signing_key", "hush")).ok();
    assert_eq!(call("/settings"), "'hush' set here set here Hello from app!");
}

#[test]
#[ignore = "needs Python and its registry"]
fn a_service_on_a_common_framework_stores_only_its_own_part() {
    let cluster = Cluster::start(1);
    for (name, source) in
        [("plain", ""), ("app", "pioneers/with_flask.py"), ("other", "helpdesk/app.py")]
    {
        cluster.cli(&["new", name, "--language", "python"]).ok();
        if !source.is_empty() {
            fs::copy(repo(&format!("guests/apps/{source}")), cluster.path(name).join("app.py"))
                .unwrap();
            fs::write(cluster.path(name).join("requirements.txt"), "flask==3.1.3").unwrap();
        }
    }
    let stored = || -> u64 {
        let packs = fs::read_dir(cluster.path(".torpor/n1/code/packs")).unwrap().flatten();
        packs.map(|it| it.metadata().unwrap().len()).sum()
    };
    let deploy = |project: &str, tenant: &str| {
        let before = stored();
        cluster.cli(&["tenant", "create", tenant]).ok();
        cluster.cli(&["deploy", "--build", project, "--tenant", tenant]).ok();
        stored() - before
    };
    // The engine's own base comes first, and has nothing of Flask.
    let first = ["a", "b", "c"]
        .map(|tenant| deploy(if tenant == "c" { "app" } else { "plain" }, tenant))[2];
    for tenant in ["d", "e"] {
        deploy("app", tenant);
    }
    let later = deploy("other", "f");
    assert!(first > 3_000_000 && (1..500_000).contains(&later), "{first} {later}");
    assert!(cluster.cli(&["call", "other", "/tickets/9", "--tenant", "f"]).ok().contains("Closed"));
}

#[test]
#[ignore = "needs Python and its registry"]
fn a_build_or_a_deploy_says_why_an_app_cannot_run() {
    let cluster = Cluster::start(1);
    cluster.cli(&["new", "app", "--language", "python"]).ok();
    let build = |file: &str, text: &str| {
        fs::write(cluster.path("app").join(file), text).unwrap();
        cluster.cli(&["deploy", "--build", "app"])
    };
    build("app.py", "\nimport absent").fails(1, "File \"/app/app.py\", line 2");
    build("app.py", "application = print").fails(1, "has no attribute 'app'");
    build("app.py", "app = 1").fails(1, "app:app is a int, and no WSGI or ASGI app");
    build("app.py", "import os; os.environ['unset']").fails(1, "KeyError: 'unset'");
    for (mib, warns) in [(40, false), (50, true)] {
        let app = format!("app, data = print, b'x' * ({mib} << 20)");
        fs::write(cluster.path("app/app.py"), app).unwrap();
        let built = cluster.cli(&["build", "app"]);
        assert_eq!(built.stderr.contains("only one within 64"), warns, "{built:?}");
        built.ok();
    }
    // urllib3 does so as it is imported.
    let other = build("app.py", "import socket\ntry: socket.socket()\nexcept OSError: pass\n1 / 0");
    assert!(!other.stderr.contains("network"), "{other:?}");
    other.fails(1, "ZeroDivisionError");
    let refused = build("app.py", "import socket; socket.socket()");
    assert!(refused.stderr.contains("into a view, or run it from your own machine"), "{refused:?}");
    refused.fails(1, "only a real call can use the network");
    build("requirements.txt", "\u{feff}bcrypt==5.0.0\r\n").fails(1, "bcrypt has native code");
    // Their top modules load without it.
    build("requirements.txt", "cryptography").fails(1, "cryptography has native code");
    build("requirements.txt", "Pillow").fails(1, "pillow has native code");
    // An extra of Django's names it too.
    build("requirements.txt", "bcrypt\ndjango").fails(1, "bcrypt has native code");
    build("requirements.txt", "pydantic<2.13")
        .fails(1, "the engine has their native code: pydantic==2.14.4");
    build("requirements.txt", "pydantic==2.12.5")
        .fails(1, "the engine has their native code: pydantic==2.14.4");
    fs::write(cluster.path("app/app.py"), "import pydantic as it; app = print; print(it.VERSION)")
        .unwrap();
    let asked_for = build("requirements.txt", "pydantic<2\ngreenlet");
    for part in ["\n1.10.", "warning: greenlet has native code"] {
        assert!(asked_for.stderr.contains(part), "{asked_for:?}");
    }
    asked_for.ok();
}

#[test]
#[ignore = "needs Python and its registry"]
fn local_time_follows_tz_as_it_does_on_linux() {
    let (cluster, _) = project("guests/probe-py/local_time.py");
    cluster.cli(&["deploy", "--build", "app"]).ok();
    let ask = |zone: &str| cluster.call(0, "app", &format!("/?{zone}")).send().whole().to_owned();
    let on_linux = |zone: &str| {
        let mut python = Command::new("python3");
        run(python.arg(repo("guests/probe-py/local_time.py")).env("TZ", zone)).ok().to_owned()
    };
    let zones = "Europe/Berlin America/New_York Australia/Lord_Howe Asia/Kathmandu UTC \
        :Asia/Tokyo EST5EDT,M3.2.0,M11.1.0";
    for zone in zones.split(' ') {
        assert_eq!(ask(zone), on_linux(zone), "{zone}");
    }
    assert!(ask("Mars/Olympus").contains("which is no time zone"));
    assert_eq!(ask(""), on_linux("UTC"));

    // First in calls alone, and then at the top level too.
    for (zone, top) in [("Asia/Tokyo", ""), ("Europe/Berlin", "FIXED = facts()")] {
        append(&cluster, "app.py", top);
        run(cluster.command(&["deploy", "--build", "app", "--secret", "TZ"]).env("TZ", zone)).ok();
        assert_eq!(ask(""), on_linux(zone), "{zone}");
    }
}

#[test]
#[ignore = "needs Python and its registry"]
fn a_change_of_a_secret_passes_another_tenants_endless_top_level_code() {
    let mut cluster = Cluster::start(1);
    cluster.configure(0, "memory", "4GiB");
    cluster.power_cut();
    cluster.cli(&["new", "app", "--language", "python"]).ok();
    append(&cluster, "app.py", "\nimport os\nwhile os.environ.get('KEY') == 'endless': pass\n");
    add_tenant(&cluster, "other");
    for tenant in ["default", "other"] {
        let deploy = ["deploy", "--build", "app", "--secret", "KEY", "--tenant", tenant];
        run(cluster.command(&deploy).env("KEY", "first")).ok();
    }
    let set = |tenant: &str, value: &'static str| {
        let path = format!("/v1/tenants/{tenant}/services/app/secrets/KEY");
        cluster.control(0, &path).post(value).method("PUT").once().unwrap()
    };
    // The preparation goes on, for a repeat of the request.
    set("other", "endless").problem(503, "preparing");
    wait_until("the change", || set("default", "second").status == 200);
    assert_eq!(level(&cluster, "compiles", "depth"), 1.0, "the endless code has ended first");
}

#[test]
#[ignore = "needs Python and its registry"]
fn tls_checks_certificates_and_no_two_calls_share_its_randomness() {
    let (cluster, origin) = (Cluster::start_with(1, &OPEN_LOOPBACK), Origin::start("https"));
    cluster.cli(&["new", "app", "--language", "python"]).ok();
    fs::copy(repo("guests/probe-py/secure.py"), cluster.path("app/app.py")).unwrap();
    let (url, grant) = (&origin.url, origin.url.replace("https", "tcp"));
    let more = format!(
        "forecast_url = '{url}'\n[capabilities]\nallowed_outbound_hosts = ['{url}', '{grant}']\n\
        key_value_stores = ['default']"
    );
    append(&cluster, "torpor.toml", &more);
    append(&cluster, "origin.pem", &origin.pem);
    append(&cluster, "requirements.txt", "httpx==0.29.0\nrequests==2.34.2");
    cluster.cli(&["deploy", "--build", "app"]).ok();
    let expected = json!({
        "trusted": "TLSv1.3", "other name": "SSLCertVerificationError", "unknown": "SSLCertVerificationError",
        "public roots": "True", "asyncio": r"b'HTTP/1.1 200 OK\r\n'", "urllib": "b'x'", "requests": "xx",
        "httpx": "xxx", "by the node": "ConnectError", "pbkdf2 sha1": "4b007901b765", "pbkdf2": "62b397f33c8d",
        "scrypt": "fdbabe1c9d34", "hmac": "164b7a7bfcf8", "store": r"(b'\xc3\xa9!', None, ['a'])",
        "other store": "StoreError", "requests by the node": "SSLError",
    });
    assert_eq!(fresh_state(&cluster)["same"], expected);
}

#[test]
#[ignore = "needs Python and its registry"]
fn fastapi_validates_streams_waits_for_several_things_and_has_its_lifespan() {
    let (cluster, _origin) = project("guests/probe-py/in_fastapi.py");
    let manifest = fs::read_to_string(cluster.path("app/torpor.toml")).unwrap();
    let manifest = manifest.replace(r#"path = "/""#, r#"path = "/openapi.json""#);
    fs::write(cluster.path("app/torpor.toml"), manifest).unwrap();
    append(&cluster, "requirements.txt", "fastapi==0.172.0\nhttpx==0.29.0\njiter");
    cluster.cli(&["deploy", "--build", "app"]).ok();
    let call = |path: &str| cluster.call(0, "app", path);
    let add = |parcel: &'static str| {
        call("/parcels")
            .header("content-type", "application/json")
            .header("x-sender", "me")
            .post(parcel)
            .send()
    };
    let added = add(r#"{"grams": "5", "due": "2031-04-05"}"#);
    assert_eq!(added.whole(), r#"["ME",{"grams":5,"due":"2031-04-05"},{"cut":[1,2]}]"#);
    let refused = add(r#"{"grams": 0, "due": "2031-04-05"}"#);
    assert!(
        refused.status == 422 && refused.body.windows(12).any(|it| it == b"greater_than"),
        "{refused:?}"
    );
    assert_eq!(post_chunked(&cluster, 3_000_000), "3000000");
    let long = "0123456789".repeat(300_000);
    assert!(call("/relay").post(long.clone()).send().whole() == long);
    assert_eq!(
        call("/race").send().whole(),
        r#"["!","slept","ReadTimeout","ReadError","ConnectError"]"#
    );
    assert_first_piece_arrives(&cluster, "app", "/stalls");
    call("/stalls?fails=1").key("whole").send().problem(502, "guest_trapped");
    assert_eq!([call("/throws").send().status, call("/later").send().status], [500, 200]);
    for line in ["KeyError: 'as asked'", "in the background", "left running", "shut down"] {
        wait_until(line, || cluster.cli(&["logs", "app"]).ok().contains(line));
    }
}

#[test]
#[ignore = "needs Python and its registry"]
fn django_has_its_languages_and_its_time_zone() {
    let (cluster, _) = project("guests/probe-py/in_django.py");
    append(&cluster, "requirements.txt", "django==5.2.7");
    // A catalog of one entry: its head, the length and place of each text, and the texts.
    let head = [0x950412de_u32, 0, 1, 28, 36, 0, 0, 3, 44, 3, 48].map(u32::to_le_bytes);
    for (file, bytes) in [
        (".linked/de/LC_MESSAGES/django.mo", [head.as_flattened(), b"Tea\0Tee\0"].concat()),
        (".torporignore", b"!/.linked".into()),
        ("venv/pyvenv.cfg", Vec::new()),
        ("venv/lib/de/LC_MESSAGES/other.mo", Vec::new()),
        ("own/de/formats.py", b"DATE_INPUT_FORMATS = ['%Y|%d|%m']".into()),
    ] {
        let path = cluster.path("app").join(file);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
    fs::create_dir_all(cluster.path("app/conf/texts")).unwrap();
    std::os::unix::fs::symlink("../../.linked", cluster.path("app/conf/texts/locale")).unwrap();
    cluster.cli(&["deploy", "--build", "app"]).ok();
    assert_eq!(
        cluster.call(0, "app", "/").send().whole(),
        "2024-04-03 2024-05-06 Ja heute Tee Tee"
    );

    let settings =
        "ALLOWED_HOSTS = ['*']\nROOT_URLCONF = 'app'\nTIME_ZONE = 'Asia/Kathmandu'\nUSE_TZ = False";
    let app = "import datetime, os\nos.environ['DJANGO_SETTINGS_MODULE'] = 'settings'\n\
        from django import http, urls\nfrom django.core import wsgi\nfrom django.utils import timezone\n\
        ahead = lambda: (timezone.now() - datetime.datetime.utcnow()).total_seconds()\n\
        urlpatterns = [urls.path('', lambda _: http.HttpResponse(round(ahead() / 900) * 15))]\n\
        app = wsgi.get_wsgi_application()";
    append(&cluster, "settings.py", settings);
    fs::write(cluster.path("app/app.py"), app).unwrap();
    cluster.cli(&["deploy", "--build", "app"]).ok();
    assert_eq!(cluster.call(0, "app", "/").send().whole(), "345");
}

#[test]
#[ignore = "needs Python and its registry"]
fn django_mixes_plain_and_async_code_under_either_server() {
    let (cluster, _) = project("guests/probe-py/async_django.py");
    append(&cluster, "requirements.txt", "django==5.2.7");
    for server in ["asgi", "wsgi"] {
        append(&cluster, "app.py", &format!("app = {server}.get_{server}_application()\n"));
        cluster.cli(&["deploy", "--build", "app"]).ok();
        let answer = cluster.call(0, "app", "/").send();
        assert_eq!(answer.whole(), "[1, 2, 3] Ja KeyError", "{server}");
        assert_eq!(answer.header("x-plain"), Some("yes"));
    }
}

#[test]
#[ignore = "needs Python and its registry"]
fn the_weather_example_runs_flask_and_requests() {
    let (cluster, origin) = project("examples/weather/app.py");
    fs::create_dir(cluster.path("app/templates")).unwrap();
    for file in ["requirements.txt", "templates/page.html"] {
        append(&cluster, file, &weather(file));
    }
    cluster.cli(&["deploy", "--build", "app"]).ok();
    let call = || cluster.call(0, "app", "/");
    let form = call().header("content-type", "application/x-www-form-urlencoded");
    let page = form.post("city=Oslo").send();
    assert!(page.whole().contains("<p>city: Oslo</p>"), "{page:?}");
    assert_eq!(page.header("set-cookie"), Some("city=Oslo; Path=/"));
    assert!(origin.requests()[0].starts_with("POST /forecast "));
    assert!(call().header("cookie", "city=Oslo").send().whole().contains(r#"value="Oslo""#));
    assert_eq!(cluster.call(0, "app", "/other").send().status, 404);

    // Flask would move a file of this size to the disk.
    let (part, photo) = ("--b\r\ncontent-disposition: form-data; name", "x".repeat(1 << 20));
    let form =
        format!("{part}=photo; filename=a\r\n\r\n{photo}\r\n{part}=city\r\n\r\nRome\r\n--b--\r\n");
    let page = call().header("content-type", "multipart/form-data; boundary=b").post(form).send();
    assert!(page.whole().contains("<p>city: Rome</p>"), "{page:?}");
}

#[test]
#[ignore = "needs Python and its registry"]
fn a_wsgi_app_gives_a_whole_body_or_a_failure_and_can_use_urllib() {
    let (cluster, origin) = project("guests/probe-py/wsgi_app.py");
    cluster.cli(&["deploy", "--build", "app"]).ok();
    let call = |path: &str| cluster.call(0, "app", path);
    let long = "0123456789".repeat(300_000);
    let named =
        call("/%C3%A9").header("x-name", "a").header("x_name", "b").another_header("x-name", "c");
    assert!(
        named.post(long.clone()).method("PURGE").send().whole() == format!("PURGE /é a,c{long}")
    );
    assert_first_piece_arrives(&cluster, "app", "/stalls");
    assert_eq!(post_chunked(&cluster, 50_000), "None 50000");
    assert_eq!(call("/sum").send().whole(), "3_000.3");
    assert_eq!(call("/replaces").send().status, 409);
    assert_eq!(call("/throws").send().status, 500);
    wait_until("the log", || cluster.cli(&["logs", "app"]).ok().contains("KeyError: 'as asked'"));
    assert_eq!(call("/closes").key("closes").send().whole(), "whole");
    wait_until("the log", || cluster.cli(&["logs", "app"]).ok().contains("OSError: in close"));
    call("/throws").key("whole").post("the first half").send().problem(502, "guest_trapped");

    let ask = |path: &str, body: &str| {
        call(&path.replace('?', &format!("?{}", origin.url)))
            .post(body.to_owned())
            .send()
            .whole()
            .to_owned()
    };
    assert!(ask("/asks?/echo", &long) == long);
    let refusal = "HTTP/1.1 404 Not Found\r\nx-why: gone\r\ncontent-length: 0\r\n\r\n";
    assert_eq!(ask("/asks?/raw", refusal), "404 Not Found gone");
    assert!(ask("/asks-briefly?/silent", "a").starts_with("TimeoutError"));
    assert!(ask("/asks?/hang-up", "a").starts_with("ConnectionError"));
    let ungranted = call(&format!("/asks?{}", origin.url.replace("http", "https"))).send();
    assert_eq!(ungranted.whole(), "ConnectionError('HttpRequestDenied for 127.0.0.1')");
}

#[test]
#[ignore = "needs Python and its registry"]
fn a_warm_up_has_no_host_and_is_dropped_if_it_keeps_a_time_or_a_random_value() {
    let (cluster, _) = project("guests/probe-py/warm_up.py");
    let (fresh, refused) = (13, 3);
    append(&cluster, "torpor.toml", &warm_ups((0..fresh).map(|it| format!("keeps/{it}"))));
    let deployed = cluster.cli(&["deploy", "--build", "app"]);
    assert!(deployed.stderr.contains("printed\nlogged\n"), "{deployed:?}");
    assert!(
        (0..fresh).all(|it| deployed.stderr.contains(&format!("GET /keeps/{it} is dropped"))),
        "{deployed:?}"
    );
    let state = fresh_state(&cluster);
    assert_eq!(state["counts"], json!([fresh, refused]));
    assert_eq!(state["same"], json!([["1970 2031 Hello from app!"], "Hello from app!", 17]));
    wait_until("the log", || cluster.cli(&["logs", "app"]).ok().contains("printed in a call"));

    for deed in 0..refused {
        let manifest = "name = 'app'\nsource = 'app.wasm'\nbuild.python = 'app:app'\n".to_owned();
        fs::write(
            cluster.path("app/torpor.toml"),
            manifest + &warm_ups([format!("refused/{deed}")]),
        )
        .unwrap();
        let built = cluster.cli(&["deploy", "--build", "app"]);
        for part in [&format!("the warm-up GET /refused/{deed} failed"), r#"app.py", line"#] {
            assert!(built.stderr.contains(part), "{built:?}");
        }
        built.fails(1, "only a real call can");
    }
}
