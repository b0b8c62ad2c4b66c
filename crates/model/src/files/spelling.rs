//! How a path is spelled in a URL. Of all spellings, one is *plain*: it escapes just what RFC 3986 does not allow
//! in a path, in upper case. Files are served only at that one, so a component may compare a path as text.

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode};

/// All but the unreserved characters, less the tilde, which some clients escape.
const EVER_ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_');
const ESCAPED: &AsciiSet = &EVER_ESCAPED
    .remove(b'~')
    .remove(b'!')
    .remove(b'$')
    .remove(b'&')
    .remove(b'\'')
    .remove(b'(')
    .remove(b')')
    .remove(b'*')
    .remove(b'+')
    .remove(b',')
    .remove(b';')
    .remove(b'=')
    .remove(b':')
    .remove(b'@');
const ESCAPED_BETWEEN_SLASHES: &AsciiSet = &ESCAPED.remove(b'/');
const ESCAPED_AGAIN: &AsciiSet = &ESCAPED_BETWEEN_SLASHES.remove(b'%');
pub(super) const ESCAPE_BYTES: usize = "%00".len();

/// The plain spelling of a file's path.
pub fn of_file(path: &str) -> String {
    percent_encode(path.as_bytes(), ESCAPED_BETWEEN_SLASHES).collect()
}

/// The plain spelling of a URL's path.
pub fn plain(path: &str) -> String {
    let segment = |it| percent_encode(&Vec::from_iter(percent_decode_str(it)), ESCAPED).collect();
    Vec::<String>::from_iter(path.split('/').map(segment)).join("/")
}

pub fn is_plain(path: &str) -> bool {
    let is_bare = |run: &str| keeping_escapes(run).all(|it| !it.starts_with('%'));
    let mut runs = path.split('%');
    runs.next().is_some_and(is_bare)
        && runs.all(|run| is_needed(run, ESCAPED) && is_bare(&run[ESCAPE_BYTES - 1..]))
}

/// Whether it escapes what an encoder of URLs would leave as it is. A file's own name may escape any punctuation.
pub fn is_disguised(path: &str) -> bool {
    let (folder, name) = path.rsplit_once('/').unwrap_or(("", path));
    let escapes_more = |text: &str, set| text.split('%').skip(1).any(|run| !is_needed(run, set));
    escapes_more(folder, ESCAPED) || escapes_more(name, EVER_ESCAPED)
}

/// A part of a URL's path, made safe for a header.
pub(super) fn keeping_escapes(text: &str) -> impl Iterator<Item = &str> {
    percent_encode(text.as_bytes(), ESCAPED_AGAIN)
}

/// The byte for which `text` stands, if it is one escape.
pub(super) fn unescape(text: &[u8]) -> Option<u8> {
    let (b"%", digits) = text.split_at_checked(1)? else { return None };
    let mut byte = [0];
    hex::decode_to_slice(digits, &mut byte).ok().map(|()| byte[0])
}

/// Whether the text after a percent sign starts as `set` would write it.
fn is_needed(run: &str, set: &'static AsciiSet) -> bool {
    let &[high, low, ..] = run.as_bytes() else { return false };
    let written = [b'%', high, low];
    unescape(&written).is_some_and(|it| percent_encode(&[it], set).flat_map(str::bytes).eq(written))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_has_one_plain_form() {
        for (path, expected, disguised) in [
            ("/a-b/@c~,d.txt", "/a-b/@c~,d.txt", false),
            ("/%6Dembers/x", "/members/x", true),
            ("/%40team/x", "/@team/x", true),
            ("/x/a%40b%7E", "/x/a@b~", false),
            ("/x/%61", "/x/a", true),
            ("/%c3%a9", "/%C3%A9", true),
            ("/é/[id]|", "/%C3%A9/%5Bid%5D%7C", false),
            ("/a%2Fb%25", "/a%2Fb%25", false),
            ("/%é%", "/%25%C3%A9%25", true),
        ] {
            assert_eq!((&*plain(path), is_disguised(path)), (expected, disguised), "{path}");
            assert_eq!((is_plain(path), is_plain(expected)), (path == expected, true), "{path}");
        }
    }
}
