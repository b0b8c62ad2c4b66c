//! Hides secrets in the paths of calls' records, where those leave the cluster.
//!
//! A call's entry does not know its service's secrets, and many calls reach no node that does. So whoever
//! shows a record asks for them.

use std::time::Duration;

use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, utf8_percent_encode};
use torpor_cell::Mask;
use torpor_core::control::{ControlReply, ControlRequest, TenantReply, TenantRequest};
use torpor_core::telemetry::calls::TEXT_BYTES_MAX;
use torpor_model::activation::Secrets;
use torpor_model::secret::SecretKey;
use torpor_model::tenant::{AuditAction, AuditEntry};
use torpor_model::{Code, Generation, GenerationRecord, ServiceId};

use crate::driver::Inputs;

const GENERATIONS_MAX: usize = 1000;
/// A history of this length has all that it would have without a prune.
const FULL_HISTORY: usize = 100;
const AUDIT_PAGE_ITEMS: usize = 500;
const AUDIT_PAGES_MAX: usize = 20;
const READ_TIME_MAX: Duration = Duration::from_secs(5);
const ESCAPED: &AsciiSet = &CONTROLS.add(b' ').add(b'%');
/// In place of a path whose service's secrets could not be read.
pub(crate) const UNKNOWN: &str = "[unknown]";

pub(crate) struct PathMask {
    mask: Mask,
    /// It knows nothing of later generations' secrets.
    pub newest: Generation,
    /// Nor of those before this one, which was made at that time. None if no generation came before.
    oldest: Option<(Generation, u64)>,
    /// How many were read.
    generations: usize,
    /// It covers no call up to this time.
    pruned_unix_ms: Option<u64>,
    pub bytes: usize,
}

impl PathMask {
    /// For the secrets of the service's last generations, as a client may still send a former one.
    pub async fn read(
        service: &ServiceId,
        inputs: &Inputs,
        key: Option<&SecretKey>,
    ) -> Option<PathMask> {
        let read = tokio::time::timeout(READ_TIME_MAX, history(service, inputs));
        let History { records, oldest, generations } = read.await.ok()??;
        let mut all = Secrets::default();
        for revision in records.iter().flat_map(|it| &it.release).flat_map(|it| it.revisions()) {
            let values = revision.secrets.open(key, service).ok()?.0.into_values();
            all.0.extend(values.flat_map(|it| [decode(&it), it]).map(|it| (it.clone(), it)));
        }
        Some(PathMask {
            mask: Mask::new(&all),
            newest: records.first().map_or(Generation(0), |it| it.generation),
            oldest: oldest.filter(|(generation, _)| *generation > Generation(1)),
            generations,
            pruned_unix_ms: None,
            bytes: 2 * all.0.values().map(String::len).sum::<usize>(),
        })
    }

    /// For records that may have been shown since `since_unix_ms`. A prune may have taken the secret that was hidden
    /// in one, whatever its generation, so this mask covers none from before the last prune.
    pub async fn read_for_past(
        service: &ServiceId,
        inputs: &Inputs,
        key: Option<&SecretKey>,
        since_unix_ms: u64,
    ) -> Option<PathMask> {
        let mut mask = PathMask::read(service, inputs, key).await?;
        if mask.oldest.is_some() && mask.generations < FULL_HISTORY {
            // After the history, so that the trail has each prune that has shortened it.
            let read = last_prune(service, inputs, since_unix_ms);
            mask.pruned_unix_ms = tokio::time::timeout(READ_TIME_MAX, read).await.ok()??;
        }
        Some(mask)
    }

    /// Whether it has read the secrets that the service had for a call. One with no generation goes by its time.
    pub fn covers(&self, generation: Option<Generation>, unix_ms: u64) -> bool {
        self.pruned_unix_ms.is_none_or(|it| unix_ms > it)
            && self.oldest.is_none_or(|(oldest, made_unix_ms)| {
                generation.map_or(unix_ms >= made_unix_ms, |it| it >= oldest)
            })
    }

