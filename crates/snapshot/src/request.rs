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
    /// For a guess in a build: the names of the manifest's variables.
    #[serde(skip)]
    pub(crate) variables: Vec<String>,
}

/// They are of one length, so that a request for either leaves the same memory unless the app keeps it.
const GUESSED_HOSTS: [&str; 2] = ["a.invalid", "b.invalid"];

impl WarmUp {
    /// For an app that names none: its first page, and a path that only its router will see. Each is dropped in
    /// silence unless it is harmless.
    pub fn guesses(variables: &[String]) -> Vec<WarmUp> {
        let headers = [("accept", "text/html,*/*"), ("host", GUESSED_HOSTS[0])];
        let headers = BTreeMap::from(headers.map(|(name, value)| (name.into(), value.into())));
        let guess = |(path, status): (&str, _)| {
            let (path, headers, variables) = (path.into(), headers.clone(), variables.into());
            WarmUp { method: get(), path, headers, body: String::new(), status, variables }
        };
        [("/", None), ("/torpor-warm-up", Some(404))].map(guess).into()
    }

    pub(crate) fn is_guess(&self) -> bool {
        WarmUp::guesses(&self.variables).contains(self)
    }

    /// The same, but a guess is for another host.
    pub(crate) fn elsewhere(&self) -> WarmUp {
        let mut other = self.clone();
        other.headers.extend(self.is_guess().then(|| ("host".into(), GUESSED_HOSTS[1].into())));
        other
    }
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
