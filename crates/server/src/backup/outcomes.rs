//! The outcomes of one tenant's keys in a backup, for a cluster whose ledgers lack them.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::{Code, Name};
use torpor_state::backup::tenant::{outcome_in, prefixes_of_outcomes, prefixes_of_undone};
use torpor_state::{SavedOutcome, size_of};

use super::{Fill, Restoring, SavedTenant};

/// They lie in no order of services, so all are held in memory. Beyond this, only their keys are.
const RESPONSES_BYTES_MAX: usize = 512 << 20;
const BATCH_OUTCOMES: usize = 64;
/// For the difference between this clock and that of whoever made the backup.
const CLOCK_MARGIN: Duration = Duration::from_secs(300);

/// By their services.
#[derive(Default)]
pub struct SavedOutcomes(BTreeMap<Name, Vec<SavedOutcome>>);

impl Restoring {
    /// Those of the tenant's services whose keys may still be sent again.
    pub fn outcomes(&self, tenant: &SavedTenant) -> anyhow::Result<SavedOutcomes> {
        let services = tenant.shards.iter().flat_map(|it| &it.services);
        let mut all = BTreeMap::from_iter(services.map(|it| (it.id.service.clone(), Vec::new())));
        let age = Duration::from_millis(self.unix_ms.saturating_sub(self.manifest.started_unix_ms));
        let (prefixes, mut bytes) = (prefixes_of_outcomes(), 0);
        for (shard, &(floor, now)) in tenant.ledgers.iter().enumerate() {
            let undone = self.rows(shard, Some(&prefixes_of_undone())).collect::<Result<_, _>>()?;
            for row in self.rows(shard, Some(&prefixes)) {
                let found =
                    outcome_in(&row?, &tenant.name, now, &undone)?.filter(|it| it.1 > floor);
                let Some((service, _, mut saved)) = found else { continue };
                saved.kept_for = saved.kept_for.saturating_sub(age.saturating_sub(CLOCK_MARGIN));
                let Some(own) = all.get_mut(&service).filter(|_| !saved.kept_for.is_zero()) else {
                    continue;
                };
                let size = size_of(&saved);
                bytes += size;
                if bytes > RESPONSES_BYTES_MAX || size > Fill::BYTES_MAX / 2 {
                    let detail =
                        "it ran before its service was restored, which could not keep its response";
                    saved.recorded = Code::LeaseLost.because(detail).into();
                }
                own.push(saved);
            }
        }
        Ok(SavedOutcomes(all))
    }
}

impl SavedOutcomes {
    pub fn of(&self, service: &Name) -> impl Iterator<Item = Fill> {
        let mut rest = self.0.get(service).map_or(&[][..], Vec::as_slice);
        std::iter::from_fn(move || {
            let sizes = rest.iter().take(BATCH_OUTCOMES).map(size_of);
            let batch = rest.split_off(..torpor_state::count_within(Fill::BYTES_MAX / 4, sizes))?;
            (!batch.is_empty()).then(|| Fill::Outcomes(batch.to_vec()))
        })
    }
}
