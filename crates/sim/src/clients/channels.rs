//! Sockets that subscribe to a few channels, and the owners and guests that publish to them.
//!
//! A socket stands for a WebSocket or a held stream. Its client's messages would be ordinary calls, so it sends none.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_check::channels::{self, Breach, Publish, Published, Subscription};
use torpor_core::channels::{ChannelEffect, ChannelEvent, RENEW_AFTER, SocketId};
use torpor_core::config::LEASE;
use torpor_core::control::ControlRequest;
use torpor_core::event::Event;
use torpor_model::activation::Activation;
use torpor_model::channel::{Action, Channel, Closure, Item};
use torpor_model::host_call::{HostCall, HostFailure, HostResult};
use torpor_model::tenant::Quota;
use torpor_model::{Code, Executed, Generation, Instant, MachineTime, Name, Problem, ServiceId};
use torpor_state::map::NodeId;

use super::{CallDraft, ControlResult, turnover};
use crate::audit::RECOVERY;
use crate::dice::{ms, secs, us};
use crate::observer::Actor;
use crate::rare::Rare;
use crate::world::{Script, World, failure};

const CHANNELS: [&str; 3] = ["a", "b", "c"];
const OPEN_MAX: usize = 12;

#[derive(Default)]
pub struct Channels {
    services: Vec<ServiceId>,
    sockets: BTreeMap<SocketId, Socket>,
    publishes: BTreeMap<u64, Publish>,
    /// Generations up to this were an earlier owner's when that publish began.
    floors: BTreeMap<u64, Generation>,
    /// The guest of each publish that no socket has got yet.
    actors: BTreeMap<u64, Actor>,
}

struct Socket {
    entry: NodeId,
    generation: Generation,
    waits: bool,
    record: channels::Socket,
}

impl Channels {
    pub fn open(&self) -> Vec<SocketId> {
        self.sockets.iter().filter(|(_, it)| !it.record.is_closed).map(|(id, _)| *id).collect()
    }

    fn breach(&self) -> Option<(SocketId, Breach)> {
        let check = |it: &Socket| channels::check(&it.record, &self.publishes);
        let breaches = self.sockets.iter().filter_map(|(id, it)| Some((*id, check(it)?)));
        breaches.min_by_key(|(_, it)| matches!(it, Breach::LeftOpen(_)))
    }
}

impl World {
    pub(super) fn plan_channels(&mut self, end: Instant) {
        if !self.dice.percent(50) {
            return;
        }
        let mut services = vec![self.any_service(), self.any_service()];
        services.extend(self.setup.workload.has_turnover.then(turnover::service));
        self.clients.channels.services = services;
        // Some channels are quiet for whole terms, and some sockets last.
        let [sockets, publishes] = [[100, 1000], [40, 700]].map(|it| ms(self.dice.pick(&it)));
        (0..4).for_each(|_| self.after(ms(500), World::change_sockets));
        self.recur(sockets, end, World::change_sockets);
        self.recur(publishes, end, World::publish_anyhow);
    }

    pub fn audit_channels_of(&mut self, service: ServiceId) {
        self.clients.channels.services.push(service);
    }

    pub fn deliveries(&self) -> usize {
        self.clients.channels.sockets.values().map(|it| it.record.received.len()).sum()
    }

    pub fn any_channel(&mut self) -> Channel {
        self.dice.pick(&CHANNELS).parse().expect("it is a name")
    }

    fn change_sockets(&mut self) {
        let (open, channel) = (self.clients.channels.open(), self.any_channel());
        match self.dice.choose(&open).filter(|_| open.len() >= OPEN_MAX || self.dice.percent(30)) {
            Some(socket) if self.dice.percent(30) => self.hang_up_socket(socket),
            Some(socket) => self.toggle(socket, channel),
            None => {
                let service = self.dice.pick(&self.clients.channels.services);
                self.workload_entry().map(|entry| self.open_socket(entry, service, channel));
            }
        }
    }

    pub fn open_socket(
        &mut self,
        entry: NodeId,
        service: ServiceId,
        channel: Channel,
    ) -> Option<SocketId> {
        let generation = *self.clients.acknowledged.get(&service)?;
        let (socket, subscriptions, received) = (SocketId(self.next_id()), Vec::new(), Vec::new());
        let record = channels::Socket {
            service: service.clone(),
            subscriptions,
            received,
            is_closed: false,
        };
        let sockets = &mut self.clients.channels.sockets;
        sockets.insert(socket, Socket { entry, generation, waits: false, record });
        self.tell(entry, Event::Channel(ChannelEvent::Opened { socket, service, generation }));
        self.toggle(socket, channel);
        Some(socket)
    }

