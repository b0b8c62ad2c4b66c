//! Which RPCs a leader lets into its log, and when.

use std::sync::Arc;
use std::time::Duration;

use torpor_model::api::Change;
use torpor_model::key_value::{KeyValueCall, KeyValueOp};
use torpor_model::{Digest, Generation, ServiceId};
use torpor_state::map::map_of;
use torpor_state::{
    Access, AnonymousPrune, Begin, ChangeCommand, GroupClock, KeyValueCommand, QuotaGrant, Receipt,
    ShardResponse,
};

use super::*;
use crate::config::{Config, TICK};
use crate::tenancy::{self, quota_grant};
use crate::wire::{Growth, Guard, Op, PeerStatus, Rpc, RpcId};

/// A leader on a node of its own, whose entries commit when the test says so.
struct Lone {
    leader: Leader,
    io: Io,
    index: u64,
    /// Whether writes are guests' first attempts.
    are_trials: bool,
}

fn applied(work_bytes: usize) -> Applied {
    Applied {
        migration: None,
        channel_epoch: None,
        segment: 0,
        undoes_writes: false,
        earlier_timeout: None,
        found: ShardResponse::Nothing,
        route: None,
        standing: None,
        missing_standings: None,
        pending_orders: None,
        certificates: None,
        retirements: None,
        clock: GroupClock::default(),
        schedules: None,
        jobs: None,
        placement: None,
        limited: None,
        growth: Vec::new(),
        is_accounted: false,
        work_bytes,
    }
}

fn service_of(tenant: &str) -> ServiceId {
    ServiceId { tenant: tenant.parse().unwrap(), service: "s".parse().unwrap() }
}

fn tell_full(io: &mut Io) {
    tell(QuotaGrant { storage_bytes: Some(1), is_full: true, ..QuotaGrant::USUAL }, io);
}

fn tell(quota_grant: QuotaGrant, io: &mut Io) {
    let [rpc] = io.rpcs.ids()[..] else { panic!("one standing is asked for") };
    io.rpcs.cancel(rpc);
    tenancy::answered(rpc, ShardResponse::QuotaGrant(quota_grant), io);
}

impl Lone {
    fn new() -> Lone {
        let map = Arc::new(map_of(1));
        let (group, node) = (map.shards[0].group, map.members[0].id);
        let config = Config::of(node, map);
        let (io, first) = (Io::new(config, Instant(0)), LogPosition { term: 1, index: 1 });
        Lone {
            leader: Leader::establish(group, first, applied(0), io.now, io.now, &io),
            io,
            index: 1,
            are_trials: true,
        }
    }

    fn ask(&mut self, command: Command, lasts: Duration) {
        self.io.wall_clocks.set(self.io.config.node, Duration::ZERO, None, self.io.now);
        let (id, expires) = (RpcId(self.io.number()), self.io.now + lasts);
        let guard = match command {
            Command::Begin(_) => Guard::Fence(expires),
            Command::KeyValue(_) if self.are_trials => Guard::FenceAnd(expires, Growth::MayBeNone),
            _ => Guard::None,
        };
        let rpc = Rpc {
            id,
            term: 1,
            recovery_epoch: self.io.recovery_epoch,
            expires,
            op: Op::Command(command, guard),
        };
        self.leader.receive(self.io.config.node, LeaderMessage::Rpc(rpc.into()), &mut self.io);
    }

    fn prune(&mut self, tenant: &str, lasts: Duration) {
        let prune = AnonymousPrune(service_of(tenant), 1, self.io.token()).into();
        self.ask(Command::Prune(prune), lasts);
    }

    /// Applies all that the leader would propose after `pause`, and returns how many entries that is.
    fn commit(&mut self, pause: Duration, work_bytes: usize) -> usize {
        self.io.now = self.io.now + pause;
        self.leader.take_waiting(&mut self.io);
        let entries = std::mem::take(&mut self.leader.unproposed);
        let count = entries.len();
        for (_, purpose) in entries {
            self.index += 1;
            self.leader.proposed.insert(self.index, (self.io.now, purpose));
            let position = LogPosition { term: 1, index: self.index };
            self.leader.applied(position, applied(work_bytes), &mut self.io);
        }
        count
    }
}

