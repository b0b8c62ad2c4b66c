//! A request that a service answers at build time, so that its image holds what a first call sets up.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, de};

#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct WarmUp {
    #[serde(default = "get")]
    method: String,
    #[serde(deserialize_with = "path")]
    path: String,
    #[serde(default)]
    headers: BTreeMap<String, String>,
    #[serde(default)]
    body: String,
    /// Without it, any status below 400 will do.
    status: Option<u16>,
}

fn get() -> String {
    "GET".into()
}

fn path<'de, D: Deserializer<'de>>(input: D) -> Result<String, D::Error> {
    let path = Some(String::deserialize(input)?).filter(|it| it.starts_with('/'));
    path.ok_or_else(|| de::Error::custom("a path starts with /"))
}

impl fmt::Display for WarmUp {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{} {}", self.method, self.path)
    }
}
