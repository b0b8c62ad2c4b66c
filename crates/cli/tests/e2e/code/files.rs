//! Routes with static files, as their authors and their visitors see them.

mod collection;
mod pages;
mod storing;

use std::fs;
use std::os::unix::fs::symlink;

use http::Version;
use serde_json::{Value, json};
use torpor_model::Digest;
use torpor_model::files::part_name;

pub(super) use self::storing::collect_hastily;
use crate::harness::process::{self, Owned};
use crate::harness::{
    Ask, Cluster, Flow, HELLO, HELLO_P3, Haproxy, PROBE, repo, wait_for, wait_until,
};

const MIB: usize = 1 << 20;

/// Writes the manifest of the service `site`, with `rest` after its first route.
fn manifest(cluster: &Cluster, rest: &str) {
    let text = format!("name = 'site'\n[[routes]]\nroute = '/'\nfiles = 'dist'\n{rest}");
    fs::write(cluster.path("torpor.toml"), text).unwrap();
}

fn write(cluster: &Cluster, path: &str, bytes: impl AsRef<[u8]>) {
    let path = cluster.path("dist").join(path);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(cluster.path("draft"), bytes).unwrap();
    fs::rename(cluster.path("draft"), path).unwrap();
}

/// No eight bytes of it are like any others.
fn noise(seed: u64, bytes: usize) -> Vec<u8> {
    let words = (seed << 32..).map(|it| it.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_le_bytes());
    Vec::from_iter(words.take(bytes / 8)).into_flattened()
}

fn tenant(cluster: &Cluster, figure: &str) -> u64 {
    cluster.cli(&["tenant", "show", "--json"]).json().pointer(figure).unwrap().as_u64().unwrap()
}

#[test]
#[ignore = "needs haproxy"]
fn the_example_serves_files_beside_a_component_through_the_balancer() {
    let cluster = Cluster::start(3);
    let checked = cluster.cli(&["check", &repo("examples/site"), "--json"]).json();
    assert_eq!(checked["folders"][0]["files"], 3);
    cluster.change(&["deploy", &repo("examples/site")]);
    let status = cluster.cli(&["status", "site", "--json"]).json();
    assert_eq!(status["release"]["stable"]["routes"], checked["change"]["routes"]);
    assert!(cluster.cli(&["status", "site"]).ok().contains("fallback 404.html (404)"));

    let haproxy = Haproxy::start(&cluster, str::to_owned);
    let get = |path| {
        let ask = Ask::new(&haproxy.plain, "site.default.localhost", path);
        wait_for("an answer through HAProxy", || ask.once().ok().filter(|it| it.status != 503))
    };
    let page = |name| fs::read(repo(&format!("examples/site/public/{name}"))).unwrap();
    for _ in 0..2 {
        assert_eq!(get("/").text().as_bytes(), page("index.html"));
        assert_eq!(get("/style.css").header("content-type"), Some("text/css; charset=utf-8"));
        assert_eq!((get("/apix").status, get("/apix").body), (404, page("404.html").into()));
        assert_eq!(get("/api").text(), "Hello from a component\n");
        // A bare component replaces the other one, and leaves the files.
        cluster.change(&["deploy", &repo(HELLO_P3), "--name", "site"]);
    }
}

