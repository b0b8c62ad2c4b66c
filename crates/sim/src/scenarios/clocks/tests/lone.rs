//! A founder that still has every replica is paused, while a new member waits for its answer.

use torpor_check::history::{Record, Run};
use torpor_model::{Code, Instant};
use torpor_state::map::NodeId;

use crate::churn;
use crate::clients::CallDraft;
use crate::dice::{Dice, ms, secs};
use crate::network::Barrier;
use crate::scenarios::load::add_tenant;
use crate::scenarios::placement::change_members;
use crate::setup::Setup;
use crate::world::World;

const FOUNDER: NodeId = NodeId(1);
const ENTRY: NodeId = NodeId(2);

/// Returns when the call was given up, and its run.
fn paused(target: &str) -> (World, Instant, Run) {
    let setup = Setup { evicted_percent: 0, ..Setup::calm(1) };
    let mut world = World::new(Default::default(), setup, Dice::new(0), None);
    world.start(FOUNDER);
    world.wait_until_ready().unwrap();
    let service = add_tenant(&mut world, "lone", 1).unwrap().remove(0);
    change_members(&mut world, churn::join(2)).unwrap();
    world.wait_for("the join", secs(10), |it| it.map.member(ENTRY).map(drop)).unwrap();
    world.machines[ENTRY].disk.contents().code.no_room = true;
    world.run_for(secs(1));
    world.call_until_success(ENTRY, &service).unwrap();
    assert!(world.map.shards.iter().all(|it| it.replicas == [FOUNDER]));

    world.hosts(FOUNDER).for_each(|host| world.freeze_host(FOUNDER, host, ms(5)));
    let draft =
        CallDraft { target: target.into(), timeout: Some(ms(500)), ..CallDraft::plain(&service) };
    let answer = world.wait_on(secs(1), |world, then| {
        world.call(ENTRY, draft, then);
        world.run_for(ms(4));
        assert!(world.pause(FOUNDER, secs(1)));
        let (from, to) = ([FOUNDER].into(), [ENTRY].into());
        world.raise(Barrier { from, to, both_ways: true, lane: None, holds: true }, secs(2));
    });
    assert_eq!(answer.unwrap().unwrap().code, Some(Code::DeadlineExceeded));
    let answered = world.now;
    world.run_for(secs(5));
    let run = world.history.iter().rev().find_map(|it| match it {
        Record::Run(run) => Some(Run::clone(run)),
        _ => None,
    });
    (world, answered, run.expect("it has run"))
}

#[test]
fn a_paused_founder_may_start_a_call_that_a_new_member_gave_up() {
    let (mut world, answered, run) = paused("/");
    assert!(run.start > answered);
    world.check_history();
    assert_eq!(world.report.failures, []);
}

#[test]
fn a_paused_founder_writes_nothing_for_a_call_that_a_new_member_gave_up() {
    let (_, answered, run) = paused("/sleep/1/signs-k/data");
    assert!(run.start > answered);
    torpor_check::expect_failure("its clock needs no check", || assert_eq!(run.acted, None));
}
