use torpor_model::activity::Window;
use torpor_model::call::requests::{RequestRecord, Selection};
use torpor_model::call::{CallIds, LedgerStatus, Reply, Response, Timing};
use torpor_model::{Code, Outcome};

use super::sharing::Sharer;
use super::*;
use crate::telemetry::calls::Begun;
use crate::telemetry::calls::top::TopQuestion;

const BYTES_MAX: usize = 4 << 20;

/// A node that started at 1,000 s, and whose driver collects as the server's does.
struct Node {
    history: History,
    batch: Batch,
    records: Vec<(ServiceId, Entry)>,
    clock: Clock,
    collects: bool,
}

fn id(text: &str) -> ServiceId {
    ServiceId::from_host(&format!("{text}.d"), "d").unwrap()
}

fn ran(generation: u64, status: u16) -> Reply {
    Reply {
        outcome: Outcome::Success(Response {
            status,
            headers: Default::default(),
            body: "".into(),
        }),
        generation: Some(Generation(generation)),
        timing: Timing { run: Duration::from_micros(100), ..Timing::default() },
        ..refused()
    }
}

fn refused() -> Reply {
    Reply::unrecorded(Code::Overloaded.because("full"), false)
}

impl Node {
    fn new() -> Node {
        let clock = Clock { now: Instant(0), unix: Duration::from_secs(1000) };
        let mut node = Node {
            history: History::new(id("a.n1").tenant, clock.now, BYTES_MAX),
            batch: Batch::default(),
            records: Vec::new(),
            clock,
            collects: true,
        };
        node.pass(4000);
        node
    }

    fn collect(&mut self) {
        self.records.extend(self.history.add(std::mem::take(&mut self.batch), self.clock));
        assert!(self.history.tenants.values().map(Sharer::bytes).sum::<usize>() <= BYTES_MAX);
    }

    fn pass(&mut self, seconds: u64) {
        let span = Duration::from_secs(seconds);
        self.clock = Clock { now: self.clock.now + span, unix: self.clock.unix + span };
        self.collect();
    }

    fn call(&mut self, service: &str, reply: &Reply, took_ms: u64) {
        let arrived = self.clock.now - Duration::from_millis(took_ms);
        let begun = Begun::by_client(CallIds::new(1), ("GET", "/a?token=x"), None, arrived);
        if self.batch.add(Some(id(service)), begun.answered(reply, self.clock.now)) && self.collects
        {
            self.collect();
        }
    }

    /// Each one's status and milliseconds, of those whose owner is above `floor`.
    fn records(&mut self, service: &str, floor: u64) -> Vec<(u16, u64)> {
        self.collect();
        let own = self.records.iter().filter(|it| it.0 == id(service) && it.1.owner.0 > floor);
        let records =
            own.map(|(_, it)| postcard::from_bytes::<RequestRecord>(&it.payload).unwrap());
        records
            .inspect(|it| assert_eq!(it.path, "/a"))
            .map(|it| (it.status, it.total_us / 1000))
            .collect()
    }

    /// With whether they are partial.
    fn calls(&mut self, service: &str, seconds: u64) -> (u64, bool) {
        self.collect();
        let selection = Selection { age: Duration::from_secs(seconds), ..Default::default() };
        let report = self.history.stats(&id(service), &selection, self.clock);
        (report.kinds.values().map(|it| it.calls).sum(), report.partial)
    }

    fn activity(&mut self, tenant: Option<&str>, start: u64) -> (u64, bool) {
        self.collect();
        let (tally, partial) =
            self.history.step(start, 9999, tenant.map(|it| it.parse().unwrap()).as_ref());
        (tally.calls, partial)
    }
}

#[test]
fn quick_successes_push_out_no_slow_or_failed_call_and_all_are_counted() {
    let mut node = Node::new();
    node.call("s.t", &ran(1, 500), 1);
    node.call("s.t", &ran(1, 200), 2000);
    (0..5000).for_each(|number| node.call("s.t", &ran(1, [200, 404][number % 2]), 1));
    let records = node.records("s.t", 0);
    assert!(records.contains(&(500, 1)) && records.contains(&(200, 2000)) && records.len() < 400);
    for _ in 0..600 {
        (0..50).for_each(|number| node.call("s.t", &ran(1, [200, 404][number % 2]), 1));
        node.pass(5);
    }
    assert_eq!([3600, 300].map(|it| node.calls("s.t", it)), [(35_002, false), (3000, false)]);
    node.history.tenants[0].services[0].shrink(4000);
    assert!(node.calls("s.t", 300).1);
}

#[test]
fn no_flood_costs_a_quiet_tenant_anything_and_the_totals_stay_whole() {
    let floods: [fn(usize) -> (String, Reply); 3] = [
        |number| (format!("s{number}.loud"), ran(1, 500)),
        |number| (format!("s{}.loud", number % 50), ran(1, 200 + (number / 50 % 700) as u16)),
        |number| (format!("s.invented{number}"), refused()),
    ];
    for flood in floods {
        let mut node = Node::new();
        (0..100).for_each(|_| node.call("s.quiet", &ran(1, 200), 1));
        for number in 0..40_000 {
            let (service, reply) = flood(number);
            node.call(&service, &reply, 1);
            if number % 4000 == 0 {
                node.pass(5);
            }
        }
        assert_eq!(
            (node.records("s.quiet", 0).len(), node.calls("s.quiet", 300)),
            (100, (100, false))
        );
        assert_eq!(
            [None, Some("quiet")].map(|it| node.activity(it, 5000)),
            [(40_100, false), (100, false)]
        );
        assert!(node.calls(&flood(0).0, 300).1, "the flood has lost counts, and must say so");
    }
}

