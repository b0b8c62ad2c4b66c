//! The latest lines that guests printed on this node, in memory and within one bound.
//!
//! Room is made at the cost of the tenant that keeps most, so a flood pushes out only its own lines.
//! A service without lines has no entry. What it has dropped is then remembered by its tenant, or by
//! the node, as one number for all. So a reader may be told of a gap too many, but of none too few.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use torpor_model::activation::ActivationId;
use torpor_model::call::CallUid;
use torpor_model::logs::{CallOutput, GapCause, Output, Stream, TraceId};
use torpor_model::{Generation, Name, ServiceId};

/// So that one service leaves room for the others of its tenant. It bounds an answer to a reader too.
const SERVICE_BYTES_MAX: usize = 1 << 20;
/// What a line takes beside its text, with its part of the tables.
const LINE_OVERHEAD_BYTES: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    /// Rises with each line of one incarnation.
    pub(super) number: u64,
    /// It falls when the node's clock is set back.
    pub(super) unix_us: u64,
    pub(super) generation: Generation,
    pub(super) call_id: CallUid,
    pub(super) activation: ActivationId,
    pub(super) trace_id: Option<TraceId>,
    pub(super) stream: Stream,
    pub(super) text: String,
}

impl Line {
    fn bytes(&self) -> usize {
        self.text.len() + LINE_OVERHEAD_BYTES
    }
}

#[derive(Default)]
pub(super) struct Kept {
    tenants: BTreeMap<Name, Tenant>,
    by_bytes: BTreeSet<(usize, Name)>,
    bytes: usize,
    number: u64,
    /// The number of the last line dropped, of any tenant that has no entry.
    dropped: u64,
}

#[derive(Default)]
struct Tenant {
    services: BTreeMap<Name, Service>,
    /// Each service, under the number of its oldest line.
    by_age: BTreeMap<u64, Name>,
    bytes: usize,
    /// The same, of any service that has no entry.
    dropped: u64,
    /// No line has a lower generation.
    lowest: Generation,
}

#[derive(Default)]
struct Service {
    lines: VecDeque<Line>,
    bytes: usize,
    /// It keeps all of its lines after this number.
    dropped: u64,
}

/// One node's part of a page.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excerpt {
    pub(super) lines: Vec<Line>,
    /// Where the reader is if it takes none of them.
    pub(super) number: u64,
    pub(super) gap: Option<GapCause>,
}

/// Without what can be computed. Each service has its `dropped`, and its lines.
#[derive(Serialize, Deserialize)]
pub(super) struct Packed {
    number: u64,
    dropped: u64,
    services: Vec<(ServiceId, u64, VecDeque<Line>)>,
}

impl Kept {
    pub fn pack(self) -> Packed {
        let mut packed =
            Packed { number: self.number, dropped: self.dropped, services: Vec::new() };
        for (tenant, Tenant { services, dropped, .. }) in self.tenants {
            packed.dropped = packed.dropped.max(dropped);
            packed.services.extend(services.into_iter().map(|(service, it)| {
                (ServiceId { tenant: tenant.clone(), service }, it.dropped, it.lines)
            }));
        }
        packed
    }

    pub fn unpack(Packed { number, dropped, services }: Packed) -> Kept {
        let mut kept = Kept { number, dropped, ..Kept::default() };
        for (id, dropped, lines) in services.into_iter().filter(|(.., it)| !it.is_empty()) {
            kept.change(&id.tenant, |tenant| {
                tenant
                    .services
                    .insert(id.service.clone(), Service { dropped, ..Service::default() });
                lines.into_iter().for_each(|line| tenant.push(&id.service, line));
            });
        }
        kept
    }

    pub fn add(&mut self, output: CallOutput, unix_us: u64, bytes_max: usize) {
        let call_id = output.ids.own;
        let Output { service: id, generation, activation, trace_id, lines } = output.output;
        let first = self.number + 1;
        self.number += lines.len() as u64;
        self.change(&id.tenant, |tenant| {
            for (number, (stream, text)) in (first..).zip(lines) {
                let line = Line {
                    number,
                    unix_us,
                    generation,
                    call_id,
                    activation,
                    trace_id,
                    stream,
                    text,
                };
                tenant.push(&id.service, line);
            }
        });
        while self.bytes > bytes_max {
            let (_, largest) = self.by_bytes.last().expect("the bytes are somebody's").clone();
            self.change(&largest, |tenant| {
                let (_, oldest) = tenant.by_age.first_key_value().expect("it keeps lines");
                tenant.pop(&oldest.clone());
            });
        }
    }

