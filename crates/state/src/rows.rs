//! The ordered rows that hold one group's state, and the layout of their keys.
//!
//! A key is a space, then for most spaces a hash, then names that each end in a zero byte. With the
//! hash first, any range of hashes is a range of rows.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use torpor_model::{Digest, Name, Problem, ServiceId};

use crate::map::Hash;

/// Most keys and values are built in one allocation.
const KEY_BYTES_USUAL: usize = 128;
const VALUE_BYTES_USUAL: usize = 640;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub key: Bytes,
    pub value: Bytes,
}

#[derive(Debug, thiserror::Error)]
pub enum DiskError {
    #[error("the disk failed: {0}")]
    Failed(String),
    #[error("the store is damaged: {0}")]
    Damaged(String),
    /// Nothing was changed, so the store goes on.
    #[error("the disk is full")]
    Full,
}

/// Why a command or a query ends early.
pub(super) enum Stop {
    Rejected(Problem),
    Disk(DiskError),
}

impl Stop {
    /// A rejection is a result like any other. Only the disk's errors stop the node.
    pub fn settle<T>(result: Result<T, Stop>) -> Result<Result<T, Problem>, DiskError> {
        match result {
            Ok(value) => Ok(Ok(value)),
            Err(Stop::Rejected(problem)) => Ok(Err(problem)),
            Err(Stop::Disk(error)) => Err(error),
        }
    }
}

impl From<Problem> for Stop {
    fn from(problem: Problem) -> Stop {
        Stop::Rejected(problem)
    }
}

impl From<DiskError> for Stop {
    fn from(error: DiskError) -> Stop {
        Stop::Disk(error)
    }
}

pub trait Rows {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError>;
    /// The first `limit` rows from `start` on and before `end`.
    fn scan(&self, start: &[u8], end: &[u8], limit: usize) -> Result<Vec<Row>, DiskError>;
}

pub trait RowsMut: Rows {
    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), DiskError>;
    fn delete(&mut self, key: &[u8]) -> Result<(), DiskError>;
}

