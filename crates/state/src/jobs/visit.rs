//! The leader's command: for each of some services, it records the attempts that have ended, and claims the next.
//!
//! Both are in one entry, so a place that an attempt has left is taken again without a further commit.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_model::call::job::JobId;
use torpor_model::tenant::TenantState;
use torpor_model::{ServiceId, WallInterval};

use super::queue::{Lane, Listed, Queue, Time};
use super::verdict::{Next, Verdict};
use super::waits::{self, Waits};
use super::{Claimed, Outlook, Prospect};
use crate::planted::{Bug, Planted};
use crate::rows::{DiskError, RowsMut};
use crate::storage::Charged;
use crate::{GroupTime, Standing, Token, key_value};

/// The delays that one entry ends, and the records and keys that it drops, beyond those that its claims need.
const CHORES_MAX: usize = 1024;
/// A visit claims no more once its requests, or those of its entry, have this size.
const VISIT_BYTES: u64 = 512 << 10;
const ENTRY_BYTES: u64 = 4 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobsCommand {
    pub present: WallInterval,
    pub visits: Vec<Visit>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Visit {
    pub service: ServiceId,
    pub ended: Vec<Ended>,
    pub abandoned: Option<Abandoned>,
    /// It claims up to one job for each.
    pub claims: Option<Tokens>,
}

/// Tokens with consecutive numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tokens {
    pub first: Token,
    pub count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ended {
    pub id: JobId,
    /// It counts only while the job still runs under this.
    pub claim: Token,
    pub verdict: Verdict,
}

/// Claims of which no result will come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Abandoned {
    /// Their leader's term ended before it learned which jobs it had claimed.
    Unstarted(Tokens),
    /// All but the present leader's `own`, and those that earlier leaders still renew.
    Lost { own: Tokens, renewed: BTreeSet<Token> },
}

/// What is left of an entry for one visit.
struct Room {
    chores: usize,
    request_bytes: u64,
    key_bytes: u64,
}

impl Visit {
    /// It does only what has come due.
    pub fn of(service: ServiceId) -> Visit {
        Visit { service, ended: Vec::new(), abandoned: None, claims: None }
    }
}

impl Tokens {
    pub fn contain(self, token: Token) -> bool {
        token.incarnation == self.first.incarnation
            && token.number.checked_sub(self.first.number).is_some_and(|it| it < self.count)
    }
}

/// What the visits of one entry go by.
#[derive(Clone, Copy)]
struct Moment {
    present: WallInterval,
    time: Time,
    /// Whether the group's clock can end a pause too.
    bounds_pauses: bool,
}

impl JobsCommand {
    pub(crate) fn apply(
        self,
        rows: &mut Charged<impl RowsMut>,
        now: GroupTime,
        planted: Planted,
    ) -> Result<Outlook, DiskError> {
        let (present, time) =
            (self.present, Time { unix_ms: self.present.earliest_ms, group: now });
        let mut outlook = self.visit_all(rows, (now, true), planted)?;
        Waits::follow(rows, (present, time), &mut outlook)?;
        Ok(outlook)
    }

    pub(crate) fn visit_all(
        self,
        rows: &mut Charged<impl RowsMut>,
        (group, bounds_pauses): (GroupTime, bool),
        planted: Planted,
    ) -> Result<Outlook, DiskError> {
        let time = Time { unix_ms: self.present.earliest_ms, group };
        let moment = Moment { present: self.present, time, bounds_pauses };
        let chores = CHORES_MAX.div_ceil(self.visits.len().max(1));
        let mut room = Room { chores, request_bytes: ENTRY_BYTES, key_bytes: ENTRY_BYTES };
        let mut outlook = Outlook::default();
        for visit in self.visits {
            let service = visit.service.clone();
            let prospect = visit.apply(rows, moment, &mut room, planted)?;
            outlook.prospects.push((service, prospect));
        }
        Ok(outlook)
    }
}