    /// Drops the lines of a tenant's generations `up_to` this. Some may have come after those of its name's next owner.
    pub fn forget(&mut self, tenant: &Name, up_to: Generation) {
        self.change(tenant, |tenant| {
            if tenant.lowest > up_to {
                return;
            }
            for name in Vec::from_iter(tenant.services.keys().cloned()) {
                tenant.drop_lines(&name, |lines| {
                    let is_former = |line: &Line| line.generation <= up_to;
                    let former;
                    (former, *lines) = std::mem::take(lines).into_iter().partition(is_former);
                    former
                });
            }
            tenant.lowest = up_to.next();
        });
    }

    fn change(&mut self, name: &Name, change: impl FnOnce(&mut Tenant)) {
        let new = || Tenant { dropped: self.dropped, ..Tenant::default() };
        let tenant = self.tenants.entry(name.clone()).or_insert_with(new);
        self.by_bytes.remove(&(tenant.bytes, name.clone()));
        self.bytes -= tenant.bytes;
        change(tenant);
        self.bytes += tenant.bytes;
        match tenant.bytes {
            0 => {
                self.dropped = self.dropped.max(tenant.dropped);
                self.tenants.remove(name);
            }
            bytes => _ = self.by_bytes.insert((bytes, name.clone())),
        }
    }

    /// The first lines after the number `after`, or without it the last lines. Oldest first.
    pub fn read(&self, id: &ServiceId, after: Option<u64>, limit: usize) -> Excerpt {
        let tenant = self.tenants.get(&id.tenant);
        let none =
            Service { dropped: tenant.map_or(self.dropped, |it| it.dropped), ..Service::default() };
        let service = tenant.and_then(|it| it.services.get(&id.service));
        let Service { lines, dropped, .. } = service.unwrap_or(&none);
        let first = match after {
            Some(after) => lines.partition_point(|line| line.number <= after),
            None => lines.len().saturating_sub(limit),
        };
        let lines: Vec<_> = lines.range(first..).take(limit).cloned().collect();
        // A reader that lacks nothing passes other services' lines too, whose loss is then no gap to it.
        let next = lines.first().filter(|_| after.is_some());
        let number = next.map_or(self.number, |line| line.number - 1);
        Excerpt {
            lines,
            number,
            gap: after.is_some_and(|after| after < *dropped).then_some(GapCause::Overflow),
        }
    }
}

impl Tenant {
    fn push(&mut self, name: &Name, line: Line) {
        let new = || Service { dropped: self.dropped, ..Service::default() };
        let service = self.services.entry(name.clone()).or_insert_with(new);
        if service.lines.is_empty() {
            self.by_age.insert(line.number, name.clone());
        }
        (self.bytes, service.bytes) = (self.bytes + line.bytes(), service.bytes + line.bytes());
        self.lowest = self.lowest.min(line.generation);
        service.lines.push_back(line);
        while self.services[name].bytes > SERVICE_BYTES_MAX {
            self.pop(name);
        }
    }

    fn pop(&mut self, name: &Name) {
        self.drop_lines(name, VecDeque::pop_front);
    }