macro_rules! spaces {
    ($($(#[$doc:meta])* $space:ident = $byte:literal,)*) => {
        /// The first byte of a key. [`Space::describe`] says how each is treated.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub(super) enum Space { $($(#[$doc])* $space = $byte,)* }

        impl Space {
            pub const fn of(byte: u8) -> Option<Space> {
                match byte { $($byte => Some(Space::$space),)* _ => None }
            }
        }
    };
}

/// New spaces take bytes from this one on. Stored erasures know nothing of them.
pub(super) const FIRST_LATER_SPACE: u8 = 64;

spaces! {
    Clock = 1,
    Map = 2,
    Generation = 3,
    Listing = 4,
    Code = 5,
    Receipt = 6,
    Call = 7,
    Usage = 8,
    Expiry = 9,
    Tenant = 10,
    Token = 11,
    Schedule = 12,
    Due = 13,
    Timeline = 14,
    Values = 30,
    Account = 31,
    Trash = 32,
    /// What keeps a repeat from acting again: receipts and their traces (`once.rs`), keys' claims on writes (`writes.rs`),
    /// limits of former callers, reservations, and each node's last report of usage. Only the latter never expires.
    /// A key does not tell which it is, so all are treated alike. Give a new kind of row a space of its own.
    Once = 33,
    QuotaAccount = 34,
    Metered = 35,
    Audit = 36,
    AuditIndex = 37,
    Roster = 38,
    Unused = 20,
    Collection = 21,
    Stored = 39,
    Standing = 40,
    Lifecycle = 41,
    PendingOrder = 42,
    Domain = 50,
    DomainListing = 51,
    HasDomains = 52,
    Retirement = 53,
    ChallengeSeed = 54,
    LostDomain = 58,
    Certificate = 60,
    Certified = 61,
    CertificateTime = 62,
    OrderPace = 63,
    VoidToken = 64,
    Doubt = 65,
    /// What a tenant has used on one day.
    MeteredDay = 66,
    FormerSecrets = 69,
    JobHead = 70,
    JobIndex = 71,
    /// The name of the image that serves one component with one set of settings.
    ImageName = 72,
    /// The writes of a service that restores have taken back.
    Undone = 73,
    ChannelEpoch = 85,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Key(#[serde(serialize_with = "in_one_piece")] pub Vec<u8>);

/// The same bytes that serde would write one at a time.
fn in_one_piece<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl Key {
    pub fn new(space: Space) -> Key {
        Key(Vec::with_capacity(KEY_BYTES_USUAL)).bytes(&[space as u8])
    }

    pub fn of_service(space: Space, id: &ServiceId) -> Key {
        Key::new(space).number(Hash::of_service(id).0).service(id)
    }

    pub fn of_tenant(space: Space, tenant: &Name) -> Key {
        Key::new(space).number(Hash::of_tenant(tenant).0).name(tenant.as_str())
    }

    pub fn service(self, id: &ServiceId) -> Key {
        self.name(id.tenant.as_str()).name(id.service.as_str())
    }

    pub fn name(self, name: &str) -> Key {
        self.bytes(name.as_bytes()).bytes(&[0])
    }

    pub fn number(self, number: u64) -> Key {
        self.bytes(&number.to_be_bytes())
    }

    pub fn bytes(mut self, bytes: &[u8]) -> Key {
        self.0.extend_from_slice(bytes);
        self
    }

    /// The first key after all that start with this one, which ends in a name or is a bare space.
    pub fn end(&self) -> Key {
        let mut end = self.clone();
        *end.0.last_mut().expect("a key has a space") += 1;
        end
    }

    pub fn get<T: DeserializeOwned>(&self, rows: &impl Rows) -> Result<Option<T>, DiskError> {
        rows.get(&self.0)?.map(|value| decode(&value)).transpose()
    }

    pub fn put(&self, rows: &mut impl RowsMut, value: &impl Serialize) -> Result<(), DiskError> {
        rows.put(&self.0, &encode(value))
    }

    /// The values of the first `limit` rows from this key on and before `end`.
    pub fn scan<T: DeserializeOwned>(
        &self,
        rows: &impl Rows,
        end: &Key,
        limit: usize,
    ) -> Result<Vec<T>, DiskError> {
        rows.scan(&self.0, &end.0, limit)?.iter().map(|row| decode(&row.value)).collect()
    }

    /// For a row that may have a second value after its first.
    pub fn get_extended<T: DeserializeOwned, U: DeserializeOwned>(
        &self,
        rows: &impl Rows,
    ) -> Result<Option<(T, Option<U>)>, DiskError> {
        rows.get(&self.0)?.map(|value| decode_extended(&value)).transpose()
    }
}

/// The component whose code must be on the disk of any node that stores the row with this key.
pub fn code_named_by(key: &[u8]) -> Option<Digest> {
    let is_code = key.first() == Some(&(Space::Code as u8));
    key.last_chunk().filter(|_| is_code).map(|digest| Digest(*digest))
}

impl Row {
    /// Whose it is, if it is a row of code.
    pub(crate) fn service_of_code(&self) -> Option<ServiceId> {
        self.code().and_then(|_| super::home::service_named(&self.key[1 + size_of::<Hash>()..]))
    }
}

pub(super) fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(VALUE_BYTES_USUAL);
    encode_onto(&mut bytes, value);
    bytes
}

pub fn encode_onto(bytes: &mut Vec<u8>, value: &impl Serialize) {
    postcard::serialize_with_flavor(value, Onto(bytes)).expect("our types encode");
}

/// Through `io::Write`, each single byte would be a call of `memcpy`.
struct Onto<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Onto<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.push(byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// A value, and the one that later versions may put after it.
pub(super) fn decode_extended<T: DeserializeOwned, U: DeserializeOwned>(
    bytes: &[u8],
) -> Result<(T, Option<U>), DiskError> {
    let (first, rest) = postcard::take_from_bytes(bytes).map_err(damaged)?;
    Ok((first, (!rest.is_empty()).then(|| decode(rest)).transpose()?))
}

/// Takes a value off the front of `bytes`, unless they have ended.
pub(super) fn take_or_default<T: DeserializeOwned + Default>(
    bytes: &mut &[u8],
) -> Result<T, DiskError> {
    if bytes.is_empty() { Ok(T::default()) } else { take(bytes) }
}

/// Takes a value off the front of `bytes`.
pub(super) fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, DiskError> {
    let (value, rest) = postcard::take_from_bytes(bytes).map_err(damaged)?;
    *bytes = rest;
    Ok(value)
}

pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DiskError> {
    postcard::from_bytes(bytes).map_err(damaged)
}

fn damaged(error: postcard::Error) -> DiskError {
    DiskError::Damaged(error.to_string())
}
