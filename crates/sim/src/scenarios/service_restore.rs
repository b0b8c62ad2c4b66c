//! Two operators restore one service again and again, while its owner deploys it, writes and reads, guests use it, and
//! its shard loses leaders.
//!
//! Each backup has one value under all of [`PARTS`], and they are written one at a time. No reader of a service that
//! serves may see only some of them, or those of two backups, and no restore's write may undo a later one.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use bytes::Bytes;
use torpor_check::history::Record;
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_model::api::Change;
use torpor_model::key_value::{KeyValueCall, KeyValueOp, KeyValueReply};
use torpor_model::restore::{BeginRestore, FinishRestore};
use torpor_model::{Code, Generation, Outcome, Release, ServiceId};
use torpor_state::{Access, State};

use super::load::add_tenant;
use super::measure;
use crate::audit::RECOVERY;
use crate::clients::{CallDraft, ControlResult, signer};
use crate::dice::{ms, secs};
use crate::faults::Fault;
use crate::world::{Script, World, failure};

/// The checker of key-value data knows nothing of this store.
const STORE: &str = "saved";
const PARTS: [&str; 3] = ["first", "second", "third"];
/// The owner writes it over the first part.
const LATER: &str = "later";

struct Rivals {
    service: ServiceId,
    release: Release,
    is_over: bool,
    /// The floors of the lives in which the owner's write was acknowledged.
    written: BTreeSet<Generation>,
    counts: BTreeMap<&'static str, u64>,
}

#[derive(Clone)]
struct Shared(Rc<RefCell<Rivals>>);

pub fn play(world: &mut World) -> Script {
    world.wait_until_ready()?;
    let service = add_tenant(world, "shop", 1)?.remove(0);
    let Ok(ControlReply::Generation(first)) =
        world.ask(None, &ControlRequest::Service { service: service.clone() })?
    else {
        return Err(failure("NoProgress", "the service is not found"));
    };
    let (release, (is_over, written, counts)) = (first.release.expect("it serves"), <_>::default());
    let rivals = Rivals { service: service.clone(), release, is_over, written, counts };
    let shared = Shared(Rc::new(RefCell::new(rivals)));
    (0..2).for_each(|_| shared.repeat(world, ms(700), Shared::restore));
    shared.repeat(world, ms(300), Shared::deploy);
    shared.repeat(world, ms(20), Shared::use_data);
    shared.repeat(world, ms(100), Shared::call);
    for fault in [Fault::Freeze, Fault::Isolate, Fault::PowerLossInCommit] {
        world.run_for(secs(5));
        let leader =
            world.wait_for("a leader", RECOVERY, |it| it.leader_of(it.shard_of(&service)))?;
        let span = world.dice.between(ms(300), secs(3));
        world.strike(fault, leader, span);
        world.run_for(span);
    }
    shared.0.borrow_mut().is_over = true;
    world.wait_for("all answers", secs(60), |it| it.clients.are_idle().then_some(()))?;
    take_back_a_keys_write(world, &shared)?;
    let counts = shared.0.borrow().counts.clone();
    let rare = ["finished", "replaced", "read"].into_iter().filter(|it| !counts.contains_key(it));
    measure(world, "kinds of event that never came", rare.count() as u64, 0)
}