    fn drop_lines<I: IntoIterator<Item = Line>>(
        &mut self,
        name: &Name,
        take: impl FnOnce(&mut VecDeque<Line>) -> I,
    ) {
        let service = self.services.get_mut(name).expect("it keeps lines");
        self.by_age.remove(&service.lines[0].number);
        for line in take(&mut service.lines) {
            (self.bytes, service.bytes) = (self.bytes - line.bytes(), service.bytes - line.bytes());
            service.dropped = service.dropped.max(line.number);
        }
        if service.lines.len() < service.lines.capacity() / 4 {
            service.lines.shrink_to_fit();
        }
        match service.lines.front() {
            Some(oldest) => _ = self.by_age.insert(oldest.number, name.clone()),
            None => {
                self.dropped = self.dropped.max(service.dropped);
                self.services.remove(name);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE_BYTES_MAX: usize = 32 << 20;

    fn id(tenant: &str, service: usize) -> ServiceId {
        ServiceId {
            tenant: tenant.parse().unwrap(),
            service: format!("s{service}").parse().unwrap(),
        }
    }

    fn print(kept: &mut Kept, service: ServiceId, text: String) {
        print_as(kept, service, Generation(1), text);
    }

    fn print_as(kept: &mut Kept, service: ServiceId, generation: Generation, text: String) {
        let (activation, lines) = (ActivationId(1), vec![(Stream::Stdout, text)]);
        let output = Output { service, generation, activation, trace_id: None, lines };
        kept.add(CallOutput { ids: Default::default(), output }, 0, NODE_BYTES_MAX);
    }

    #[test]
    fn a_former_owners_lines_are_forgotten_wherever_they_lie() {
        let mut kept = Kept::default();
        for _round in 0..2 {
            for (service, generation) in [(0, 2), (0, 3), (0, 1), (1, 2), (2, 1), (2, 4)] {
                print_as(&mut kept, id("t", service), Generation(generation), "line".into());
            }
            kept.forget(&id("t", 0).tenant, Generation(2));
        }
        let generations = |service| {
            let lines = kept.read(&id("t", service), None, 9).lines;
            Vec::from_iter(lines.iter().map(|line| line.generation.0))
        };
        assert_eq!([0, 1, 2].map(generations), [vec![3, 3], vec![], vec![4, 4]]);
        kept.forget(&id("t", 0).tenant, Generation(4));
        assert!(kept.bytes == 0 && kept.tenants.is_empty());
    }

    #[test]
    fn floods_push_out_only_their_own_lines() {
        let mut kept = Kept::default();
        print(&mut kept, id("quiet", 0), "of another tenant".into());
        print(&mut kept, id("loud", 1), "of another service".into());
        (0..1000).for_each(|_| print(&mut kept, id("loud", 0), "x".repeat(9000)));
        assert_eq!(kept.read(&id("loud", 1), None, 9).lines.len(), 1);
        (0..9000).for_each(|service| print(&mut kept, id("loud", service), "x".repeat(9000)));
        assert_eq!(kept.read(&id("quiet", 0), None, 9).lines.len(), 1);
        assert!(kept.bytes <= NODE_BYTES_MAX);
        assert!(!kept.tenants[&id("loud", 0).tenant].services.contains_key(&id("loud", 0).service));
    }

    #[test]
    fn a_follower_is_told_of_every_line_that_it_misses_by_whichever_bound() {
        let floods: [fn(usize) -> ServiceId; 3] =
            [|_| id("t", 0), |number| id("t", number + 1), |number| id(&format!("a{number}"), 0)];
        for flooder in floods {
            let (mut kept, own) = (Kept::default(), id("t", 0));
            print(&mut kept, own.clone(), "read".into());
            let mut after = Some(kept.read(&own, None, 9).number);
            print(&mut kept, own.clone(), "x".repeat(8000));
            assert_eq!(kept.read(&own, after, 9).gap, None);
            (0..9000).for_each(|number| print(&mut kept, flooder(number), "x".repeat(8000)));
            assert_eq!(kept.read(&own, after, 9).gap, Some(GapCause::Overflow));
            print(&mut kept, own.clone(), "later".into());
            let excerpt = kept.read(&own, after, 9);
            assert_eq!(excerpt.gap, Some(GapCause::Overflow));
            after = Some(excerpt.number);
            assert_eq!(kept.read(&own, after, 9), Excerpt { gap: None, ..excerpt });
        }
    }

    #[test]
    fn a_follower_that_keeps_up_is_told_of_no_gap_while_its_neighbours_lose_lines() {
        let (mut kept, own) = (Kept::default(), id("t", 0));
        print(&mut kept, own.clone(), "read".into());
        let mut after = Some(kept.read(&own, None, 9).number);
        for service in 1..9000 {
            print(&mut kept, id("t", service), "x".repeat(8000));
            let excerpt = kept.read(&own, after, 9);
            assert_eq!(excerpt.gap, None);
            after = Some(excerpt.number);
        }
        assert_eq!(kept.read(&own, None, 9).lines, []);
    }

    #[test]
    fn a_page_of_long_lines_has_all_that_are_kept() {
        let mut kept = Kept::default();
        (0..200).for_each(|_| print(&mut kept, id("t", 0), "x".repeat(4000)));
        assert_eq!(
            [None, Some(0)].map(|after| kept.read(&id("t", 0), after, 200).lines.len()),
            [200; 2]
        );
    }

    #[test]
    fn a_reader_gets_the_last_lines_or_the_next() {
        let mut kept = Kept::default();
        (1..=5).for_each(|number| print(&mut kept, id("t", 0), number.to_string()));
        let read = |after| -> String {
            kept.read(&id("t", 0), after, 2).lines.into_iter().map(|line| line.text).collect()
        };
        assert_eq!([None, Some(0), Some(4), Some(5)].map(read), ["45", "12", "5", ""]);
    }
}
