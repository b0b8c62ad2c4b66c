//! Large recorded outcomes cross a narrow link only for calls that can get them.

use torpor_core::event::RequestId;

use super::*;

const BYTES: u64 = 1_000_000;
/// 50 Mbit/s.
const RATE: u64 = 6 * BYTES;

/// Records so many outcomes of `bytes` in a far ledger, and returns their calls with their holder.
fn record(world: &mut World, count: u64, bytes: u64) -> Script<(NodeId, Vec<CallDraft>)> {
    let (service, holder, ledger) = far_ledger(world)?;
    let mut drafts = Vec::new();
    for _ in 0..count {
        let (key, target) = (Some(key_in(world, &service, ledger)), format!("/bytes/{bytes}"));
        drafts.push(CallDraft { key, target, ..CallDraft::plain(&service) });
    }
    drafts.iter().try_for_each(|it| answer(world, holder, it).map(drop))?;
    Ok((holder, drafts))
}

/// Sends a call again whenever it is undecided, while the link to its entry is narrow.
fn repeat(world: &mut World, entry: NodeId, draft: CallDraft) {
    let again = draft.clone();
    let then = move |world: &mut World, answer: Option<Answer>| {
        if answer.is_some_and(|it| it.outcome == OutcomeKind::Undecided)
            && world.network.inlets.contains_key(&entry)
        {
            repeat(world, entry, again);
        }
    };
    world.call(entry, draft, Box::new(then));
}

#[test]
fn large_replays_wait_their_turn_for_a_narrow_link() {
    const BYTES: u64 = 64 << 10;
    run(10, |world| {
        let (holder, drafts) = record(world, 8, BYTES)?;
        let since = world.now;
        world.network.inlets.insert(holder, Narrows::new(BYTES));
        drafts.into_iter().for_each(|it| _ = world.call(holder, it, Box::new(|_, _| {})));
        world.run_for(secs(12));
        world.network.inlets.remove(&holder);
        forbid(world, "a replay failed", |call| call.start >= since && !succeeded(call))
    });
}

#[test]
fn large_replays_get_through_with_deadlines_that_are_shorter_than_their_line() {
    const KEYS: u64 = 60;
    for timeout in [secs(3), secs(1)] {
        run(10, |world| {
            let (holder, drafts) = record(world, KEYS, BYTES)?;
            let since = world.now;
            world.network.inlets.insert(holder, Narrows::new(RATE));
            for draft in drafts {
                repeat(world, holder, CallDraft { timeout: Some(timeout), ..draft });
                world.run_for(ms(10));
            }
            world.run_for(secs(2 * KEYS * BYTES / RATE));
            let received = world.network.inlets.remove(&holder).expect("it was narrow").bytes;
            let replayed = calls(world).filter(|it| it.start >= since && succeeded(it)).count();
            measure(world, "clients without their outcome", KEYS - replayed as u64, 0)?;
            let percent = received * 100 / (KEYS * BYTES);
            measure(world, "bytes received for 100 of outcomes", percent, 130)
        });
    }
}

/// The ledger's answers come late, and by then `end` has ended each call.
fn expect_nothing_fetched(timeout: Duration, end: fn(&mut World, NodeId, RequestId)) {
    run(10, |world| {
        let (holder, drafts) = record(world, 4, BYTES)?;
        world.network.inlets.insert(holder, Narrows::new(RATE));
        let (from, to, lane) = (world.nodes().collect(), [holder].into(), Some(Lane::Log));
        world.raise(Barrier { from, to, both_ways: false, lane, holds: true }, secs(1));
        for draft in drafts {
            let draft = CallDraft { timeout: Some(timeout), ..draft };
            let id = world.call(holder, draft, Box::new(|_, _| {}));
            world.run_for(ms(50));
            end(world, holder, id);
        }
        world.run_for(secs(5));
        let received = world.network.inlets.remove(&holder).expect("it was narrow").bytes;
        measure(world, "outcomes received", received / BYTES, 0)
    });
}

#[test]
fn no_large_outcome_is_fetched_for_a_call_whose_deadline_has_passed() {
    expect_nothing_fetched(ms(300), |_, _, _| {});
}

#[test]
fn no_large_outcome_is_fetched_for_a_client_that_has_hung_up() {
    expect_nothing_fetched(secs(10), World::hang_up);
}
