use std::collections::BTreeMap;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use torpor_model::logs::GapCause;
use torpor_model::secret::SecretKey;
use torpor_model::{Generation, ServiceId, WallInterval};

use super::*;

mod clocks;
mod room;

const SEGMENT_BYTES: u64 = 16 << 10;
const BOUNDS: Bounds = Bounds { bytes: 64 << 10, keep: Duration::from_secs(3200) };

struct Node {
    folder: MemoryFolder,
    store: LogStore,
    buffer: Buffer,
    unix_us: u64,
    /// How far that is ahead of the time that most clocks tell. None while they are not heard.
    error_us: Option<i64>,
    boot: u32,
    /// How many entries each service has written. Each entry begins with its own count.
    written: BTreeMap<ServiceId, u64>,
    dice: ChaCha8Rng,
}

fn id(text: &str) -> ServiceId {
    ServiceId::from_host(&format!("{text}.d"), "d").unwrap()
}

fn all_of(service: &str) -> Query {
    Query { service: id(service), floor: Generation(0), times: Span::ALL, limit: 1000 }
}

fn count_in(entry: &Entry) -> u64 {
    u64::from_le_bytes(*entry.payload.first_chunk().unwrap())
}

fn open(folder: &MemoryFolder, unix_us: u64, closed_at: Option<u64>) -> LogStore {
    let key = Some(SecretKey([7; 32]));
    let opening = Opening { key, segment_bytes: SEGMENT_BYTES, unix_us, closed_at };
    LogStore::open(Box::new(folder.share()), opening)
}

impl Node {
    fn new(seed: u64) -> Node {
        let (folder, unix_us) = (MemoryFolder::default(), 1 << 40);
        let (store, buffer) = (open(&folder, unix_us, Some(0)), Buffer::new(32 << 10));
        let (written, dice) = (BTreeMap::new(), ChaCha8Rng::seed_from_u64(seed));
        Node { folder, store, buffer, unix_us, error_us: Some(0), boot: 0, written, dice }
    }

    fn entry(&mut self, service: &str, bytes: usize) -> Entry {
        let count = self.written.entry(id(service)).or_default();
        (*count, self.unix_us) = (*count + 1, self.unix_us + 10);
        let payload = count.to_le_bytes().into_iter().chain((0..bytes).map(|_| self.dice.random()));
        let (unix_us, owner, payload) = (self.unix_us, Generation(1), payload.collect());
        Entry { number: 0, unix_us, owner, guessed_unix_us: None, payload }
    }

    fn write(&mut self, service: &str, bytes: usize) {
        let entry = self.entry(service, bytes);
        self.buffer.add(&id(service), entry);
    }

    fn append(&mut self) {
        let _may_be_full = self.store.append(self.buffer.take(), self.unix_us);
    }

    fn step(&mut self, bounds: Bounds) -> bool {
        let true_us = self.error_us.map(|it| self.unix_us.strict_add_signed(-it));
        self.store.step(bounds, self.unix_us, true_us.map(|it| WallInterval::at(it.div_ceil(1000))))
    }

    /// Returns whether all could be done.
    fn settle_within(&mut self, bounds: Bounds) -> bool {
        self.append();
        while self.step(bounds) {}
        self.store.take_failure().is_none()
    }

    fn settle(&mut self) {
        assert!(self.settle_within(BOUNDS));
    }

    fn restart(&mut self, is_clean: bool) {
        if is_clean {
            self.append();
        }
        self.buffer.take();
        (self.unix_us, self.boot) = (self.unix_us + 1000, self.boot + 1);
        let earlier = std::mem::replace(&mut self.store, open(&MemoryFolder::default(), 0, None));
        let closed_at = is_clean.then(|| earlier.close().ok()).flatten();
        self.store = open(&self.folder, self.unix_us, closed_at);
    }

    /// The counts on all pages, with a zero for each gap.
    fn read(&mut self, query: &Query) -> Vec<u64> {
        let (mut counts, mut after) = (Vec::new(), 0);
        loop {
            let Excerpt { entries, number, gap, has_more } =
                self.store.read_after(query, after, false);
            counts.extend(gap.map(|_| 0).into_iter().chain(entries.iter().map(count_in)));
            after = entries.last().map_or(number, |it| it.number);
            if !has_more {
                return counts;
            }
        }
    }

