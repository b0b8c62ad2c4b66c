//! Keys whose records and writes lie in shards that a recovery takes back to different moments.

use torpor_check::expect_failure;
use torpor_model::OutcomeKind;

use super::tests::run;
use super::*;
use crate::audit::RECOVERY;
use crate::clients::signer;
use crate::scenarios::{calls, succeeded};

/// A majority is lost under keyed writes. Counts the keys that then write again, and the other successes
/// that are not replayed with their writes.
fn tear_keys(world: &mut World) -> Script<(usize, usize)> {
    let services = prepare(world)?;
    let (lost, survivor, mut drafts) = ([NodeId(1), NodeId(2)], NodeId(3), Vec::new());
    for _ in 0..60 {
        let (key, service) = (world.new_key(), world.dice.pick(&services));
        let (target, entry) = (signer(&key, ms(1)), world.dice.pick(&lost));
        let draft = CallDraft { target, key: Some(key), ..CallDraft::plain(&service) };
        world.call(entry, draft.clone(), Box::new(|_, _| {}));
        drafts.push(draft);
        world.run_for(ms(1));
    }
    lost.iter().for_each(|node| world.stop(*node, FOR_GOOD));
    world.shunned.extend(lost);
    world.run_for(secs(5));
    begin(world);
    recover(world, Refill::Empty, None)?;

    let (mut twice, mut changed) = (0, 0);
    for draft in drafts {
        let key = draft.key.clone().expect("it has one");
        let has_written = backup::values(world, &draft.service, &[key.as_str()])[0].is_some();
        let was_told = calls(world).any(|call| call.key == draft.key && succeeded(call));
        let answer = world.wait_on(RECOVERY, |it, then| _ = it.call(survivor, draft, then))?;
        let success = answer.filter(|answer| answer.outcome == OutcomeKind::Success);
        match success.map(|answer| answer.replayed) {
            Some(false) if has_written => twice += 1,
            Some(true) if has_written => {}
            _ => changed += usize::from(was_told),
        }
    }
    Ok((twice, changed))
}

#[test]
fn a_key_keeps_its_outcome_and_writes_once_across_a_recovery() {
    let (twice, changed): (Vec<_>, Vec<_>) = (0..20).map(|seed| run(seed, 3, tear_keys)).unzip();
    expect_failure("a key whose record a recovery lost writes again", || {
        assert_eq!(twice, [0; 20]);
    });
    expect_failure("a success from just before the loss is not replayed with its write", || {
        assert_eq!(changed, [0; 20]);
    });
}
