//! Any node shows each call once, under the ID that its log lines have. The name's next owner sees none of
//! them, also from a node that was cut off through the whole deletion.

use std::collections::BTreeSet;

use torpor_core::control::{ControlReply, ControlRequest, TenantRequest};
use torpor_core::telemetry::calls::{Answer, Question, TopQuestion};
use torpor_model::activity::{SLOT_SECONDS, Window};
use torpor_model::call::requests::{RecordFilter, RequestRecord, Selection};
use torpor_model::tenant::TenantState;
use torpor_model::{Code, ServiceId};
use torpor_state::map::NodeId;

use super::load::add_tenant;
use super::{calls, measure};
use crate::clients::{CallDraft, Stream};
use crate::dice::secs;
use crate::faults::Fault;
use crate::setup::Weather;
use crate::world::{Script, World, failure};

pub fn play(world: &mut World) -> Script {
    world.wait_until_ready()?;
    let service = add_tenant(world, "passing-through", 1)?.remove(0);
    order(world, None, &service, TenantState::Active)?;
    for keyed in [false, true] {
        let stream = world.stream(std::slice::from_ref(&service), "/echo/logs", 30);
        world.start_stream(Stream { keyed, ..stream }, secs(1));
    }
    world.nodes().try_for_each(|node| world.call_until_success(node, &service))?;
    world.run_for(secs(2));
    world.wait_for_answers()?;
    let (weather, made) = (world.setup.weather, calls(world).count() as u64);
    world.setup.weather = Weather { duplicate_percent: 30, ..weather };
    let records = read_all(world, &service, made, "Miscounted")?;
    world.setup.weather = weather;
    check_log(world, &service, &records)?;
    outlast_restarts(world, &service, &records)?;

    let reader = world.map.replicas(world.shard_of(&service))[0];
    // A replica hears of the deletion from its log, so it is another node if there is one.
    let is_replica = |node: &NodeId| world.map.replicas(world.shard_of(&service)).contains(node);
    let unaware =
        world.nodes().filter(|it| *it != reader).min_by_key(is_replica).expect("there are three");
    world.strike(Fault::Isolate, unaware, secs(25));
    order(world, Some(reader), &service, TenantState::Deleting)?;
    await_free_name(world, reader, &service)?;
    world
        .nodes()
        .for_each(|node| _ = world.call(node, CallDraft::plain(&service), Box::new(|_, _| {})));
    world.run_for(secs(25));
    world.wait_until_ready()?;
    // To the checkers, which know of no deleted tenant, the next owner's service is a new one.
    world.history.clear();
    world.clients.keys.clear();
    world.observer.uploads.clear();
    world.deploy(&service, None)?;
    let before = calls(world).count();
    world.call_until_success(reader, &service)?;
    let own = calls(world)
        .skip(before)
        .filter(|it| it.answer().is_some_and(|it| it.generation.is_some()))
        .count();
    read_all(world, &service, own as u64, "HandedOver")?;
    // The audit expects a history from generation 1.
    world.clients.services.clear();
    add_tenant(world, "staying", 1).map(drop)
}

fn order(
    world: &mut World,
    entry: Option<NodeId>,
    service: &ServiceId,
    state: TenantState,
) -> Script {
    let (tenant, key) = (service.tenant.clone(), Some(world.new_key()));
    let order = ControlRequest::Tenant(TenantRequest::Order { tenant, state, unix_ms: 0, key });
    world.ask(entry, &order)?.map(drop).map_err(|it| failure("NoProgress", it))
}

fn await_free_name(world: &mut World, entry: NodeId, service: &ServiceId) -> Script {
    let status = ControlRequest::Tenant(TenantRequest::Status { tenant: service.tenant.clone() });
    world.persist(|world| {
        Ok(match world.ask(Some(entry), &status)? {
            Err(problem) if problem.code == Code::NotFound => Ok(()),
            other => Err(format!("the tenant is still {other:?}")),
        })
    })
}