    fn mend_disk(&self) {
        self.folder.set_room(None);
        self.folder.freeze(None);
    }

    fn disk_bytes(&self) -> u64 {
        self.folder.list().unwrap().iter().map(|it| it.1).sum()
    }
}

#[derive(Default)]
struct Follower {
    /// With the boot that gave it out.
    place: (u32, u64),
    count: u64,
    /// It was told of a gap with its last entry, or since.
    is_warned: bool,
}

impl Follower {
    /// Takes some of a page, as a reader does that has other nodes' lines too. Returns whether there is more.
    fn read(&mut self, node: &mut Node, service: &str, seed: u64) -> bool {
        let query = Query { limit: node.dice.random_range(1..40), ..all_of(service) };
        let page = node.store.read_after(&query, self.place.1, self.place.0 != node.boot);
        let taken = node.dice.random_range(0..=2 * page.entries.len()).min(page.entries.len());
        self.is_warned |= page.gap.is_some();
        self.place = (node.boot, page.number);
        for entry in &page.entries[..taken] {
            let count = count_in(entry);
            let fits = count == self.count + 1 || (self.is_warned && count > self.count);
            assert!(fits, "seed {seed}: {service} went from {} to {count}", self.count);
            (self.count, self.place.1, self.is_warned) = (count, entry.number, page.gap.is_some());
        }
        page.has_more || taken < page.entries.len()
    }
}

#[test]
fn through_every_fault_no_entry_is_repeated_and_none_is_skipped_without_a_gap() {
    const SERVICES: [&str; 4] = ["a.loud", "b.loud", "a.quiet", "a.other"];
    for seed in 0..400 {
        let (mut node, mut followers) = (Node::new(seed), [(); 8].map(|()| Follower::default()));
        for _ in 0..400 {
            let which = node.dice.random_range(0..SERVICES.len());
            match node.dice.random_range(0..100) {
                0..25 => node.write(SERVICES[which], 50),
                25..40 => (0..node.dice.random_range(1..40))
                    .for_each(|it| node.write(SERVICES[0], it * 97 % 2000)),
                40..55 => node.append(),
                55..58 => _ = node.store.take_failure(),
                58..82 => (0..4).for_each(|_| _ = node.step(BOUNDS)),
                82..92 => _ = followers[which].read(&mut node, SERVICES[which], seed),
                92 => node.restart(true),
                93 => node.restart(false),
                94 => {
                    node.folder.cut_power(|it| node.dice.random_range(0..=it));
                    node.restart(false);
                }
                95 if seed % 2 == 0 => node.folder.damage(|it| node.dice.random_range(0..it)),
                96 => node.unix_us += node.dice.random_range(0..2_000_000_000),
                97 if seed % 3 == 0 => node.folder.set_room(Some(node.dice.random_range(0..100))),
                97 if seed % 3 == 1 => node.folder.freeze(Some(["", "0"][which % 2])),
                _ => node.mend_disk(),
            }
        }
        node.mend_disk();
        node.settle_within(BOUNDS);
        node.settle();
        // Half of them read for the first time now.
        for (follower, service) in followers.iter_mut().zip(SERVICES.iter().cycle()) {
            while follower.read(&mut node, service, seed) {}
            let written = node.written.get(&id(service)).copied().unwrap_or(0);
            assert!(
                follower.count == written || follower.is_warned,
                "seed {seed}: {service} lacks its last"
            );
        }
        assert!(
            node.disk_bytes() <= BOUNDS.bytes + 3 * SEGMENT_BYTES,
            "seed {seed}: {}",
            node.disk_bytes()
        );
    }
}

