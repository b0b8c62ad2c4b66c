//! A node's own clock is wrong, while most others are right.

use super::*;

const MONTH_US: i64 = 30 * 24 * 3600 * 1_000_000;

impl Node {
    fn set_clock(&mut self, error_us: i64) {
        let earlier_us = self.error_us.replace(error_us).unwrap_or(0);
        self.unix_us = self.unix_us.strict_add_signed(error_us - earlier_us);
    }

    fn write_and_settle(&mut self) {
        self.write("s.t", 0);
        self.settle();
    }

    fn pass(&mut self, span: Duration) {
        self.unix_us += span.as_micros() as u64;
        self.settle();
    }
}

#[test]
fn one_wrong_clock_neither_erases_entries_nor_keeps_them() {
    for (error_us, earlier) in [(-MONTH_US, 0), (-MONTH_US, 2), (MONTH_US, 0), (MONTH_US, 2)] {
        let mut node = Node::new(0);
        node.unix_us += MONTH_US as u64;
        for _ in 0..earlier {
            node.pass(BOUNDS.keep / 8);
            node.write_and_settle();
        }
        for error_us in [error_us, 0] {
            node.set_clock(error_us);
            node.settle();
            node.write_and_settle();
        }
        node.pass(BOUNDS.keep / 2);
        node.restart(true);
        node.settle();
        assert_eq!(node.read(&all_of("s.t")), Vec::from_iter(1..=earlier + 2), "{error_us}");
        node.pass(BOUNDS.keep);
        assert_eq!(node.read(&all_of("s.t")), [0], "{error_us}");
    }
}

#[test]
fn while_no_time_is_known_nothing_expires_and_the_bound_holds() {
    let mut node = Node::new(0);
    node.error_us = None;
    node.write("s.quiet", 0);
    for _ in 0..400 {
        node.write("s.loud", 500);
        node.pass(BOUNDS.keep / 256);
        assert!(node.disk_bytes() <= BOUNDS.bytes + 2 * SEGMENT_BYTES);
    }
    assert!(node.read(&all_of("s.quiet")).contains(&1));
}
