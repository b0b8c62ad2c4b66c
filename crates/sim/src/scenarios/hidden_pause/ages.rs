//! A node cannot tell whether a call came just before its pause or just after it.

use std::time::Duration;

use torpor_check::history::Call;
use torpor_core::event::Event;
use torpor_model::{Code, MachineTime, ServiceId};

use super::{GUESTS, any_replica, call, pause, separate, to};
use crate::clients::CallDraft;
use crate::dice::{ms, secs};
use crate::scenarios::{calls, succeeded};
use crate::world::{Script, World, failure};

const TIMEOUT: Duration = secs(1);

/// Calls come between the thaw and the leap, which passes their deadlines.
pub fn fresh_calls(world: &mut World, service: &ServiceId) -> Script {
    let (node, span) = (any_replica(world, service), ms(700));
    world.call_until_success(node, service)?;
    pause(world, node, span);
    separate(world, node, span + ms(30), true);
    world.run_for(span + ms(10));
    let sent = world.now;
    for number in 0..GUESTS {
        let (key, timeout) = ((number % 2 == 0).then(|| world.new_key()), Some(TIMEOUT));
        call(world, node, CallDraft { key, timeout, ..to(service, "/sleep/600") });
    }
    world.wait_for_answers()?;
    let is_early = |it: &&Call| {
        let code = it.answer().and_then(|answer| answer.code);
        it.start >= sent && it.end < sent + TIMEOUT * 3 / 4 && code == Some(Code::DeadlineExceeded)
    };
    calls(world)
        .find(is_early)
        .map_or(Ok(()), |it| Err(failure("EarlyTimeout", format_args!("{it:?}"))))
}

/// A call's head comes before the pause, and its body after the leap.
pub fn calls_in_edge(world: &mut World, service: &ServiceId) -> Script {
    let node = any_replica(world, service);
    let draft = CallDraft { timeout: Some(3 * TIMEOUT), ..CallDraft::plain(service) };
    let (id, call) = world.open_call(node, draft, Box::new(|_, _| {}));
    let (arrived, leapt) = (MachineTime(world.clock(node)), world.leaps()[&node]);
    pause(world, node, 4 * TIMEOUT);
    world.wait_for("a leap", 5 * TIMEOUT, |it| {
        (it.leaps()[&node] > leapt + 3 * TIMEOUT).then_some(())
    })?;
    world.tell(node, Event::Call { id, call, arrived });
    world.wait_for_answers()?;
    let late = calls(world).find(|it| it.id == id.0 && succeeded(it));
    late.map_or(Ok(()), |it| Err(failure("RanPastDeadline", format_args!("{it:?}"))))
}