/// In calm, with a key on each side of the backup.
fn take_back_a_keys_write(world: &mut World, shared: &Shared) -> Script {
    let service = shared.0.borrow().service.clone();
    let ask = |world: &mut World, request| {
        world.ask(None, &request)?.map_err(|it| failure("NoProgress", it))
    };
    let restore = |world: &mut World, kept| {
        let request = world.keyed_change(service.clone(), begin());
        ask(world, request)?;
        let ControlReply::Route(route) =
            ask(world, ControlRequest::Life { service: service.clone() })?
        else {
            unreachable!("that is the reply for a life")
        };
        let begun = route.life.filling(&service, route.life.floor).expect("it has no rival").begun;
        ask(world, ControlRequest::UndoWrites { service: service.clone(), kept, begun })?;
        // It has replaced the history too.
        world.clients.resumed_at.insert(service.clone(), route.life.floor);
        let request = world.keyed_change(service.clone(), shared.finish(route.life.floor));
        ask(world, request).map(|_| begun)
    };
    let sign = |world: &mut World| {
        world.persist(|world| {
            let (key, entry) = (world.new_key(), world.any_entry().expect("all are up"));
            let target = signer(&key, ms(300));
            let draft = CallDraft { target, key: Some(key.clone()), ..CallDraft::plain(&service) };
            let answer =
                world.wait_on(RECOVERY, |world, then| _ = world.call(entry, draft, then))?;
            let has_written = !world.last_writes(&service, &key).is_empty();
            let is_done = has_written && answer.is_some_and(|it| it.guest.is_some());
            Ok(is_done.then_some(key).ok_or("no key has written".to_owned()))
        })
    };
    let mut kept = restore(world, None)?;
    let before = sign(world)?;
    let shard = world.shard_of(&service);
    let leader = world.wait_for("a leader", RECOVERY, |it| it.leader_of(shard))?;
    let replicas = world.status(leader).map(|it| it.replicas).unwrap_or_default();
    let replica = replicas.into_iter().find(|it| it.group == shard.number());
    kept.position.index = replica.expect("it leads the shard").applied;
    let after = sign(world)?;
    restore(world, Some(kept))?;

    // The usual checkers hold each key to its first outcome.
    world.clients.forget(|_| true);
    let mut replays = |key| {
        let reply = ask(world, ControlRequest::Outcome { service: service.clone(), key })?;
        world.history.retain(|it| !matches!(it, Record::Lookup(_)));
        match reply {
            ControlReply::Outcome(reply) => Ok(match reply.outcome {
                Outcome::Problem(it) if it.code == Code::LeaseLost => false,
                outcome => matches!(outcome, Outcome::Success(_)),
            }),
            other => Err(failure("WrongReply", format_args!("{other:?}"))),
        }
    };
    match [replays(before)?, replays(after)?] {
        [true, false] => Ok(()),
        [_, true] => {
            Err(failure("SuccessWithoutWrites", "a key outlasts the restore of its write"))
        }
        _ => Err(failure("OutcomeLost", "a key does not replay, though the backup has its write")),
    }
}

fn begin() -> Change {
    let former_secrets = Default::default();
    Change::BeginRestore(
        BeginRestore { ownership: 0, replaces: true, holds: false, former_secrets }.into(),
    )
}

impl Shared {
    fn repeat(&self, world: &mut World, gap: std::time::Duration, act: fn(&Shared, &mut World)) {
        let (shared, pause) = (self.clone(), world.dice.between(ms(0), 2 * gap));
        world.after(pause, move |world| {
            if !shared.0.borrow().is_over {
                act(&shared, world);
                shared.repeat(world, gap, act);
            }
        });
    }

    /// After a short while, and through any node.
    fn ask(
        &self,
        world: &mut World,
        request: ControlRequest,
        then: impl FnOnce(&Shared, &mut World, ControlResult) + 'static,
    ) {
        let (shared, pause) = (self.clone(), world.dice.scale(ms(1), ms(80)));
        world.after(pause, move |world| {
            if let Some(entry) = world.any_entry().filter(|_| !shared.0.borrow().is_over) {
                world.control(entry, request, Box::new(move |world, it| then(&shared, world, it)));
            }
        });
    }

    fn service(&self) -> ServiceId {
        self.0.borrow().service.clone()
    }

    fn count(&self, what: &'static str) {
        *self.0.borrow_mut().counts.entry(what).or_default() += 1;
    }

    fn access(&self, generation: Generation, op: KeyValueOp) -> Access {
        Access {
            service: self.service(),
            generation,
            call: KeyValueCall { store: STORE.into(), op },
        }
    }

