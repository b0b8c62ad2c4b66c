//! The `fields` of both versions of `wasi:http`, on the flat headers that calls travel with.
//!
//! Fields keep the order in which they were added. A change may copy them all, which the limits here
//! keep to what one write of a body may take. The guest must first have room for the copies.

use std::borrow::Cow;

use torpor_model::call::{Headers, HeadersBuilder};
use torpor_model::limits::BODY_BYTES_MAX;
use wasmtime::Result;
use wasmtime_wasi_http::DEFAULT_FORBIDDEN_HEADERS;

use super::Wasi;
use super::abi::{LIST, Lower, Place, Shape, Value, Writer, variant};
use super::imports::{Import, imports};
use super::table::{Handle, Own};
use crate::guest::collector::headers_too_large;
use crate::guest::host_link::HostLink;

/// Both are far above what any message may have.
const FIELDS_MAX: usize = 4096;
const TEXT_BYTES_MAX: usize = BODY_BYTES_MAX;
const NAME_BYTES_MAX: usize = u16::MAX as usize;
const CONTENT_LENGTH: &str = "content-length";

static FORBIDDEN: [http::HeaderName; 9] = DEFAULT_FORBIDDEN_HEADERS;

pub(super) struct Fields {
    pub headers: Headers,
    is_mutable: bool,
}

/// As in 0.3.
#[derive(Debug)]
enum HeaderError {
    InvalidSyntax,
    Forbidden,
    Immutable,
    SizeExceeded,
    #[expect(dead_code, reason = "it gives the type its size")]
    Other(Option<String>),
}

variant!(to HeaderError: InvalidSyntax, Forbidden, Immutable, SizeExceeded, Other(it: Option<String>));

type Changed<T = ()> = Result<T, HeaderError>;

/// 0.2 has only the first three errors, and a trap for the fourth.
fn in_p2<T>(changed: Changed<T>) -> Result<Result<T, u8>> {
    Ok(match changed {
        Ok(value) => Ok(value),
        Err(HeaderError::InvalidSyntax) => Err(0),
        Err(HeaderError::Forbidden) => Err(1),
        Err(HeaderError::Immutable) => Err(2),
        Err(_) => return Err(headers_too_large().into()),
    })
}

/// What a guest may see of a message that comes to it.
pub(super) fn visible(mut headers: Headers) -> Headers {
    headers.retain(|name| !is_forbidden(name));
    headers
}

pub(super) fn trailers(trailers: Headers) -> Option<Own<Fields>> {
    let trailers = Some(trailers).filter(|it| !it.is_empty())?;
    let passed: Headers = torpor_http::headers::passed(&trailers).collect();
    (!passed.is_empty()).then(|| Fields::of(&passed))
}

/// Every way to a message's fields leaves at most one, which is a number.
pub(super) fn declared_length(headers: &Headers) -> Option<u64> {
    str::from_utf8(headers.get(CONTENT_LENGTH)?).ok()?.parse().ok()
}

pub(super) fn forget_length(headers: &mut Headers) {
    headers.retain(|name| name != CONTENT_LENGTH);
}

fn is_forbidden(name: &str) -> bool {
    FORBIDDEN.iter().any(|it| it.as_str() == name)
}

fn lower_case(name: &str) -> Cow<'_, str> {
    let has_capital = name.bytes().any(|byte| byte.is_ascii_uppercase());
    if has_capital { name.to_ascii_lowercase().into() } else { name.into() }
}

fn checked_name(name: &str) -> Changed<Cow<'_, str>> {
    let is_token = |byte: u8| byte.is_ascii_alphanumeric() || b"-_!#$%&'*+.^`|~".contains(&byte);
    if !(1..=NAME_BYTES_MAX).contains(&name.len()) || !name.bytes().all(is_token) {
        return Err(HeaderError::InvalidSyntax);
    }
    Some(lower_case(name)).filter(|name| !is_forbidden(name)).ok_or(HeaderError::Forbidden)
}

/// For a name that is checked. `has_length` says whether the other fields declare a length.
fn checked_value<'a>(
    name: &str,
    value: &'a [u8],
    has_length: impl FnOnce() -> bool,
) -> Changed<Cow<'a, [u8]>> {
    let checked = if name == CONTENT_LENGTH {
        let digits = str::from_utf8(value).ok().filter(|_| value.iter().all(u8::is_ascii_digit));
        let length = digits.and_then(|it| it.parse::<u64>().ok()).filter(|_| !has_length());
        length.map(|it| it.to_string().into_bytes().into())
    } else {
        value.iter().all(|byte| !byte.is_ascii_control() || *byte == b'\t').then_some(value.into())
    };
    checked.ok_or(HeaderError::InvalidSyntax)
}