    fn socket(&mut self, id: SocketId) -> &mut Socket {
        self.clients.channels.sockets.get_mut(&id).expect("it was opened")
    }

    pub fn toggle(&mut self, id: SocketId, channel: Channel) {
        let now = self.now;
        let Socket { entry, waits, record, .. } = self.socket(id);
        if std::mem::replace(waits, true) {
            return;
        }
        let (entry, never) = (*entry, Instant::NEVER);
        let present =
            record.subscriptions.iter_mut().find(|it| (&it.channel, it.until) == (&channel, never));
        let is_wanted = present.map(|it| it.until = now).is_none();
        let new = Subscription { channel: channel.clone(), from: never, until: never };
        record.subscriptions.extend(is_wanted.then_some(new));
        let changes = vec![(channel, is_wanted)];
        self.tell(entry, Event::Channel(ChannelEvent::Subscribe { socket: id, changes }));
    }

    pub fn hang_up_socket(&mut self, id: SocketId) {
        self.socket(id).record.is_closed = true;
        let entry = self.socket(id).entry;
        self.tell(entry, Event::Channel(ChannelEvent::Closed(id)));
    }

    pub(super) fn disconnect_sockets(&mut self, node: NodeId) {
        let sockets = self.clients.channels.sockets.values_mut();
        sockets.filter(|it| it.entry == node).for_each(|it| it.record.is_closed = true);
    }

    fn publish_anyhow(&mut self) {
        let Some(entry) = self.workload_entry() else { return };
        let (service, channel) =
            (self.dice.pick(&self.clients.channels.services), self.any_channel());
        if self.dice.percent(50) || service == turnover::service() {
            self.publish_as_owner(entry, service, channel);
        } else {
            let sleep = self.dice.scale(ms(5), secs(3));
            let key = self.dice.percent(self.setup.workload.keyed_percent).then(|| self.new_key());
            self.publish_in_call(
                entry,
                CallDraft { key, ..CallDraft::plain(&service) },
                (channel, sleep),
            );
        }
    }

    pub fn publish_in_call(
        &mut self,
        entry: NodeId,
        draft: CallDraft,
        (channel, sleep): (Channel, Duration),
    ) {
        let target = format!("/sleep/{}/publish/{channel}", sleep.as_millis());
        self.call(entry, CallDraft { target, ..draft }, Box::new(|_, _| {}));
    }

    pub fn successful_publishes(&self) -> usize {
        let publishes = self.clients.channels.publishes.values();
        publishes.filter(|it| matches!(it.result, Published::SucceededAt(_))).count()
    }

    fn begin_publish(&mut self, service: ServiceId, channel: Channel) -> (u64, Vec<Item>) {
        let (number, start, result) = (self.next_id(), self.now, Published::Unknown);
        let websocket = Some(Action::Text(number.to_string().into()));
        let items = vec![Item { channel: channel.clone(), websocket, stream: None }];
        if service == turnover::service() {
            self.clients.channels.floors.insert(number, self.clients.turnover.floor);
        }
        self.clients.channels.publishes.insert(number, Publish { service, channel, start, result });
        (number, items)
    }

    fn end_publish(&mut self, number: u64, problem: Option<Problem>) {
        let result = match &problem {
            None => Published::SucceededAt(self.now),
            Some(problem) if problem.executed == Executed::No => Published::Refused,
            Some(_) => Published::Unknown,
        };
        self.clients.channels.publishes.entry(number).and_modify(|it| it.result = result);
        self.count_ending(
            problem.map_or("publish: done".into(), |it| format!("publish: {}", it.code)),
        );
    }

    pub fn publish_as_owner(&mut self, entry: NodeId, service: ServiceId, channel: Channel) -> u64 {
        let (number, items) = self.begin_publish(service.clone(), channel);
        let expires = MachineTime(self.clock(entry) + LEASE);
        let then =
            move |world: &mut World, result: ControlResult| world.end_publish(number, result.err());
        self.control(entry, ControlRequest::Publish { service, items, expires }, Box::new(then));
        number
    }

