use serde_json::{Value, json};
use torpor_model::Route;

use super::*;

const PATHS: [&str; 8] = [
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
        ("/%61.css", ["immutable", "a", "1, 2", ""]),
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
    site.order.has_component = true;
    assert_eq!(
        ["/a.css", "/x", "/x//y", "/x%2Fy"].map(|it| outcome(&mut site, it)),
        ["a.css", "component", "component", "component"]
    );
    assert_eq!(site.get("/x", &[("sec-fetch-mode", "navigate")]).body, "404.html");
}
