//! The leader's part in bounding what tenants store: it says how much each may hold in its shard.
//!
//! That is the less of the tenant's quota and of its allowance on the replicas' disks. An upload that is on its
//! way will be stored whatever the disks have by then. So it has a *promise* of room, which counts there as if it were
//! stored already. So do the [reservations](super::reservations) of calls with keys.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::files::Role;
use torpor_model::{Digest, Instant, Name, ServiceId};
use torpor_state::map::{GroupId, Hash};
use torpor_state::planted::Bug;
use torpor_state::{
    Applied, CodeCommand, Command, KeyValueCommand, Limit, Query, ShardResponse, UploadQuery,
    commands, room,
};

use super::lines;
use super::outcomes::PORTIONS;
use super::reservations::Reservations;
use crate::config::{LEASE, TICK, UPLOAD_TIMEOUT};
use crate::io::Io;
use crate::shard::allowance::rooms;
use crate::tenancy::meter;
use crate::tenancy::quota_grant::{self, ROOM_WAIT_MAX};
use crate::timed::Timed;
use crate::wire::{Growth, Op, Rpc};

/// With its native code, a component takes about this many times its size.
const CODE_FACTOR: u64 = 4;
/// How long a claim or a write waits for room or for word of its quota, with no sign that it will come.
pub(super) const ROOM_WAIT: Duration = Duration::from_millis(200);
/// A write waits as long for earlier ones, or until so much has come after it that its line would overflow.
const HELD_BYTES_MAX: u64 = lines::BYTES_MAX as u64 * 3 / 4;

/// Names a promise by its upload's service and component.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Promise(u64, u64);

impl Promise {
    /// The one that the answer to this RPC may end.
    pub fn of(op: &Op) -> Option<Promise> {
        match op {
            Op::Command(Command::Code(CodeCommand::Record { service, component, .. }), _)
            | Op::Query(Query::Upload(UploadQuery {
                service, component, limit: Some(_), ..
            })) => Some(Promise::of_upload(service, *component)),
            _ => None,
        }
    }

    fn of_upload(service: &ServiceId, component: Digest) -> Promise {
        Promise(Hash::of_service(service).0, component.prefix())
    }
}

/// What the writes in the log may add, unless this one adds nothing.
fn ahead_of(write: &KeyValueCommand, in_log: &BTreeMap<Name, u64>) -> u64 {
    let may_grow = |_: &u64| write.quota_bytes > 0 && write.access.growth_bytes_max() > 0;
    in_log.get(&write.access.service.tenant).copied().filter(may_grow).unwrap_or(0)
}

/// Its tenant and its part for one shard, if this is an upload or a write that must leave reserved room alone.
///
/// A write under a claim has had [its turn](quota_grant::turns).
fn unreserved_growth<'a>(
    op: &'a Op,
    in_log: &BTreeMap<Name, u64>,
    io: &Io,
) -> Option<(&'a Name, u64)> {
    match op {
        // Each other shard may take as much before it hears of this.
        Op::Command(Command::KeyValue(write), _) if write.claims.is_empty() => Some((
            &write.access.service.tenant,
            ahead_of(write, in_log) + write.access.growth_bytes_max(),
        )),
        Op::Query(Query::Upload(UploadQuery { service, size_bytes, limit: Some(_), .. })) => {
            Some((&service.tenant, size_bytes / io.config.map.shards.len() as u64))
        }
        _ => None,
    }
}

/// Whose room growth would take.
#[derive(PartialEq)]
enum Reserver {
    /// Calls that may soon give it back.
    Quick,
    Slow,
}

/// One reservation is spared, as the last may pass its shard's part.
///
/// Those made `here` count before their holders tell of them.
fn reserver((tenant, part_bytes): (&Name, u64), here: &Reservations, io: &Io) -> Option<Reserver> {
    let is_taken = |reserved_bytes: u64| {
        part_bytes > 0
            && reserved_bytes > 0
            && quota_grant::would_use_up(tenant, reserved_bytes + part_bytes, PORTIONS, io)
    };
    match is_taken(quota_grant::reserved_part(tenant, 1, io)) {
        true => Some(Reserver::Slow),
        false => {
            let told_bytes = quota_grant::all_reserved_part(tenant, 1, io);
            is_taken(told_bytes.max(here.bytes_but_one_of(tenant))).then_some(Reserver::Quick)
        }
    }
}

