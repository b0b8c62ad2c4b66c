//! Logs that are full, and disks that are full or cannot be written.

use super::*;

impl Node {
    /// Writes entry by entry. After each, the newest must show, and a gap wherever one is missing.
    fn keeps_showing(&mut self, services: &[&str], bounds: Bounds) {
        for _ in 0..300 {
            for service in services {
                self.write(service, 200);
                self.settle_within(bounds);
                let counts = self.read(&all_of(service));
                assert_eq!(counts.last(), self.written.get(&id(service)), "{counts:?}");
                assert!(counts[0] <= 1, "{counts:?}");
                assert!(self.store.has_room());
            }
        }
    }

    fn with_full_log() -> Node {
        let mut node = Node::new(0);
        node.keeps_showing(&["s.t"], BOUNDS);
        node
    }
}

#[test]
fn on_a_full_disk_only_the_oldest_entries_go() {
    for services in [&["s.t"][..], &["s.a", "s.b", "other.b"]] {
        let mut node = Node::new(0);
        node.folder.set_room(Some(0));
        node.keeps_showing(services, BOUNDS);
    }
}

#[test]
fn a_log_that_has_room_for_one_segment_keeps_its_newest_entries() {
    Node::new(0).keeps_showing(&["s.t"], Bounds { bytes: SEGMENT_BYTES / 4, ..BOUNDS });
}

#[test]
fn a_log_whose_files_cannot_be_removed_goes_on_showing_entries() {
    for (age, bytes) in [(2 * BOUNDS.keep, BOUNDS.bytes), (Duration::ZERO, BOUNDS.bytes / 4)] {
        let mut node = Node::with_full_log();
        node.folder.freeze(Some(""));
        node.unix_us += age.as_micros() as u64;
        node.keeps_showing(&["s.t", "s.other"], Bounds { bytes, ..BOUNDS });
        assert!(!node.settle_within(BOUNDS));

        node.mend_disk();
        node.unix_us += 2 * BOUNDS.keep.as_micros() as u64;
        node.settle();
        assert_eq!(node.folder.list().unwrap().len(), 1, "only the open file is left");
    }
}

#[test]
fn one_file_that_cannot_be_changed_is_passed_over() {
    let mut node = Node::with_full_log();
    let (oldest, _) = node.folder.list().unwrap().into_iter().max_by_key(|it| it.1).unwrap();
    node.folder.freeze(Some(&oldest));
    for _ in 0..1000 {
        node.write("s.t", 200);
        node.settle_within(BOUNDS);
        assert!(node.disk_bytes() <= BOUNDS.bytes + 2 * SEGMENT_BYTES);
    }
    node.restart(false);
    assert!(node.read(&all_of("s.t")).contains(&1300));
}

#[test]
fn a_log_shrinks_on_a_full_disk_although_its_open_table_is_due() {
    let mut node = Node::with_full_log();
    node.write("s.t", 0);
    node.folder.set_room(Some(0));
    node.unix_us += BOUNDS.keep.as_micros() as u64 / 8;
    node.restart(true);
    node.settle_within(Bounds { bytes: BOUNDS.bytes / 16, ..BOUNDS });
    assert!(node.store.bytes() <= BOUNDS.bytes / 16, "{}", node.store.bytes());
}

#[test]
fn notes_of_loss_take_no_tenants_part() {
    const TENANTS: usize = 400;
    let (mut node, segment_bytes) = (Node::new(0), 128 << 10);
    let opening = Opening { key: None, segment_bytes, unix_us: node.unix_us, closed_at: Some(0) };
    node.store = LogStore::open(Box::new(MemoryFolder::default()), opening);
    node.write("s.quiet", 20);
    for number in 0..60 * TENANTS {
        node.write(&format!("s.t{}", number % TENANTS), 100);
        if number % 20 == 0 {
            assert!(node.settle_within(Bounds { bytes: 512 << 10, ..BOUNDS }));
        }
    }
    node.append();
    assert!(node.read(&all_of("s.quiet")).contains(&1));
    // A tenant's part is about 1,000 bytes.
    let counts = node.read(&all_of("s.t7"));
    assert!(counts[0] == 0 && counts.ends_with(&[57, 58, 59, 60]), "{counts:?}");
}

#[test]
fn the_buffer_holds_a_second_of_one_service() {
    let mut node = Node::new(0);
    node.buffer = Buffer::new(32 << 20);
    (0..1000).for_each(|_| node.write("s.t", 8000));
    assert!(node.buffer.is_due());
    node.append();
    assert_eq!(node.read(&all_of("s.t")), Vec::from_iter(1..=1000));
}

#[test]
fn the_last_entries_say_if_their_weight_has_cut_them_short() {
    let mut node = Node::new(0);
    node.buffer = Buffer::new(32 << 20);
    (0..200).for_each(|_| node.write("s.t", 8000));
    node.append();
    for (limit, is_cut) in [(100, false), (1000, true)] {
        assert_eq!(node.store.read_last(&Query { limit, ..all_of("s.t") }).has_more, is_cut);
    }
}