    pub fn hide(&self, path: &str) -> String {
        let is_whole = path.len() + char::MAX_LEN_UTF8 <= TEXT_BYTES_MAX;
        // The cut may have split an escape.
        let end = path.rfind('%').filter(|at| !is_whole && at + 3 > path.len());
        let decoded = decode(&path[..end.unwrap_or(path.len())]);
        match self.mask.line(&decoded, is_whole) {
            hidden if hidden == decoded => self.mask.line(path, is_whole),
            hidden => utf8_percent_encode(&hidden, ESCAPED).to_string(),
        }
    }
}

fn decode(text: &str) -> String {
    percent_decode_str(text).decode_utf8_lossy().into()
}

#[derive(Default)]
struct History {
    /// Newest first, without generations that have the same secrets as the next.
    records: Vec<GenerationRecord>,
    /// The oldest generation that was read, and when it was made.
    oldest: Option<(Generation, u64)>,
    generations: usize,
}

async fn history(service: &ServiceId, inputs: &Inputs) -> Option<History> {
    let History { mut records, mut oldest, mut generations } = History::default();
    let mut left = GENERATIONS_MAX;
    while left > 0 {
        let after = oldest.map(|(generation, _)| generation);
        let request = ControlRequest::History { service: service.clone(), after, limit: left };
        let seat = inputs.control_seat(Some(service.tenant.clone())).ok()?;
        let page = match seat.ask(request, None).await {
            Ok(ControlReply::History(page)) => page,
            Err(problem) if problem.code == Code::ServiceNotFound => break,
            _ => return None,
        };
        oldest = page.items.last().map(|it| (it.generation, it.created_unix_ms)).or(oldest);
        left = if page.next.is_some() { left - page.items.len() } else { 0 };
        generations += page.items.len();
        records.extend(page.items);
        records.dedup_by_key(|it| {
            Vec::from_iter(
                it.release.iter().flat_map(|it| it.revisions()).map(|it| it.secrets.clone()),
            )
        });
    }
    Some(History { records, oldest, generations })
}

/// When a prune last dropped generations of the service, if one has since `since_unix_ms`. Where the tenant's audit
/// trail is too long to tell, the latest time at which one may have. None if the trail cannot be read.
async fn last_prune(
    service: &ServiceId,
    inputs: &Inputs,
    since_unix_ms: u64,
) -> Option<Option<u64>> {
    let drops_generations = |entry: &AuditEntry| {
        entry.action == AuditAction::Prune
            && entry.service.as_ref() == Some(&service.service)
            && !entry.detail.starts_with("generations=0 ")
    };
    let (mut after, mut reached_unix_ms) = (None, u64::MAX);
    for _ in 0..AUDIT_PAGES_MAX {
        let tenant = service.tenant.clone();
        let seat = inputs.control_seat(Some(tenant.clone())).ok()?;
        let request = TenantRequest::Audit { tenant, after, limit: AUDIT_PAGE_ITEMS };
        let Ok(ControlReply::Tenant(TenantReply::Audit(page))) =
            seat.ask(ControlRequest::Tenant(request), None).await
        else {
            return None;
        };
        for entry in &page.items {
            if entry.unix_ms < since_unix_ms {
                return Some(None);
            } else if drops_generations(entry) {
                return Some(Some(entry.unix_ms));
            }
            reached_unix_ms = entry.unix_ms;
        }
        let Some(next) = page.next else { return Some(None) };
        after = Some(hex::decode(next).ok()?.into());
    }
    Some(Some(reached_unix_ms))
}

#[cfg(test)]
mod tests {
    use torpor_core::config::Bounds;

    #[test]
    fn a_full_history_is_as_long_as_shards_keep_it() {
        assert_eq!(Bounds::new(1, 1).history_generations as usize, super::FULL_HISTORY);
    }
}