fn check_size(count: usize, text_bytes: usize) -> Changed {
    let fits = count <= FIELDS_MAX && text_bytes <= TEXT_BYTES_MAX;
    if fits { Ok(()) } else { Err(HeaderError::SizeExceeded) }
}

/// For fields made of parts with these lengths. A draft and its result take twice their size, as does a
/// buffer that grows.
fn check_room(link: &HostLink, lengths: impl Iterator<Item = usize>) -> Result<()> {
    Ok(link.holding.check_room(2 * lengths.sum::<usize>().min(TEXT_BYTES_MAX) as u64)?)
}

/// The fields, if the guest has room to give them these values too.
fn to_change<'a>(
    wasi: &'a mut Wasi,
    this: This,
    name: &str,
    values: &[&[u8]],
) -> Result<&'a mut Fields> {
    let (fields, added) = (wasi.table.get(this)?, values.iter().map(|it| name.len() + it.len()));
    check_room(&wasi.link, added.chain([fields.headers.text_bytes()]))?;
    Ok(fields)
}

/// Builds the next state of some fields.
struct Draft {
    builder: HeadersBuilder,
    count: usize,
    text_bytes: usize,
    has_length: bool,
}

impl Draft {
    fn new<'a>(fields: impl Iterator<Item = (&'a str, &'a [u8])>) -> Draft {
        let add = |(count, bytes), (name, value): (&str, &[u8])| {
            (count + 1, bytes + name.len() + value.len())
        };
        let (count, bytes) = fields.fold((0, 0), add);
        let builder =
            HeadersBuilder::with_capacity(count.min(FIELDS_MAX), bytes.min(TEXT_BYTES_MAX));
        Draft { builder, count: 0, text_bytes: 0, has_length: false }
    }

    /// For a name that is checked, and a value from the guest.
    fn add(&mut self, name: &str, value: &[u8]) -> Changed {
        self.keep(name, &checked_value(name, value, || self.has_length)?)
    }

    fn keep(&mut self, name: &str, value: &[u8]) -> Changed {
        self.count += 1;
        self.text_bytes += name.len() + value.len();
        check_size(self.count, self.text_bytes)?;
        self.has_length |= name == CONTENT_LENGTH;
        self.builder.push(name, value);
        Ok(())
    }
}

impl Fields {
    /// Of a message, whose own cannot be changed.
    pub fn of(headers: &Headers) -> Own<Fields> {
        Own(Fields { headers: headers.clone(), is_mutable: false })
    }

    fn mutable(headers: Headers) -> Own<Fields> {
        Own(Fields { headers, is_mutable: true })
    }

    fn from_list(entries: &[(&str, &[u8])]) -> Changed<Own<Fields>> {
        let mut draft = Draft::new(entries.iter().copied());
        entries.iter().try_for_each(|(name, value)| draft.add(&checked_name(name)?, value))?;
        Ok(Fields::mutable(draft.builder.build()))
    }

    fn get(&self, name: &str) -> Values {
        let name = lower_case(name);
        let is_named = |(other, _): &(&str, &[u8])| *other == name;
        let first = self.headers.iter().position(|it| is_named(&it));
        Values(self.headers.clone(), first)
    }

    fn append(&mut self, name: &str, value: &[u8]) -> Changed {
        let name = checked_name(name)?;
        let value = checked_value(&name, value, || self.headers.get(CONTENT_LENGTH).is_some())?;
        check_size(self.headers.len() + 1, self.headers.text_bytes() + name.len() + value.len())?;
        self.check_mutable()?;
        self.headers.push(&name, value);
        Ok(())
    }

    /// The values take the place of the name's first, or else come last. Gives what it had.
    fn set(&mut self, name: &str, values: &[&[u8]]) -> Changed<Values> {
        let name = checked_name(name)?;
        self.check_mutable()?;
        let (old, added) = (self.get(&name), values.iter().map(|value| (&*name, *value)));
        let mut draft = Draft::new(self.headers.iter().chain(added.clone()));
        let mut others = self.headers.iter().filter(|(other, _)| *other != name);
        let mut before = others.by_ref().take(old.1.unwrap_or(usize::MAX));
        before.try_for_each(|(name, value)| draft.keep(name, value))?;
        added.into_iter().try_for_each(|(name, value)| draft.add(name, value))?;
        others.try_for_each(|(name, value)| draft.keep(name, value))?;
        drop(others);
        self.headers = draft.builder.build();
        Ok(old)
    }

