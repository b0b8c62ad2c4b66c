//! Secrets are sealed here, at the edge, so that nothing behind it ever holds one in the clear.

use torpor_model::api::Change;
use torpor_model::secret::{Sealed, SecretKey};
use torpor_model::{Invalid, Problem, ServiceId};

use super::ControlEdge;
use crate::edge::invalid;

impl ControlEdge {
    pub(super) fn seal(
        &self,
        service: &ServiceId,
        name: &str,
        value: &str,
    ) -> Result<Sealed, Invalid> {
        self.sealing_key()?.seal(service, name, value)
    }

    pub(super) fn sealing_key(&self) -> Result<&SecretKey, Invalid> {
        self.secret_key.as_ref().ok_or_else(|| {
            Invalid(format!(
                "the node {} has no secrets.key: its operator makes one with `torpor secret key`",
                self.health.name
            ))
        })
    }

    /// The body is the value, byte for byte.
    pub(super) fn set_secret(
        &self,
        service: &ServiceId,
        name: String,
        body: &[u8],
    ) -> Result<Change, Problem> {
        let value = str::from_utf8(body).map_err(|_| invalid("a secret must be UTF-8 text"))?;
        let value = Some(self.seal(service, &name, value).map_err(invalid)?);
        Ok(Change::Secret { name, value })
    }
}
