use torpor_model::WallInterval;
use torpor_model::key_value::{
    Batch, BatchResult, Condition, Expiry, KeyValueCall, KeyValueOp, KeyValueReply, Listing, Write,
};

use super::*;
use crate::jobs::{JobsCommand, Visit};

fn access(op: KeyValueOp) -> Access {
    let call = KeyValueCall { store: "default".into(), op };
    Access { service: service("s"), generation: Generation(u64::MAX), call }
}

fn at(reached_ms: u64) -> Present {
    Present { reached_ms, doubt_ms: 0 }
}

fn set(key: &str, value: &str, unix_ms: u64) -> (String, Write) {
    (key.into(), Write::Set(value.to_owned().into(), Expiry::AtUnixMs(unix_ms)))
}

fn batch(writes: impl IntoIterator<Item = (String, Write)>) -> KeyValueOp {
    KeyValueOp::Batch(Batch { conditions: Vec::new(), writes: writes.into_iter().collect() })
}

impl Group {
    fn write_at(&mut self, now_ms: u64, op: KeyValueOp) -> Result<KeyValueReply, Code> {
        let token = Token { incarnation: Incarnation(1), number: self.index };
        let write = KeyValueCommand::new(access(op), token, 1 << 20);
        match self.run(Command::KeyValue(KeyValueCommand { present: at(now_ms), ..write })) {
            ShardResponse::KeyValue(accessed) => Ok(accessed.reply),
            ShardResponse::Rejected(problem) => Err(problem.code),
            other => panic!("{other:?}"),
        }
    }

    fn read_at(&self, present: Present, op: KeyValueOp) -> ShardResponse {
        query(self, &Query::KeyValue { access: access(op), bytes_max: usize::MAX, present })
            .unwrap()
    }

    /// By the log alone, each with its value and its expiry.
    fn entries(&self, prefix: &str, limit: usize) -> Vec<String> {
        let (mut all, mut next) = (Vec::new(), Some(String::new()));
        while let Some(from) = next {
            let listing = Listing { prefix: prefix.into(), from, limit, has_values: true };
            let found = self.read_at(at(0), KeyValueOp::List(listing));
            let ShardResponse::KeyValue(Accessed {
                reply: KeyValueReply::Listed { items, cursor },
                ..
            }) = found
            else {
                panic!("{found:?}")
            };
            assert!(items.len() <= limit);
            all.extend(items.iter().map(|it| {
                format!(
                    "{}={} {}",
                    it.key,
                    it.value.escape_ascii(),
                    it.expires_unix_ms.unwrap_or(0)
                )
            }));
            next = cursor;
        }
        all
    }

    fn visit(&mut self, unix_ms: u64) -> Applied {
        self.apply(Command::Jobs(JobsCommand {
            present: WallInterval::at(unix_ms),
            visits: vec![Visit::of(service("s"))],
        }))
    }

    fn has_rows_of(&self, spaces: &[Space]) -> bool {
        self.rows.keys().any(|key| spaces.iter().any(|it| key[0] == *it as u8))
    }
}

#[test]
fn a_set_replaces_an_expiry_while_an_increment_and_a_swap_keep_it() {
    let mut group = Group::default();
    group.write_at(1, batch(["a", "b", "c", "d", "e"].map(|key| set(key, "1", 50)))).unwrap();
    let later = Expiry::AtUnixMs(90);
    let swap = KeyValueOp::Swap { key: "c".into(), expected: Some("1".into()), value: "x".into() };
    let writes = [("d", Write::Increment(2, later)), ("e", Write::Expire(later))];
    let more = [("f", Write::Increment(2, later)), ("g", Write::Expire(later))];
    for op in [
        KeyValueOp::Set(vec![("a".into(), "x".into())]),
        KeyValueOp::Increment { key: "b".into(), delta: 1 },
        swap,
        batch(writes.into_iter().chain(more).map(|(key, write)| (key.into(), write))),
    ] {
        group.write_at(2, op).unwrap();
    }
    assert_eq!(group.entries("", 2), ["a=x 0", "b=2 50", "c=x 50", "d=3 50", "e=1 90", "f=2 90"]);
    let count = KeyValueOp::Increment { key: "b".into(), delta: 1 };
    assert_eq!(group.write_at(50, count), Ok(KeyValueReply::Counter(1)));
    assert_eq!(group.entries("", 9), ["a=x 0", "b=1 0", "e=1 90", "f=2 90"]);
}

