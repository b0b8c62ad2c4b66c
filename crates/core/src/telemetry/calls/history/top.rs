//! One node's part of a ranking.

use torpor_model::activity::{SLOT_SECONDS, Tally};

use super::series::{MINUTE, Series};
use super::{Clock, FINE_SECONDS, History};
use crate::telemetry::calls::Report;
use crate::telemetry::calls::top::{Figures, NODE_CANDIDATES_MAX, TopQuestion, highest};

fn figures<K: Copy + Ord>(series: &Series<K>, from: u64) -> Figures {
    let of = [|it: &Tally| it.cpu_us, |it: &Tally| it.calls, Tally::failed, Tally::turned_down];
    of.map(|of| series.count(from..u64::MAX, of))
}

impl History {
    pub(super) fn top(&self, question: &TopQuestion, clock: Clock) -> Report {
        let step = if question.seconds > FINE_SECONDS { MINUTE } else { SLOT_SECONDS };
        let from = clock.unix.as_secs().saturating_sub(question.seconds) / step * step;
        let lost_until = self.whole_from.as_secs().max(self.uncrowded_from);
        let mut partial = from < lost_until;
        let mut ranked = Vec::new();
        if question.among.is_empty() {
            let is_wanted = |name| question.tenant.as_ref().is_none_or(|it| it == name);
            // Those whose counts were dropped are no candidates, and might have led.
            if question.tenant.as_ref().is_none_or(|it| !self.tenants.contains_key(it)) {
                let (own, services) = self.absent_whole_from;
                partial |= from < if question.of_services { services } else { own };
            }
            for (name, tenant) in self.tenants.iter().filter(|(name, _)| is_wanted(*name)) {
                if question.of_services {
                    partial |= from < tenant.services_whole_from;
                    let services = tenant.services.iter();
                    ranked.extend(services.map(|(service, it)| {
                        ((name.clone(), Some(service.clone())), figures(&it.counts, from))
                    }));
                } else {
                    ranked.push(((name.clone(), None), figures(&tenant.counts, from)));
                }
            }
        }
        for key @ (name, service) in &question.among {
            let (found, whole_from) = match (self.tenants.get(name), service) {
                (None, None) => (None, self.absent_whole_from.0),
                (None, Some(_)) => (None, self.absent_whole_from.1),
                (Some(it), None) => (Some(figures(&it.counts, from)), it.counts.whole_from),
                (Some(tenant), Some(service)) => match tenant.services.get(service) {
                    Some(it) => (Some(figures(&it.counts, from)), it.counts.whole_from),
                    None => (None, tenant.services_whole_from),
                },
            };
            partial |= from < whole_from;
            ranked.extend(found.map(|it| (key.clone(), it)));
        }
        Report {
            top: highest(ranked, question.by, NODE_CANDIDATES_MAX),
            partial,
            ..Report::default()
        }
    }
}
