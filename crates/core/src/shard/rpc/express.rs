//! Small answers pass the large RPCs and entries that this node sends.
//!
//! A commit crosses the log's lane four times, and could wait for a window at each. Its last two messages need no order,
//! and do no harm if they come twice. So beside large ones they take the control lane, in numbers that cannot crowd it.

use std::time::Duration;

use torpor_model::Instant;
use torpor_state::{ShardResponse, size_of};

use crate::config::TICK;
use crate::wire::{GroupMessage, Message, RpcMessage};

const OPEN_FOR: Duration = Duration::from_secs(1);
const MESSAGES_PER_TICK_MAX: usize = 128;
const MESSAGE_BYTES_MAX: usize = 1 << 10;

#[derive(Default)]
pub(crate) struct Express {
    open_until: Instant,
    tick_ends: Instant,
    messages: usize,
}

impl Express {
    /// Something large is about to leave.
    pub fn open(&mut self, now: Instant) {
        self.open_until = now + OPEN_FOR;
    }

    pub fn admit(&mut self, message: &Message, now: Instant) -> bool {
        if now >= self.open_until || !may_pass(message) {
            return false;
        }
        if now >= self.tick_ends {
            (self.tick_ends, self.messages) = (now + TICK, 0);
        }
        self.messages += 1;
        self.messages <= MESSAGES_PER_TICK_MAX
    }
}

fn may_pass(message: &Message) -> bool {
    use ShardResponse::{Call, Changed, KeyValue};
    match message {
        Message::Group(GroupMessage::Raft(message), _) => message.accepts_entries(),
        Message::Rpc(
            RpcMessage::Recorded { .. }
            | RpcMessage::Answer { found: Call(_) | Changed { .. } | KeyValue(_), .. },
        ) => size_of(message) <= MESSAGE_BYTES_MAX,
        _ => false,
    }
}
