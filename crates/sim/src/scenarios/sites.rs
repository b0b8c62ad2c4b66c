//! A hot service's files are called for through every node, while its site is switched, rolled back, collected,
//! damaged and moved. No guest is called, so whatever a checker finds is about files.

use std::time::Duration;

use torpor_core::code::repair::CodeEvent;
use torpor_core::config::TICK;
use torpor_core::config::{Collection, LEASE};
use torpor_core::control::ControlRequest;
use torpor_core::event::Event;
use torpor_model::api::Change;
use torpor_model::{Digest, ServiceId};
use torpor_state::Retention;
use torpor_state::map::{Hash, NodeId};

use super::load::{holders_in, sent_in};
use super::placement::change_members;
use super::streams::{draft, ending, expect};
use super::{hot, measure, succeeded};
use crate::audit::RECOVERY;
use crate::churn;
use crate::clients::{CallDraft, Stream};
use crate::dice::{ms, secs};
use crate::faults::Fault;
use crate::files::{LARGE_FILE, SMALL_FILES};
use crate::setup::Setup;
use crate::streams::{Behaviour, StreamDraft, StreamEnding};
use crate::world::{Script, World, failure};

const HISTORY_GENERATIONS: u32 = 3;
/// Longer than any download here takes.
const UNUSED_KEPT: Duration = secs(6);

pub fn setup(mut setup: Setup) -> Setup {
    let retention = Retention { unused: UNUSED_KEPT, deleted: UNUSED_KEPT };
    for bounds in &mut setup.bounds {
        bounds.collection = Collection { pause: ms(200), wait: secs(3), retention };
        bounds.history_generations = HISTORY_GENERATIONS;
    }
    setup.workload.site_percent = 100;
    hot::always(setup)
}

pub fn play(world: &mut World) -> Script {
    world.wait_until_ready()?;
    let service = world.name_services(1).remove(0);
    let first = publish(world, &service, None)?;
    list_a_missing_part(world, &service)?;
    switch(world, &service)?;
    for fault in [Fault::Freeze, Fault::Isolate, world.dice.pick(&[Fault::Crash, Fault::CutLane])] {
        switch_beside(world, &service, fault)?;
    }
    collect(world, &service, first)?;
    fill_other_disks(world, &service)?;
    repair(world, &service)?;
    split_and_move(world, &service)
}

/// Returns the new listing's name.
fn publish(world: &mut World, service: &ServiceId, entry: Option<NodeId>) -> Script<Digest> {
    let (component, mut change) = world.draft_deploy(service, 100);
    let uploads = world.draft_site(service, &mut change);
    for upload in &uploads {
        world.ask(entry, upload)?.map_err(|it| failure("NoProgress", it))?;
    }
    world.deploy_draft(service, entry, (component, change))?;
    let Some(ControlRequest::Upload { component, .. }) = uploads.last() else {
        unreachable!("a site has a listing")
    };
    Ok(*component)
}

fn roll_back(world: &mut World, service: &ServiceId, entry: Option<NodeId>) -> Script {
    let change = Change::RollbackToPrevious { with_secrets: false };
    let request = world.keyed_change(service.clone(), change);
    world.ask(entry, &request)?.map(drop).map_err(|it| failure("NoProgress", it))
}

fn keep_calling(world: &mut World, service: &ServiceId, span: Duration) {
    let [own, shared] = SMALL_FILES.map(|it| world.stream(std::slice::from_ref(service), it, 20));
    world.start_stream(Stream { per_second: 100, ..own }, span);
    world.start_stream(Stream { keyed: true, ..shared }, span);
}

/// It takes a few seconds. Returns the call's number.
fn download(world: &mut World, entry: NodeId, service: &ServiceId) -> u64 {
    let draft = draft(service, Behaviour::Downloads(LARGE_FILE));
    world.open_stream(entry, StreamDraft { read_pause: ms(400), ..draft })
}

/// Every call that begins during `play` must succeed.
fn without_failure(
    world: &mut World,
    what: &str,
    play: impl FnOnce(&mut World) -> Script,
) -> Script {
    let start = world.now;
    play(world)?;
    world.wait_for_answers()?;
    let failed = sent_in(world, &(start..world.now)).iter().filter(|it| !succeeded(it)).count();
    measure(world, &format!("calls failed, {what}"), failed as u64, 0)
}

/// The observer objects if the listing is recorded.
fn list_a_missing_part(world: &mut World, service: &ServiceId) -> Script {
    let (_, mut change) = world.draft_deploy(service, 100);
    let listing = world.draft_site(service, &mut change).pop().expect("a site has a listing");
    world.ask(None, &listing).map(drop)
}

/// Downloads outlast a deploy and a rollback. The holders of subleases fetch what they are asked for.
fn switch(world: &mut World, service: &ServiceId) -> Script {
    let span = world.now..world.now + secs(3);
    without_failure(world, "in a switch", |world| {
        keep_calling(world, service, span.end - span.start);
        world.run_for(secs(1));
        let downloads: Vec<_> = world.nodes().map(|it| download(world, it, service)).collect();
        publish(world, service, None)?;
        world.run_for(ms(300));
        roll_back(world, service, None)?;
        world.run_for(span.end - world.now);
        downloads.into_iter().try_for_each(|it| expect(world, it, StreamEnding::Complete, RECOVERY))
    })?;
    let replicas = world.map.replicas(world.shard_of(service));
    let is_spread = holders_in(world, &span).iter().any(|it| !replicas.contains(it));
    let could_spread = replicas.len() < world.nodes().count();
    measure(
        world,
        "hot sites that stayed on their replicas",
        (could_spread && !is_spread).into(),
        0,
    )
}