#[test]
fn files_need_no_cell_and_large_ones_stream_in_bounded_memory() {
    let mut cluster = Cluster::start_with(1, &["--cores", "1", "--cells", "1"]);
    let film = noise(1, 40 * MIB);
    manifest(&cluster, "");
    write(&cluster, "film.mp4", &film);
    write(&cluster, "a b/grüße.txt", "hi");
    cluster.change(&["deploy"]);
    cluster.deploy("probe", PROBE, "limits.timeout = '15m'");
    cluster.power_cut();
    let _only_cell = wait_for("the cell", || cluster.hold_cell(0, None));

    let before = process::anonymous_kib(cluster.pid(0));
    let ask = cluster.call(0, "site", "/film.mp4");
    let mut stalled = Vec::from_iter((0..8).map(|_| Flow::admitted(&ask, Flow::finish)));
    assert!(process::anonymous_kib(cluster.pid(0)) < before + film.len() as u64 / 1024);
    assert_eq!(stalled[0].header("torpor-outcome"), "streaming");
    assert!(stalled[0].read_to_end() == (film.clone(), true));
    for version in [Version::HTTP_10, Version::HTTP_11, Version::HTTP_2] {
        let ask = ask.clone().version(version);
        let head = ask.clone().method("HEAD").send();
        assert_eq!(head.header("content-length"), Some(&*film.len().to_string()));
        assert_eq!(
            ask.clone().header("if-none-match", head.header("etag").unwrap()).send().status,
            304
        );
        let part = ask.clone().header("range", "bytes=4000000-8999999").send();
        assert!(part.status == 206 && part.body == film[4_000_000..9_000_000], "{part:?}");
        match version {
            Version::HTTP_10 => _ = ask.send().problem(502, "response_too_large"),
            _ => assert!(ask.send().body == film),
        }
    }
    let small = cluster.call(0, "site", "/a%20b/gr%C3%BC%C3%9Fe.txt");
    assert_eq!([(); 2].map(|()| small.clone().key("k").send().replayed()), [false, true]);
    assert_eq!((small.send().text(), small.post("x").send().status), ("hi", 405));
    drop(stalled);
    wait_until("the bytes to be billed", || {
        tenant(&cluster, "/usage/response_bytes") > 3 * film.len() as u64
    });
    wait_until("the calls to be billed", || tenant(&cluster, "/usage/calls") >= 23);
}

#[test]
fn nothing_outside_the_folder_or_hidden_in_it_is_published() {
    let cluster = Cluster::start(1);
    manifest(&cluster, "");
    cluster.cli(&["deploy"]).fails(1, "cannot read dist");
    for path in [".env", ".git/config", "a/.npmrc", "../secret", ".well-known/security.txt"] {
        write(&cluster, path, "hush");
    }
    symlink("../secret", cluster.path("dist/link")).unwrap();
    cluster.cli(&["deploy"]).fails(1, "dist/link: this link leads out of the folder");
    fs::remove_file(cluster.path("dist/link")).unwrap();
    assert!(
        cluster.cli(&["deploy"]).stderr.contains("Not publishing from dist: .env, .git, a/.npmrc")
    );
    let status = |path| cluster.call(0, "site", path).send().status;
    assert_eq!(
        ["/.well-known/security.txt", "/.env", "/%2egit/config"].map(status),
        [200, 404, 404]
    );
    assert_eq!(["/../secret", "/%2e%2e/secret", "/..%2fsecret"].map(status), [400; 3]);
    write(&cluster, "b/x", "hush");
    manifest(&cluster, &format!("[[routes]]\nroute = '/b'\nsource = {:?}", repo(HELLO)));
    cluster.change(&["deploy"]);
    assert_eq!(status("/%62/x"), 400);
    manifest(&cluster, "fallback = '.env'");
    cluster.cli(&["check"]).fails(1, "is not among the files");
}

#[test]
fn a_frameworks_output_is_published_without_its_server() {
    let cluster = Cluster::start(1);
    let paths = ["/app.js", "/_redirects", "/_worker.js", "/_headers", "/_routes.json"];
    paths.iter().for_each(|path| write(&cluster, &path[1..], "# text"));
    write(&cluster, ".assetsignore", "\u{feff}_routes.json\r\n");
    manifest(&cluster, "publish_hidden = ['_redirects']");
    cluster.cli(&["check"]).fails(1, "_redirects is never published");
    write(&cluster, ".htaccess", "");
    manifest(&cluster, "publish_hidden = ['.htaccess']");
    cluster.change(&["deploy"]);
    let status = |path| cluster.call(0, "site", path).send().status;
    assert_eq!(status("/.htaccess"), 200);
    assert_eq!(paths.map(status), [200, 404, 404, 404, 404]);
}

