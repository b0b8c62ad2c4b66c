//! Hides secrets in the paths of calls' records, where those leave the cluster.
//!
//! A call's entry does not know its service's secrets, and many calls reach no node that does. So whoever
//! shows a record asks for them.

use std::time::Duration;

use percent_encoding::percent_decode_str;
use torpor_cell::Mask;
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_core::telemetry::calls::TEXT_BYTES_MAX;
use torpor_model::activation::Secrets;
use torpor_model::secret::SecretKey;
use torpor_model::{Code, Generation, ServiceId};

use crate::driver::Inputs;

const READ_TIME_MAX: Duration = Duration::from_secs(5);
/// In place of a path whose service's secrets could not be read.
pub(crate) const UNKNOWN: &str = "[unknown]";

pub(crate) struct PathMask {
    mask: Mask,
    /// It knows nothing of later generations' secrets.
    pub newest: Generation,
    pub bytes: usize,
}

impl PathMask {
    /// For the secrets of the service's last so many `generations`, as a client may still send a former one.
    pub async fn read(
        service: &ServiceId,
        generations: usize,
        inputs: &Inputs,
        key: Option<&SecretKey>,
    ) -> Option<PathMask> {
        let request =
            ControlRequest::History { service: service.clone(), after: None, limit: generations };
        let seat = inputs.control_seat(Some(service.tenant.clone())).ok()?;
        let records =
            match tokio::time::timeout(READ_TIME_MAX, seat.ask(request, None)).await.ok()? {
                Ok(ControlReply::History(page)) => page.items,
                Err(problem) if problem.code == Code::ServiceNotFound => Vec::new(),
                _ => return None,
            };
        let mut all = Secrets::default();
        for revision in records.iter().flat_map(|it| &it.release).flat_map(|it| it.revisions()) {
            let values = revision.secrets.open(key, service).ok()?.0.into_values();
            all.0.extend(values.map(|value| (value.clone(), value)));
        }
        Some(PathMask {
            mask: Mask::new(&all),
            newest: records.first().map_or(Generation(0), |it| it.generation),
            bytes: 2 * all.0.values().map(String::len).sum::<usize>(),
        })
    }

    pub fn hide(&self, path: &str) -> String {
        let is_whole = path.len() + char::MAX_LEN_UTF8 <= TEXT_BYTES_MAX;
        let hidden = self.mask.line(path, is_whole);
        // The cut may have split an escape.
        let end = hidden.rfind('%').filter(|at| !is_whole && at + 3 > hidden.len());
        let decoded =
            percent_decode_str(&hidden[..end.unwrap_or(hidden.len())]).decode_utf8_lossy();
        Some(self.mask.line(&decoded, is_whole)).filter(|it| *it != decoded).unwrap_or(hidden)
    }
}
