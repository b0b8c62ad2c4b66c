//! One node's part of the answer to each question.

use std::time::Duration;

use torpor_model::activity::{KEPT_SECONDS, NodeActivity, SLOT_SECONDS, Tally, Window};
use torpor_model::api::NodeStatus;
use torpor_model::call::requests::{Selection, Start};
use torpor_model::{Name, ServiceId};

use super::series::MINUTE;
use super::service::Service;
use super::tenant::Tenant;
use super::{Clock, FINE_SECONDS, History, settled_seconds};
use crate::telemetry::calls::record::Kind;
use crate::telemetry::calls::report::{NODE_RANKED_MAX, rank};
use crate::telemetry::calls::{Question, Report, Survey, Surveyed};

impl History {
    /// Add all batches first.
    pub fn survey(&mut self, survey: &Survey, clock: Clock) -> Surveyed {
        Surveyed { reader: survey.reader, report: self.report(survey, clock).into() }
    }

    fn report(&mut self, survey: &Survey, clock: Clock) -> Report {
        let question = &survey.inquiry.question;
        self.follow(clock);
        self.whole_from = self.whole_from.max(survey.last_removal.min(clock.unix));
        question.tenant().into_iter().for_each(|tenant| self.forget(tenant, survey.inquiry.floor));
        match question {
            Question::Activity(tenant, window) => {
                self.activity(tenant.as_ref(), *window, survey, clock)
            }
            Question::Stats(service, selection) => self.stats(service, selection, clock),
            Question::Top(question) => self.top(question, clock),
            Question::Requests(..) => unreachable!("the stored log has the records"),
        }
    }

    fn service(&self, id: &ServiceId) -> Option<&Service> {
        self.tenants.get(&id.tenant)?.services.get(&id.service)
    }

    pub(super) fn stats(&self, id: &ServiceId, selection: &Selection, clock: Clock) -> Report {
        let age = match selection.start {
            Some(Start::Made(unix_ms)) => {
                selection.age.max(clock.unix.saturating_sub(Duration::from_millis(unix_ms)))
            }
            _ => selection.age,
        };
        let from = clock.unix.saturating_sub(age);
        let step = if age > Duration::from_secs(FINE_SECONDS) { MINUTE } else { SLOT_SECONDS };
        let whole_from = match (self.tenants.get(&id.tenant), self.service(id)) {
            (_, Some(service)) => service.counts.whole_from,
            (Some(tenant), None) => tenant.services_whole_from,
            (None, None) => self.absent_whole_from.1,
        };
        let partial = from < self.whole_from
            || from.as_secs() < whole_from.max(self.uncrowded_from)
            || age.as_secs() > KEPT_SECONDS;
        let mut report = Report { partial, ..Report::default() };
        let Some(Service { counts, .. }) = self.service(id) else { return report };
        let first = from.as_secs() / step * step;
        let wants_all = matches!(selection.start, Some(Start::Made(_)));
        // Whatever the clocks say, the generation was there by its first call.
        let ran = |kind: &Kind| wants_all && kind.generation == selection.generation;
        let first = counts.first_with(ran).map_or(first, |start| start.min(first));
        counts
            .within(first..u64::MAX)
            .filter(|(_, tally)| tally.calls > 0)
            .filter(|(kind, _)| kind.is_in(selection) || kind.is_in_doubt(selection))
            .for_each(|(kind, tally)| report.count(kind, tally));
        report
    }

    /// The calls of a tenant, or all calls, and whether some may be missing.
    pub(super) fn step(&self, start: u64, seconds: u64, tenant: Option<&Name>) -> (Tally, bool) {
        let (series, whole_from) = match tenant.map(|name| self.tenants.get(name)) {
            None => (Some(&self.all), 0),
            Some(Some(tenant)) => {
                (Some(&tenant.counts), tenant.counts.whole_from.max(self.uncrowded_from))
            }
            Some(None) => (None, self.absent_whole_from.0.max(self.uncrowded_from)),
        };
        let steps = series.into_iter().flat_map(|it| it.within(start..start + seconds));
        (
            Tally::sum(steps.map(|(_, tally)| tally)),
            start < whole_from || Duration::from_secs(start) < self.whole_from,
        )
    }

    pub(super) fn failing(&self, tenant: Option<&Name>, window: Window, settled: u64) -> Report {
        let from = (settled - settled % window.step_seconds).saturating_sub(window.failing_seconds);
        let is_coarse = settled - from > FINE_SECONDS;
        let lately = from - if is_coarse { from % MINUTE } else { 0 }..u64::MAX;
        let figures = [|it: &Tally| it.calls - it.succeeded(), Tally::failed];
        let failed = |it: &Tenant| figures.map(|of| it.counts.count(lately.clone(), of));
        let failing: Vec<_> = match tenant {
            Some(name) => self.tenants.get_key_value(name).into_iter().collect(),
            None => self.tenants.iter().filter(|(_, it)| failed(it) != [0; 2]).collect(),
        };
        let services = failing.iter().flat_map(|(tenant, it)| {
            it.services.iter().map(|(service, it)| {
                let id = ServiceId { tenant: (*tenant).clone(), service: service.clone() };
                (id, figures.map(|of| it.counts.count(lately.clone(), of)))
            })
        });
        let tenants = failing.iter().filter(|_| tenant.is_none());
        Report {
            failing_services: rank(services, NODE_RANKED_MAX),
            failing_tenants: rank(
                tenants.map(|(name, it)| ((*name).clone(), failed(it))),
                NODE_RANKED_MAX,
            ),
            ..Report::default()
        }
    }

    fn activity(
        &self,
        tenant: Option<&Name>,
        window: Window,
        survey: &Survey,
        clock: Clock,
    ) -> Report {
        let (own, theirs) = (settled_seconds(clock.unix), survey.inquiry.settled_seconds);
        let settled = if own.abs_diff(theirs) > SLOT_SECONDS { own } else { theirs };
        let step = |start: u64| {
            self.step((start + settled).saturating_sub(theirs), window.step_seconds, tenant)
        };
        let steps = survey.inquiry.starts(window).map(step).collect();

        let minute = settled.saturating_sub(MINUTE)..settled;
        let report = Report { steps, ..self.failing(tenant, window, settled) };
        if tenant.is_some() {
            return report;
        }

        let NodeStatus { name, cells, queued_calls, wanted_components, .. } = survey.status.clone();
        let (uptime_seconds, calls) =
            ((clock.now - self.started).as_secs(), self.all.count(minute.clone(), |it| it.calls));
        let busy = self.tenants.iter().map(|(name, Tenant { counts, .. })| {
            let figures = [|it: &Tally| it.calls, Tally::problem_count, Tally::succeeded];
            (name.clone(), figures.map(|of| counts.count(minute.clone(), of)))
        });
        Report {
            nodes: vec![NodeActivity {
                name,
                cells,
                queued_calls,
                wanted_components,
                uptime_seconds,
                calls,
            }],
            busiest: rank(busy, NODE_RANKED_MAX),
            ..report
        }
    }
}
