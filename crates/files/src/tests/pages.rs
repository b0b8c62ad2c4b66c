use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use torpor_model::Route;
use torpor_model::limits::{HEADER_BYTES_MAX, HEADERS_MAX};

use super::*;

const PATHS: [&str; 9] = [
    "a.css.gz",
    "index.html",
    "file.html",
    "folder/index.html",
    "both.html",
    "both/index.html",
    "a.css",
    "404.html",
    "folder/404.html",
];

fn site(mut settings: Value) -> Site {
    (settings["prefix"], settings["files"]) = (json!("/site"), json!(Digest::of(b"")));
    let route: Route = serde_json::from_value(settings).unwrap();
    Site::named(&PATHS, Files::clone(&route.files.unwrap()))
}

/// The file that it gets, or its status and where it leads.
fn outcome(site: &mut Site, path: &str) -> String {
    let Ok(response) = site.ask("GET", path, &[]) else { return "component".into() };
    match response.status {
        200 => String::from_utf8_lossy(&response.body).into(),
        404 => format!("404 {}", String::from_utf8_lossy(&response.body).trim()),
        status => format!("{status} {}", header(&response, "location")),
    }
}

#[test]
fn a_page_has_one_path_and_its_others_lead_there() {
    for (handling, file, folder) in [
        ("auto-trailing-slash", "/file", "/folder/"),
        ("force-trailing-slash", "/file/", "/folder/"),
        ("drop-trailing-slash", "/file", "/folder"),
    ] {
        let mut site = site(json!({"html_handling": handling}));
        for (stem, own, served) in
            [("/file", file, "file.html"), ("/folder", folder, "folder/index.html")]
        {
            for path in ["", "/", ".html", "/index", "/index.html"].map(|it| [stem, it].concat()) {
                let expected =
                    if path == own { served.into() } else { format!("307 /site{own}?a") };
                assert_eq!(outcome(&mut site, &format!("{path}?a")), expected, "{handling} {path}");
            }
        }
        let root = ["", "/", "/index.html", "/a.css"].map(|it| outcome(&mut site, it));
        assert_eq!(root, ["307 /site/", "index.html", "307 /site/", "a.css"]);
        let both =
            ["/both", "/both/", "/both.html", "/both/index.html"].map(|it| outcome(&mut site, it));
        assert!(
            ["both.html", "both/index.html"].iter().all(|it| both.contains(&it.to_string())),
            "{both:?}"
        );
    }
    let mut site = site(json!({"html_handling": "none"}));
    assert_eq!(outcome(&mut site, "/file.html"), "file.html");
    assert!(["/", "/file", "/folder/"].iter().all(|it| outcome(&mut site, it).starts_with("404")));
}

#[test]
fn a_redirect_comes_before_any_file_and_stays_on_the_host() {
    let rules = [
        ("/site/a.css", "/b#c", 301),
        ("/site/old/*", "/:splat", 302),
        ("/site/app/*", "/site/file.html", 200),
        ("/site/:name/x", "https://other.test/?:name", 308),
    ];
    let redirects =
        rules.map(|(from, to, status)| json!({"from": from, "to": to, "status": status}));
    let mut site = site(json!({"html_handling": "auto-trailing-slash", "redirects": redirects}));
    for (path, expected) in [
        ("/a.css?q", "301 /b?q#c"),
        ("/old//evil.test/x", "302 /evil.test/x"),
        ("/old/%5Cevil.test", "302 /%5Cevil.test"),
        ("/app/any/thing", "file.html"),
        ("/y/x?q", "308 https://other.test/?y"),
    ] {
        assert_eq!(outcome(&mut site, path), expected);
    }
}

#[test]
fn rules_add_join_and_remove_headers_in_their_order() {
    let mut site = site(json!({"headers": {"x-a": "route"}, "header_rules": [
        {"path": "/site/*", "set": {"cache-control": "private", "x-b": "1"}},
        {"path": "/site/:name.css", "remove": ["cache-control", "x-content-type-options"], "set": {"cache-control": "immutable", "x-a": ":name", "x-b": "2"}},
    ]}));
    let names = ["cache-control", "x-a", "x-b", "x-content-type-options"];
    for (path, expected) in [
        ("/a.css", ["immutable", "a", "1, 2", ""]),
        ("/a.%63ss", ["no-cache", "a", "1, 2", ""]),
        ("/%61.css", ["no-cache", "%61", "1, 2", ""]),
        ("/file.html", ["private", "route", "1", "nosniff"]),
        ("/none", ["no-cache", "route", "1", "nosniff"]),
    ] {
        let response = site.get(path, &[]);
        assert_eq!(names.map(|it| header(&response, it)), expected, "{path}");
    }
}