#[test]
fn a_site_is_deployed_over_http_and_names_only_its_own_services_parts() {
    let cluster = Cluster::start(1);
    let put = |place: &str, bytes: &[u8]| {
        let path = format!("S/{place}/{}", Digest::of(bytes));
        cluster.control(0, &path).post(bytes.to_vec()).method("PUT").send()
    };
    let deploy = |route: Value| {
        cluster.control(0, "S/site/generations").post(json!({"routes": [route]}).to_string()).send()
    };
    // The same bytes are a file here, and a component in another service.
    let code = fs::read(repo(HELLO)).unwrap();
    let part = json!({"digest": Digest::of(&code), "size": code.len()});
    let file = json!({"digest": part["digest"], "size": code.len(), "at": [[0, 0]]});
    let listing = json!({"parts": [part], "files": {"a.wasm": file}}).to_string().into_bytes();
    put("other/parts", &code).json(201);
    put("other/listings", &listing).json(201);
    put("site/listings", &listing).problem(422, "component_not_found");
    put("site/components", &listing).problem(422, "invalid_component");
    let digest = Digest::of(&listing);
    deploy(json!({"prefix": "/", "files": digest})).problem(422, "component_not_found");
    let part_path = format!("S/site/parts/{}", Digest::of(&code));
    cluster.control(0, &part_path).send().problem(422, "component_not_found");

    assert!(cluster.control(0, &part_path).post("x").method("PUT").send().status >= 400);
    put("site/parts", b"").problem(400, "invalid_request");
    put("site/listings", b"{}").problem(400, "invalid_request");
    assert_eq!([(); 2].map(|()| put("site/parts", &code).status), [201, 200]);
    put("site/listings", &listing).json(201);
    deploy(json!({"prefix": "/", "component": digest})).problem(422, "invalid_component");
    deploy(json!({"prefix": "/", "files": digest})).json(201);
    cluster.deploy_hello("runs");
    cluster.assert_hello(0..1, 1, "runs");
    assert!(cluster.call(0, "site", "/a.wasm").send().body == code);
    assert!(cluster.control(0, &part_path).send().body == code);

    put("site/components", &code).json(201);
    let (component, part) = (Digest::of(&code), part_name(Digest::of(&code)));
    let wrong_kinds =
        [("components", digest), ("components", part), ("listings", component), ("listings", part)];
    for (place, digest) in wrong_kinds {
        let read = cluster.control(0, &format!("S/site/{place}/{digest}"));
        read.send().problem(422, "component_not_found");
        assert_eq!(read.method("HEAD").send().status, 422);
    }
}

#[test]
fn dev_follows_files_that_come_change_and_go() {
    let folder = Cluster::unfounded(1);
    manifest(&folder, "");
    write(&folder, "a", "one");
    let log = fs::File::create(folder.path("out.log")).unwrap();
    let mut dev = Owned::spawn(folder.command(&["dev", "--watch", "--json"]).stdout(log));
    let served = |generation: usize, path| {
        let line: Value = wait_for("a generation", || {
            let text = fs::read_to_string(folder.path("out.log")).unwrap();
            serde_json::from_str(text.lines().nth(generation - 1)?).ok()
        });
        let host = line["url"].as_str().unwrap().strip_prefix("http://").unwrap().trim_matches('/');
        Ask::new(&host.replace("site.default.localhost", "127.0.0.1"), host, path).send()
    };
    assert_eq!(served(1, "/a").text(), "one");
    write(&folder, "new/b", "two");
    assert_eq!(served(2, "/new/b").text(), "two");
    write(&folder, "a", "three");
    assert_eq!(served(3, "/a").text(), "three");
    fs::remove_file(folder.path("dist/a")).unwrap();
    assert_eq!(served(4, "/a").status, 404);
    let nodes = process::children(dev.pid(), "--config");
    assert!(dev.stop(process::Signal::INT).success());
    process::wait_gone(&nodes);
}
