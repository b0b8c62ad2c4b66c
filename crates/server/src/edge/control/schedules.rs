//! Keeps new schedules out that a crontab would read otherwise.
//!
//! This is no rule of the replicated state, since stored deploys with such schedules must still apply.

use torpor_core::control::{ControlReply, ControlRequest};
use torpor_model::api::Change;
use torpor_model::{Code, Problem, Release, Schedule, ServiceId};

use super::ControlEdge;
use crate::driver::ControlSeat;
use crate::edge::invalid;

impl ControlEdge {
    /// Refuses a deploy with an ambiguous schedule that the service does not have yet.
    pub(super) async fn check_schedules(
        &self,
        service: &ServiceId,
        change: &Change,
        seat: &ControlSeat<'_>,
    ) -> Result<(), Problem> {
        let Change::Deploy { revision, .. } = change else { return Ok(()) };
        if check_new(&revision.schedules, None).is_ok() {
            return Ok(());
        }
        match seat.steps().ask(ControlRequest::Service { service: service.clone() }).await {
            Ok(ControlReply::Generation(it)) => check_new(&revision.schedules, it.release.as_ref()),
            Ok(reply) => unreachable!("{reply:?} for a service"),
            Err(it) if it.code == Code::ServiceNotFound => check_new(&revision.schedules, None),
            Err(problem) => Err(problem),
        }
    }
}

fn check_new(schedules: &[Schedule], live: Option<&Release>) -> Result<(), Problem> {
    let is_new = |schedule: &&Schedule| {
        let mut deployed =
            live.into_iter().flat_map(Release::revisions).flat_map(|it| &it.schedules);
        !deployed.any(|it| it.is_named(schedule.cron.as_str().as_bytes(), &schedule.path))
    };
    schedules
        .iter()
        .filter(is_new)
        .find_map(Schedule::ambiguity)
        .map_or(Ok(()), |it| Err(invalid(it)))
}

#[cfg(test)]
mod tests {
    use torpor_model::{Canary, Digest, Revision};

    use super::*;

    #[test]
    fn only_an_ambiguous_schedule_that_no_live_revision_has_is_refused() {
        let schedule = |cron: &str, path| Schedule::new(cron.parse().unwrap(), path);
        let with =
            |schedule| Revision { schedules: vec![schedule], ..Revision::of(Digest::of(b"")) };
        let [stable, trial] = ["0 9 */1 * MON", "0 9 1 * */2"].map(|it| schedule(it, "/"));
        let canary = Some(Canary { percent: 10, revision: with(trial.clone()) });
        let live = Release { stable: with(stable.clone()), canary };

        let kept = [stable, trial, schedule("0 9 1 * MON", "/")];
        assert_eq!(check_new(&kept, Some(&live)), Ok(()));
        assert!(check_new(&kept, None).is_err());
        for new in [schedule("0 9 */1 * MON", "/other"), schedule("0 8 */1 * MON", "/")] {
            let all = [&kept[..], &[new]].concat();
            assert_eq!(check_new(&all, Some(&live)).unwrap_err().code, Code::InvalidRequest);
        }
    }
}
