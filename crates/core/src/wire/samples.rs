//! `samples.txt` has the bytes of a message for each variant of each enum that a message can hold.
//!
//! The samples are made up from the types themselves, so none can be forgotten. Each value comes from its
//! field's name, so two fields of one type cannot change places unseen.

use std::collections::{BTreeSet, VecDeque};

use serde::Deserialize;
use serde::de::value::Error;
use serde::de::{self, DeserializeSeed, IntoDeserializer, Visitor};

use super::{Envelope, VERSION, decode, encode};

type Names = &'static [&'static str];

/// Makes up a value. Each option and list has one item.
#[derive(Default)]
struct Inventor {
    /// For the enums in the order in which they come. Further ones take their first variant.
    choices: Vec<u32>,
    enums: usize,
    value: u8,
    known: BTreeSet<(&'static str, Names)>,
    /// The choices that lead to each variant which has no sample yet.
    wanted: VecDeque<(String, Vec<u32>)>,
}

impl Inventor {
    fn next(&mut self) -> u8 {
        self.value = self.value % 100 + 1;
        self.value
    }

    fn text(&mut self) -> String {
        format!("t{}", self.next())
    }
}

struct Items<'a>(&'a mut Inventor, std::ops::Range<usize>, Names);

impl<'de> de::SeqAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        let Items(inventor, places, fields) = self;
        let Some(place) = places.next() else { return Ok(None) };
        if let Some(field) = fields.get(place) {
            inventor.value = xxhash_rust::xxh3::xxh3_64(field.as_bytes()) as u8;
        }
        seed.deserialize(&mut **inventor).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_key_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(&mut *self.0)
    }
}

macro_rules! invent {
    ($($($method:ident)+ => $visit:ident($it:ident => $value:expr);)*) => {$($(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            let $it = self;
            visitor.$visit($value)
        }
    )+)*};
}

impl<'de> de::Deserializer<'de> for &mut Inventor {
    type Error = Error;

    serde::forward_to_deserialize_any! { i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char identifier ignored_any unit_struct }

    invent! {
        deserialize_any => visit_u8(it => it.next());
        deserialize_bool => visit_bool(it => it.next() % 2 == 1);
        deserialize_str deserialize_string => visit_borrowed_str(it => it.text().leak());
        deserialize_bytes deserialize_byte_buf => visit_borrowed_bytes(it => it.text().leak().as_bytes());
        deserialize_option => visit_some(it => it);
        deserialize_seq => visit_seq(it => Items(it, 0..1, &[]));
        deserialize_map => visit_map(it => Items(it, 0..1, &[]));
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        it: V,
    ) -> Result<V::Value, Error> {
        it.visit_newtype_struct(self)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, count: usize, it: V) -> Result<V::Value, Error> {
        it.visit_seq(Items(self, 0..count, &[]))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        count: usize,
        it: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(count, it)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: Names,
        it: V,
    ) -> Result<V::Value, Error> {
        de::VariantAccess::struct_variant(self, fields, it)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: Names,
        it: V,
    ) -> Result<V::Value, Error> {
        if self.known.insert((name, variants)) {
            for (choice, variant) in (0..).zip(variants) {
                let choices = [&self.choices[..self.enums], &[choice]].concat();
                self.wanted.push_back((format!("{name}::{variant}"), choices));
            }
        }
        it.visit_enum(self)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

impl<'de> de::EnumAccess<'de> for &mut Inventor {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Self), Error> {
        self.enums += 1;
        self.choices.resize(self.enums.max(self.choices.len()), 0);
        Ok((seed.deserialize(self.choices[self.enums - 1].into_deserializer())?, self))
    }
}

impl<'de> de::VariantAccess<'de> for &mut Inventor {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, it: V) -> Result<V::Value, Error> {
        it.visit_seq(Items(self, 0..count, &[]))
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: Names, it: V) -> Result<V::Value, Error> {
        it.visit_seq(Items(self, 0..fields.len(), fields))
    }
}

fn samples() -> BTreeSet<String> {
    let mut lines = BTreeSet::from([format!("# Version {VERSION}")]);
    let mut inventor =
        Inventor { wanted: [("Envelope".into(), Vec::new())].into(), ..Default::default() };
    while let Some((name, choices)) = inventor.wanted.pop_front() {
        (inventor.choices, inventor.enums, inventor.value) = (choices, 0, 0);
        let envelope = Envelope::deserialize(&mut inventor).expect(&name);
        let mut bytes = encode(&envelope);
        assert_eq!(encode(&decode(bytes.clone()).expect(&name)), bytes, "{name}");
        // Its lane is the only enum in an envelope's head.
        if name != "Envelope" && !name.starts_with("Lane::") {
            bytes = postcard::to_stdvec(&envelope.messages[0]).unwrap();
        }
        let hex: String = bytes.iter().map(|byte| format!("{byte:02x}")).collect();
        lines.insert(format!("{name} {hex}"));
    }
    lines
}

#[test]
#[allow(clippy::disallowed_methods, reason = "it rewrites the samples on request")]
fn every_variant_has_the_bytes_of_its_sample() {
    let (path, made) = (concat!(env!("CARGO_MANIFEST_DIR"), "/src/wire/samples.txt"), samples());
    if std::env::var_os("TORPOR_REWRITE_SAMPLES").is_some() {
        std::fs::write(path, String::from_iter(made.iter().flat_map(|it| [it, "\n"]))).unwrap();
    }
    let kept: BTreeSet<_> =
        std::fs::read_to_string(path).unwrap().lines().map(String::from).collect();
    let changed: BTreeSet<_> =
        kept.symmetric_difference(&made).filter_map(|it| it.split(' ').next()).collect();
    assert!(
        changed.is_empty(),
        "these have changed on the wire: {changed:?}.\n\
         If version {VERSION} has been released, raise VERSION, unless its nodes can skip the change. Then run\n\
         TORPOR_REWRITE_SAMPLES=1 scripts/test --only core/lib wire::samples\n\
         and commit samples.txt. That also resolves a conflict in it."
    );
}