impl Visit {
    fn apply(
        self,
        rows: &mut Charged<impl RowsMut>,
        moment @ Moment { present, time, .. }: Moment,
        Room { chores, request_bytes, key_bytes }: &mut Room,
        planted: Planted,
    ) -> Result<Prospect, DiskError> {
        let standing = Standing::load(rows, &self.service.tenant)?;
        // An erasure may have taken any of its rows.
        let queue = match standing.state {
            TenantState::Deleting => None,
            _ => Queue::open(rows, &self.service, time)?,
        };
        let Some(mut queue) = queue else { return Ok(Prospect::default()) };
        let (chores, held_bytes) = (*chores, queue.account.bytes);
        let unix_ms = time.unix_ms + if planted.has(Bug::RemoveKeysEarly) { 2000 } else { 0 };
        let data = (&self.service, &mut queue.account);
        key_value::remove_expired(rows, data, unix_ms, (chores, key_bytes))?;
        rows.tell_exactly(&self.service.tenant, queue.account.bytes as i64 - held_bytes as i64);
        let sweeps = chores + self.ended.len();
        let abandoned = self.abandoned.map(|it| it.ends(rows, &queue, planted)).transpose()?;
        for ended in self.ended.into_iter().chain(abandoned.unwrap_or_default()) {
            ended.record(rows, &mut queue, moment, planted)?;
        }
        queue.sweep(rows, sweeps)?;
        if standing.state != TenantState::Active {
            // It stays in the index, which the leader reads anew once any tenant is resumed.
            return Ok(Prospect { running: queue.close(rows)?.running, ..Prospect::default() });
        }
        let mut claimed = Vec::new();
        if let Some(settings) = queue.head.settings {
            waits::end_those_over(
                rows,
                &mut queue,
                present,
                chores + self.claims.map_or(0, |it| it.count as usize),
            )?;
            let room =
                u64::from(settings.concurrency).saturating_sub(queue.head.count(Lane::Running));
            if let Some(tokens) = self.claims {
                let count = if planted.has(Bug::JobsUnlimited) {
                    tokens.count
                } else {
                    tokens.count.min(room)
                };
                claimed = claim(rows, &mut queue, Tokens { count, ..tokens }, request_bytes)?;
            }
        }
        let owner = (standing.number, standing.deletion, queue.account.first_allowed());
        Ok(Prospect { claimed, owner, ..queue.close(rows)? })
    }
}

fn claim(
    rows: &mut impl RowsMut,
    queue: &mut Queue,
    Tokens { first, count }: Tokens,
    bytes_left: &mut u64,
) -> Result<Vec<Claimed>, DiskError> {
    let (mut claimed, stops_at) = (Vec::new(), bytes_left.saturating_sub(VISIT_BYTES));
    let ready = queue.first(rows, Lane::Ready, count as usize)?;
    for (number, Listed { id, .. }) in (first.number..).zip(ready) {
        if *bytes_left <= stops_at {
            break;
        }
        let request = queue.request(rows, id)?;
        let request =
            request.ok_or_else(|| DiskError::Damaged(format!("the job {id} is empty")))?;
        let (mut job, claim) = (queue.listed_job(rows, id)?, Token { number, ..first });
        (job.claim, job.attempts) = (Some(claim), job.attempts + 1);
        *bytes_left = bytes_left.saturating_sub(job.request_bytes);
        queue.shift(rows, (id, &mut job), Lane::Running, 0)?;
        claimed.push(Claimed { id, claim, attempt: job.attempts, request });
    }
    Ok(claimed)
}

impl Abandoned {
    fn ends(
        self,
        rows: &impl RowsMut,
        queue: &Queue,
        planted: Planted,
    ) -> Result<Vec<Ended>, DiskError> {
        let verdict = |claim| match &self {
            Abandoned::Unstarted(tokens) => tokens.contain(claim).then_some(Verdict::Refused),
            Abandoned::Lost { own, renewed } if own.contain(claim) || renewed.contains(&claim) => {
                None
            }
            Abandoned::Lost { .. } if planted.has(Bug::LostAttemptIsFree) => Some(Verdict::Refused),
            Abandoned::Lost { .. } => {
                Some(Verdict::lost("the node that began the attempt fell silent"))
            }
        };
        let ended =
            |Listed { id, claim, .. }| Some(Ended { id, claim: claim?, verdict: verdict(claim?)? });
        Ok(queue.first(rows, Lane::Running, usize::MAX)?.into_iter().filter_map(ended).collect())
    }
}

impl Ended {
    fn record(
        self,
        rows: &mut impl RowsMut,
        queue: &mut Queue,
        Moment { present, time, bounds_pauses }: Moment,
        planted: Planted,
    ) -> Result<(), DiskError> {
        let Ended { id, claim, verdict } = self;
        let Some(mut job) = queue.job(rows, id)?.filter(|it| it.claim == Some(claim)) else {
            return Ok(());
        };
        let start_ms = present.start_of_wait();
        let next = verdict.apply((id, &mut job), queue, start_ms, planted);
        if let (Next::Lane(Lane::Delayed, due_ms), true) = (&next, bounds_pauses) {
            job.over_by = Some(time.group + Duration::from_millis(due_ms - start_ms + 1));
        }
        match next {
            Next::End => queue.end(rows, (id, &mut job), false),
            Next::First => queue.put_back(rows, (id, &mut job)),
            Next::Lane(lane, time) => queue.shift(rows, (id, &mut job), lane, time),
        }
    }
}
