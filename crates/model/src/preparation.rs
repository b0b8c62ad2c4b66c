//! Which revisions need their top-level code run again, with their own variables and secrets.
//!
//! A build runs that code with no setting, and notes the names that it looks for. Under a revision that sets none of
//! those, the code would do just the same, so the build's snapshot serves it. Any other revision gets an image of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::secret::{SealedSecrets, SecretKey};
use crate::{Digest, Revision, ServiceId};

/// The line for code that has listed or copied the whole environment.
const ALL: &str = "*";
/// A longer list counts as [`ALL`].
const NAMES_BYTES_MAX: usize = 16 << 10;

/// The revisions that a component's own snapshot cannot serve. Stored by position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PrepareWhen {
    OneIsSet(BTreeSet<String>),
    AnyIsSet,
    /// The code has failed without its settings.
    Always,
}

/// All that an image is made from. Stored by position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recipe {
    pub service: ServiceId,
    pub component: Digest,
    pub variables: BTreeMap<String, String>,
    pub secrets: SealedSecrets,
    /// The time that top-level code sees, and the source of its random numbers. The node that first prepares the
    /// image chooses both. Until then they are zero.
    pub unix_ms: u64,
    pub salt: [u8; 16],
}

/// What a cell host needs to load a prepared image.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImageRef {
    pub name: Digest,
    /// The image is sealed if its revision has any secret.
    pub key: Option<ImageKey>,
}

/// Opens one image, and nothing else.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImageKey(pub [u8; 16]);

impl fmt::Debug for ImageKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ImageKey")
    }
}

impl Recipe {
    pub fn of(service: &ServiceId, component: Digest, revision: &Revision) -> Recipe {
        let (variables, secrets) = (revision.variables.clone(), revision.secrets.clone());
        let (service, (unix_ms, salt)) = (service.clone(), Default::default());
        Recipe { service, component, variables, secrets, unix_ms, salt }
    }

    /// That of its image. It covers all that the image depends on, so all records with one name hold the same memory.
    /// What is hashed here is no component, so no upload has this name.
    pub fn name(&self) -> Digest {
        Digest::of_parts(&[&self.revision_digest().0, &self.unix_ms.to_be_bytes(), &self.salt])
    }

    /// The same for all recipes of one component with the same settings. No secret can be guessed from it, as only
    /// the sealed form counts.
    pub fn revision_digest(&self) -> Digest {
        let (ServiceId { tenant, service }, count) = (&self.service, self.variables.len() as u64);
        let head = ["torpor image", tenant.as_str(), service.as_str()].map(str::as_bytes);
        let count = count.to_be_bytes();
        let mut parts = [&head[..], &[&self.component.0, &count]].concat();
        parts.extend(self.variables.iter().flat_map(|it| [it.0.as_bytes(), it.1.as_bytes()]));
        parts.extend(self.secrets.0.iter().flat_map(|it| [it.0.as_bytes(), it.1.bytes()]));
        Digest::of_parts(&parts)
    }

    /// Of top-level code's random numbers. With a `key`, the recipe alone does not give them away.
    pub fn seed(&self, key: Option<&SecretKey>) -> [u8; 32] {
        key.unwrap_or(&SecretKey::NONE).image_seed(self.name())
    }
}

impl PrepareWhen {
    /// For code that has looked for these names, one on each line. None if there are none.
    pub fn after_reading(names: &str) -> Option<PrepareWhen> {
        let names = BTreeSet::from_iter(names.lines().map(String::from));
        (!names.is_empty()).then(|| PrepareWhen::OneIsSet(names).bounded())
    }

    /// One that is small enough for a row, and applies at least as often.
    pub fn bounded(self) -> PrepareWhen {
        match &self {
            PrepareWhen::OneIsSet(names)
                if names.contains(ALL)
                    || names.iter().map(|it| it.len() + 1).sum::<usize>() > NAMES_BYTES_MAX =>
            {
                PrepareWhen::AnyIsSet
            }
            _ => self,
        }
    }

    /// One that applies wherever either does.
    pub fn or(self, other: PrepareWhen) -> PrepareWhen {
        use PrepareWhen::{Always, AnyIsSet, OneIsSet};
        match (self, other) {
            (OneIsSet(one), OneIsSet(other)) => OneIsSet(&one | &other),
            (Always, _) | (_, Always) => Always,
            _ => AnyIsSet,
        }
    }

    pub fn applies_to(&self, revision: &Revision) -> bool {
        let mut set = revision.variables.keys().chain(revision.secrets.0.keys());
        match self {
            PrepareWhen::OneIsSet(names) => set.any(|name| names.contains(name)),
            PrepareWhen::AnyIsSet => set.next().is_some(),
            PrepareWhen::Always => true,
        }
    }
}