/// Of an upload or a write.
fn name_of(op: &Op) -> Option<(u64, u64)> {
    match op {
        Op::Command(Command::KeyValue(it), _) => Some((it.token.incarnation.0, it.token.number)),
        _ => Promise::of(op).map(|it| (it.0, it.1)),
    }
}

/// A wait ends at the next tick, and the RPC must have time left then.
pub(super) fn has_time_to_wait(expires: Instant, now: Instant) -> bool {
    expires - now > 4 * ROOM_WAIT
}

/// The bounds on calls and on control requests bound it, and so do the allowances.
pub(super) struct Storage {
    group: GroupId,
    promises: Timed<Promise, (Name, u64)>,
    promised: BTreeMap<Name, u64>,
    promised_bytes: u64,
    /// Until when each write that was lately held back may wait, by its token, with `held_bytes` as it came.
    held_writes: Timed<(u64, u64), (Instant, u64)>,
    /// Of all writes that were ever held back.
    held_bytes: u64,
    /// Since when each upload or write has waited because of reservations, and until when it may.
    crowded: Timed<(u64, u64), (Instant, Instant)>,
}

impl Storage {
    pub fn new(group: GroupId) -> Storage {
        let (promises, promised, promised_bytes) = Default::default();
        let (held_writes, held_bytes, crowded) = Default::default();
        Storage { group, promises, promised, promised_bytes, held_writes, held_bytes, crowded }
    }

