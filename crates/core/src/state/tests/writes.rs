use torpor_model::key_value::{KeyValueCall, KeyValueOp};

use super::*;
use crate::map::map_of;

fn token(number: u64) -> Token {
    Token { boot: Boot(1), number }
}

impl Group {
    /// The write `number` of the key's `run`. It is rejected if it has no room.
    fn write_keyed(&mut self, (run, era): (u64, Era), number: u64, quota_bytes: u64) {
        let op = KeyValueOp::Set(vec![(number.to_string(), "v".into())]);
        let call = KeyValueCall { store: "default".into(), op };
        let access = Access { service: service("s"), generation: Generation(1), call };
        let (key, retention) = ("k".parse().unwrap(), Duration::from_secs(10));
        let claim = Some(WriteClaim { key, run: token(run), era, retention });
        let token = token(number);
        self.run(Command::KeyValue(KeyValueCommand { access, token, quota_bytes, claim }));
    }

    fn writes(&self, key: &str, era: Era) -> Writes {
        Writes::find(self, &service("s"), &key.parse().unwrap(), era).unwrap()
    }
}

#[test]
fn a_keys_writes_that_took_effect_are_counted_once_each_until_its_outcome_is_gone() {
    let (mut group, first) = (Group::default(), Era::default());
    let second = map_of(3).next_era(0, 0).unwrap();
    for (number, quota_bytes) in [(1, 999), (1, 999), (2, 0), (3, 999)] {
        group.write_keyed((7, first), number, quota_bytes);
    }
    let last = Some((token(7), Wrote { era: first, count: 2 }));
    assert_eq!(group.writes("k", first), Writes { last, spans_eras: false });
    assert_eq!(group.writes("other", second), Writes { last: None, spans_eras: true });

    group.sweep_at(9000);
    group.write_keyed((8, second), 4, 999);
    group.sweep_at(11_000);
    let last = Some((token(8), Wrote { era: second, count: 1 }));
    assert_eq!(group.writes("k", second), Writes { last, spans_eras: true });
    group.sweep_at(71_000);
    assert_eq!(group.writes("k", second), Writes { last: None, spans_eras: false });
}