#[test]
fn a_component_gets_what_has_no_file_but_for_a_browsers_fallback() {
    let mut site =
        site(json!({"fallback": "404.html", "fallback_status": 404, "nearest_fallback": true}));
    assert_eq!(
        ["/x/y", "/folder/x/y"].map(|it| outcome(&mut site, it)),
        ["404 404.html", "404 folder/404.html"]
    );
    site.order.asker = Asker::ClientOfBoth;
    assert_eq!(
        ["/a.css", "/x", "/x//y", "/x%2Fy"].map(|it| outcome(&mut site, it)),
        ["a.css", "component", "component", "component"]
    );
    assert_eq!(site.get("/x", &[("sec-fetch-mode", "navigate")]).body, "404.html");
}

#[test]
fn no_rule_grows_a_head_past_its_limit() {
    let (many, path) = (":a".repeat(600), format!("/{}", "a".repeat(60_000)));
    let names = Value::from_iter((0..2000).map(|it| (format!("x{it}"), "")));
    for rules in [
        json!({"redirects": [{"from": "/site/:a", "to": format!("/{many}"), "status": 301}]}),
        json!({"header_rules": [{"path": "/site/:a", "set": {"x": many}}]}),
        json!({"header_rules": vec![json!({"path": "/site/:a", "set": {"x": ":a"}}); 2]}),
        json!({"header_rules": [{"path": "/*", "set": names}]}),
    ] {
        assert_eq!(site(rules).ask("GET", &path, &[]).err(), Some(Code::ResponseTooLarge));
    }
}

/// Of a length from nothing to about `bytes_max`, with each order of magnitude as likely.
fn text_of(pieces: &[&str], bytes_max: usize, random: &mut ChaCha8Rng) -> String {
    let (bytes, mut text) =
        (bytes_max >> random.random_range(0..=bytes_max.ilog2()), String::new());
    while text.len() < bytes {
        text += pieces[random.random_range(0..pieces.len())];
    }
    text
}

#[test]
fn any_rules_and_any_path_give_a_bounded_head_after_a_few_reads() {
    const PATTERNS: [&str; 5] = ["/*", "/site/*", "/site/:a", "/site/:a/*", "/site/*/:a"];
    let mut answered = 0;
    for seed in 0..200 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let count = 1000 >> random.random_range(0..10);
        let mut rules = |count| {
            Vec::from_iter((0..count).map(|_| {
                // Together they have up to ten times the size of a change.
                let template = text_of(&[":a", ":splat", "/", "x", ":b"], 640_000 / count, random);
                (
                    PATTERNS[random.random_range(0..PATTERNS.len())],
                    template,
                    random.random_range(0..2000),
                )
            }))
        };
        let redirects = Value::from_iter(rules(seed as usize % 3).into_iter().map(|(from, to, number)| {
            json!({"from": from, "to": format!("/site/{to}"), "status": if number % 2 == 0 { 200 } else { 301 }})
        }));
        let header_rules = Value::from_iter(rules(count).into_iter().map(
            |(path, value, number)| json!({"path": path, "set": {format!("x{number}"): value}}),
        ));
        let mut site = site(json!({"redirects": redirects, "header_rules": header_rules,
            "html_handling": "auto-trailing-slash", "fallback": "404.html", "nearest_fallback": true}));
        let path = text_of(
            &["a", "folder/", "%20", "%41", "%", "é", "/"][..random.random_range(1..8)],
            64_000,
            random,
        );
        if let Ok(Response { headers, .. }) = site.ask("GET", &format!("/{path}"), &[]) {
            assert!(
                headers.len() <= HEADERS_MAX && headers.text_bytes() <= HEADER_BYTES_MAX,
                "seed {seed}"
            );
            answered += 1;
        }
        assert!(site.host.bytes_read < 64 << 10, "seed {seed}: {}", site.host.bytes_read);
    }
    assert!((20..180).contains(&answered), "{answered}");
}