/// Activity, stats, the ranking and records must each show so many calls, with no node silent.
fn read_all(
    world: &mut World,
    service: &ServiceId,
    expected: u64,
    checker: &'static str,
) -> Script<Vec<RequestRecord>> {
    world.run_for(secs(2 * SLOT_SECONDS));
    let all = Selection { age: secs(600), ..Selection::default() };
    let mut records = Vec::new();
    for question in [
        Question::Activity(Some(service.tenant.clone()), Window::new(SLOT_SECONDS, 120)),
        Question::Stats(service.clone(), all.clone()),
        Question::Top(TopQuestion {
            tenant: Some(service.tenant.clone()),
            of_services: true,
            by: Default::default(),
            seconds: 600,
            among: Vec::new(),
        }),
        Question::Requests(
            service.clone(),
            all,
            RecordFilter { limit: 1000, ..Default::default() },
        ),
    ] {
        let answer =
            match world.ask(None, &ControlRequest::Calls { question, for_operator: false })? {
                Ok(ControlReply::Calls(answer)) => answer,
                other => return Err(failure("Scenario", format_args!("{other:?}"))),
            };
        let (shown, silent) = match &*answer {
            Answer::Activity(it) => (it.points.iter().map(|it| it.calls).sum(), &it.silent),
            Answer::Top(it) => (it.items.iter().map(|it| it.calls).sum(), &it.silent),
            Answer::Stats(it) => (it.all.calls, &it.silent),
            Answer::Requests(it) => {
                records.clone_from(&it.items);
                (it.items.len() as u64, &it.silent)
            }
        };
        measure(world, "silent nodes", silent.len() as u64, 0)?;
        if shown != expected {
            return Err(failure(
                checker,
                format_args!("{shown} calls, not {expected}: {answer:?}"),
            ));
        }
    }
    Ok(records)
}

/// What has been read is on the disks. So it is there after each node has been killed, with a gap for each.
fn outlast_restarts(world: &mut World, service: &ServiceId, records: &[RequestRecord]) -> Script {
    for node in world.nodes() {
        world.stop(node, secs(1));
        world.run_for(secs(2));
        world.wait_until_ready()?;
    }
    let all = Selection { age: secs(600), ..Selection::default() };
    let (mut filter, mut again) =
        (RecordFilter { limit: 7, ..Default::default() }, BTreeSet::new());
    let mut gaps = BTreeSet::new();
    while again.is_empty() || filter.before.is_some() {
        let question = Question::Requests(service.clone(), all.clone(), filter);
        let page =
            match world.ask(None, &ControlRequest::Calls { question, for_operator: false })? {
                Ok(ControlReply::Calls(ref answer)) if let Answer::Requests(page) = &**answer => {
                    page.clone()
                }
                other => return Err(failure("Scenario", format_args!("{other:?}"))),
            };
        if page.items.is_empty() || !page.items.iter().all(|it| again.insert((it.id, it.unix_us))) {
            return Err(failure("Miscounted", format_args!("an empty page or a repeat: {page:?}")));
        }
        gaps.extend(page.gaps.into_iter().map(|it| it.node));
        filter.before = page.next;
    }
    measure(world, "records lost in restarts", (records.len() - again.len()) as u64, 0)?;
    measure(world, "restarts with no gap", (world.nodes().count() - gaps.len()) as u64, 0)?;
    check_log(world, service, records)
}

fn check_log(world: &mut World, service: &ServiceId, records: &[RequestRecord]) -> Script {
    let logs = ControlRequest::Logs {
        service: service.clone(),
        after: None,
        times: torpor_logs::Span::ALL,
        limit: 1000,
        for_operator: false,
    };
    let Ok(ControlReply::Logs(page)) = world.ask(None, &logs)? else {
        return Err(failure("Scenario", "the log cannot be read"));
    };
    let ids = BTreeSet::from_iter(records.iter().map(|it| it.id));
    let strays = page.items.iter().filter(|line| !ids.contains(&line.call_id)).count();
    measure(world, "empty logs", page.items.is_empty().into(), 0)?;
    measure(world, "log lines of no recorded call", strays as u64, 0)
}
