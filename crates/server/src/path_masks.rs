//! Hides secrets in the paths of calls' records and of jobs, where those leave the cluster.
//!
//! A call's entry does not know its service's secrets, and many calls reach no node that does. So whoever
//! shows a record asks for them.

use std::ops::Range;
use std::time::Duration;

use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, utf8_percent_encode};
use torpor_cell::Mask;
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_core::telemetry::calls::TEXT_BYTES_MAX;
use torpor_model::activation::Secrets;
use torpor_model::secret::{Fingerprints, SecretKey};
use torpor_model::{Cause, Code, Generation, GenerationRecord, ServiceId};

use crate::driver::Inputs;

const GENERATIONS_MAX: usize = 1000;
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
    /// Of the secrets that have left the history, if any have.
    former: Option<Box<Former>>,
    pub bytes: usize,
}

struct Former {
    fingerprints: Fingerprints,
    key: SecretKey,
    service: ServiceId,
}

impl PathMask {
    /// For all secrets that the service has had, as a client may still send a former one.
    pub async fn read(
        service: &ServiceId,
        inputs: &Inputs,
        key: Option<&SecretKey>,
    ) -> Option<PathMask> {
        let read = tokio::time::timeout(READ_TIME_MAX, history(service, inputs));
        let History { records, oldest, is_restored } = read.await.ok()??;
        let oldest = oldest.filter(|(generation, _)| *generation > Generation(1));
        // After the history, so that a secret which leaves it meanwhile is in one of the two.
        let fingerprints = match oldest.is_some() || is_restored {
            true => tokio::time::timeout(READ_TIME_MAX, former(service, inputs)).await.ok()??,
            false => Fingerprints::default(),
        };
        let mut all = Secrets::default();
        for revision in records.iter().flat_map(|it| &it.release).flat_map(|it| it.revisions()) {
            let values = revision.secrets.open(key, service).ok()?.0.into_values();
            all.0.extend(values.flat_map(|it| [decode(&it), it]).map(|it| (it.clone(), it)));
        }
        Some(PathMask {
            mask: Mask::new(&all),
            newest: records.first().map_or(Generation(0), |it| it.generation),
            oldest,
            bytes: 2 * (all.0.values().map(String::len).sum::<usize>() + fingerprints.bytes()),
            former: match fingerprints.is_empty() {
                true => None,
                false => Some(
                    Former { fingerprints, key: key?.clone(), service: service.clone() }.into(),
                ),
            },
        })
    }

    /// Whether it has read the secrets that the service had for a call. One with no generation goes by its time.
    pub fn covers(&self, generation: Option<Generation>, unix_ms: u64) -> bool {
        self.oldest.is_none_or(|(oldest, made_unix_ms)| {
            generation.map_or(unix_ms >= made_unix_ms, |it| it >= oldest)
        })
    }

    /// None if it cannot tell what to hide.
    pub fn hide(&self, path: &str) -> Option<String> {
        self.hide_cut(path, TEXT_BYTES_MAX)
    }

    /// For any text that was cut at `bytes_max`.
    pub fn hide_text(&self, text: &str, bytes_max: usize) -> String {
        let is_whole = text.len() + char::MAX_LEN_UTF8 <= bytes_max;
        self.mask.line(text, is_whole)
    }

    /// For a path that was cut at `bytes_max`.
    pub fn hide_cut(&self, path: &str, bytes_max: usize) -> Option<String> {
        let is_whole = path.len() + char::MAX_LEN_UTF8 <= bytes_max;
        // The cut may have split an escape.
        let end = path.rfind('%').filter(|at| !is_whole && at + 3 > path.len());
        let decoded = decode(&path[..end.unwrap_or(path.len())]);
        let mut places = self.former_in(&decoded, is_whole)?;
        // A secret may have escapes of its own, and is then sent as it is.
        let as_sent = if decoded == path { Vec::new() } else { self.former_in(path, true)? };
        for secret in as_sent.iter().map(|it| decode(&path[it.clone()])) {
            places.extend(decoded.match_indices(&secret).map(|(at, it)| at..at + it.len()));
        }
        Some(match self.mask.line_and(&decoded, is_whole, &places) {
            hidden if hidden == decoded => self.mask.line_and(path, is_whole, &as_sent),
            hidden => utf8_percent_encode(&hidden, ESCAPED).to_string(),
        })
    }

    /// Whether one path may take milliseconds.
    pub fn is_costly(&self) -> bool {
        self.former.is_some()
    }

    fn former_in(&self, text: &str, is_whole: bool) -> Option<Vec<Range<usize>>> {
        match &self.former {
            Some(it) => it.fingerprints.find((&it.key, &it.service), text, is_whole),
            None => Some(Vec::new()),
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
    /// A restore brings former secrets that no generation here has had.
    is_restored: bool,
}

async fn history(service: &ServiceId, inputs: &Inputs) -> Option<History> {
    let History { mut records, mut oldest, mut is_restored } = History::default();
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
        is_restored |= page.items.iter().any(|it| it.cause == Cause::Restore);
        records.extend(page.items);
        records.dedup_by_key(|it| {
            Vec::from_iter(
                it.release.iter().flat_map(|it| it.revisions()).map(|it| it.secrets.clone()),
            )
        });
    }
    Some(History { records, oldest, is_restored })
}

async fn former(service: &ServiceId, inputs: &Inputs) -> Option<Fingerprints> {
    let seat = inputs.control_seat(Some(service.tenant.clone())).ok()?;
    match seat.ask(ControlRequest::FormerSecrets { service: service.clone() }, None).await {
        Ok(ControlReply::FormerSecrets(fingerprints)) => Some(fingerprints),
        _ => None,
    }
}
