use torpor_model::key_value::{KeyValueCall, KeyValueOp, KeyValueReply};

use super::*;

#[test]
fn an_unsigned_increment_that_fails_writes_nothing() {
    let mut group = Group::default();
    let mut count = |op| {
        let call = KeyValueCall { store: "default".into(), op };
        let access = Access { service: service("s"), generation: Generation(1), call };
        let token = Token { incarnation: Incarnation(1), number: group.index };
        match group.run(Command::KeyValue(KeyValueCommand::new(access, token, 999))) {
            ShardResponse::KeyValue(Accessed { reply: KeyValueReply::Counter(sum), .. }) => Ok(sum),
            ShardResponse::Rejected(problem) => Err(problem.code),
            other => panic!("{other:?}"),
        }
    };
    assert_eq!(count(KeyValueOp::Increment { key: "n".into(), delta: -5 }), Ok(-5));
    let sums = [1, u64::MAX, 7]
        .map(|delta| count(KeyValueOp::IncrementUnsigned { key: "n".into(), delta }));
    assert_eq!(sums, [Err(Code::Conflict), Err(Code::Conflict), Ok(2)]);
}