/// The fault strikes a holder in the middle of its downloads, and that misses a deploy or a rollback.
fn switch_beside(world: &mut World, service: &ServiceId, fault: Fault) -> Script {
    let span = 2 * LEASE;
    keep_calling(world, service, secs(2) + span);
    world.run_for(secs(1));
    let downloads: Vec<_> = world.nodes().map(|it| download(world, it, service)).collect();
    world.run_for(ms(300));
    let holders: Vec<_> = downloads.iter().filter_map(|it| world.holder_of_stream(*it)).collect();
    let victim = world.dice.pick(&holders);
    world.strike(fault, victim, span);
    let (end, entry) = (world.now + span + secs(1), world.nodes().find(|it| *it != victim));
    match fault {
        Fault::Isolate => roll_back(world, service, entry)?,
        _ => _ = publish(world, service, entry)?,
    }
    world.run_for(end - world.now);
    downloads.into_iter().try_for_each(|it| ending(world, it, RECOVERY).map(drop))?;
    world.wait_until_ready()?;
    world.forget_streams();
    world.wait_for_answers()
}

/// The first listing leaves the history and then every disk. The parts that later ones hold must stay.
fn collect(world: &mut World, service: &ServiceId, first: Digest) -> Script {
    // A version may come again.
    let mut newest = Vec::new();
    while newest.len() < HISTORY_GENERATIONS as usize {
        newest.push(publish(world, service, None)?);
        if newest.contains(&first) {
            newest.clear();
        }
    }
    let parts = |name| world.components.sites.parts_of(name);
    let held: Vec<_> = newest.iter().flat_map(|it| parts(*it)).collect();
    let unused: Vec<_> = parts(first).filter(|it| !held.contains(it)).chain([first]).collect();
    world.wait_for("the first site's collection", secs(60), |world| {
        let lacks = |node, name| !world.machines[node].disk.contents().code.present.contains(name);
        let replicas = world.map.replicas(world.shard_of(service));
        replicas.iter().all(|node| unused.iter().all(|name| lacks(*node, name))).then_some(())
    })?;
    roll_back(world, service, None)?;
    call_everywhere(world, service, "after a collection")
}

/// The nodes that are no replicas have room for a new listing, and then for none of its parts.
fn fill_other_disks(world: &mut World, service: &ServiceId) -> Script {
    // With no keys, whose ledgers may be on those disks.
    let stream = world.stream(std::slice::from_ref(service), SMALL_FILES[0], 100);
    world.start_stream(stream, secs(8));
    publish(world, service, None)?;
    world.run_for(secs(1));
    let replicas = world.map.replicas(world.shard_of(service)).to_vec();
    let others = Vec::from_iter(world.nodes().filter(|node| !replicas.contains(node)));
    for &node in &others {
        world.machines[node].disk.contents().fill();
    }
    world.run_for(secs(2));
    others.iter().for_each(|node| world.machines[*node].disk.contents().code.no_room = true);
    call_everywhere(world, service, "beside full disks")?;
    for node in others {
        let mut contents = world.machines[node].disk.contents();
        (contents.filled_bytes, contents.code.no_room) = (0, false);
    }
    // A node measures its disk in one tick, and tells its peers in the next.
    world.run_for(3 * TICK);
    Ok(())
}

/// A replica's records are damaged, and only its calls find that.
fn repair(world: &mut World, service: &ServiceId) -> Script {
    let victim = world.dice.pick(world.map.replicas(world.shard_of(service)));
    let mut contents = world.machines[victim].disk.contents();
    contents.code.spoiled = contents.code.present.clone();
    drop(contents);
    call_everywhere(world, service, "beside damage")?;
    world.tell(victim, Event::Code(CodeEvent::Damaged));
    Ok(())
}

fn call_everywhere(world: &mut World, service: &ServiceId, what: &str) -> Script {
    without_failure(world, what, |world| {
        for entry in world.nodes() {
            for target in SMALL_FILES.map(String::from) {
                let draft = CallDraft { target, ..CallDraft::plain(service) };
                world.call(entry, draft, Box::new(|_, _| {}));
            }
            let call = world.open_stream(entry, draft(service, Behaviour::Downloads(LARGE_FILE)));
            expect(world, call, StreamEnding::Complete, RECOVERY)?;
        }
        Ok(())
    })
}

/// Nodes join, so that shards split. Then two of the site's replicas are drained.
fn split_and_move(world: &mut World, service: &ServiceId) -> Script {
    let (earlier, count) = (world.map.clone(), world.nodes().count());
    let leavers = earlier.replicas(world.shard_of(service))[..2].to_vec();
    let hash = Hash::of_service(service);
    let range = earlier.range(earlier.shard_of(hash));
    without_failure(world, "in moves", |world| {
        keep_calling(world, service, secs(4));
        (count + 1..=earlier.shards.len().max(count + 2) + 1)
            .try_for_each(|number| change_members(world, churn::join(number)))?;
        leavers.iter().try_for_each(|node| change_members(world, churn::drain(*node)))?;
        world.wait_until_placed()
    })?;
    let is_split = world.map.range(world.shard_of(service)) != range;
    world.report.figures.insert("splits of the site's shard".into(), is_split.into());
    world.wait_until_ready()?;
    roll_back(world, service, None)?;
    call_everywhere(world, service, "after moves")
}