    fn write(&self, generation: Generation, key: &str, value: String) -> ControlRequest {
        let access = self.access(generation, KeyValueOp::Set(vec![(key.into(), value.into())]));
        ControlRequest::WriteKeys { access, quota_bytes: u64::MAX, key: None }
    }

    fn finish(&self, begun: Generation) -> Change {
        let release = self.0.borrow().release.clone();
        Change::FinishRestore(FinishRestore { begun, release, is_unprepared: false }.into())
    }

    fn restore(&self, world: &mut World) {
        let request = world.keyed_change(self.service(), begin());
        self.ask(world, request, |shared, world, result| {
            if let Ok(ControlReply::Acknowledged(made)) = result {
                shared.fill(world, made.generation, 0);
            }
        });
    }

    /// A backup's value is the generation that began its restore.
    fn fill(&self, world: &mut World, begun: Generation, part: usize) {
        let request = match PARTS.get(part) {
            Some(key) => self.write(begun, key, begun.to_string()),
            None => world.keyed_change(self.service(), self.finish(begun)),
        };
        self.ask(world, request, move |shared, world, result| match result {
            Ok(ControlReply::KeyValue(_)) => shared.fill(world, begun, part + 1),
            Ok(_) => {
                shared.count("finished");
                // An attempt at its first write, which some proxy has held up.
                let (shared, late) =
                    (shared.clone(), shared.write(begun, PARTS[0], begun.to_string()));
                world.after(ms(150), move |world| shared.ask(world, late, |_, _, _| {}));
            }
            Err(problem) if problem.code.is_transient() => shared.fill(world, begun, part),
            // It tries to finish all the same, which the shard must refuse.
            Err(_) if part < PARTS.len() => {
                shared.count("replaced");
                shared.fill(world, begun, PARTS.len());
            }
            Err(_) => {}
        });
    }

    fn deploy(&self, world: &mut World) {
        let revision = self.0.borrow().release.stable.clone();
        let request = world.keyed_change(self.service(), Change::Deploy { revision, percent: 100 });
        self.ask(world, request, |_, _, _| {});
    }

    fn call(&self, world: &mut World) {
        if let Some(entry) = world.any_entry() {
            let draft =
                CallDraft { target: "/sleep/200/data".into(), ..CallDraft::plain(&self.service()) };
            world.call(entry, draft, Box::new(|_, _| {}));
        }
    }

    /// Under the generation that a call would get.
    fn use_data(&self, world: &mut World) {
        self.ask(
            world,
            ControlRequest::Life { service: self.service() },
            |shared, world, result| {
                let Ok(ControlReply::Route(route)) = result else { return };
                let (generation, floor) = (route.generation, route.life.floor);
                if route.life.state != State::Serving || floor == Generation(0) {
                    return;
                }
                if world.dice.percent(20) {
                    let write = shared.write(generation, PARTS[0], LATER.into());
                    return shared.ask(world, write, move |shared, _, result| {
                        shared.0.borrow_mut().written.extend(result.is_ok().then_some(floor));
                    });
                }
                let was_written = shared.0.borrow().written.contains(&floor);
                let read = shared.access(generation, KeyValueOp::Get(PARTS.map(Into::into).into()));
                shared.ask(world, ControlRequest::ReadKeys(read), move |shared, world, result| {
                    if let Ok(ControlReply::KeyValue(KeyValueReply::Values(found))) = result {
                        shared.count("read");
                        judge(world, &found, floor, was_written);
                    }
                });
            },
        );
    }
}

fn judge(world: &mut World, found: &[Option<Bytes>], begun: Generation, was_written: bool) {
    let (saved, later) = (Some(Bytes::from(begun.to_string())), Some(Bytes::from(LATER)));
    if found[1..].iter().any(|it| *it != saved) || ![&saved, &later].contains(&&found[0]) {
        world.fail("PartOfBackup", format_args!("the restore of {begun} serves {found:?}"));
    } else if was_written && found[0] != later {
        world.fail("WriteUndone", format_args!("the restore of {begun} has undone a later write"));
    }
}