    fn check_mutable(&self) -> Changed {
        if self.is_mutable { Ok(()) } else { Err(HeaderError::Immutable) }
    }
}

/// All values with the name of the field at this place.
struct Values(Headers, Option<usize>);

impl Value for Values {
    const SHAPE: Shape = LIST;
}

impl Lower for Values {
    fn lower(self, to: &mut Writer, at: Place) -> Result<()> {
        let name = self.1.and_then(|place| self.0.iter().nth(place)).map(|(name, _)| name);
        let values = || name.into_iter().flat_map(|name| self.0.get_all(name));
        let mut at = to.list(at, values().count(), LIST)?;
        values().try_for_each(|value| value.lower(to, at.field(LIST)))
    }
}

impl Value for Headers {
    const SHAPE: Shape = LIST;
}

impl Lower for Headers {
    fn lower(self, to: &mut Writer, at: Place) -> Result<()> {
        const FIELD: Shape = <(&str, &[u8])>::SHAPE;
        let mut at = to.list(at, self.len(), FIELD)?;
        self.iter().try_for_each(|field| field.lower(to, at.field(FIELD)))
    }
}

type This = Handle<Fields>;

pub(super) const IMPORTS: &[Import] = imports! {
    "wasi:http/types.fields" => {
        fn new(_) -> Own<Fields> { Ok(Fields::mutable(Headers::default())) }
        fn get(wasi, this: This, name: &str) -> Values { Ok(wasi.table.get(this)?.get(name)) }
        fn has(wasi, this: This, name: &str) -> bool {
            Ok(wasi.table.get(this)?.headers.get(&lower_case(name)).is_some())
        }
        fn clone(wasi, this: This) -> Own<Fields> {
            Ok(Fields::mutable(wasi.table.get(this)?.headers.clone()))
        }
        fn drop(_, _this: Own<Fields>) -> () { Ok(()) }
    }
    "wasi:http/types@0.2.fields" => {
        fn from_list(wasi, entries: Vec<(&str, &[u8])>) -> Result<Own<Fields>, u8> {
            check_room(&wasi.link, entries.iter().map(|it| it.0.len() + it.1.len()))?;
            in_p2(Fields::from_list(&entries))
        }
        fn set(wasi, this: This, name: &str, values: Vec<&[u8]>) -> Result<(), u8> {
            in_p2(to_change(wasi, this, name, &values)?.set(name, &values).map(drop))
        }
        fn delete(wasi, this: This, name: &str) -> Result<(), u8> {
            in_p2(to_change(wasi, this, name, &[])?.set(name, &[]).map(drop))
        }
        fn append(wasi, this: This, name: &str, value: &[u8]) -> Result<(), u8> {
            in_p2(to_change(wasi, this, name, &[value])?.append(name, value))
        }
        fn entries(wasi, this: This) -> Headers { Ok(wasi.table.get(this)?.headers.clone()) }
    }
    "wasi:http/types@0.3.fields" => {
        fn from_list(wasi, entries: Vec<(&str, &[u8])>) -> Changed<Own<Fields>> {
            check_room(&wasi.link, entries.iter().map(|it| it.0.len() + it.1.len()))?;
            Ok(Fields::from_list(&entries))
        }
        fn set(wasi, this: This, name: &str, values: Vec<&[u8]>) -> Changed {
            Ok(to_change(wasi, this, name, &values)?.set(name, &values).map(drop))
        }
        fn delete(wasi, this: This, name: &str) -> Changed {
            Ok(to_change(wasi, this, name, &[])?.set(name, &[]).map(drop))
        }
        fn get_and_delete(wasi, this: This, name: &str) -> Changed<Values> {
            Ok(to_change(wasi, this, name, &[])?.set(name, &[]))
        }
        fn append(wasi, this: This, name: &str, value: &[u8]) -> Changed {
            Ok(to_change(wasi, this, name, &[value])?.append(name, value))
        }
        fn copy_all(wasi, this: This) -> Headers { Ok(wasi.table.get(this)?.headers.clone()) }
    }
};
