//! The other forms in which a client may send a secret: one line of it, without outer spaces, or with its escapes decoded.
//!
//! A [fingerprint](super::fingerprints) is made without the key. So a sealed value that has such forms ends with the
//! length and the hash of each, then the shortest length that was left out, their number, and a mark.

use std::collections::BTreeSet;

use percent_encoding::percent_decode_str;

use super::fingerprints::{ENDINGS, Hash};

/// A sealed value without forms ends in it by a chance of one in 2^64.
const MARK: &[u8; 8] = b"\xffforms1\xff";
const FORM_BYTES: usize = 1 + size_of::<Hash>();
/// A value has room for this many forms, and for as many more as double its size.
const FORMS_MIN: usize = 8;

#[derive(Default)]
pub(super) struct Forms<'a> {
    listed: &'a [[u8; FORM_BYTES]],
    /// The shortest that found no room.
    pub unlisted_bytes: Option<usize>,
}

impl Forms<'_> {
    /// With their lengths.
    pub fn hashes(&self) -> impl Iterator<Item = (usize, Hash)> {
        self.listed.iter().map(|[bytes, hash @ ..]| (usize::from(*bytes), *hash))
    }
}

/// Those that are hidden by themselves. A brace on a line of its own tells nothing, and is in every line of JSON.
pub fn telling_lines(value: &str) -> impl Iterator<Item = &str> {
    let has_letters = |text: &str| text.contains(char::is_alphanumeric);
    let is_all_signs = !has_letters(value);
    let tells = move |line: &&str| !line.is_empty() && (is_all_signs || has_letters(line));
    value.lines().map(str::trim).filter(tells)
}

pub(super) fn append(sealed: &mut Vec<u8>, value: &str, mut hash: impl FnMut(&str) -> Hash) {
    let decoded = percent_decode_str(value).decode_utf8_lossy();
    let is_whole = |line: &str| value.strip_prefix(line).is_some_and(|it| ENDINGS.contains(&it));
    let lines = telling_lines(value).chain(telling_lines(&decoded)).filter(|it| !is_whole(it));
    // No recorded path is long enough for the others.
    let forms =
        BTreeSet::from_iter(lines.filter_map(|it| Some((u8::try_from(it.len()).ok()?, it))));
    if forms.is_empty() {
        return;
    }
    let count = forms.len().min(FORMS_MIN + value.len() / FORM_BYTES).min(u16::MAX.into());
    let mut forms = forms.into_iter();
    for (bytes, form) in forms.by_ref().take(count) {
        sealed.push(bytes);
        sealed.extend(hash(form));
    }
    sealed.push(forms.next().map_or(0, |(bytes, _)| bytes));
    sealed.extend((count as u16).to_le_bytes().into_iter().chain(*MARK));
}

/// The sealed value itself, and its forms.
pub(super) fn split(sealed: &[u8]) -> (&[u8], Forms<'_>) {
    let with_forms = || {
        let (rest, &[unlisted, low, high]) = sealed.strip_suffix(MARK)?.split_last_chunk()?;
        let bytes = FORM_BYTES * usize::from(u16::from_le_bytes([low, high]));
        let (value, listed) = rest.split_at(rest.len().checked_sub(bytes)?);
        let unlisted_bytes = (unlisted > 0).then_some(unlisted.into());
        Some((value, Forms { listed: listed.as_chunks().0, unlisted_bytes }))
    };
    with_forms().unwrap_or((sealed, Forms::default()))
}