#[test]
fn a_burst_of_prunes_enters_the_log_one_at_a_time_and_not_after_it_has_expired() {
    let (mut lone, lasts) = (Lone::new(), Duration::from_secs(10));
    (0..100).for_each(|_| lone.prune("noisy", lasts));
    lone.prune("other", lasts);
    assert_eq!([(); 3].map(|()| lone.commit(Duration::ZERO, 1000)), [2, 1, 1]);

    // After much work the tenant rests, and nobody else does.
    assert_eq!(lone.commit(Duration::ZERO, 4 << 20), 1);
    assert_eq!(lone.commit(TICK, 0), 0);
    lone.prune("other", lasts);
    assert_eq!([Duration::ZERO, TICK].map(|pause| lone.commit(pause, 0)), [1, 1]);

    assert_eq!((lone.commit(lasts, 0), lone.leader.awaiting_turn.len()), (0, 0));
}

const VALUE_BYTES: u64 = 100_000;

impl Lone {
    /// Its tenant's quota has room for so many values. Other shards hold the rest.
    fn with_room_for(values: u64) -> Lone {
        let mut lone = Lone::new();
        // Otherwise the window would hide a quota that holds nothing back.
        lone.io.rpcs.log_window.budget = torpor_fair::Budget::unshared(1 << 30);
        quota_grant::grew(&service_of("hoarder").tenant, &mut lone.io);
        let (storage_bytes, storage_left_bytes) = (Some(1000 * VALUE_BYTES), values * VALUE_BYTES);
        tell(QuotaGrant { storage_bytes, storage_left_bytes, ..QuotaGrant::USUAL }, &mut lone.io);
        lone
    }

    fn write(&mut self, op: KeyValueOp) {
        let call = KeyValueCall { store: "default".into(), op };
        let access = Access { service: service_of("hoarder"), generation: Generation(1), call };
        let (token, quota_bytes) = (self.io.token(), u64::MAX);
        let write = KeyValueCommand::new(access, token, quota_bytes);
        self.ask(Command::KeyValue(write), Duration::from_secs(5));
    }

    fn set_values(&mut self, count: usize) {
        for key in 0..count {
            let value = vec![0; VALUE_BYTES as usize].into();
            self.write(KeyValueOp::Set(vec![(key.to_string(), value)]));
        }
    }
}

#[test]
fn large_writes_enter_the_log_a_window_at_a_time_and_a_small_one_passes_them() {
    let mut lone = Lone::with_room_for(1000);
    lone.io.rpcs.log_window = Default::default();
    lone.set_values(12);
    lone.write(KeyValueOp::Delete(vec!["other".into()]));
    assert_eq!([(); 4].map(|()| lone.commit(Duration::ZERO, 0)), [6, 5, 2, 0]);
}

#[test]
fn writes_that_come_together_stop_at_what_the_quota_leaves() {
    for (room, together) in [(2, 1), (9, 5), (100, 20)] {
        let mut lone = Lone::with_room_for(room);
        lone.set_values(20);
        assert_eq!(lone.commit(Duration::ZERO, 0), together);
    }
}

#[test]
fn a_write_that_may_add_nothing_is_neither_held_for_long_nor_dropped() {
    let mut lone = Lone::with_room_for(2);
    lone.set_values(20);
    lone.write(KeyValueOp::Delete(vec!["0".into()]));
    assert_eq!([0, 0, 2].map(|ticks| lone.commit(TICK * ticks, 0)), [2, 1, 18]);

    for _ in 0..300 {
        lone.set_values(1);
        lone.leader.take_waiting(&mut lone.io);
    }
    assert_eq!(lone.commit(2 * TICK, 0), 300);
}

#[test]
fn writes_that_waited_long_still_stop_at_what_the_quota_leaves() {
    for (are_trials, proposed) in [(true, 20), (false, 1)] {
        let mut lone = Lone { are_trials, ..Lone::with_room_for(2) };
        lone.set_values(20);
        lone.io.now = lone.io.now + 3 * TICK;
        lone.leader.take_waiting(&mut lone.io);
        // The others are logged with no room to grow.
        let growth_bytes: u64 = lone.leader.requests.growth_bytes.values().sum();
        assert_eq!((growth_bytes / VALUE_BYTES, lone.commit(Duration::ZERO, 0)), (1, proposed));
    }
}

/// A claim that waits for the quota grant of its tenant, which was full.
fn waiting_claim() -> (Lone, Begin) {
    let (mut lone, service) = (Lone::new(), service_of("full"));
    quota_grant::grew(&service.tenant, &mut lone.io);
    tell_full(&mut lone.io);
    lone.commit(Duration::from_secs(3), 0);
    let begin = Begin {
        service,
        key: "k".parse().unwrap(),
        request: Digest::of(b"").into(),
        token: lone.io.token(),
        generation: Generation(1),
        timeout: TICK,
        retention: TICK,
        quota_bytes: u64::MAX,
        recorded: None,
    };
    lone.ask(Command::Begin(begin.clone()), TICK);
    assert_eq!(lone.commit(Duration::ZERO, 0), 0);
    (lone, begin)
}

