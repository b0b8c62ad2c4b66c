//! The link shortener of `examples/`, deployed, canaried and rolled back while a node fails.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use crate::harness::{Ask, Cluster, OPEN_LOOPBACK, Origin, repo, run, wait_for, wait_until};

const TOKEN: &str = "a token that nobody may see";
/// Stands for the node that fails, which visitors avoid like a balancer would.
const FAILING: usize = 4;

/// Copies an example's manifest here, with `edits`.
fn manifest(cluster: &Cluster, service: &str, edits: &[(&str, &str)]) {
    let folder = repo(&format!("examples/shortener/{service}"));
    let mut text = fs::read_to_string(format!("{folder}/torpor.toml")).unwrap();
    for (from, to) in [("source = \"", &*format!("source = \"{folder}/"))].iter().chain(edits) {
        assert!(text.contains(from), "{from}");
        text = text.replace(from, to);
    }
    fs::write(cluster.path("torpor.toml"), text).unwrap();
}

/// Visitors who make links and follow them, and check every answer that is not a typed failure.
#[derive(Default)]
struct Visitors {
    entries: Vec<String>,
    /// Each acknowledged link's path and URL.
    links: Mutex<Vec<(String, String)>>,
    /// The generation and the status of each redirect.
    redirects: Mutex<Vec<(u64, u16)>>,
    acknowledged: AtomicU64,
    done: AtomicBool,
}

impl Visitors {
    fn ask(&self, turn: usize, path: &str) -> Ask {
        Ask::new(&self.entries[turn % self.entries.len()], "front.default.localhost", path)
    }

    fn visit(&self, name: usize) {
        for turn in (0..).take_while(|_| !self.done.load(Ordering::SeqCst)) {
            let url = format!("https://example.test/{name}/{turn}");
            let made = self.ask(turn, "/").post(url.clone()).once().unwrap();
            assert!(made.status == 201 || made.status >= 502, "{made:?}");
            if made.status == 201 {
                let link = str::from_utf8(&made.body).unwrap().trim();
                let path = link.strip_prefix("http://front.default.localhost").unwrap();
                self.links.lock().unwrap().push((path.into(), url.clone()));
                self.follow(turn + 1, path, &url);
            }
        }
    }

    /// Says whether it got an answer.
    fn follow(&self, turn: usize, path: &str, url: &str) -> bool {
        let floor = self.acknowledged.load(Ordering::SeqCst);
        let answer = self.ask(turn, path).once().unwrap();
        if answer.status < 502 {
            assert_eq!(answer.header("location"), Some(url), "{answer:?}");
            assert!(answer.generation() >= floor, "{answer:?} after generation {floor}");
            self.redirects.lock().unwrap().push((answer.generation(), answer.status));
        }
        answer.status < 502
    }

    /// Lets a generation answer for a while, and at least until it has shown all of `statuses`.
    fn expect(&self, generation: u64, statuses: &[u16]) {
        self.acknowledged.store(generation, Ordering::SeqCst);
        let seen: BTreeSet<u16> = wait_for("redirects", || {
            let redirects = self.redirects.lock().unwrap();
            let seen = redirects.iter().filter(|it| it.0 == generation).map(|it| it.1);
            let all = statuses.iter().all(|status| seen.clone().any(|it| it == *status));
            (all && seen.clone().count() >= 40).then(|| seen.collect())
        });
        assert_eq!(Vec::from_iter(seen), statuses);
    }
}

/// Sends the visitors home, also when the test fails.
struct Closing<'a>(&'a Visitors);

impl Drop for Closing<'_> {
    fn drop(&mut self) {
        self.0.done.store(true, Ordering::SeqCst);
    }
}

fn deploy_links(cluster: &Cluster, reports: &Origin) {
    let edits = [("https://reports.example.com", &*reports.url), ("0 * * * *", "* * * * * *")];
    manifest(cluster, "links", &edits);
    cluster.change(&["deploy"]);
    fs::write(cluster.path("token"), TOKEN).unwrap();
    let mut set = cluster.command(&["secret", "set", "links", "report_token"]);
    run(set.stdin(File::open(cluster.path("token")).unwrap())).ok();
}

#[test]
#[ignore = "compiles the JavaScript engine on five nodes"]
fn no_link_is_lost_through_a_canary_a_crash_and_a_rollback() {
    let (mut cluster, reports) = (Cluster::start_with(5, &OPEN_LOOPBACK), Origin::start("http"));
    deploy_links(&cluster, &reports);
    cluster.cli(&["build", &repo("examples/shortener/front")]).ok();
    manifest(&cluster, "front", &[]);
    let first = cluster.change(&["deploy"]);
    assert_eq!(cluster.call(0, "links", "/links").post("https://a.test").send().status, 403);

    let entries = cluster.file.nodes[..FAILING].iter().map(|node| node.calls.clone()).collect();
    let visitors = &Visitors { entries, ..Visitors::default() };
    std::thread::scope(|scope| {
        let _closing = Closing(visitors);
        (0..3).for_each(|name| _ = scope.spawn(move || visitors.visit(name)));
        visitors.expect(first, &[302]);
        manifest(&cluster, "front", &[("= \"302\"", "= \"301\"")]);
        visitors.expect(cluster.change(&["deploy", "--canary", "30"]), &[301, 302]);
        cluster.kill(FAILING);
        visitors.expect(cluster.change(&["rollout", "front", "60"]), &[301, 302]);
        visitors.expect(cluster.change(&["rollback", "front", "--to", "1"]), &[302]);
        cluster.restart(FAILING);
        cluster.wait_ready(FAILING);
    });

    let links = visitors.links.lock().unwrap().clone();
    let paths: BTreeSet<_> = links.iter().map(|(path, _)| path).collect();
    assert_eq!(paths.len(), links.len(), "two links got one code");
    let restarted = Visitors {
        entries: vec![cluster.file.nodes[FAILING].calls.clone()],
        ..Visitors::default()
    };
    for (path, url) in &links {
        wait_until("a link", || restarted.follow(0, path, url));
    }
    wait_until("a report of all links", || {
        let Some(report) = reports.requests().pop() else { return false };
        assert!(report.contains(&format!("authorization: Bearer {TOKEN}\r\n")), "{report}");
        let totals: serde_json::Value = report.lines().last().unwrap().parse().unwrap();
        totals["links"].as_u64().min(totals["visits"].as_u64()) >= Some(links.len() as u64)
    });
    let logs = || cluster.cli(&["logs", "links"]).ok();
    wait_until("the report's line", || logs().contains("reported {"));
    assert!(!(logs() + &cluster.cli(&["history", "links", "--json"]).ok()).contains(TOKEN));
}
