//! The leader's part in bounding what tenants store: it says how much each may hold in its shard.
//!
//! That is the less of the tenant's quota and of its allowance on the replicas' disks. A call that runs
//! under a key, and an upload that is on its way, will be stored whatever the disks have by then. So
//! each has a *promise* of room, which counts as if it were stored already.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::api::Change;
use torpor_model::limits::KEYED_BODY_BYTES_MAX;
use torpor_model::{Digest, Instant, Name, ServiceId};

use crate::accounts::{meter, standing};
use crate::config::{LEASE, UPLOAD_TIMEOUT};
use crate::io::Io;
use crate::map::{GroupId, Hash};
use crate::planted::Bug;
use crate::room;
use crate::state::{Applied, Begin, CodeCommand, Command, Found, Limit, Query, Token, UploadQuery};
use crate::timed::Timed;
use crate::wire::{Ask, Op};

/// With its native code, a component takes about this many times its size.
const CODE_FACTOR: u64 = 4;
/// If so few running calls of a tenant take all its room, its next claim waits for one to end. It waits
/// only briefly: it may be a replay, and they may be long.
const FEW_CALLS: u64 = 8;
const ROOM_WAIT: Duration = Duration::from_millis(200);

/// Names a promise by what it is for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Promise {
    Claim(u64, u64),
    Upload(u64, u64),
}

impl Promise {
    /// The one that the answer to this ask may end.
    pub fn of(op: &Op) -> Option<Promise> {
        Some(match op {
            Op::Command(Command::Begin(begin), _) => Promise::of_claim(begin.token),
            Op::Command(Command::Finish(finish), _) => Promise::of_claim(finish.token),
            Op::Command(Command::Code(CodeCommand::Record { service, component, .. }), _)
            | Op::Query(Query::Upload(UploadQuery {
                service, component, limit: Some(_), ..
            })) => Promise::of_upload(service, *component),
            _ => return None,
        })
    }

    fn of_claim(token: Token) -> Promise {
        Promise::Claim(token.boot.0, token.number)
    }

    fn of_upload(service: &ServiceId, component: Digest) -> Promise {
        Promise::Upload(Hash::of_service(service).0, component.prefix())
    }
}

/// Whether it is a change that a full tenant may be refused, and whose size its sender has not checked.
fn is_unchecked_change(command: &Command) -> bool {
    matches!(command, Command::Change(it)
        if !matches!(it.change, Change::Deploy { .. } | Change::Delete | Change::Purge))
}

/// The bounds on calls and on control requests bound it, and so do the allowances.
pub(super) struct Storage {
    group: GroupId,
    promises: Timed<Promise, (Name, u64)>,
    promised: BTreeMap<Name, u64>,
    promised_bytes: u64,
    /// Until when each claim that has lately waited for room may do so.
    waits: Timed<Promise, Instant>,
}

impl Storage {
    pub fn new(group: GroupId) -> Storage {
        let (promises, promised, promised_bytes, waits) = Default::default();
        Storage { group, promises, promised, promised_bytes, waits }
    }