#[test]
fn a_batch_is_made_whole_or_not_at_all() {
    let mut group = Group::default();
    group.write_at(1, batch([set("a", "text", 50)])).unwrap();
    let conditions = [Condition::Present, Condition::Absent, Condition::Equals("other".into())];
    let conditions = conditions.map(|it| ("a".into(), it)).into();
    let guarded = KeyValueOp::Batch(Batch { conditions, writes: vec![set("b", "", 50)] });
    let failed = KeyValueReply::Batch(BatchResult::Failed(vec![1, 2]));
    assert_eq!(group.write_at(1, guarded), Ok(failed));
    let count = |key: &str| (key.into(), Write::Increment(1, Expiry::Never));
    assert_eq!(group.write_at(1, batch([count("b"), count("a")])), Err(Code::Conflict));
    let large = set("c", &"x".repeat(1 << 20), 50);
    assert_eq!(group.write_at(1, batch([count("b"), large])), Err(Code::QuotaExceeded));
    assert_eq!(group.entries("", 9), ["a=text 50"]);
    let counted = group.write_at(1, batch([set("a", "7", 60), count("a"), count("a")]));
    assert_eq!(counted, Ok(KeyValueReply::Batch(BatchResult::Committed(vec![8, 9]))));
}

#[test]
fn a_listing_has_just_the_keys_with_its_prefix() {
    let mut group = Group::default();
    let keys = ["a", "a/", "a/\0", "a/é", "a/\u{10ffff}", "a0", "b"];
    group.write_at(1, KeyValueOp::Set(keys.map(|key| (key.into(), Bytes::new())).into())).unwrap();
    for limit in [1, 3, 4, 1000] {
        assert_eq!(group.entries("a/", limit), ["a/= 0", "a/\0= 0", "a/é= 0", "a/\u{10ffff}= 0"]);
    }
    assert!(group.entries("ab", 9).is_empty());
}

#[test]
fn no_read_shows_a_key_as_expired_before_the_log_does() {
    let mut group = Group::default();
    group.write_at(1, batch([set("a", "", 50)])).unwrap();
    let exists = || KeyValueOp::Exists("a".into());
    assert!(matches!(group.read_at(at(49), exists()), ShardResponse::KeyValue(_)));
    assert!(matches!(group.read_at(at(50), exists()), ShardResponse::MetExpiredKey { .. }));
    let unsure = Present { reached_ms: 40, doubt_ms: 10 };
    assert!(matches!(group.read_at(unsure, exists()), ShardResponse::Rejected(_)));
    let other = KeyValueOp::Exists("b".into());
    assert!(matches!(group.read_at(unsure, other), ShardResponse::KeyValue(_)));
}

#[test]
fn keys_that_expire_together_are_hidden_at_once_and_then_leave_nothing() {
    let mut group = Group::default();
    for hundred in 0..30 {
        let writes = (0..100).map(|it| set(&format!("{hundred}/{it}"), "value", 50));
        group.write_at(1, batch(writes)).unwrap();
    }
    let stored = key_value::stored_bytes(&group, &service("s")).unwrap() as i64;
    let freed = |applied: Applied| -applied.growth.iter().map(|it| it.1).sum::<i64>();
    let first = freed(group.visit(50));
    assert!(0 < first && first < stored && group.entries("", 1000).is_empty());
    // The clocks have been set back.
    assert_eq!(first + freed(group.visit(2)) + freed(group.visit(2)), stored);
    assert!(!group.has_rows_of(&[Space::Values, Space::JobHead, Space::JobIndex]));
    group.write_at(3, batch([set("a", "", 10)])).unwrap();
    assert_eq!(group.entries("", 9), ["a= 10"]);
}

#[test]
fn a_new_key_is_not_lost_among_those_that_expired_before_the_clocks_went_back() {
    let mut group = Group::default();
    group.write_at(1, batch([set("old", "", 5000), set("other", "", 5000)])).unwrap();
    let conditions = vec![("old".into(), Condition::Present)];
    let failed = group.write_at(9000, KeyValueOp::Batch(Batch { conditions, writes: Vec::new() }));
    assert_eq!(failed, Ok(KeyValueReply::Batch(BatchResult::Failed(vec![0]))));
    // That answer alone has put their end into the log.
    assert!(group.entries("", 9).is_empty());

    let new = || batch([set("late", "", 9001), set("new", "", 5000)]);
    assert_eq!(group.write_at(2, new()), Err(Code::ShardUnavailable));
    assert!(group.entries("", 9).is_empty());
    group.write_at(2, batch([set("late", "", 9001)])).unwrap();
    // With healthy clocks, a write may be dated just before the entry that it follows.
    group.write_at(8990, batch([set("brief", "", 8995)])).unwrap();
    group.visit(3);
    group.write_at(4, new()).unwrap();
    assert_eq!(group.entries("", 9), ["late= 9001", "new= 5000"]);
}

#[test]
fn a_key_expires_while_its_service_is_deleted_and_a_purge_takes_its_timer() {
    let mut group = Group::default();
    group.upload("s", "code", 0);
    group.change(deploy("code", 100)).unwrap();
    group.write_at(1, batch([set("a", "", 50), set("b", "", 90)])).unwrap();
    group.change(Change::Delete).unwrap();
    group.visit(50);
    assert_eq!(group.entries("", 9), ["b= 90"]);
    assert_eq!(group.change(deploy("code", 100)), Err(Code::Conflict));
    group.change(Change::Purge).unwrap();
    while group.apply(Command::Sweep).clock.due == Some(group.time) {}
    assert!(!group.has_rows_of(&[Space::Values, Space::JobHead, Space::JobIndex]));
}
