//! The account of a service's data: its key-value stores and its jobs.
//!
//! Those lie under an *epoch*: the generation at which the data was last erased. So one step
//! empties all of it, and sweeps then free the rows.

use torpor_model::{Code, Generation, Problem, ServiceId, Size};

use crate::rows::{DiskError, Key, Rows, RowsMut, Space};

#[derive(Clone, Copy, Default)]
pub(crate) struct Account {
    pub epoch: Generation,
    pub bytes: u64,
    /// The last delete that kept the data, if that came after the epoch.
    pub deleted: Option<Generation>,
}

impl Account {
    pub fn load(rows: &impl Rows, service: &ServiceId) -> Result<Account, DiskError> {
        let stored = Key::of_service(Space::Account, service).get_extended(rows)?;
        let ((epoch, bytes), deleted) = stored.unwrap_or_default();
        Ok(Account { epoch, bytes, deleted })
    }

    pub fn store(self, rows: &mut impl RowsMut, service: &ServiceId) -> Result<(), DiskError> {
        let key = Key::of_service(Space::Account, service);
        match self.deleted {
            Some(deleted) => key.put(rows, &(self.epoch, self.bytes, deleted)),
            None => key.put(rows, &(self.epoch, self.bytes)),
        }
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