#[test]
fn among_very_many_tenants_the_latest_keep_all_and_the_others_say_so() {
    let mut node = Node::new();
    for slot in 0..20 {
        (0..1000).for_each(|number| node.call(&format!("s.t{slot}-{number}"), &ran(1, 200), 1));
        (0..100).for_each(|_| node.call("s.steady", &ran(1, 200), 1));
        node.pass(5);
    }
    let calls = ["s.steady", "s.t19-0", "s.t0-0"].map(|it| node.calls(it, 100));
    assert_eq!((calls[0], calls[1].0, calls[2]), ((2000, false), 1, (0, true)));
    assert_eq!(
        (node.calls("s.t19-0", 5), node.activity(Some("t0-0"), 5000)),
        ((1, false), (0, true))
    );
}

#[test]
fn a_ranking_that_may_lack_a_dropped_tenant_says_so() {
    let mut node = Node::new();
    node.call("s.first", &ran(1, 200), 1);
    let is_partial = |node: &Node, tenant: Option<&str>, of_services| {
        let (tenant, by) = (tenant.map(|it| it.parse().unwrap()), Default::default());
        let question = TopQuestion { tenant, of_services, by, seconds: 200, among: Vec::new() };
        node.history.top(&question, node.clock).partial
    };
    for slot in 0..20 {
        assert!(slot > 0 || !is_partial(&node, None, false));
        node.pass(5);
        (0..1000).for_each(|number| node.call(&format!("s.t{slot}-{number}"), &ran(1, 200), 1));
    }
    node.collect();
    assert!(is_partial(&node, Some("first"), true) && is_partial(&node, None, false));
}

#[test]
fn a_batch_that_nobody_collects_is_bounded_and_has_room_for_other_tenants() {
    let mut node = Node { collects: false, ..Node::new() };
    (0..20_000).for_each(|number| node.call(&format!("s{number}.loud"), &ran(1, 200), 1));
    node.call("s.quiet", &ran(1, 200), 1);
    (0..20_000).for_each(|number| node.call(&format!("s.t{number}"), &refused(), 1));
    assert!(node.batch.records().count() <= 4096);
    assert_eq!((node.calls("s.quiet", 5), node.activity(None, 5000)), ((1, true), (40_001, false)));
}

#[test]
fn a_names_next_owner_keeps_only_its_own_calls_on_a_node_that_hears_late() {
    let mut node = Node::new();
    [refused(), ran(3, 201)].iter().for_each(|reply| node.call("s.t", reply, 1));
    node.pass(1);
    node.call("private.t", &refused(), 1);
    node.pass(1);
    node.call("s.t", &ran(4, 202), 1);
    node.pass(1);
    // The first arrived before the next owner's generation was seen.
    [2500, 7].into_iter().for_each(|took_ms| {
        node.call("s.t", &refused(), took_ms);
        node.collect();
    });
    node.call("s.t", &Reply { ledger_status: LedgerStatus::Replayed, ..ran(2, 203) }, 1);
    node.collect();
    node.history.forget(&id("s.t").tenant, Generation(3));
    assert_eq!(
        (node.records("s.t", 3), node.records("private.t", 3)),
        (vec![(202, 1), (503, 7)], vec![])
    );
    assert_eq!((node.calls("s.t", 300), node.activity(Some("t"), 5000)), ((2, false), (2, false)));
}

#[test]
fn steps_from_before_a_start_or_a_jump_of_the_clock_are_partial() {
    let mut node = Node::new();
    let partial = |node: &mut Node| [995, 1005, 1100].map(|start| node.activity(None, start).1);
    assert_eq!(partial(&mut node), [true, false, false]);
    node.clock.unix = Duration::from_secs(1030);
    assert_eq!(partial(&mut node), [true, true, false]);
}

#[test]
fn nothing_outlasts_its_hour_whichever_way_the_clock_goes() {
    for set_back in [0, 4000] {
        let mut node = Node::new();
        node.call("s.t", &ran(1, 500), 1);
        node.pass(5);
        node.clock.unix -= Duration::from_secs(set_back);
        assert_eq!(node.activity(None, 0).0, u64::from(set_back == 0));
        node.pass(KEPT_SECONDS + SLACK_SECONDS);
        assert!(node.history.tenants.is_empty() && node.history.all.is_empty());
    }
}

#[test]
fn services_are_ranked_over_the_time_that_a_reader_asks_for() {
    let mut node = Node::new();
    node.call("s.t", &ran(1, 500), 1);
    node.call("s.t", &Reply::unrecorded(Code::QuotaExceeded.because(""), false), 1);
    (0..9).for_each(|_| {
        node.call("a.t", &Reply::unrecorded(Code::QuotaExceeded.because(""), false), 1)
    });
    node.collect();
    node.pass(890);
    let ranked = [300, 900].map(|failing_seconds| {
        let window = Window { failing_seconds, ..Window::new(15, 3) };
        node.history.failing(None, window, settled_seconds(node.clock.unix)).failing_services
    });
    assert_eq!(ranked, [vec![], vec![(id("a.t"), [9, 0]), (id("s.t"), [2, 1])]]);
}

#[test]
fn hang_ups_count_from_a_generations_first_call_though_it_is_dated_later() {
    let mut node = Node::new();
    node.call("s.t", &ran(2, 200), 1);
    let begun = Begun::by_client(CallIds::new(1), ("GET", "/"), None, node.clock.now);
    node.batch.add(Some(id("s.t")), begun.hung_up(None, node.clock.now));
    node.pass(30);
    let start = torpor_model::call::requests::Start::Made(node.clock.unix.as_millis() as u64);
    let all =
        Selection { start: Some(start), generation: Some(Generation(2)), ..Default::default() };
    assert_eq!(node.history.stats(&id("s.t"), &all, node.clock).kinds.len(), 2);
}
