//! The text of a Worker's configuration, as JSON. Both parsers bound how deeply it nests.

use std::fmt;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail};
use serde::de::{DeserializeOwned, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};
use toml::de::{DeTable, DeValue};
use torpor_model::text_file;

use crate::input::read_at_most;

const BYTES_MAX: usize = 1 << 20;

/// It may have comments.
pub struct Document(String);

impl Document {
    pub fn read(file: &Path) -> Result<Document> {
        let bytes = read_at_most(file, BYTES_MAX, "a Worker's configuration")?;
        let convert = || {
            let text = text_file::decode(&bytes)?.replace("\r\n", "\n");
            match file.extension().is_some_and(|it| it.eq_ignore_ascii_case("toml")) {
                true => json_of(&DeValue::Table(DeTable::parse(&text)?.into_inner())),
                false => Ok(text),
            }
        };
        convert().map(Document).with_context(|| file.display().to_string())
    }

    pub fn parse<T: DeserializeOwned>(&self) -> Result<T> {
        jsonc_parser::parse_to_serde_value(&self.0, &Default::default())
            .map_err(|it| anyhow!("{it}"))
    }
}

fn json_of(value: &DeValue) -> Result<String> {
    Ok(match value {
        DeValue::String(it) => json!(it).to_string(),
        DeValue::Boolean(it) => it.to_string(),
        DeValue::Integer(it) => i64::from_str_radix(it.as_str(), it.radix())?.to_string(),
        DeValue::Float(it) => json!(it.as_str().parse::<f64>()?).to_string(),
        DeValue::Datetime(it) => bail!("put the date {it} into quotes"),
        DeValue::Array(items) => {
            list(items.iter().map(|it| json_of(it.get_ref())).collect::<Result<_>>()?)
        }
        DeValue::Table(table) => {
            let mut members = Vec::from_iter(table);
            members.sort_by_key(|(key, _)| key.span().start);
            let each =
                members.iter().map(|(key, it)| Ok(member(key.get_ref(), &json_of(it.get_ref())?)));
            object(each.collect::<Result<_>>()?)
        }
    })
}

fn list(items: Vec<String>) -> String {
    format!("[{}]", items.join(","))
}

fn object(members: Vec<String>) -> String {
    format!("{{{}}}", members.join(","))
}

fn member(key: &str, value: &str) -> String {
    format!("{}:{value}", json!(key))
}

/// Any value, as JSON with its keys in their order. A [`Value`] would sort them.
pub struct Ordered(pub String);

impl<'de> Deserialize<'de> for Ordered {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Ordered, D::Error> {
        input.deserialize_any(Writer).map(Ordered)
    }
}

struct Writer;

macro_rules! scalars {
    ($($name:ident: $type:ty),*) => {$(
        fn $name<E>(self, value: $type) -> Result<String, E> {
            Ok(Value::from(value).to_string())
        }
    )*};
}

impl<'de> Visitor<'de> for Writer {
    type Value = String;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a value of JSON")
    }

    scalars!(visit_bool: bool, visit_i64: i64, visit_u64: u64, visit_f64: f64, visit_str: &str);

    fn visit_unit<E>(self) -> Result<String, E> {
        Ok("null".into())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut input: A) -> Result<String, A::Error> {
        let mut items = Vec::new();
        while let Some(Ordered(item)) = input.next_element()? {
            items.push(item);
        }
        Ok(list(items))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut input: A) -> Result<String, A::Error> {
        let mut members = Vec::new();
        while let Some((key, Ordered(value))) = input.next_entry::<String, _>()? {
            members.push(member(&key, &value));
        }
        Ok(object(members))
    }
}