#[test]
fn a_flood_erases_only_its_own_history() {
    let floods: [fn(usize) -> (String, u64); 3] = [
        |_| ("s.loud".into(), 1),
        |number| (format!("s{number}.loud"), 1),
        |number| (format!("s.invented{number}"), 0),
    ];
    for (flood, kept) in
        floods.into_iter().zip([&["s.quiet", "other.loud"][..], &["s.quiet"], &["s.quiet"]])
    {
        let mut node = Node::new(0);
        for number in 0..20_000 {
            let (service, owner) = flood(number);
            let entry = Entry { owner: Generation(owner), ..node.entry(&service, 200) };
            node.buffer.add(&id(&service), entry);
            if number % 1000 == 0 {
                kept.iter().for_each(|it| node.write(it, 20));
            }
            if number % 20 == 0 {
                node.settle();
                assert!(node.disk_bytes() <= BOUNDS.bytes + SEGMENT_BYTES);
            }
        }
        node.restart(true);
        for service in kept {
            assert_eq!(node.read(&all_of(service)), Vec::from_iter(1..=20), "{service}");
        }
        assert!(!node.read(&all_of(&flood(0).0)).contains(&1), "the flood has kept its first");
        assert!(node.folder.list().unwrap().len() < 30, "small segments were not merged");
    }
}

#[test]
fn on_a_full_disk_a_flood_erases_only_its_own_history() {
    let mut node = Node::new(0);
    for number in 0..4000 {
        node.write("s.loud", 200);
        if number % 400 == 0 {
            node.write("s.quiet", 20);
        }
        if number == 2000 {
            node.folder.set_room(Some(0));
        }
        // The bound follows the disk's free room.
        let bounds = Bounds { bytes: BOUNDS.bytes >> (number / 2000), ..BOUNDS };
        node.settle_within(bounds);
    }
    assert_eq!(node.read(&all_of("s.quiet")), Vec::from_iter(1..=10));
    assert_eq!(node.read(&all_of("s.loud")).first(), Some(&0));
}

#[test]
fn many_services_that_are_not_loud_leave_a_quieter_one_its_entries() {
    let (mut node, segment_bytes) = (Node::new(0), 256 << 10);
    let opening = Opening { key: None, segment_bytes, unix_us: node.unix_us, closed_at: Some(0) };
    node.store = LogStore::open(Box::new(MemoryFolder::default()), opening);
    node.write("quiet.t", 20);
    for number in 0..1000 {
        node.write(&format!("s{number}.t"), 3000);
        assert!(node.settle_within(Bounds { bytes: 1 << 20, ..BOUNDS }));
    }
    assert!(node.read(&all_of("quiet.t")).contains(&1));
    assert_eq!(node.read(&all_of("s0.t")), [0]);
}

#[test]
fn a_folder_that_is_removed_or_put_back_after_a_clean_stop_shows_a_gap() {
    let mut node = Node::new(0);
    node.write("s.t", 0);
    node.restart(true);
    let old = node.folder.clone();
    node.write("s.t", 0);
    node.append();
    let closed_at = std::mem::replace(&mut node.store, open(&old.clone(), 0, None)).close().ok();
    for (folder, counts) in [(old, &[1, 0][..]), (MemoryFolder::default(), &[0])] {
        node.store = open(&folder, node.unix_us + 1000, closed_at);
        assert_eq!(node.read(&all_of("s.t")), counts);
    }
}

#[test]
fn a_flood_leaves_room_in_the_buffer() {
    let mut node = Node::new(0);
    (0..1000).for_each(|number| node.write(&format!("s{}.loud", number % 9), 200));
    node.write("s.quiet", 200);
    node.append();
    assert_eq!(node.read(&all_of("s.quiet")), [1]);
    assert_eq!(node.read(&all_of("s0.loud")).last(), Some(&0));
}

#[test]
fn a_gap_is_where_the_crash_was_and_a_clean_stop_leaves_none() {
    let mut node = Node::new(0);
    let mut times = Vec::new();
    for is_clean in [true, false, true] {
        node.write("s.t", 0);
        node.append();
        node.write("s.t", 0);
        node.restart(is_clean);
        times.push(node.unix_us + 1);
    }
    assert_eq!(node.read(&all_of("s.t")), [1, 2, 3, 0, 5, 6]);
    assert_eq!(node.read(&Query { times: Span(times[1], u64::MAX), ..all_of("s.t") }), [5, 6]);
    assert_eq!(node.read(&Query { times: Span(0, times[0]), ..all_of("s.t") }), [1, 2]);
    let last = node.store.read_last(&Query { limit: 3, ..all_of("s.t") });
    assert_eq!(Vec::from_iter(last.entries.iter().map(count_in)), [3, 5, 6]);

    let mut emptied = open(&MemoryFolder::default(), node.unix_us, Some(0));
    assert_eq!(emptied.read_after(&all_of("s.t"), last.number, true).gap, Some(GapCause::Restart));
    let mut replaced = open(&MemoryFolder::default(), node.unix_us, None);
    assert_eq!(replaced.read_after(&all_of("s.t"), 0, false).gap, Some(GapCause::Restart));
}

