//! Hides a service's secrets in a line of text, at a cost that hardly depends on how many there are.
//!
//! Each line of a secret is masked by itself. So is the start of one where a limit may have cut it.

use std::ops::Range;

use torpor_model::activation::Secrets;
use torpor_model::logs::LINE_BYTES_MAX;
use torpor_model::secret::telling_lines;

const MASK: &str = "[secret]";
/// A shorter start is more likely chance than a secret.
const START_BYTES_MIN: usize = 4;
/// So long a start is hidden wherever it stands, as a library may have cut the rest.
const LONG_START_BYTES: usize = 24;
const END_BYTES: usize = 23;
/// A shorter line within a line is more likely chance too.
const INNER_BYTES_MIN: usize = 16;
/// Follows a quotation that was cut short.
const CUT: &str = "\"...";

/// In the order of their texts, so that one search finds all that begin at a place.
pub struct Mask(Vec<Part>);

struct Part {
    text: Vec<u8>,
    /// The lengths of the parts that it begins with, up to its own.
    nested: Vec<usize>,
}

impl Mask {
    pub fn new(secrets: &Secrets) -> Mask {
        let lines = secrets.0.values().flat_map(|value| telling_lines(value));
        let mut texts: Vec<_> = lines.flat_map(forms).map(String::into_bytes).collect();
        texts.sort_unstable();
        texts.dedup();
        let mut parts = Vec::<Part>::new();
        for text in texts {
            let mut nested = parts.last().map_or(&[][..], |it| it.starts_of(&text)).to_vec();
            nested.push(text.len());
            parts.push(Part { text, nested });
        }
        Mask(parts)
    }

    /// For a line that a guest printed. One that is not `whole` may end in the middle of a secret.
    pub fn line(&self, line: &str, is_whole: bool) -> String {
        self.line_and(line, is_whole, &[])
    }

    /// As `line`, and hides `places` too.
    pub fn line_and(&self, line: &str, is_whole: bool, places: &[Range<usize>]) -> String {
        self.hide(line, (!is_whole).then_some(line.len()).into_iter(), places)
    }

    /// For a line that quotes the guest.
    pub fn quoted(&self, line: &str) -> String {
        self.hide(line, line.match_indices(CUT).map(|(at, _)| at), &[])
    }

    fn hide(
        &self,
        line: &str,
        cuts: impl Iterator<Item = usize>,
        places: &[Range<usize>],
    ) -> String {
        let kept = &line[..line.floor_char_boundary(LINE_BYTES_MAX)];
        if self.0.is_empty() && places.is_empty() {
            return kept.into();
        }
        let (mut text, mut hidden_until, mut cuts) = (String::new(), None, cuts.peekable());
        for (at, char) in kept.char_indices() {
            cuts.next_if_eq(&at);
            let rest = &line.as_bytes()[at..];
            let start = cuts.peek().map(|cut| &rest[..cut - at]).filter(|it| self.is_start(it));
            let bytes = self.longest_at(rest).max(start.map_or(0, <[u8]>::len));
            let bytes =
                if hidden_until <= Some(at) { bytes.max(self.long_start_at(rest)) } else { bytes };
            let given = places.iter().filter(|it| it.start == at);
            let bytes = given.map(Range::len).fold(bytes, usize::max);
            if bytes > 0 {
                if hidden_until < Some(at) {
                    text.push_str(MASK);
                }
                hidden_until = hidden_until.max(Some(at + bytes));
            }
            if hidden_until <= Some(at) {
                text.push(char);
            }
        }
        text.truncate(text.floor_char_boundary(LINE_BYTES_MAX));
        text
    }

    /// The length of the longest part that `text` begins with.
    fn longest_at(&self, text: &[u8]) -> usize {
        let nearest = self.around(text).0.last();
        nearest.and_then(|it| it.starts_of(text).last().copied()).unwrap_or(0)
    }

    /// How much of a part `text` begins with, if that is much.
    fn long_start_at(&self, text: &[u8]) -> usize {
        let (before, after) = self.around(text);
        let common = |part: &Part| part.text.iter().zip(text).take_while(|(a, b)| a == b).count();
        let longest = before.last().into_iter().chain(after.first()).map(common).max();
        longest.filter(|it| *it >= LONG_START_BYTES).unwrap_or(0)
    }

    fn is_start(&self, text: &[u8]) -> bool {
        text.len() >= START_BYTES_MIN
            && self.around(text).1.first().is_some_and(|it| it.text.starts_with(text))
    }

    fn around(&self, text: &[u8]) -> (&[Part], &[Part]) {
        self.0.split_at(self.0.partition_point(|it| *it.text <= *text))
    }
}

