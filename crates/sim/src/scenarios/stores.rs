//! A service's owner and its guests use the same keys, while its shard loses leaders and moves, and while the
//! service is deleted, rolled back and purged. The checker of key-value data judges it all.

use torpor_core::config::CONTROL_TIMEOUT;
use torpor_core::control::{Bearer, ControlReply, ControlRequest};
use torpor_model::ServiceId;
use torpor_model::api::Change;
use torpor_model::key_value::{KeyValueCall, KeyValueOp, KeyValueReply};
use torpor_state::Access;

use super::load::add_tenant;
use super::measure;
use super::placement::change_members;
use crate::audit::RECOVERY;
use crate::churn;
use crate::clients::STORE;
use crate::dice::{ms, secs};
use crate::faults::Fault;
use crate::world::{Script, World, failure};

/// Nobody else uses it.
const KEY: &str = "retried";

pub fn play(world: &mut World) -> Script {
    world.wait_until_ready()?;
    let service = add_tenant(world, "shop", 1)?.remove(0);
    let [first, second] = ["first", "second"].map(|value| write(world, &service, value));
    [&first, &second].into_iter().try_for_each(|it| ask(world, it).map(drop))?;
    let (retry_at, end) = (world.now + CONTROL_TIMEOUT + secs(5), world.now + secs(3600));
    world.recur(ms(40), end, World::use_store);
    world.recur(ms(200), end, World::call_for_data);
    for fault in [Fault::Freeze, Fault::Isolate, Fault::PowerLossInCommit] {
        world.run_for(secs(1));
        let leader =
            world.wait_for("a leader", RECOVERY, |it| it.leader_of(it.shard_of(&service)))?;
        let span = world.dice.between(ms(300), secs(3));
        world.strike(fault, leader, span);
        world.run_for(span);
    }
    world.run_for(retry_at - world.now);
    ask(world, &first)?;
    expect_second(world, &service)?;
    let to = world.clients.acknowledged[&service];
    for change in [Change::Delete, Change::Rollback { to }, Change::Purge] {
        let request = world.keyed_change(service.clone(), change);
        world.ask(None, &request)?.map_err(|it| failure("NoProgress", it))?;
        world.run_for(ms(300));
    }
    world.deploy(&service, None)?;
    let (leaver, count) = (world.map.replicas(world.shard_of(&service))[0], world.nodes().count());
    change_members(world, churn::join(count + 1))?;
    change_members(world, churn::drain(leaver))?;
    world.wait_until_placed()?;
    let reads = world.report.endings.get("owner's read: answered").copied().unwrap_or(0);
    measure(world, "runs with under 20 reads by the owner", (reads < 20).into(), 0)
}

/// A node freezes with writes that it has not read, or not yet sent. Their client repeats them elsewhere and then
/// writes anew. The node thaws once their receipts have gone.
pub fn thawed_change(world: &mut World) -> Script {
    world.wait_until_ready()?;
    let service = add_tenant(world, "shop", 1)?.remove(0);
    let entry = world.any_entry().expect("all are up");
    let (stale, span) = (write(world, &service, "first"), secs(400));
    let send = |world: &mut World| {
        let operator = Some(Bearer::Operator { serial: 0 });
        world.control_as(operator, entry, stale.clone(), Box::new(|_, _| {}));
    };
    send(world);
    let lead_in = world.dice.between(ms(0), ms(1));
    world.run_for(lead_in);
    world.strike(Fault::Freeze, entry, span);
    world.run_for(secs(1));
    send(world);
    let other = world.nodes().find(|it| *it != entry);
    for request in [stale.clone(), write(world, &service, "second")] {
        world.ask(other, &request)?.map_err(|it| failure("NoProgress", it))?;
    }
    world.run_for(span + CONTROL_TIMEOUT);
    expect_second(world, &service)
}

fn expect_second(world: &mut World, service: &ServiceId) -> Script {
    let read = ControlRequest::ReadKeys(access(world, service, KeyValueOp::Get(vec![KEY.into()])));
    match ask(world, &read)? == KeyValueReply::Values(vec![Some("second".into())]) {
        true => Ok(()),
        false => Err(failure("WriteRepeated", "a late retry has undone the write after it")),
    }
}

fn access(world: &World, service: &ServiceId, op: KeyValueOp) -> Access {
    let (generation, store) = (world.clients.acknowledged[service], STORE.into());
    Access { service: service.clone(), generation, call: KeyValueCall { store, op } }
}

pub(super) fn write(world: &mut World, service: &ServiceId, value: &'static str) -> ControlRequest {
    let access = access(world, service, KeyValueOp::Set(vec![(KEY.into(), value.into())]));
    ControlRequest::WriteKeys { access, quota_bytes: u64::MAX, key: Some(world.new_key()) }
}

fn ask(world: &mut World, request: &ControlRequest) -> Script<KeyValueReply> {
    match world.ask(None, request)? {
        Ok(ControlReply::KeyValue(reply)) => Ok(reply),
        other => Err(failure("NoProgress", format_args!("{request:?} got {other:?}"))),
    }
}