    /// The tenant in whose line this RPC must wait: for a fresh quota grant, which has then been asked
    /// for, or for the writes in the log, which may add `in_log` bytes.
    pub fn holds_back<'a>(
        &mut self,
        rpc: &'a Rpc,
        in_log: &BTreeMap<Name, u64>,
        reserved: &Reservations,
        io: &mut Io,
    ) -> Option<&'a Name> {
        if let Some((tenant, bytes)) = unreserved_growth(&rpc.op, in_log, io)
            && reserver((tenant, bytes), reserved, io) == Some(Reserver::Slow)
            && quota_grant::awaits_recent(tenant, io)
        {
            return Some(tenant);
        }
        let Op::Command(command, _) = &rpc.op else { return None };
        let description = command.describe();
        let tenant = description.growing_tenant()?;
        let waits = match description.cost.growth {
            commands::Growth::OfCall => {
                quota_grant::was_full(tenant, io) || quota_grant::awaits_portion(tenant, io)
            }
            commands::Growth::OfRequest => quota_grant::awaits_fresh(tenant, io),
            commands::Growth::Admitted | commands::Growth::None => false,
        };
        let waits = match command {
            Command::KeyValue(write) => {
                let ahead_bytes = ahead_of(write, in_log);
                let is_short = quota_grant::would_use_up(tenant, ahead_bytes, 1, io);
                let may_overrun = is_short || quota_grant::awaits_word(tenant, ahead_bytes, io);
                // The time that it waits for anything else counts too.
                let is_patient =
                    (waits || may_overrun) && self.may_wait_on(write, rpc.expires, io.now);
                waits || is_patient || (is_short && rpc.op.growth() != Some(Growth::MayBeNone))
            }
            _ => waits,
        };
        waits.then_some(tenant)
    }

    /// The same for the line of claims. A large upload or write waits there to hear what was reserved before it came,
    /// and any waits for quick calls to give back the room that it needs.
    pub fn awaits_reservations<'a>(
        &mut self,
        rpc: &'a Rpc,
        in_log: &BTreeMap<Name, u64>,
        reserved: &Reservations,
        io: &mut Io,
    ) -> Option<&'a Name> {
        let ((tenant, bytes), name) =
            unreserved_growth(&rpc.op, in_log, io).zip(name_of(&rpc.op))?;
        // It can be tried with no room, and comes again if it needs some.
        let is_trial = rpc.op.growth() == Some(Growth::MayBeNone);
        let is_crowded = match reserver((tenant, bytes), reserved, io) {
            Some(_) if is_trial => return None,
            reserver => reserver == Some(Reserver::Quick),
        };
        let is_large = quota_grant::is_much(tenant, bytes, io)
            || (matches!(rpc.op, Op::Query(_)) && quota_grant::awaits_word(tenant, bytes, io));
        (is_large || is_crowded).then_some(())?;
        if self.crowded.get(name).is_none() {
            let until = io.now + ROOM_WAIT_MAX.min((rpc.expires - io.now).saturating_sub(TICK) / 2);
            self.crowded.insert(name, until + LEASE, (io.now, until));
        }
        let &(since, until) = self.crowded.get(name)?;
        let asked_by = if is_crowded { since.max(io.now - TICK / 4) } else { since };
        let lacks_word = quota_grant::awaits_asked_since(tenant, asked_by, io);
        let waits = match &rpc.op {
            Op::Command(Command::KeyValue(write), _) if is_trial => {
                lacks_word && self.may_wait_on(write, rpc.expires, io.now)
            }
            _ => io.now < until && (is_crowded || (lacks_word && io.now < since + ROOM_WAIT)),
        };
        waits.then_some(tenant)
    }

    /// A write that waits no longer for those in the log may only replace values. Nor may anything grow into reserved room.
    pub fn confine(
        &mut self,
        op: &mut Op,
        in_log: &BTreeMap<Name, u64>,
        reserved: &Reservations,
        io: &Io,
    ) {
        let waited = name_of(op).and_then(|name| self.crowded.remove(name));
        let trial_since = waited.filter(|_| op.growth() == Some(Growth::MayBeNone)).map(|it| it.0);
        let is_crowded = unreserved_growth(op, in_log, io).is_some_and(|it| {
            reserver(it, reserved, io).is_some() && quota_grant::is_fresh(it.0, io)
        });
        match op {
            Op::Command(Command::KeyValue(write), _) => {
                let tenant = &write.access.service.tenant;
                let lacks_word =
                    trial_since.is_some_and(|it| !quota_grant::was_asked_since(tenant, it, io));
                if is_crowded
                    || lacks_word
                    || quota_grant::would_use_up(tenant, ahead_of(write, in_log), 1, io)
                {
                    write.quota_bytes = 0;
                }
            }
            Op::Query(Query::Upload(upload)) if is_crowded => upload.limit = Some(Limit::Quota(0)),
            Op::Query(Query::Upload(upload)) => self.admit_upload(upload, reserved, io),
            _ => {}
        }
    }

    /// Whether a write that is held back may wait on for others. It may add nothing, and must not fail.
    fn may_wait_on(&mut self, write: &KeyValueCommand, expires: Instant, now: Instant) -> bool {
        let name = (write.token.incarnation.0, write.token.number);
        let (until, ahead_bytes) = self.held_writes.get(name).copied().unwrap_or_else(|| {
            let wait = (
                if has_time_to_wait(expires, now) { now + ROOM_WAIT } else { now },
                self.held_bytes,
            );
            self.held_bytes += lines::bytes_of(write) as u64;
            self.held_writes.insert(name, now + LEASE, wait);
            wait
        });
        now < until && self.held_bytes - ahead_bytes < HELD_BYTES_MAX
    }

    /// Tells the tenants' accounts what an entry changed, and learns the quotas of those that grow.
    /// A census can see the entry before this, though not before it was proposed.
    pub fn applied(applied: &Applied, proposed_at: Instant, io: &mut Io) {
        for (tenant, bytes) in &applied.growth {
            if !applied.is_accounted {
                meter::record_growth(tenant, *bytes, proposed_at, io);
            }
            if *bytes > 0 {
                quota_grant::grew(tenant, io);
                quota_grant::use_portion(tenant, *bytes as u64, io);
            }
        }
    }

    /// The limit for a command that is about to be proposed. A claim was given its limit `on_disks` as it was taken.
    pub fn limit(
        &self,
        command: &Command,
        on_disks: Option<Limit>,
        reserved: &Reservations,
        io: &mut Io,
    ) -> Option<Limit> {
        let description = command.describe();
        let tenant = description.growing_tenant()?;
        let is_unchecked = description.cost.growth != commands::Growth::Admitted;
        let quota = quota_grant::of_storage(tenant, io).and_then(|it| match command {
            Command::Code(CodeCommand::Record { facts, role: Role::Image(_), .. }) => {
                Limit::of_image(facts.size_bytes, &it)
            }
            _ => it
                .storage_bytes
                .map(|quota| Limit::Quota(if it.is_full && is_unchecked { 0 } else { quota })),
        });
        // Its code is on the disks by now. An image has not asked for room before that.
        if matches!(command, Command::Code(_)) && !is_unchecked {
            return quota;
        }
        let disks = on_disks.unwrap_or_else(|| self.allowance(tenant, reserved, io));
        Some(quota.filter(|quota| quota.bytes() <= disks.bytes()).unwrap_or(disks))
    }

    /// The tenant's account has held the upload to its quota.
    fn admit_upload(&mut self, upload: &mut UploadQuery, reserved: &Reservations, io: &Io) {
        let UploadQuery { service, component, size_bytes, limit: Some(limit) } = upload else {
            return;
        };
        let (promise, until) = (Promise::of_upload(service, *component), io.now + UPLOAD_TIMEOUT);
        self.promise(promise, &service.tenant, CODE_FACTOR * *size_bytes, until);
        *limit = self.allowance(&service.tenant, reserved, io);
    }

    fn allowance(&self, tenant: &Name, reserved: &Reservations, io: &Io) -> Limit {
        let allowed = self.disk_bytes(tenant, reserved.bytes(), io);
        Limit::Disks(allowed.saturating_sub(reserved.bytes_of(tenant)))
    }

    /// What the tenant may store and reserve on the disks, on which all claims have `reserved_bytes`.
    pub fn disk_bytes(&self, tenant: &Name, reserved_bytes: u64, io: &Io) -> u64 {
        if io.planted(Bug::NoReserve) {
            return u64::MAX;
        }
        let (rooms, quorum) = (rooms(self.group, io), io.config.map.quorum(self.group));
        let allowed = room::allowance(rooms, quorum, self.promised_bytes + reserved_bytes);
        allowed.saturating_sub(self.promised.get(tenant).map_or(0, |it| *it))
    }

    fn promise(&mut self, promise: Promise, tenant: &Name, bytes: u64, until: Instant) {
        self.end(promise);
        self.promises.insert(promise, until, (tenant.clone(), bytes));
        *self.promised.entry(tenant.clone()).or_default() += bytes;
        self.promised_bytes += bytes;
    }

    /// Ends a promise, unless the answer lets its upload go on.
    pub fn answered(&mut self, promise: Promise, found: &ShardResponse) {
        if !matches!(found, ShardResponse::Growth { growth, .. } if growth.storage_bytes > 0) {
            self.end(promise);
        }
    }

    fn end(&mut self, promise: Promise) {
        if let Some(held) = self.promises.remove(promise) {
            self.refund(held);
        }
    }

    fn refund(&mut self, (tenant, bytes): (Name, u64)) {
        self.promised_bytes -= bytes;
        if let Some(promised) = self.promised.get_mut(&tenant) {
            *promised -= bytes;
            if *promised == 0 {
                self.promised.remove(&tenant);
            }
        }
    }

    pub fn tick(&mut self, now: Instant) {
        while self.held_writes.pop_due(now).is_some() {}
        while self.crowded.pop_due(now).is_some() {}
        while let Some((_, held)) = self.promises.pop_due(now) {
            self.refund(held);
        }
    }
}