    pub(super) fn publish_as_guest(
        &mut self,
        node: NodeId,
        guest: (&Activation, Actor),
        channel: &str,
    ) {
        let channel = channel.parse().expect("it is a name");
        let (number, items) = self.begin_publish(guest.0.service.clone(), channel);
        self.clients.channels.actors.insert(number, guest.1.clone());
        let then = move |world: &mut World, result: Option<HostResult>| match result {
            Some(Ok(_)) => world.end_publish(number, None),
            Some(Err(HostFailure::Problem(problem))) => world.end_publish(number, Some(problem)),
            _ => {}
        };
        self.host_call(node, guest, HostCall::Publish(items), Box::new(then));
    }

    pub fn channel_effect(&mut self, node: NodeId, effect: ChannelEffect) {
        let now = self.now;
        match effect {
            ChannelEffect::Subscribed(id) => {
                let Socket { waits, record, .. } = self.socket(id);
                *waits = false;
                record.subscriptions.iter_mut().for_each(|it| it.from = it.from.min(now));
            }
            ChannelEffect::Close(id, closure) => {
                self.socket(id).record.is_closed = true;
                self.count_ending(format!("socket: {}", closure.reason));
                if closure == Closure::MISSED {
                    self.reach(Rare::SocketMissedPublish);
                }
            }
            ChannelEffect::Deliver(delivery) => {
                for (item, sockets) in &delivery.items {
                    sockets.iter().for_each(|id| self.deliver_to_socket(*id, number_of(item)));
                }
                let delay = self.dice.scale(us(50), ms(400));
                self.tell_after(node, delay, Event::Channel(ChannelEvent::Delivered(delivery.id)));
            }
        }
    }

    fn deliver_to_socket(&mut self, id: SocketId, number: u64) {
        self.reach(Rare::PublishDelivered);
        if let Some(actor) = self.clients.channels.actors.remove(&number) {
            self.observe_trace_of(&actor);
        }
        let floor = self.clients.channels.floors.get(&number).copied().unwrap_or_default();
        let Socket { generation, record, .. } = self.socket(id);
        record.received.extend((!record.is_closed).then_some(number));
        if *generation <= floor {
            self.fail("HandedOver", format_args!("{id:?} got the next owner's publish {number}"));
        }
    }

    /// Faults are over. So each socket that has missed something is closed, and so is each whose service has ended.
    pub fn audit_channels(&mut self) -> Script {
        if self.clients.channels.services.is_empty() {
            return Ok(());
        }
        let bound = 3 * RENEW_AFTER + RECOVERY;
        let is_settled = |world: &mut World| {
            world.run_for(ms(500));
            let breach = world.clients.channels.breach();
            (!matches!(breach, Some((_, Breach::LeftOpen(_))))).then_some(())
        };
        let _then_it_is_a_breach = self.wait_for("closes", bound, is_settled);
        if let Some((id, breach)) = self.clients.channels.breach() {
            let rule = format!("{breach:?}");
            let (rule, record) =
                (rule.split('(').next().unwrap_or_default(), &self.socket(id).record);
            return Err(failure(rule, format_args!("{breach:?} at {id:?}: {record:?}")));
        }
        for service in self.clients.channels.services.clone() {
            self.audit_sockets_of(service, bound)?;
        }
        self.audit_quota_on_sockets(bound)?;
        self.clients.channels.open().into_iter().for_each(|id| self.hang_up_socket(id));
        self.clients.channels.services.clear();
        Ok(())
    }

    /// Of the tenant's open sockets at members.
    fn sockets_of(&self, tenant: &Name) -> u64 {
        let counts = |it: &&Socket| {
            it.record.service.tenant == *tenant
                && !it.record.is_closed
                && self.map.member(it.entry).is_some()
        };
        self.clients.channels.sockets.values().filter(counts).count() as u64
    }

    /// A quota closes the idle sockets that are beyond it.
    fn audit_quota_on_sockets(&mut self, bound: Duration) -> Script {
        let tenant = self.clients.channels.services[0].tenant.clone();
        let quota = self.sockets_of(&tenant) / 2;
        if quota == 0 {
            return Ok(());
        }
        self.set_quotas(tenant.clone(), [(Quota::Connections, Some(quota))].into())?;
        let is_within = |world: &mut World| (world.sockets_of(&tenant) <= quota).then_some(());
        self.wait_for(format_args!("{quota} sockets of {tenant}"), bound, is_within)
            .map_err(|it| failure("SocketsBeyondQuota", it.detail))?;
        self.set_quotas(tenant, [(Quota::Connections, None)].into())
    }