#[test]
fn old_entries_expire_also_after_a_clock_was_ahead() {
    let mut node = Node::new(0);
    for jump_seconds in [1_000_000, -999_000, 200, 200] {
        node.write("s.t", 0);
        node.settle();
        node.unix_us = node.unix_us.strict_add_signed(jump_seconds * 1_000_000);
    }
    node.unix_us += 3_100_000_000;
    node.settle();
    node.write("s.t", 0);
    node.append();
    let page = node.store.read_after(&all_of("s.t"), 0, false);
    assert_eq!(
        (page.gap, Vec::from_iter(page.entries.iter().map(count_in))),
        (Some(GapCause::Expired), vec![5])
    );
}

#[test]
fn a_deleted_tenants_entries_leave_the_disk_also_if_only_a_read_tells_of_it() {
    for is_told in [true, false] {
        let mut node = Node::new(0);
        for number in 0..90 {
            let entry = Entry { owner: Generation(1 + number % 3), ..node.entry("s.t", 200) };
            node.buffer.add(&id("s.t"), entry);
            node.settle();
        }
        let heirs = Vec::from_iter((3..=90).step_by(3));
        match is_told {
            true => node.store.forget(&id("s.t").tenant, Generation(2)),
            false => assert_eq!(node.read(&Query { floor: Generation(2), ..all_of("s.t") }), heirs),
        }
        assert_eq!(node.read(&all_of("s.t")), heirs);
        node.settle();
        node.restart(true);
        assert_eq!(node.read(&all_of("s.t")), heirs);
    }
}

#[test]
fn a_doubt_erases_the_guesses_of_its_time() {
    let mut node = Node::new(0);
    for number in 1..=90 {
        let guessed_unix_us = (number % 2 == 0).then_some(number);
        let entry = Entry { guessed_unix_us, ..node.entry("s.t", 200) };
        node.buffer.add(&id("s.t"), entry);
        node.settle();
    }
    node.store.doubt(Span(5, 87));
    node.settle();
    node.restart(true);
    let kept = (1..=90).filter(|it| it % 2 == 1 || !(5..=87).contains(it));
    assert_eq!(node.read(&all_of("s.t")), Vec::from_iter(kept));
}

#[test]
fn the_pages_of_a_search_have_each_match_once_and_the_newest_first() {
    let mut node = Node::new(0);
    let bounds = Bounds { bytes: u64::MAX, ..BOUNDS };
    let mut times = Vec::new();
    for _ in 0..3000 {
        let mut entry = node.entry("s.t", 100);
        entry.unix_us -= 10 * node.dice.random_range(0..100);
        times.push((entry.place(), count_in(&entry)));
        node.buffer.add(&id("s.t"), entry);
        assert!(node.settle_within(bounds));
    }
    times.sort();
    for (every, limit, pages_min) in [(1, 7, 400), (1400, 1000, 3)] {
        let (mut counts, mut before, mut pages) = (Vec::new(), None, 0);
        while pages == 0 || before.is_some() {
            let choose = |it: &Entry| Some(count_in(it)).filter(|it| it % every == 0);
            let found = node.store.search(&Query { limit, ..all_of("s.t") }, before, choose);
            counts.extend(found.items.into_iter().map(|it| it.1));
            (before, pages) = (found.complete_from, pages + 1);
        }
        assert_eq!(
            counts,
            Vec::from_iter(times.iter().rev().map(|it| it.1).filter(|it| it % every == 0))
        );
        assert!(pages >= pages_min, "{pages}");
    }
}