/// A line as it is, as Rust, JSON and Python quote it, and the lines that it has once it is parsed, as a key in JSON does.
fn forms(line: &str) -> Vec<String> {
    let quoted = format!("{line:?}");
    let quoted = &quoted[1..quoted.len() - 1];
    let in_apostrophes = String::from_iter(line.chars().map(|sign| match sign {
        '\\' | '\t' | '\r' => sign.escape_default().to_string(),
        _ if sign == ' ' || !(sign.is_control() || sign.is_whitespace()) => sign.into(),
        ..='\u{ff}' => format!("\\x{:02x}", u32::from(sign)),
        _ => format!("\\u{:04x}", u32::from(sign)),
    }));
    // Pydantic shows both ends of a long value.
    let end = in_apostrophes.ceil_char_boundary(in_apostrophes.len().saturating_sub(END_BYTES));
    let end = (end > LONG_START_BYTES).then(|| format!("...{}", &in_apostrophes[end..]));
    let inner = line.split("\\n").map(|it| it.trim_end_matches("\\r"));
    let inner = inner.filter(|it| (INNER_BYTES_MIN..line.len()).contains(&it.len()));
    let whole = [line.into(), quoted.into(), in_apostrophes.replace('\'', "\\'"), in_apostrophes];
    whole.into_iter().chain(inner.map(String::from)).chain(end).collect()
}

impl Part {
    /// Those of `nested` that `text` begins with too.
    fn starts_of(&self, text: &[u8]) -> &[usize] {
        &self.nested[..self.nested.partition_point(|bytes| text.starts_with(&self.text[..*bytes]))]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn mask(secret: &str) -> Mask {
        Mask::new(&Secrets([("name".into(), secret.into())].into()))
    }

    #[test]
    fn parts_may_nest_overlap_and_touch() {
        let mask = mask("ab\nabcd\nabx\ncdé\nzz");
        assert_eq!(mask.line("a abc abcdé! abzz ac", true), "a [secret]c [secret]! [secret] ac");
    }

    #[test]
    fn a_secret_is_found_where_it_is_escaped_or_cut() {
        let secret = r#"{"key": "a\b-0123456789"}"#;
        let mask = mask(secret);
        assert_eq!(mask.quoted(&format!("{:?}", Some(secret))), r#"Some("[secret]")"#);
        assert_eq!(
            mask.quoted(&format!("{:?}... is long", &secret[..18])),
            r#""[secret]"... is long"#
        );
    }

    #[test]
    fn a_secret_is_found_as_python_quotes_it_and_once_its_json_is_parsed() {
        let json = mask(r#"{"key": "BEGIN\n0123456789abcdef\nEND"}"#);
        assert_eq!(json.line(r#"'{"key": "BEGIN\\n0123456789abcdef\\nEND"}'"#, true), "'[secret]'");
        assert_eq!(json.line("0123456789abcdef END", true), "[secret] END");
        assert_eq!(mask(r#"a'b"c\d"#).line(r#"'a\'b"c\\d'"#, true), "'[secret]'");
    }

    #[test]
    fn a_secret_is_found_where_a_library_has_cut_it() {
        let secret = "sk_test_51AbCdEfGhIjKlMnOpQrStUvWxYz0123456789zyxwvu";
        let both_ends = format!("input_value='{}...{}'", &secret[..24], &secret[29..]);
        assert_eq!(mask(secret).line(&both_ends, true), "input_value='[secret]'");
        assert_eq!(mask(secret).line(&format!("int: '{}", &secret[..40]), true), "int: '[secret]");
        assert_eq!(mask("a\u{1}b\u{a0}c").line(r"'a\x01b\xa0c'", true), "'[secret]'");
    }

    #[test]
    fn text_that_only_resembles_a_secret_stays() {
        assert_eq!(mask("{\n  \"key\": 1\n}").line("{} \"key\": 1", true), "{} [secret]");
        assert_eq!(mask("?!\n--").line("what?!", true), "what[secret]");
        let url = mask("postgres://app:password@db");
        assert_eq!(url.line("connected to postgres", true), "connected to postgres");
        assert_eq!(url.line("at postgres://app:pass", false), "at [secret]");
    }

    /// Searching for each part by itself takes many seconds of CPU for this.
    #[test]
    fn many_parts_cost_no_more_than_few() {
        let nested: String = (1..200).map(|bytes| "a".repeat(bytes) + "\n").collect();
        let (mask, line) = (mask(&(nested + &"a\n".repeat(5000))), "a".repeat(LINE_BYTES_MAX));
        let spent = || crate::clock::read(rustix::time::ClockId::ThreadCPUTime);
        let start = spent();
        (0..8).for_each(|_| assert_eq!(mask.line(&line, true), MASK));
        assert!(spent() - start < std::time::Duration::from_secs(1));
        assert_eq!(mask.0.len(), 199 + 1, "one for each line, and their common end");
    }
}
