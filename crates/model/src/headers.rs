//! The headers of a request or a response, in one buffer that its copies share.
//!
//! Each field is the lengths of its name and its value, and then both. They are stored and sent as a
//! list of pairs, so this layout is no part of any format.

use std::fmt;
use std::sync::Arc;

use serde::de::{SeqAccess, Visitor};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::call::header::PREFIX;
use crate::limits::{HEADER_BYTES_MAX, HEADERS_MAX};

const LENGTH_BYTES: usize = size_of::<u32>();
const FRAMING_BYTES: usize = 2 * LENGTH_BYTES;
/// Where the size is not known, most headers fit in this.
const USUAL_BYTES: usize = 512;

/// Lower-case names and raw values, in order.
#[derive(Clone, Default, Eq)]
pub struct Headers {
    /// None if there are no fields. They take its first `bytes`.
    buffer: Option<Arc<[u8]>>,
    bytes: u32,
    count: u32,
    /// Whether any name is one of Torpor's. The core asks each call for several, and need not read the buffer.
    has_reserved: bool,
}

#[derive(Default)]
pub struct HeadersBuilder {
    fields: Vec<u8>,
    count: u32,
    has_reserved: bool,
}

impl Headers {
    pub fn len(&self) -> usize {
        self.count as usize
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Of all names and values.
    pub fn text_bytes(&self) -> usize {
        self.fields().len() - self.len() * FRAMING_BYTES
    }

    /// Whether they are within the limits of a response's head.
    pub fn fit_a_head(&self) -> bool {
        self.len() <= HEADERS_MAX && self.text_bytes() <= HEADER_BYTES_MAX
    }

    /// The same with room for the `Content-Length` that a host may add to a head which it has measured.
    pub fn could_be_a_hosts(&self) -> bool {
        const LENGTH_FIELD_BYTES: usize = "content-length18446744073709551615".len();
        self.len() <= HEADERS_MAX + 1 && self.text_bytes() <= HEADER_BYTES_MAX + LENGTH_FIELD_BYTES
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, &[u8])> + Clone {
        self.raw().map(|(name, value)| (str::from_utf8(name).expect("it was text"), value))
    }

    /// The first value with this name.
    #[inline]
    pub fn get(&self, name: &str) -> Option<&[u8]> {
        if name.starts_with(PREFIX) && !self.has_reserved {
            return None;
        }
        self.get_all(name).next()
    }

    pub fn get_all(&self, name: &str) -> impl Iterator<Item = &[u8]> {
        self.raw().filter_map(move |(other, value)| (other == name.as_bytes()).then_some(value))
    }

    /// A buffer that is full or shared gives way to one of at most twice the size that is needed.
    pub fn push(&mut self, name: &str, value: impl AsRef<[u8]>) {
        let (value, old) = (value.as_ref(), self.fields().len());
        let new = old + FRAMING_BYTES + name.len() + value.len();
        if self.buffer.as_mut().and_then(Arc::get_mut).is_none_or(|it| it.len() < new) {
            let spare = std::iter::repeat_n(0, old.max(new - old));
            self.buffer = Some(self.fields().iter().copied().chain(spare).collect());
        }
        let mut room = &mut self.buffer.as_mut().and_then(Arc::get_mut).expect("it is ours")[old..];
        for part in [framing(name, value).as_flattened(), name.as_bytes(), value] {
            room.split_off_mut(..part.len()).expect("it has room").copy_from_slice(part);
        }
        (self.bytes, self.count) = (length(new), self.count + 1);
        self.has_reserved |= name.starts_with(PREFIX);
    }

    pub fn retain(&mut self, keeps: impl Fn(&str) -> bool) {
        if !self.iter().all(|(name, _)| keeps(name)) {
            *self = self.iter().filter(|(name, _)| keeps(name)).collect();
        }
    }

    fn fields(&self) -> &[u8] {
        &self.buffer.as_deref().unwrap_or_default()[..self.bytes as usize]
    }

    fn raw(&self) -> impl Iterator<Item = (&[u8], &[u8])> + Clone {
        let mut left = self.fields();
        std::iter::from_fn(move || {
            let (name_bytes, rest) = left.split_first_chunk()?;
            let (value_bytes, rest) = rest.split_first_chunk()?;
            let (name, rest) = rest.split_at(u32::from_le_bytes(*name_bytes) as usize);
            let value;
            (value, left) = rest.split_at(u32::from_le_bytes(*value_bytes) as usize);
            Some((name, value))
        })
    }
}

impl HeadersBuilder {
    pub fn with_capacity(fields: usize, text_bytes: usize) -> HeadersBuilder {
        let fields = Vec::with_capacity(fields * FRAMING_BYTES + text_bytes);
        HeadersBuilder { fields, count: 0, has_reserved: false }
    }

