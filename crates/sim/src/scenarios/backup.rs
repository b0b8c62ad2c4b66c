//! A backup is made while anything may happen, and a cluster of another size is restored from it.
//!
//! What the new cluster holds enters the old one's history, as reads that began with the backup. So
//! the usual checkers judge whether it lacks anything that was acknowledged by then.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::rc::Rc;
use std::sync::Arc;

use torpor_check::history::{self, Effect, Record};
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_model::key_value::{KeyValueCall, KeyValueOp, KeyValueReply};
use torpor_model::{CallKey, Generation, Instant, Outcome, ServiceId};
use torpor_state::backup::{PAUSE, Part, Step, Walk};
use torpor_state::disk::{GroupWrite, Read, ReadResult};
use torpor_state::map::{ClusterMap, GroupId, Hash, NodeId};
use torpor_state::{Access, DiskError, Query, Row, ShardResponse};
use torpor_store::Store;

use super::{hot, measure};
use crate::Scenario;
use crate::churn::Churn;
use crate::clients::{CallDraft, KEYS, STORE, signer};
use crate::clock::true_unix_ms;
use crate::dice::{Dice, ms, secs};
use crate::machine::store_options;
use crate::observer::Observer;
use crate::rare::Rare;
use crate::setup::Setup;
use crate::world::{Script, World, failure};

/// Enough to last through the pages of most backups.
const SIGNERS_MAX: usize = 60;

pub struct Backup {
    walk: Walk,
    pub started: Instant,
    /// When its latest page came.
    ended: Instant,
    /// The keys whose outcomes had been reported by then.
    decided: Vec<(ServiceId, CallKey)>,
    /// The keys sent meanwhile, whose guests write those keys into their services' data.
    signers: Vec<(ServiceId, CallKey)>,
    reading: Vec<Row>,
    jobs: Vec<Row>,
    shards: Vec<(Part, Vec<Row>)>,
}

pub type Taking = Rc<RefCell<Option<Backup>>>;

/// Pages are small, so that faults and handovers come between them.
pub fn setup(mut setup: Setup, dice: &mut Dice) -> Setup {
    let chunk_bytes = dice.pick(&[1, 300, 2000]);
    setup.bounds.iter_mut().for_each(|bounds| bounds.chunk_bytes = chunk_bytes);
    Setup { churn: dice.percent(50).then(|| Churn::draw(dice)), ..setup }
}

/// Begins a backup at some moment of the next `span`.
pub fn plan(world: &mut World, span: std::time::Duration) -> Taking {
    let (taking, delay) = (Taking::default(), world.dice.between(span / 4, span));
    let shared = taking.clone();
    world.after(delay, move |world| {
        let decided = world.clients.keys.iter().filter(|(_, decided)| **decided);
        let decided = decided.map(|(key, _)| key.clone()).collect();
        let (walk, started) = (Walk::new(world.next_id(), world.plan.planted), world.now);
        let (signers, reading, jobs, shards) = Default::default();
        *shared.borrow_mut() =
            Some(Backup { walk, started, ended: started, decided, signers, reading, jobs, shards });
        sign(world, shared.clone());
        ask_page(world, shared);
    });
    taking
}

fn sign(world: &mut World, taking: Taking) {
    let mut backup = taking.borrow_mut();
    let Some(Backup { signers, .. }) = backup.as_mut().filter(|_| !world.winding_down) else {
        return;
    };
    if let (Some(entry), Some(service)) =
        (world.any_entry(), world.dice.choose(&world.clients.services))
    {
        let (key, life) = (world.new_key(), world.dice.scale(ms(5), ms(200)));
        let draft = CallDraft {
            target: signer(&key, life),
            key: Some(key.clone()),
            ..CallDraft::plain(&service)
        };
        world.call(entry, draft, Box::new(|_, _| {}));
        signers.push((service, key));
    }
    if signers.len() < SIGNERS_MAX {
        let (gap, taking) = (world.dice.scale(ms(1), ms(60)), taking.clone());
        world.after(gap, |world| sign(world, taking));
    }
}

fn ask_page(world: &mut World, taking: Taking) {
    let Some(cursor) = taking.borrow().as_ref().and_then(|it| it.walk.cursor().cloned()) else {
        return;
    };
    let Some(entry) = world.any_entry() else {
        return world.after(ms(100), |world| ask_page(world, taking));
    };
    let then = move |world: &mut World, result: crate::clients::ControlResult| {
        // Once the faults have ended, the operator does what that refusal asks for.
        if world.winding_down
            && result.as_ref().is_err_and(|it| it.detail.contains("set the clocks right"))
            && has_no_majority_of_clocks(world)
        {
            world.machines.0.iter_mut().for_each(|machine| machine.clock.put_right());
        }
        let Ok(ControlReply::Page(page)) = result else {
            return world.after(ms(100), |world| ask_page(world, taking));
        };
        let mut backup = taking.borrow_mut().take().expect("it has begun");
        backup.ended = world.now;
        let step = backup.walk.take(page).expect("no scenario recovers during a backup");
        let pause = if matches!(step, Step::Pause) { PAUSE } else { ms(0) };
        match step {
            Step::Next | Step::Pause => {}
            Step::Jobs(_, rows) => backup.jobs.extend(rows),
            Step::Amend(place, rows) => backup.shards[place].1.extend(rows),
            Step::Again => {
                world.reach(Rare::BackupReadAgain);
                backup.reading.clear();
            }
            Step::Rows(rows, part) => {
                backup.reading.extend(rows);
                backup.shards.extend(part.map(|part| (part, std::mem::take(&mut backup.reading))));
            }
        }
        *taking.borrow_mut() = Some(backup);
        world.after(pause, |world| ask_page(world, taking));
    };
    world.control(entry, ControlRequest::Backup(cursor), Box::new(then));
}

