//! A service's life, as earlier releases stored it and as restores leave it.

use torpor_model::call::Response;
use torpor_model::restore::{BeginRestore, Restoration};
use torpor_model::{Outcome, Release};

use super::*;
use crate::map::{RecoveryEpoch, map_of};

impl Group {
    fn life(&self) -> Life {
        Life::load(self, &service("s")).unwrap().1
    }

    fn change_0_6(&mut self, change: Change) {
        let found = self.run(Command::Change0_6(command("s", change, self.index)));
        assert!(matches!(found, ShardResponse::Changed { .. }), "{found:?}");
    }
}

#[test]
fn what_0_6_stored_has_its_state_its_hold_and_its_floor() {
    let mut group = Group::default();
    group.upload("s", "a", 0);
    group.change_0_6(deploy("a", 100));
    group.change_0_6(Change::Hold { is_on: true });
    assert_eq!(group.life(), Life { state: State::Serving, is_held: true, floor: Generation(0) });
    // Its delete still ends the hold.
    group.change_0_6(Change::Delete);
    assert_eq!(group.life(), Life { floor: Generation(3), ..Life::default() });
    group.change_0_6(deploy("a", 100));
    assert_eq!(group.life(), Life { state: State::Serving, is_held: false, floor: Generation(3) });

    let mut stable = Revision::of(Digest::of(b"a"));
    stable.routes[0].prefix = "/torpor-restoring-0123".into();
    let (release, former_secrets) = (Release { stable, canary: None }, Default::default());
    let step = Restoration { release, erases: true, holds: false, former_secrets };
    group.change_0_6(Change::Restore0_6(step.into()));
    assert!(matches!(group.life().state, State::Filling(_)));
    assert_eq!(group.change(deploy("a", 100)), Err(Code::Conflict));
    let former_secrets = Default::default();
    let begin = BeginRestore { ownership: 0, replaces: false, holds: false, former_secrets };
    assert_eq!(group.change(Change::BeginRestore(begin.into())), Ok(6));
}

#[test]
fn a_restore_takes_back_just_the_writes_between_its_backup_and_its_beginning() {
    let point = |segment, index| Point { segment, position: LogPosition { term: 1, index } };
    let first = RecoveryEpoch::default();
    let second = map_of(3).recovery_epoch().next(0, 0).unwrap();
    let third = second.next(0, 0).unwrap();
    // The restore began at 20 of the segment 2.
    for (kept, write, recovery_epoch, replays) in [
        (Some(point(2, 10)), point(2, 10), second, true),
        (Some(point(2, 10)), point(2, 11), second, false),
        (Some(point(2, 10)), point(2, 21), second, true),
        (Some(point(2, 10)), point(1, 15), first, true),
        (Some(point(1, 10)), point(1, 10), first, true),
        (Some(point(1, 10)), point(1, 25), first, false),
        (Some(point(1, 10)), point(2, 5), second, false),
        (Some(point(1, 10)), point(3, 15), third, true),
        (None, point(2, 1), second, false),
    ] {
        let mut group = Group::default();
        let undone = Undone { kept, begun: point(2, 20), recovery_epoch: second };
        group.run(Command::UndoWrites(service("callee"), undone));
        group.begin("k", 1, u64::MAX);
        let response = Response { status: 200, headers: Default::default(), body: "".into() };
        let (outcome, (timing, ran)) = (Outcome::Success(response), Default::default());
        let written = Written(vec![(Hash::of_service(&service("callee")), write)]);
        let found = group.run(Command::Finish(Finish {
            service: service("s"),
            key: "k".parse().unwrap(),
            token: Token { incarnation: Incarnation(1), number: 1 },
            recorded: Recorded { outcome, timing, ran },
            wrote: Some(Wrote { recovery_epoch, written }),
        }));
        assert_eq!(
            matches!(found, ShardResponse::CallThatWrote(..)),
            replays,
            "{kept:?} {write:?}"
        );
        assert_eq!(group.begin("k", 2, u64::MAX), found);
    }
}
