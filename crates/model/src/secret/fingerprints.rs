//! What is kept of a service's secrets once their generations have left its history.
//!
//! A client may send a former secret for years, so it must stay recognizable, while its value must go. A sealed value
//! starts with a keyed hash of itself. Its *fingerprint* is a part of that hash, with its name and its length. So
//! making one needs no key, and finding one in a text does.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Sealed, SecretKey, binding, forms};
use crate::ServiceId;

/// Of one service. Beyond it, only a secret's length is noted.
const BYTES_MAX: usize = 64 << 10;
/// What a name takes beside its text: three numbers.
const NAME_OVERHEAD_BYTES: usize = 8;
const TAG_BYTES: usize = 16;
/// Hashes for one text, which take under a millisecond.
const TRIES_MAX: usize = 2048;
/// A value may have come from a file, while clients send it without its line ending.
pub(super) const ENDINGS: [&str; 3] = ["", "\n", "\r\n"];

pub(super) type Hash = [u8; 8];
type Hashes = BTreeMap<Place, BTreeSet<Hash>>;

/// What it takes to compute a hash again.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Place {
    name: String,
    bytes: usize,
    /// The service for which the value was sealed, if that was restored under another name.
    origin: Option<ServiceId>,
}

/// JSON has no other keys than strings.
fn as_pairs<S: Serializer>(hashes: &Hashes, to: S) -> Result<S::Ok, S::Error> {
    to.collect_seq(hashes)
}