    fn audit_sockets_of(&mut self, service: ServiceId, bound: Duration) -> Script {
        let has_ended = self.persist(|world| {
            let (entry, service, items) =
                (world.any_entry().expect("one is up"), service.clone(), vec![]);
            let expires = MachineTime(world.clock(entry) + LEASE);
            let request = ControlRequest::Publish { service, items, expires };
            Ok(
                match world.wait_on(RECOVERY, |world, then| world.control(entry, request, then))? {
                    Ok(_) => Ok(false),
                    Err(it)
                        if [Code::ServiceNotFound, Code::TenantSuspended].contains(&it.code) =>
                    {
                        Ok(true)
                    }
                    Err(problem) => Err(format!("a publish still gets {problem}")),
                },
            )
        })?;
        let is_over = |world: &mut World| {
            let mut sockets = world.clients.channels.sockets.values();
            let is_stuck = |it: &Socket| {
                let is_member = world.map.member(it.entry).is_some();
                it.record.service == service
                    && !it.record.is_closed
                    && is_member
                    && (has_ended || it.waits)
            };
            (!sockets.any(is_stuck)).then_some(())
        };
        self.wait_for(format_args!("the sockets of {service}"), bound, is_over)
            .map_err(|it| if has_ended { failure("SocketOutlivedService", it.detail) } else { it })
    }
}

fn number_of(item: &Item) -> u64 {
    let Some(Action::Text(text)) = &item.websocket else { unreachable!("each is text") };
    str::from_utf8(text).ok().and_then(|it| it.parse().ok()).expect("each is a number")
}

#[cfg(test)]
mod tests {
    use torpor_core::control::{ControlReply, TenantReply, TenantRequest};
    use torpor_model::tenant::Usage;
    use torpor_state::map::Hash;

    use super::*;
    use crate::dice::Dice;
    use crate::setup::Setup;

    /// Seven nodes, and a service whose tenant has this quota.
    fn limited(seed: u64, quota: Quota, limit: u64) -> (World, ServiceId, Channel) {
        let mut world = World::new(Default::default(), Setup::calm(7), Dice::new(seed), None);
        world.nodes().for_each(|node| world.start(node));
        world.wait_until_ready().unwrap();
        let (service, channel) = (world.name_services(1).remove(0), world.any_channel());
        world.deploy(&service, None).unwrap();
        world.set_quotas(service.tenant.clone(), [(quota, Some(limit))].into()).unwrap();
        (world, service, channel)
    }

    fn open_at_each_node(world: &mut World, service: &ServiceId, channel: &Channel) {
        for entry in world.nodes() {
            world.open_socket(entry, service.clone(), channel.clone());
        }
    }

    fn usage(world: &mut World, service: &ServiceId) -> Usage {
        let status = TenantRequest::Status { tenant: service.tenant.clone() };
        match world.ask(None, &ControlRequest::Tenant(status)).unwrap() {
            Ok(ControlReply::Tenant(TenantReply::Status(it))) => it.usage,
            other => panic!("{other:?}"),
        }
    }

    #[test]
    fn a_tenant_holds_just_its_quota_of_sockets_and_keeps_its_old_ones() {
        for seed in 0..4 {
            let (mut world, service, channel) = limited(seed, Quota::Connections, 10);
            let crowd_in = |world: &mut World| {
                (0..5).for_each(|_| open_at_each_node(world, &service, &channel));
                world.run_for(secs(3));
                assert_eq!(world.sockets_of(&service.tenant), 10, "seed {seed}");
                world.clients.channels.open()
            };
            let first = crowd_in(&mut world);
            world.run_for(secs(70));
            assert_eq!(crowd_in(&mut world), first);
            first.into_iter().for_each(|id| world.hang_up_socket(id));
            world.run_for(secs(2));
            crowd_in(&mut world);
            let leader = world.leader_of(world.map.shard_of(Hash::of_tenant(&service.tenant)));
            world.stop(leader.unwrap(), secs(1));
            world.run_for(secs(10));
            crowd_in(&mut world);
        }
    }

