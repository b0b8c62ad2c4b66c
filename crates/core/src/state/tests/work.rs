//! What one entry or one query reads and returns is bounded, whatever a tenant has stored.

use super::*;

#[test]
fn a_small_ask_about_a_large_outcome_gets_only_its_size() {
    let (mut group, key) = (Group::default(), "k".parse::<CallKey>().unwrap());
    let finish = |number, recorded| {
        let token = Token { boot: Boot(1), number };
        Command::Finish(Finish { service: service("s"), key: key.clone(), token, recorded })
    };
    let large = Problem { detail: "x".repeat(1 << 20), ..Code::GuestTrapped.because("") };
    group.begin("k", 1, u64::MAX);
    let record = group.run(finish(1, large.into()));
    assert!(matches!(record, Found::Call(_)));

    let size = Found::Larger { bytes: crate::wire::size_of(&record) - 1 };
    let look = Query::Call { service: service("s"), key: key.clone() };
    assert!(group.begin("k", 2, u64::MAX) == size);
    assert!(group.run(finish(2, Code::LeaseLost.because("").into())) == size);
    assert!(query(&group, &look).unwrap() == size);
    let with_room = Query::LargeCall { service: service("s"), key, bytes_max: 2 << 20 };
    assert!(query(&group, &with_room).unwrap() == record);
}
