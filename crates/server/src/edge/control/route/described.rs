//! No route lacks its path in `docs/openapi.yaml`. An end-to-end test holds each path there to the server.

use std::collections::BTreeSet;
use std::fs;

use super::methods_of;

/// Stands for any parameter. A path with a bad one still has its methods.
const ANY: &str = "{}";

/// Every text in this folder's code that could be a segment of a path.
fn words() -> BTreeSet<String> {
    let folder = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/src/edge/control")).unwrap();
    let code: String = folder.flat_map(|it| fs::read_to_string(it.unwrap().path())).collect();
    let is_plain = |it: char| it.is_ascii_lowercase() || it.is_ascii_digit() || it == '-';
    let texts = code.split('"').filter(|it| !it.is_empty() && it.chars().all(is_plain));
    texts.map(String::from).collect()
}

fn fits(template: &[&str], path: &[&str]) -> bool {
    match (template, path) {
        // It may hold slashes.
        (["{key}"], [_, ..]) | ([], []) => true,
        ([first, template @ ..], [segment, path @ ..]) => {
            (first == segment || first.starts_with('{')) && fits(template, path)
        }
        _ => false,
    }
}

/// The routes that lie within two words of a described path, with a parameter after either.
fn undescribed(document: &str) -> BTreeSet<String> {
    let paths = document.lines().filter_map(|it| it.strip_prefix("  /")?.strip_suffix(':'));
    let templates = Vec::from_iter(paths.map(|it| Vec::from_iter(it.split('/'))));
    let beginnings = templates.iter().flat_map(|it| (0..=it.len()).map(|length| &it[..length]));
    let join = |segments: &[&str]| segments.iter().map(|it| format!("/{it}")).collect::<String>();
    let steps = Vec::from_iter(words().iter().flat_map(|it| [join(&[it]), join(&[it, ANY])]));
    let mut found = BTreeSet::new();
    for beginning in BTreeSet::from_iter(beginnings.map(join)) {
        let near = steps.iter().map(|step| format!("{beginning}{step}"));
        let far = near.clone().flat_map(|near| steps.iter().map(move |step| near.clone() + step));
        // Few lie that far, and trying them all takes long.
        let far = far.filter(|_| ["/v1", "/v1/cluster"].contains(&&*beginning));
        found.extend(near.chain(far).filter(|path| {
            let segments = Vec::from_iter(path.split('/').skip(1));
            !templates.iter().any(|it| fits(it, &segments)) && !methods_of(path).is_empty()
        }));
    }
    found.retain(|it| !it.starts_with("/console"));
    found
}

#[test]
fn every_route_is_described() {
    let document = include_str!("../../../../../../docs/openapi.yaml");
    assert_eq!(undescribed(document), BTreeSet::new());
    let lacking = undescribed(&document.replace("/domains", "/gone").replace("/backup", "/gone"));
    for end in ["/domains", "/domains/{}", "/backup/rows"] {
        assert!(lacking.iter().any(|it| it.ends_with(end)), "{end} is not in {lacking:?}");
    }
}