/// Whether some shard cannot outvote a wrong clock, even with all its replicas up. No other may refuse for good.
fn has_no_majority_of_clocks(world: &World) -> bool {
    world.map.shards.iter().any(|shard| {
        let read = |node: &NodeId| world.machines[*node].clock.unix_ms(world.now);
        let mut readings: Vec<_> = shard.replicas.iter().map(read).collect();
        readings.sort_unstable();
        readings[readings.len() / 2] - readings[(readings.len() - 1) / 2] > 500
    })
}

pub fn finish(world: &mut World, taking: &Taking) -> Script<Backup> {
    let done = |_: &mut World| taking.borrow_mut().take_if(|it| it.walk.cursor().is_none());
    let mut backup = world.wait_for("the backup", secs(120), done)?;
    for (place, rows) in backup.walk.amend(std::mem::take(&mut backup.jobs)) {
        backup.shards[place].1.extend(rows);
    }
    Ok(backup)
}

impl Backup {
    /// What `torpor cluster restore` does, on a machine whose clock reads `operator_ms`.
    pub fn found(&self, new: &mut World, operator_ms: u64) {
        for node in new.nodes() {
            (new.machines[node].charter, new.machines[node].starts) = (new.map.clone(), 1);
            let (disk, options) =
                (new.machines[node].disk.clone(), store_options(node, new.dice.any()));
            let store = Store::found(Arc::new(disk), &options, &new.map).expect("it is new").store;
            for group in new.map.groups_of(node).filter(|group| !group.is_root()) {
                self.plant(new, (node, &store), group, |part| part.restore(operator_ms, false));
            }
            drop(store);
            new.cut_power(node, ms(10));
        }
    }

    /// What `torpor cluster restore` and `node seed` do to one group of a node that is down.
    pub fn plant(
        &self,
        world: &World,
        (node, store): (NodeId, &Store),
        group: GroupId,
        install: impl FnOnce(Part) -> GroupWrite,
    ) {
        let range = world.map.range(group);
        let place = Part::place_of(self.shards.iter().map(|(part, _)| *part), *range.start());
        let (part, rows) = &self.shards[place];
        for (_, component) in rows.iter().filter_map(Row::code).filter(|it| range.contains(&it.0)) {
            world.machines[node].disk.contents().code.store(component);
        }
        let rows = rows.iter().cloned().map(Ok::<_, DiskError>);
        store.plant(group, &range, rows, install(*part)).expect("the disk is sound");
    }
}

/// Comes after the old cluster's audit.
pub fn restore(old: &mut World, backup: &Backup) -> Script {
    let count = old.dice.pick(&[1, 3, 5, 11]);
    let is_hot = old.plan.scenario == Scenario::Backup && old.dice.percent(50);
    let setup = if is_hot { hot::always(Setup::calm(count)) } else { Setup::calm(count) };
    with_restored(old, backup, setup, |new, old| {
        backup.found(new, true_unix_ms(new.now));
        examine(new, old, backup)
    })
}

/// Gives `play` the machines of a cluster that is to be founded from `backup`, and the old world.
pub fn with_restored(
    old: &mut World,
    backup: &Backup,
    setup: Setup,
    play: impl FnOnce(&mut World, &mut World) -> Script,
) -> Script {
    let members = (1..=setup.bounds.len()).map(|it| setup.topology.member(it)).collect();
    let mut new = World::new(old.plan, setup, Dice::new(old.dice.any()), old.trace.take());
    let starts = backup.shards.iter().map(|(part, _)| part.start).collect();
    let lot = NonZeroU32::MIN.saturating_add(Dice::new(old.now.0).any() as u32);
    (new.map, new.observer) =
        (Arc::new(ClusterMap::found_over(members, starts, lot)), Observer::default());
    new.observer.lineage.add(&new.map);
    new.observer.secrets.clone_from(&old.observer.secrets);
    (new.now, new.clients.services) = (old.now, old.clients.services.clone());
    new.ids = old.ids;
    new.clients.jobs =
        old.clients.jobs.restored(backup.started..backup.ended, &old.clients.deleted);
    new.take_over_quotas(old);
    new.take_over_images(old);
    std::mem::swap(&mut new.components, &mut old.components);
    let result = play(&mut new, old);
    old.trace = new.trace.take();
    std::mem::swap(&mut new.components, &mut old.components);
    new.report.failures.into_iter().for_each(|failure| old.add_failure(failure));
    result
}

