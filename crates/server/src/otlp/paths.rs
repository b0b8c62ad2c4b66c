//! The [masks](crate::path_masks) of the services whose spans are exported.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures_util::StreamExt;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Handle;
use torpor_core::telemetry::calls::Record;
use torpor_model::ServiceId;
use torpor_model::secret::SecretKey;

use super::Queued;
use crate::driver::Inputs;
use crate::path_masks::{PathMask, UNKNOWN};

const READS_MAX: usize = 64;
/// Beyond it, all masks are read again.
const KEPT_BYTES_MAX: usize = 4 << 20;
const ENTRY_BYTES: usize = 200;
/// For finding former secrets in one tenant's spans of one request, as all other spans wait for that.
const SEARCH_CPU_MAX: Duration = Duration::from_millis(250);

pub(crate) struct Paths {
    source: Arc<(Inputs, Option<SecretKey>)>,
    /// It ends before the core does, and the export after.
    runtime: Handle,
    masks: HashMap<ServiceId, PathMask>,
    bytes: usize,
}

impl Paths {
    pub fn new(inputs: Inputs, key: Option<SecretKey>, runtime: Handle) -> Paths {
        Paths { source: Arc::new((inputs, key)), runtime, masks: HashMap::default(), bytes: 0 }
    }

    /// A call with no generation may be to an invented name, so nothing is read for it.
    pub(super) async fn hide(&mut self, items: &mut [Queued<(ServiceId, Record)>]) {
        if self.bytes > KEPT_BYTES_MAX {
            (self.masks, self.bytes) = Default::default();
        }
        let unread = items.iter().map(|it| &it.item).filter(|it| it.1.generation().is_some());
        let unread = unread.filter(|it| self.mask_for(it).is_none());
        let unread = BTreeSet::from_iter(unread.map(|it| it.0.clone()));
        let read = |service: ServiceId| {
            let source = self.source.clone();
            self.runtime.spawn(async move {
                let mask = PathMask::read(&service, &source.0, source.1.as_ref());
                mask.await.map(|mask| (service, mask))
            })
        };
        let mut reads = futures_util::stream::iter(unread).map(read).buffer_unordered(READS_MAX);
        while let Some(read) = reads.next().await {
            if let Ok(Some((service, mask))) = read {
                self.bytes += ENTRY_BYTES + mask.bytes;
                self.masks.insert(service, mask);
            }
        }
        let mut spent = HashMap::default();
        for Queued { item, .. } in items {
            let mask = self.mask_for(item).filter(|it| it.covers(item.1.generation(), 0));
            let path = mask.and_then(|mask| match mask.is_costly() {
                true => {
                    let spent = spent.entry(item.0.tenant.clone()).or_default();
                    hide_in_time(mask, &item.1.begun.path, spent)
                }
                false => mask.hide(&item.1.begun.path),
            });
            item.1.begun.path = path.as_deref().unwrap_or(UNKNOWN).into();
        }
    }

    fn mask_for(&self, (service, record): &(ServiceId, Record)) -> Option<&PathMask> {
        let generation = record.generation()?;
        self.masks.get(service).filter(|it| it.newest >= generation)
    }
}

fn hide_in_time(mask: &PathMask, path: &str, spent: &mut Duration) -> Option<String> {
    if *spent >= SEARCH_CPU_MAX {
        return None;
    }
    let before = clock_gettime(ClockId::ThreadCPUTime);
    let hidden = mask.hide(path);
    *spent +=
        Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - before).unwrap_or_default();
    hidden
}