fn from_pairs<'de, D: Deserializer<'de>>(from: D) -> Result<Hashes, D::Error> {
    Vec::<(Place, _)>::deserialize(from).map(Hashes::from_iter)
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprints {
    #[serde(serialize_with = "as_pairs", deserialize_with = "from_pairs")]
    hashes: Hashes,
    /// The shortest secret that found no room.
    unlisted_bytes: Option<usize>,
}

impl Fingerprints {
    pub fn add(&mut self, name: &str, sealed: &Sealed) {
        let (value, forms) = forms::split(&sealed.0);
        let Some(hash) = value.first_chunk() else { return };
        let bytes @ 1.. = value.len().saturating_sub(TAG_BYTES) else { return };
        let mut by_length = BTreeMap::<_, Vec<_>>::new();
        for (bytes, hash) in forms.hashes().chain([(bytes, *hash)]) {
            by_length.entry(bytes).or_default().push(hash);
        }
        for (bytes, hashes) in by_length {
            self.insert(&Place { name: name.into(), bytes, origin: None }, hashes);
        }
        forms.unlisted_bytes.into_iter().for_each(|bytes| self.leave_unlisted(bytes));
    }

    pub fn add_all(&mut self, other: &Fingerprints) {
        other.hashes.iter().for_each(|(place, hashes)| self.insert(place, hashes.iter().copied()));
        other.unlisted_bytes.into_iter().for_each(|bytes| self.leave_unlisted(bytes));
    }

    /// The same secrets of `service`, for a service of another name.
    pub fn sealed_for(self, service: &ServiceId) -> Fingerprints {
        let mut moved = Fingerprints { hashes: Hashes::new(), ..self };
        for (mut place, hashes) in self.hashes {
            place.origin.get_or_insert_with(|| service.clone());
            moved.insert(&place, hashes);
        }
        moved
    }

    /// The same secrets, for a cluster whose key cannot find them.
    pub fn by_length_alone(mut self) -> Fingerprints {
        std::mem::take(&mut self.hashes).keys().for_each(|it| self.leave_unlisted(it.bytes));
        self
    }

    fn insert(&mut self, place: &Place, hashes: impl IntoIterator<Item = Hash>) {
        let mut room = BYTES_MAX.saturating_sub(self.bytes());
        for hash in hashes {
            if self.hashes.get(place).is_some_and(|it| it.contains(&hash)) {
                continue;
            } else if room == 0 {
                return self.leave_unlisted(place.bytes);
            }
            self.hashes.entry(place.clone()).or_default().insert(hash);
            room = room.saturating_sub(size_of::<Hash>());
        }
    }

    fn leave_unlisted(&mut self, bytes: usize) {
        self.unlisted_bytes = Some(self.unlisted_bytes.map_or(bytes, |it| it.min(bytes)));
    }

    pub fn is_empty(&self) -> bool {
        *self == Fingerprints::default()
    }

    pub fn bytes(&self) -> usize {
        let sizes = self.hashes.iter().map(|(Place { name, origin, .. }, hashes)| {
            let origin = origin.iter().flat_map(|it| [&it.tenant, &it.service]);
            let names: usize = origin.map(|it| it.as_str().len()).chain([name.len()]).sum();
            names + NAME_OVERHEAD_BYTES + hashes.len() * size_of::<Hash>()
        });
        sizes.sum()
    }

    /// Where `text` has these secrets, or None if that cannot be told. In a text that is not whole, the end may be
    /// the start of one.
    pub fn find(
        &self,
        (key, service): (&SecretKey, &ServiceId),
        text: &str,
        is_whole: bool,
    ) -> Option<Vec<Range<usize>>> {
        let room = if is_whole { text.len() + "\r\n".len() } else { usize::MAX };
        if self.unlisted_bytes.is_some_and(|bytes| bytes <= room) {
            return None;
        }
        let (mut found, mut tries_left) = (Vec::new(), TRIES_MAX);
        let (mut cipher, mut value) = (None, Vec::new());
        for (Place { name, bytes, origin }, hashes) in &self.hashes {
            let service = origin.as_ref().unwrap_or(service);
            if !is_whole {
                found.push(text.floor_char_boundary(text.len().saturating_sub(*bytes))..text.len());
            }
            for (place, ending) in candidates(text, *bytes) {
                tries_left = tries_left.checked_sub(1)?;
                value.clear();
                value.extend(text[place.clone()].bytes().chain(ending.bytes()));
                let cipher = cipher.get_or_insert_with(|| key.cipher());
                let tag =
                    cipher.encrypt_inout_detached(binding(service, name), (&mut *value).into());
                if hashes.contains(tag.ok()?.first_chunk()?) {
                    found.push(place);
                }
            }
        }
        Some(found)
    }
}

/// Each part of `text` that could be a value of this length, with the line ending that it would lack.
fn candidates(text: &str, bytes: usize) -> impl Iterator<Item = (Range<usize>, &'static str)> {
    ENDINGS.into_iter().filter(move |it| it.len() < bytes).flat_map(move |ending| {
        let length = bytes - ending.len();
        let ends_word = move |end: usize| !text[end..].starts_with(char::is_alphanumeric);
        (length..=text.len())
            .map(move |end| end - length..end)
            .filter(move |it| text.get(it.clone()).is_some())
            .filter(move |it| ending.is_empty() || ends_word(it.end))
            .map(move |place| (place, ending))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: SecretKey = SecretKey([1; 32]);

    fn service() -> ServiceId {
        ServiceId::from_host("s.t.d", "d").unwrap()
    }

    fn of<T: AsRef<str>>(values: impl IntoIterator<Item = T>) -> Fingerprints {
        let mut all = Fingerprints::default();
        for value in values {
            all.add("HOOK", &KEY.seal(&service(), "HOOK", value.as_ref()).unwrap());
        }
        all
    }

    fn find<'a>(all: &Fingerprints, text: &'a str, is_whole: bool) -> Option<Vec<&'a str>> {
        let found = all.find((&KEY, &service()), text, is_whole)?;
        Some(found.into_iter().map(|it| &text[it]).collect())
    }

    #[test]
    fn a_value_is_found_anywhere_and_without_its_line_ending() {
        let all = of(["", "hüsh", "from-file\r\n"]);
        assert_eq!(find(&all, "/éhüsh1/from-file/hush", true).unwrap(), ["hüsh", "from-file"]);
        assert_eq!(find(&all, "/other", true), Some(vec![]));
        assert_eq!(find(&of(["hush-first"]), "/long/path/hush-f", false).unwrap(), ["ath/hush-f"]);
    }

    #[test]
    fn so_is_each_of_its_forms_and_it_still_opens() {
        let value = "{\n  one-line\n  a%2Bb\n}";
        let found = find(&of([value]), "/{/one-line/a+b/a%2Bb", true).unwrap();
        assert_eq!(found, ["a+b", "a%2Bb", "one-line"]);
        let sealed = KEY.seal(&service(), "HOOK", value).unwrap();
        assert_eq!(KEY.open(&service(), "HOOK", &sealed).unwrap(), value);

        let crowded = String::from_iter((10..100).map(|it| format!("{it}\n")));
        assert!(KEY.seal(&service(), "HOOK", &crowded).unwrap().0.len() < 3 * crowded.len());
        assert_eq!(find(&of([crowded]), "/99", true), None);
    }

    #[test]
    fn beyond_its_bounds_it_vouches_for_no_text_that_could_hold_a_secret() {
        let all = of((0..9000).map(|it| format!("{it:032}")));
        assert!(all.bytes() < BYTES_MAX + 256);
        assert_eq!(find(&all, &format!("/{:032}", 8999), true), None);
        assert_eq!(find(&all, "/short", true), Some(vec![]));
        assert_eq!(find(&of((1..40).map(|it| "a".repeat(it))), &"b".repeat(190), true), None);
    }
}
