//! What a control request takes of the window to its shard's leader.

use std::sync::Arc;

use torpor_model::ServiceId;
use torpor_model::key_value::{KeyValueCall, KeyValueOp};
use torpor_state::Access;
use torpor_state::map::map_of;

use super::*;
use crate::config::Config;

#[test]
fn a_read_of_keys_takes_a_turn_only_once_it_is_known_to_be_large() {
    let map = Arc::new(map_of(1));
    let io = &mut Io::new(Config::of(map.members[0].id, map), Instant(0));
    let service = ServiceId { tenant: "t".parse().unwrap(), service: "s".parse().unwrap() };
    let call = KeyValueCall { store: "default".into(), op: KeyValueOp::Get(vec!["k".into()]) };
    let read = ControlRequest::ReadKeys(Access { service, generation: Generation(1), call });
    let (mut control, id) = (Control::default(), RequestId(1));
    control.start(id, read, io);
    let mut answer = |bytes| {
        let [rpc] = io.rpcs.ids()[..] else { panic!("one query is under way") };
        let room = io.rpcs.window_bytes(rpc);
        io.rpcs.cancel(rpc);
        control.answered(id, rpc, ShardResponse::Larger { bytes }, io);
        room
    };
    assert_eq!([100_000, 2 << 20].map(&mut answer), [None, Some(100_000 + SMALL_BYTES_MAX)]);
    let Some(Effect::ControlReply { reply: Err(problem), .. }) = io.effects.last() else {
        panic!()
    };
    assert_eq!(problem.code, Code::ResponseTooLarge);
}