#[test]
fn a_claim_of_a_tenant_that_was_full_goes_on_as_soon_as_its_quota_grant_comes() {
    let (mut lone, _) = waiting_claim();
    tell_full(&mut lone.io);
    assert_eq!(lone.commit(Duration::ZERO, 0), 1);
}

#[test]
fn a_claim_that_waits_does_not_follow_its_withdrawal_into_the_log() {
    let (mut lone, Begin { service, key, token, .. }) = waiting_claim();
    let recorded = torpor_model::call::never_started().into();
    lone.ask(Command::Finish(state::Finish { service, key, token, recorded, wrote: None }), TICK);
    assert_eq!(lone.commit(Duration::ZERO, 0), 1);
    tell_full(&mut lone.io);
    assert_eq!(lone.commit(Duration::ZERO, 0), 0);
}

#[test]
fn a_rollback_is_held_to_a_quota_that_its_leader_had_not_heard_of() {
    let mut lone = Lone::new();
    let peer_status = PeerStatus { leads: vec![(lone.leader.group, 1)], ..PeerStatus::default() };
    lone.io.peers.announce(peer_status, lone.io.now);
    let rollback = Command::Change(ChangeCommand {
        service: service_of("full"),
        change: Change::Rollback { to: Generation(1) },
        receipt: Receipt { name: Digest::of(b""), retention: TICK },
        if_generation: None,
        unix_ms: 0,
        history_generations: 100,
        author: None,
    });
    lone.ask(rollback, TICK);
    assert_eq!(lone.commit(Duration::ZERO, 0), 0);
    tell_full(&mut lone.io);
    lone.leader.take_waiting(&mut lone.io);
    let [(entry, _)] = &lone.leader.unproposed[..] else { panic!("it is proposed") };
    assert!(entry.ends_with(&postcard::to_stdvec(&Limit::Quota(0)).unwrap()));
}

#[test]
fn a_read_goes_behind_a_write_that_is_taken_between_two_leaps() {
    let mut lone = Lone::with_room_for(1000);
    lone.set_values(1);
    let call = KeyValueCall { store: "default".into(), op: KeyValueOp::Get(vec!["0".into()]) };
    let access = Access { service: service_of("hoarder"), generation: Generation(1), call };
    let op = Op::Query(Query::KeyValue { access, bytes_max: 1 << 20, present: Default::default() });
    let (id, recovery_epoch) = (RpcId(lone.io.number()), lone.io.recovery_epoch);
    let read = Rpc { id, term: 1, recovery_epoch, expires: lone.io.now + TICK, op };
    lone.leader.receive(lone.io.config.node, LeaderMessage::Rpc(read.into()), &mut lone.io);
    lone.leader.put_reads_behind_writes(&mut lone.io);
    lone.set_values(1);
    lone.leader.put_reads_behind_writes(&mut lone.io);

    // Two writes with a mark between them, and then a mark behind both.
    for (entries, is_read) in [(3, false), (1, true)] {
        assert_eq!(lone.commit(Duration::ZERO, 0), entries);
        assert_eq!(lone.leader.has_reads_for_round(), is_read);
    }
}

#[test]
fn any_command_that_comes_after_its_fence_is_dropped() {
    let guards: [fn(Instant) -> Guard; 4] = [
        Guard::Fence,
        Guard::FenceWhileActing,
        |fence| Guard::FenceAnd(fence, Growth::MayBeNone),
        |fence| Guard::Given((state::Premise::None, Guard::Fence(fence)).into()),
    ];
    for guard in guards {
        for (fence, entries) in [(Instant(0), 0), (Instant(0) + TICK, 1)] {
            let mut lone = Lone::new();
            let (id, recovery_epoch) = (RpcId(lone.io.number()), lone.io.recovery_epoch);
            let op = Op::Command(Command::Mark, guard(fence));
            let rpc = Rpc { id, term: 1, recovery_epoch, expires: lone.io.now + LEASE, op };
            lone.leader.receive(lone.io.config.node, LeaderMessage::Rpc(rpc.into()), &mut lone.io);
            assert_eq!(lone.commit(Duration::ZERO, 0), entries, "{:?}", guard(fence));
        }
    }
}