    pub fn push(&mut self, name: &str, value: &[u8]) {
        self.fields.extend_from_slice(framing(name, value).as_flattened());
        self.fields.extend_from_slice(name.as_bytes());
        self.fields.extend_from_slice(value);
        self.count += 1;
        self.has_reserved |= name.starts_with(PREFIX);
    }

    pub fn build(self) -> Headers {
        let (bytes, HeadersBuilder { fields, count, has_reserved }) =
            (length(self.fields.len()), self);
        Headers { buffer: (count > 0).then(|| fields.into()), bytes, count, has_reserved }
    }
}

fn length(bytes: usize) -> u32 {
    bytes.try_into().expect("no message has 4 GiB")
}

fn framing(name: &str, value: &[u8]) -> [[u8; LENGTH_BYTES]; 2] {
    [name.len(), value.len()].map(|bytes| length(bytes).to_le_bytes())
}

impl PartialEq for Headers {
    fn eq(&self, other: &Headers) -> bool {
        self.fields() == other.fields()
    }
}

impl<N: AsRef<str>, V: AsRef<[u8]>> FromIterator<(N, V)> for Headers {
    fn from_iter<I: IntoIterator<Item = (N, V)>>(pairs: I) -> Headers {
        let mut headers = HeadersBuilder::with_capacity(0, USUAL_BYTES);
        pairs.into_iter().for_each(|(name, value)| headers.push(name.as_ref(), value.as_ref()));
        headers.build()
    }
}

impl<const COUNT: usize> From<[(&str, &str); COUNT]> for Headers {
    fn from(pairs: [(&str, &str); COUNT]) -> Headers {
        pairs.into_iter().collect()
    }
}

impl fmt::Debug for Headers {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let shown = |(name, value)| (name, bytes::Bytes::copy_from_slice(value));
        f.debug_list().entries(self.iter().map(shown)).finish()
    }
}

/// Serde takes a slice of bytes for a list of numbers.
struct Value<'a>(&'a [u8]);

impl Serialize for Value<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(self.0)
    }
}

impl Serialize for Headers {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut pairs = to.serialize_seq(Some(self.len()))?;
        self.iter().try_for_each(|(name, value)| pairs.serialize_element(&(name, Value(value))))?;
        pairs.end()
    }
}

/// Only from a format that lends its bytes.
impl<'de> Deserialize<'de> for Headers {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Headers, D::Error> {
        from.deserialize_seq(Pairs)
    }
}

struct Pairs;

impl<'de> Visitor<'de> for Pairs {
    type Value = Headers;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a list of names and values")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut pairs: A) -> Result<Headers, A::Error> {
        std::iter::from_fn(|| pairs.next_element::<(&str, &[u8])>().transpose()).collect()
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    #[test]
    fn headers_are_stored_as_a_list_of_pairs() {
        let long = Bytes::from(vec![0xff; 70_000]);
        let all = [("a", Bytes::from("1")), ("", Bytes::new()), ("é", long), ("a", "2".into())];
        for count in 0..=all.len() {
            let pairs = &all[..count];
            let (headers, stored) =
                (Headers::from_iter(pairs.to_vec()), postcard::to_stdvec(pairs).unwrap());
            assert_eq!(postcard::to_stdvec(&headers).unwrap(), stored);
            assert_eq!(postcard::from_bytes(&stored).as_ref(), Ok(&headers));
            assert!(postcard::from_bytes::<Headers>(&stored[..stored.len() - 1]).is_err());
        }
    }

    #[test]
    fn a_push_into_spare_room_changes_no_copy() {
        let (mut headers, mut copies) = (Headers::default(), Vec::new());
        let pairs = |count| (0..count).map(|it| ("a", "x".repeat(it)));
        for (name, value) in pairs(100) {
            headers.push(name, value);
            copies.extend(headers.len().is_multiple_of(7).then(|| headers.clone()));
        }
        for mut copy in copies {
            let expected = pairs(copy.len()).chain([("b", "y".into())]).collect();
            copy.push("b", "y");
            assert_eq!(copy, expected);
        }
        assert_eq!(headers, pairs(100).collect());
    }

    #[test]
    fn edits_keep_the_order_and_leave_other_copies_alone() {
        let first = Headers::from([("a", "1"), ("b", ""), ("a", "22")]);
        let mut edited = first.clone();
        edited.push("c", "3");
        edited.retain(|name| name != "b");
        assert_eq!(edited, [("a", "1"), ("a", "22"), ("c", "3")].into());
        assert_eq!((first.len(), first.text_bytes()), (3, 6));
        assert_eq!(["a", "b", "c"].map(|it| first.get(it)), [Some(&b"1"[..]), Some(b""), None]);
        edited.retain(|_| false);
        assert_eq!(edited, Headers::default());
    }
}