fn examine(new: &mut World, old: &mut World, backup: &Backup) -> Script {
    let (start, end) = (backup.started, old.now);
    // Before any firing can write.
    let all_up = |new: &mut World| (new.up_nodes().len() == new.nodes().count()).then_some(());
    new.wait_for("the stores to open", secs(5), all_up)?;
    let services = old.clients.services.clone();
    let data: Vec<_> = services.iter().map(|service| values(new, service, &KEYS)).collect();
    new.wait_until_ready()?;
    let mut live = BTreeMap::new();
    for (service, values) in services.into_iter().zip(data) {
        let reply = new.ask(None, &ControlRequest::Service { service: service.clone() })?;
        // The data of a deleted service goes with its history, which no client sees happen.
        let is_due = reply.is_ok() || !old.may_have_expired(&service);
        for (key, value) in KEYS.into_iter().zip(values).filter(|_| is_due) {
            let (service, key, effect) = (service.clone(), key.into(), Effect::Get(value));
            let (holder, deadline, end) = (u32::MAX, end, Some(end));
            old.history.push(
                history::Access { service, key, effect, holder, start, end, deadline }.into(),
            );
        }
        let highest = old.clients.acknowledged.get(&service).copied();
        live.extend(reply.is_ok().then_some((service, highest)));
    }
    let kept = end.0 < old.setup.workload.key_retention.as_nanos() as u64;
    for (service, key) in backup.decided.iter().filter(|_| kept).cloned() {
        let request = ControlRequest::Outcome { service, key };
        let lost = |problem| failure("LostOutcome", format_args!("{request:?} got {problem}"));
        new.ask(None, &request)?.map_err(lost)?;
    }
    old.history.extend(new.history.iter().filter_map(|record| match record.clone() {
        Record::Read(read) => Some(history::Read { start, end, ..read }.into()),
        Record::Lookup(lookup) => Some(history::Lookup { start, end, ..lookup }.into()),
        _ => None,
    }));
    if kept {
        audit_signatures(new, old, backup)?;
    }
    new.lift_quotas()?;
    new.audit_jobs()?;
    for (service, highest) in live {
        new.nodes().try_for_each(|entry| new.call_until_success(entry, &service))?;
        new.deploy(&service, None)?;
        if new.clients.acknowledged.get(&service).copied() <= highest {
            return Err(failure("GenerationReused", format_args!("by the restored {service}")));
        }
    }
    // Retries can make a service hot, and a restore gives its code only to its replicas.
    let repairs = new.observer.work.fetches - new.observer.sublease_holder_fetches;
    measure(new, "fetches of code", repairs, 0)
}

/// A key that runs again must not have written, and one that replays a success must have.
fn audit_signatures(new: &mut World, old: &mut World, backup: &Backup) -> Script {
    for (service, key) in backup.signers.iter().cloned() {
        let has_signed = values(new, &service, &[key.as_str()])[0].is_some();
        let had_signed = old.history.iter().any(|record| {
            matches!(record, Record::Access(it) if it.key == key.as_str() && it.end.is_some())
        });
        let is_due = had_signed && !old.clients.deleted.contains_key(&service);
        let request = ControlRequest::Outcome { service, key };
        match new.ask(None, &request)? {
            Err(_) if has_signed => return Err(failure("WriteWithoutKey", format!("{request:?}"))),
            Ok(ControlReply::Outcome(reply)) => match reply.outcome {
                Outcome::Success(_) if is_due && !has_signed => {
                    return Err(failure("SuccessWithoutWrite", format!("{request:?}")));
                }
                Outcome::Problem(_) if has_signed => old.reach(Rare::KeyUnsettledInBackup),
                _ => {}
            },
            _ => {}
        }
    }
    Ok(())
}

pub(super) fn values(world: &mut World, service: &ServiceId, keys: &[&str]) -> Vec<Option<String>> {
    stored_values(world, service, keys).expect("its first replica is up")
}

/// As the first replica of the service's shard has them, if that is up.
pub fn stored_values(
    world: &World,
    service: &ServiceId,
    keys: &[&str],
) -> Option<Vec<Option<String>>> {
    let shard = world.map.shard_at(Hash::of_service(service)).clone();
    let call = KeyValueCall {
        store: STORE.into(),
        op: KeyValueOp::Get(keys.iter().map(|&it| it.into()).collect()),
    };
    let access = Access { service: service.clone(), generation: Generation(u64::MAX), call };
    let query = Query::KeyValue { access, bytes_max: usize::MAX, present: Default::default() };
    let store = &world.machines[shard.replicas[0]].process.as_ref()?.store;
    let read = store.read(&Read::Query { group: shard.group, query });
    let Ok(ReadResult::Query(ShardResponse::KeyValue(accessed))) = read else {
        unreachable!("{read:?}")
    };
    let KeyValueReply::Values(values) = accessed.reply else { unreachable!("they were asked for") };
    Some(values.iter().map(|it| it.as_ref().map(|it| String::from_utf8_lossy(it).into())).collect())
}