#[test]
fn a_file_has_one_spelling() {
    let mut site = site(json!({"component_first": ["/site/folder/*"], "fallback": "index.html"}));
    site.order.asker = Asker::ClientOfBoth;
    assert!(!site.order.files.pages.is_component_first("/site/%66older/404.html"));
    let paths = ["/%61.css?q", "/%66older/404.html", "/%66older/none"];
    let expected = ["307 /site/a.css?q", "307 /site/folder/404.html", "component"];
    assert_eq!(paths.map(|it| outcome(&mut site, it)), expected);
    site.order.asker = Asker::Component;
    assert_eq!(paths.map(|it| site.get(it, &[]).status), [400, 400, 200]);
}

#[test]
fn a_guarded_file_is_served_only_at_a_guarded_path() {
    let rewrite = json!([{"from": "/site/en/*", "to": "/site/:splat", "status": 200}]);
    for (pattern, handling, other, guarded, file) in [
        ("/file.html", "auto-trailing-slash", "/file", "/file.html", "file.html"),
        ("/file", "auto-trailing-slash", "/en/file.html", "/file", "file.html"),
        ("/folder/*", "drop-trailing-slash", "/folder", "/folder/index.html", "folder/index.html"),
        ("/folder/*", "none", "/en/folder/404.html", "/folder/404.html", "folder/404.html"),
        ("/folder", "auto-trailing-slash", "/folder/", "/folder", "folder/index.html"),
        ("/file/", "auto-trailing-slash", "/file", "/file/", "file.html"),
        ("/a.css", "none", "/a.css.gz", "/a.css", "a.css"),
    ] {
        let mut site = site(json!({"component_first": [format!("/site{pattern}")],
            "html_handling": handling, "redirects": rewrite, "precompressed": true}));
        site.order.asker = Asker::ClientOfBoth;
        assert_eq!(outcome(&mut site, other), format!("307 /site{guarded}"));
        site.order.asker = Asker::Component;
        assert_eq!(site.get(other, &[]).status, 404, "{other}");
        assert_eq!(outcome(&mut site, guarded), file);
    }
}

#[test]
fn the_component_decides_on_a_guarded_fallback_but_not_on_a_page_that_is_taken_out() {
    let mut site =
        site(json!({"component_first": ["/site/*", "!/site/file", "!/site/app/*", "!/site/x"],
        "html_handling": "auto-trailing-slash", "fallback": "index.html",
        "redirects": [{"from": "/site/app/*", "to": "/site/both.html", "status": 200}]}));
    let paths = ["/file", "/app/x", "/x"];
    site.order.asker = Asker::ClientOfBoth;
    assert_eq!(paths.map(|it| outcome(&mut site, it)), ["file.html", "component", "component"]);
    site.order.asker = Asker::Component;
    assert_eq!(paths.map(|it| outcome(&mut site, it)), ["file.html", "both.html", "index.html"]);
}

#[test]
fn a_pattern_for_what_is_below_a_page_leaves_the_page_public() {
    let mut site =
        site(json!({"component_first": ["/site/file/*"], "html_handling": "auto-trailing-slash"}));
    site.order.asker = Asker::ClientOfBoth;
    assert_eq!(outcome(&mut site, "/file"), "file.html");
}

#[test]
fn no_rule_leads_a_component_behind_its_own_guard() {
    let mut site = site(json!({"component_first": ["/site/folder/*"], "redirects": [
        {"from": "/site/folder/latest", "to": "/site/folder/404.html", "status": 302},
        {"from": "/site/folder/app/*", "to": "/site/folder/404.html", "status": 200},
        {"from": "/site/old", "to": "/site/folder/404.html?a", "status": 301}]}));
    let paths = ["/%66older/latest", "/%66older/app/x", "/old", "/folder/latest"];
    site.order.asker = Asker::ClientOfBoth;
    assert_eq!(outcome(&mut site, paths[0]), "307 /site/folder/latest");
    assert_eq!(outcome(&mut site, paths[1]), "307 /site/folder/app/x");
    site.order.asker = Asker::Component;
    assert_eq!(paths.map(|it| site.get(it, &[]).status), [400, 400, 404, 302]);
}

#[test]
fn only_a_component_names_the_host_for_rules() {
    let mut site =
        site(json!({"header_rules": [{"path": "https://a.test/*", "set": {"x-a": "1"}}]}));
    for (asker, expected) in [(Asker::Client, ""), (Asker::Component, "1")] {
        site.order.asker = asker;
        assert_eq!(header(&site.get("/a.css", &[("asked-host", "A.test:80")]), "x-a"), expected);
    }
}
