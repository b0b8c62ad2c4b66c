//! The files `_headers` and `_redirects` at the top of a route's folder. A line that is not understood is an error.

use std::path::Path;

use anyhow::{Context, bail};
use percent_encoding::{CONTROLS, utf8_percent_encode};
use torpor_model::files::{HeaderRule, Pages, Redirect};
use torpor_model::text_file;

use crate::input::read_at_most;

pub const NAMES: [&str; 2] = ["_headers", "_redirects"];
const BYTES_MAX: usize = 1 << 20;
const USUAL_STATUS: u16 = 302;

/// Their patterns are whole paths, as clients ask for them.
pub fn add_to(pages: &mut Pages, folder: &Path) -> anyhow::Result<()> {
    for (name, add_line) in NAMES.into_iter().zip([add_header, add_redirect]) {
        let path = folder.join(name);
        if path.exists() {
            let bytes = read_at_most(&path, BYTES_MAX, "a file of rules")?;
            add_all(pages, &bytes, add_line).with_context(|| path.display().to_string())?;
        }
    }
    Ok(())
}

type AddLine = fn(&mut Pages, &str) -> anyhow::Result<()>;

fn add_all(pages: &mut Pages, bytes: &[u8], add_line: AddLine) -> anyhow::Result<()> {
    let lines = (1..).zip(text_file::decode(bytes)?.lines().map(str::trim));
    for (number, line) in lines.filter(|(_, it)| !it.is_empty() && !it.starts_with('#')) {
        add_line(pages, line).with_context(|| format!("line {number}"))?;
    }
    Ok(())
}

fn add_header(pages: &mut Pages, line: &str) -> anyhow::Result<()> {
    if line.starts_with('/') || line.starts_with("https://") {
        pages.header_rules.push(HeaderRule { path: line.into(), ..HeaderRule::default() });
    } else {
        let rule = pages.header_rules.last_mut().context("a path must come before its headers")?;
        match (line.strip_prefix('!'), line.split_once(':')) {
            (Some(name), _) => {
                rule.set.remove(&name.trim().to_lowercase());
                rule.remove.push(name.trim().to_lowercase());
            }
            (None, Some((name, value))) => {
                let values = rule.set.entry(name.trim().to_lowercase()).or_default();
                values.extend([if values.is_empty() { "" } else { ", " }, value.trim()]);
            }
            (None, None) => bail!("give a path, `Name: value` or `! Name`"),
        }
    }
    Ok(pages.header_rules.last().expect("it has one").validate()?)
}

fn add_redirect(pages: &mut Pages, line: &str) -> anyhow::Result<()> {
    let words = Vec::from_iter(line.split_whitespace().take_while(|it| !it.starts_with('#')));
    let (from, to, status) = match words[..] {
        [from, to] => (from, to, Some(USUAL_STATUS)),
        [from, to, status] => (from, to, status.parse().ok()),
        _ => ("", "", None),
    };
    let status = status.context("give a path, its target, and if need be a status such as 301")?;
    let to = utf8_percent_encode(to, CONTROLS).to_string();
    let redirect = Redirect { from: from.into(), to, status };
    redirect.validate()?;
    pages.redirects.push(redirect);
    Ok(())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn read(text: &str, add_line: AddLine) -> Result<Pages, String> {
        let mut pages = Pages::default();
        add_all(&mut pages, text.as_bytes(), add_line)
            .map(|()| pages)
            .map_err(|it| format!("{it:#}"))
    }

    #[test]
    fn rules_are_read_however_they_were_saved() {
        let text = "\u{feff}# a\r\n/a/*\r\n  ! Cache-Control\r\n\tLink: <b:c>\r\n  LINK: d\r\n";
        let rule =
            json!({"path": "/a/*", "remove": ["cache-control"], "set": {"link": "<b:c>, d"}});
        assert_eq!(json!(read(text, add_header).unwrap().header_rules), json!([rule]));
        let redirects =
            read("/a\t/é#b # why\n\n/c https://d.test 301", add_redirect).unwrap().redirects;
        let found = Vec::from_iter(redirects.iter().map(|it| (&*it.to, it.status)));
        assert_eq!(found, [("/%C3%A9#b", 302), ("https://d.test", 301)]);
    }

    #[test]
    fn a_line_that_is_not_understood_is_named() {
        for (text, add_line, fault) in [
            ("A: b", add_header as AddLine, "line 1: a path must come"),
            ("/a\n ETag: 1", add_header, "line 2: the header \"etag\" is for the node"),
            ("/a\n\n nonsense", add_header, "line 3: give a path"),
            ("/a /b 301!", add_redirect, "line 1: give a path"),
            ("/a /b 404", add_redirect, "line 1: a redirect's status"),
            ("/a https://b.test 200", add_redirect, "line 1: with the status 200"),
        ] {
            let error = read(text, add_line).unwrap_err();
            assert!(error.starts_with(fault), "{error}");
        }
    }
}
