//! The account of a service's data: its key-value stores and its jobs.
//!
//! Those lie under an *epoch*: the generation at which the data was last erased. So one step
//! empties all of it, and sweeps then free the rows.

use torpor_model::{Code, Generation, Problem, ServiceId, Size};

use crate::key_value::Expiring;
use crate::rows::{self, DiskError, Key, Rows, RowsMut, Space};

#[derive(Clone, Copy, Default)]
pub(crate) struct Account {
    pub epoch: Generation,
    pub bytes: u64,
    /// The last generation that kept the data and shut all earlier ones out, if that came after the epoch:
    /// a delete, or the end of a restore.
    pub fence: Option<Generation>,
    pub expiring: Option<Expiring>,
}

impl Account {
    /// Its row ends after its last field that is set. Before a later one, generation zero stands for no fence.
    pub fn load(rows: &impl Rows, service: &ServiceId) -> Result<Account, DiskError> {
        let Some(stored) = rows.get(&Key::of_service(Space::Account, service).0)? else {
            return Ok(Account::default());
        };
        let ((epoch, bytes), fence) = rows::decode_extended::<_, Generation>(&stored)?;
        let expiring = match fence {
            Some(_) => rows::decode_extended::<(Generation, u64, Generation), _>(&stored)?.1,
            None => None,
        };
        Ok(Account { epoch, bytes, fence: fence.filter(|it| it.0 > 0), expiring })
    }

    pub fn store(self, rows: &mut impl RowsMut, service: &ServiceId) -> Result<(), DiskError> {
        let (key, first) = (Key::of_service(Space::Account, service), (self.epoch, self.bytes));
        match (self.fence, self.expiring) {
            (fence, Some(expiring)) => key.put(rows, &(first, fence.unwrap_or_default(), expiring)),
            (Some(fence), None) => key.put(rows, &(first, fence)),
            (None, None) => key.put(rows, &first),
        }
    }

    /// No earlier generation reaches the data.
    pub fn first_allowed(self) -> Generation {
        self.fence.unwrap_or(self.epoch)
    }

    /// The start of every key of a store.
    pub fn store_key(self, service: &ServiceId, store: &str) -> Key {
        Key::of_service(Space::Values, service).number(self.epoch.0).name(store)
    }

    pub fn over_quota(self, service: &ServiceId, quota_bytes: u64) -> Problem {
        let held = Size(self.bytes);
        Code::QuotaExceeded.because(match quota_bytes {
            0 => format!("the quotas of {} leave no room for more data", service.tenant),
            quota => format!("{service} holds {held} of data, and may hold {}", Size(quota)),
        })
    }
}
