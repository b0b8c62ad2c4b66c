//! A founder that still has every replica is paused, while a new member waits for its answer.

use std::time::Duration;

use torpor_check::history::{Record, Run};
use torpor_model::{Code, Instant, ServiceId};
use torpor_state::map::NodeId;

use crate::churn;
use crate::clients::CallDraft;
use crate::dice::{Dice, ms, secs};
use crate::network::Barrier;
use crate::scenarios::far_faults::spread;
use crate::scenarios::load::add_tenant;
use crate::scenarios::placement::change_members;
use crate::setup::Setup;
use crate::world::World;

const FOUNDER: NodeId = NodeId(1);
const ENTRY: NodeId = NodeId(2);
const WRITE: &str = "/sleep/100/fills-3/data";
const READ: &str = "/sleep/300/all/data";

/// The new member is drained at once, so it gets no replica.
fn growing() -> (World, ServiceId) {
    let mut setup = Setup { evicted_percent: 0, ..Setup::calm(1) };
    setup.workload.keyed_percent = 0;
    let mut world = World::new(Default::default(), setup, Dice::new(0), None);
    world.start(FOUNDER);
    world.wait_until_ready().unwrap();
    world.clients.errands.granted_percent = 100;
    let service = add_tenant(&mut world, "lone", 1).unwrap().remove(0);
    change_members(&mut world, churn::join(2)).unwrap();
    world.wait_for("the join", secs(10), |it| it.map.member(ENTRY).map(drop)).unwrap();
    change_members(&mut world, churn::drain(ENTRY)).unwrap();
    let is_alone = |it: &mut World| it.map.shards.iter().all(|it| it.replicas == [FOUNDER]);
    world.run_for(secs(5));
    world.wait_for("the drain", secs(60), |it| is_alone(it).then_some(())).unwrap();
    world.run_for(secs(5));
    world.call_until_success(ENTRY, &service).unwrap();
    (world, service)
}

fn draft(service: &ServiceId, target: &str, timeout: Duration) -> CallDraft {
    CallDraft { target: target.into(), timeout: Some(timeout), ..CallDraft::plain(service) }
}

fn code_of(world: &mut World, entry: NodeId, draft: CallDraft) -> Option<Code> {
    let answer = world.wait_on(secs(6), |world, then| _ = world.call(entry, draft, then));
    answer.unwrap().unwrap().code
}

/// It lasts a second, and the founder hears nothing for `cut`.
fn pause(world: &mut World, cut: Duration) {
    assert!(world.pause(FOUNDER, secs(1)));
    let (from, to) = ([FOUNDER].into(), [ENTRY].into());
    world.raise(Barrier { from, to, both_ways: true, lane: None, holds: true }, cut);
}

/// Returns the runs that began after the call was given up.
fn paused(target: impl Fn(&ServiceId) -> String) -> Vec<Run> {
    let (mut world, service) = growing();
    world.hosts(FOUNDER).for_each(|host| world.freeze_host(FOUNDER, host, ms(5)));
    let answer = world.wait_on(secs(1), |world, then| {
        world.call(ENTRY, draft(&service, &target(&service), ms(500)), then);
        world.run_for(ms(4));
        pause(world, secs(2));
    });
    assert_eq!(answer.unwrap().unwrap().code, Some(Code::DeadlineExceeded));
    let answered = world.now;
    world.run_for(secs(5));
    let runs = runs_after(&world, answered);
    world.check_history();
    assert_eq!(world.report.failures, []);
    runs
}

fn runs_after(world: &World, time: Instant) -> Vec<Run> {
    let runs = world.history.iter().filter_map(|it| match it {
        Record::Run(run) if run.start > time => Some(Run::clone(run)),
        _ => None,
    });
    runs.collect()
}

#[test]
fn a_paused_founder_does_nothing_for_a_call_that_a_new_member_gave_up() {
    for target in ["/sleep/1/signs-k/data", "/sleep/100/fetch/a.test"] {
        let [run] = &paused(|_| target.into())[..] else { panic!("one guest starts") };
        assert_eq!(run.acted, None, "{target}");
    }
}

#[test]
fn nor_does_a_service_that_its_guest_calls() {
    let runs = paused(|it| format!("/sleep/100/call/{}/sleep/1/signs-k/data", it.service));
    let [_, callee] = &runs[..] else { panic!("{runs:?}") };
    assert_eq!(callee.acted, None);
}

#[test]
fn no_read_at_a_paused_founder_passes_a_write_whose_call_has_failed_at_a_new_member() {
    let (mut world, service) = growing();
    spread(&mut world, &service, &[ENTRY], secs(2)).unwrap();
    pause(&mut world, ms(1100));
    assert_eq!(code_of(&mut world, ENTRY, draft(&service, WRITE, ms(300))), Some(Code::LeaseLost));
    world
        .wait_for("the thaw", secs(1), |it| it.machines[FOUNDER].is_awake().then_some(()))
        .unwrap();
    code_of(&mut world, FOUNDER, draft(&service, READ, secs(5)));
    world.run_for(secs(5));
    assert_eq!(code_of(&mut world, FOUNDER, draft(&service, READ, secs(5))), None);
    world.check_history();
    assert_eq!(world.report.failures, []);
}

#[test]
fn a_founder_answers_at_once_and_writes_within_a_lease_when_a_new_member_dies() {
    let (mut world, service) = growing();
    world.call(ENTRY, draft(&service, "/sleep/900/hoards-3/data", secs(5)), Box::new(|_, _| {}));
    world.run_for(ms(500));
    world.stop(ENTRY, secs(60));
    let died = world.now;
    assert_eq!(code_of(&mut world, FOUNDER, draft(&service, "/", ms(50))), None);
    assert_eq!(
        code_of(&mut world, FOUNDER, draft(&service, "/sleep/2500/signs-k/data", secs(5))),
        None
    );
    let acted = runs_after(&world, died).pop().unwrap().acted.unwrap();
    assert!(acted - died < ms(2200), "{:?}", acted - died);
}
