//! A job on its way from a backup into a service that is being restored.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{JobKey, JobRequest, JobStatus};
use crate::secret::SecretKey;
use crate::{Problem, ServiceId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedJob {
    /// It is not running.
    pub status: JobStatus,
    /// Those before its last retry.
    pub attempts_before: u32,
    pub key: Option<JobKey>,
    pub rest: JobRest,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobRest {
    /// Of a job that waits or is dead.
    Request(JobRequest),
    /// Of one that has ended: how much longer it is remembered.
    KeptFor(Duration),
}

impl SavedJob {
    /// Seals its request for another service, or under another key. Without a key it lies open.
    pub fn reseal(
        &mut self,
        from: (&ServiceId, Option<&SecretKey>),
        to: (&ServiceId, Option<&SecretKey>),
    ) -> Result<(), Problem> {
        if let JobRest::Request(request) = &mut self.rest {
            *request = JobRequest::seal(&request.clone().open(from.0, from.1)?, to.0, to.1);
        }
        Ok(())
    }
}