    /// The tenant in whose line this ask must wait: for a fresh standing, which has then been asked
    /// for, or for room that is only promised.
    pub fn holds_back<'a>(&mut self, ask: &'a Ask, io: &mut Io) -> Option<&'a Name> {
        let Op::Command(command, _) = &ask.op else { return None };
        let tenant = command.growing_tenant()?;
        let waits = match command {
            Command::Begin(_) | Command::KeyValue(_) => {
                standing::was_full(tenant, io) || standing::awaits_portion(tenant, io)
            }
            _ => is_unchecked_change(command) && standing::awaits_fresh(tenant, io),
        };
        let waits = waits
            || matches!(command, Command::Begin(begin) if self.awaits_room(begin, ask.expires, io));
        waits.then_some(tenant)
    }

    fn awaits_room(&mut self, begin: &Begin, expires: Instant, io: &Io) -> bool {
        let (tenant, call_bytes) = (&begin.service.tenant, KEYED_BODY_BYTES_MAX as u64);
        // A wait ends at the next tick, and the claim must have time left then.
        let is_worth_it = expires - io.now > 4 * ROOM_WAIT
            && self.promised.get(tenant).is_some_and(|bytes| *bytes <= FEW_CALLS * call_bytes)
            && self.allowance(tenant, io).bytes() < call_bytes;
        let claim = Promise::of_claim(begin.token);
        if is_worth_it && self.waits.get(claim).is_none() {
            self.waits.insert(claim, io.now + LEASE, io.now + ROOM_WAIT);
        }
        is_worth_it && self.waits.get(claim).is_some_and(|until| io.now < *until)
    }

    /// Tells the tenants' books what an entry changed, and learns the quotas of those that grow.
    /// A census can see the entry before this, though not before it was proposed.
    pub fn applied(applied: &Applied, proposed_at: Instant, io: &mut Io) {
        for (tenant, bytes) in &applied.growth {
            if !applied.is_booked {
                meter::record_growth(tenant, *bytes, proposed_at, io);
            }
            if *bytes > 0 {
                standing::grew(tenant, io);
                standing::use_portion(tenant, *bytes as u64, io);
            }
        }
    }

    /// The limit for a command that is about to be proposed.
    pub fn admit(&mut self, command: &Command, io: &mut Io) -> Option<Limit> {
        let tenant = command.growing_tenant()?;
        // All else has been held to the tenant's book by its sender.
        let is_unchecked = matches!(command, Command::Begin(_) | Command::KeyValue(_))
            || is_unchecked_change(command);
        let quota = standing::of_storage(tenant, io).and_then(|it| {
            it.storage_bytes
                .map(|quota| Limit::Quota(if it.is_full && is_unchecked { 0 } else { quota }))
        });
        // Its code is on the disks by now.
        if let Command::Code(_) = command {
            return quota;
        }
        let disks = self.allowance(tenant, io);
        if let Command::Begin(begin) = command {
            let (promise, until) = (Promise::of_claim(begin.token), io.now + begin.timeout + LEASE);
            self.promise(promise, tenant, KEYED_BODY_BYTES_MAX as u64, until);
        }
        Some(quota.filter(|quota| quota.bytes() <= disks.bytes()).unwrap_or(disks))
    }

    /// The tenant's book has held the upload to its quota.
    pub fn admit_upload(&mut self, upload: &mut UploadQuery, io: &Io) {
        let UploadQuery { service, component, size_bytes, limit: Some(limit) } = upload else {
            return;
        };
        let (promise, until) = (Promise::of_upload(service, *component), io.now + UPLOAD_TIMEOUT);
        self.promise(promise, &service.tenant, CODE_FACTOR * *size_bytes, until);
        *limit = self.allowance(&service.tenant, io);
    }

    fn allowance(&self, tenant: &Name, io: &Io) -> Limit {
        if io.planted(Bug::NoReserve) {
            return Limit::Disks(u64::MAX);
        }
        let (rooms, quorum) = (room::rooms(self.group, io), io.config.map.quorum(self.group));
        let allowed = room::allowance(rooms, quorum, self.promised_bytes);
        Limit::Disks(allowed.saturating_sub(self.promised.get(tenant).map_or(0, |it| *it)))
    }

    fn promise(&mut self, promise: Promise, tenant: &Name, bytes: u64, until: Instant) {
        self.end(promise);
        self.promises.insert(promise, until, (tenant.clone(), bytes));
        *self.promised.entry(tenant.clone()).or_default() += bytes;
        self.promised_bytes += bytes;
    }

    /// Ends a promise, unless the answer lets its call run or its upload go on.
    pub fn answered(&mut self, promise: Promise, found: &Found) {
        let lasts = match found {
            Found::Call(record) => {
                record.recorded.is_none() && Promise::of_claim(record.token) == promise
            }
            Found::Growth { growth, .. } => growth.storage_bytes > 0,
            _ => false,
        };
        if !lasts {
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
        while self.waits.pop_due(now).is_some() {}
        while let Some((_, held)) = self.promises.pop_due(now) {
            self.refund(held);
        }
    }
}