    #[test]
    fn nodes_that_ask_a_full_leader_in_step_all_learn_of_a_lowered_quota() {
        for seed in 0..8 {
            let mut setup = Setup { drifts: false, ..Setup::calm(3) };
            setup.bounds.iter_mut().for_each(|it| it.leader_requests = 1);
            let mut world = World::new(Default::default(), setup, Dice::new(seed), None);
            world.nodes().for_each(|node| world.start(node));
            world.wait_until_ready().unwrap();
            let (service, channel) = (world.name_services(1).remove(0), world.any_channel());
            world.deploy(&service, None).unwrap();
            (0..4).for_each(|_| open_at_each_node(&mut world, &service, &channel));
            world.run_for(secs(10));
            assert_eq!(world.sockets_of(&service.tenant), 12);
            world.clients.channels.services = vec![service];
            world.audit_quota_on_sockets(secs(40)).unwrap();
        }
    }

    #[test]
    fn a_tenant_gets_its_deliveries_and_no_more_and_is_billed_for_them() {
        const QUOTA: usize = 140;
        let (mut world, service, channel) = limited(0, Quota::DeliveriesPerSecond, QUOTA as u64);
        open_at_each_node(&mut world, &service, &channel);
        world.run_for(secs(1));
        let mut delivered_per_second = |publishes: u32| {
            let before = world.deliveries();
            for _ in 0..30 * publishes {
                let entry = world.any_entry().unwrap();
                world.publish_as_owner(entry, service.clone(), channel.clone());
                world.run_for(secs(1) / publishes);
            }
            (world.deliveries() - before) / 30
        };
        assert_eq!(delivered_per_second(5), 5 * 7);
        let flooded = delivered_per_second(100);
        assert!(flooded.abs_diff(QUOTA) <= QUOTA / 5, "{flooded}");
        world.run_for(secs(10));
        assert_eq!(usage(&mut world, &service).deliveries, world.deliveries() as u64);
    }

    #[test]
    fn an_idle_socket_is_billed_within_ten_minutes_and_at_its_end() {
        let (mut world, service, channel) = limited(0, Quota::Connections, 7);
        open_at_each_node(&mut world, &service, &channel);
        world.run_for(secs(600));
        assert!(usage(&mut world, &service).connection_ms >= 7 * 540_000);
        world.clients.channels.open().into_iter().for_each(|id| world.hang_up_socket(id));
        world.run_for(secs(10));
        let billed_ms = usage(&mut world, &service).connection_ms;
        let drift_ms = 7 * 600 * torpor_state::timing::DRIFT_PPM_MAX / 1000;
        assert!(billed_ms.abs_diff(7 * 600_000) <= drift_ms, "{billed_ms}");
    }

    #[test]
    fn sockets_outlast_their_shards_leader_and_miss_nothing() {
        for seed in 0..8 {
            let mut world = World::new(Default::default(), Setup::calm(10), Dice::new(seed), None);
            world.nodes().for_each(|node| world.start(node));
            world.wait_until_ready().unwrap();
            let (service, channel) = (world.name_services(1).remove(0), world.any_channel());
            world.deploy(&service, None).unwrap();
            let leader = world.leader_of(world.shard_of(&service)).unwrap();
            let others = Vec::from_iter(world.nodes().filter(|it| *it != leader));
            for entry in &others {
                world.open_socket(*entry, service.clone(), channel.clone());
            }
            world.run_for(secs(1));
            world.publish_as_owner(others[0], service.clone(), channel.clone());
            world.run_for(secs(25));
            world.stop(leader, secs(60));
            for entry in &others {
                world.run_for(ms(300));
                world.publish_as_owner(*entry, service.clone(), channel.clone());
            }
            world.run_for(secs(5));
            let Channels { sockets, publishes, .. } = &world.clients.channels;
            assert!(
                publishes.values().all(|it| it.result != Published::Unknown),
                "seed {seed}: {publishes:?}"
            );
            // The next leader answers no read of a route for a lease's time. The first publish after the stop may be refused.
            for (_, it) in publishes.values().enumerate().filter(|(place, _)| *place != 1) {
                assert!(
                    matches!(it.result, Published::SucceededAt(_)),
                    "seed {seed}: {publishes:?}"
                );
            }
            for Socket { record, .. } in sockets.values() {
                assert!(!record.is_closed, "seed {seed}: {record:?}");
                assert_eq!(channels::check(record, publishes), None);
            }
        }
    }
}
