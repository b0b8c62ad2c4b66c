//! A change has one expiry for all its steps, which every leader checks.
//!
//! It counts from when the request's head reached the machine. Only time in which the node is seen to wait for the
//! client's body puts it off. So a freeze counts wherever it falls: before the head, within the body, or between steps.
//!
//! A node cannot see how long a proxy has held a request. For that the client says when it sent it.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use http::request::Parts;
use torpor_cell::now;
use torpor_core::control::{ControlReply, ControlRequest, TenantReply, TenantRequest, too_late};
use torpor_model::api::SENT_HEADER;
use torpor_model::{Code, Instant, Problem};
use torpor_state::timing::SENT_ERROR_MAX;
use torpor_state::{Survey, Token};

use super::restore::RestoreRoute;
use super::route::Route;
use super::unix_ms;
use crate::driver::Steps;
use crate::edge::{headers, invalid};

/// How often a request that waits for its body shows that its node is running.
const LOOK_INTERVAL: Duration = Duration::from_millis(250);

/// An earlier attempt's receipt may be this much older than a request, with the difference between the clocks.
const RETRY_TIME_MAX: Duration = Duration::from_secs(150);

/// How long ago a request was sent, if its client says.
pub(super) fn age(head: &Parts) -> Result<Option<Duration>, Problem> {
    let Some(sent) = headers::single(&head.headers, http::HeaderName::from_static(SENT_HEADER))?
    else {
        return Ok(None);
    };
    let sent =
        sent.parse().map_err(|_| invalid("Torpor-Sent must be a number of seconds since 1970"))?;
    Ok(Some(Duration::from_millis(unix_ms()).saturating_sub(Duration::from_secs(sent))))
}

/// Refuses a change that may have outlasted the receipt of its key.
pub(super) fn refuse_held(head: &Parts, route: &Route) -> Result<(), Problem> {
    let Some(age) = age(head)? else { return Ok(()) };
    let retention = match route {
        Route::Store(..) | Route::Jobs(..) | Route::Restore(_, RestoreRoute::Fill(_)) => {
            Token::OWNER_RETENTION
        }
        _ => Token::CLIENT_RETENTION,
    };
    if age + RETRY_TIME_MAX < retention {
        return Ok(());
    }
    Err(Code::Overloaded.because(format_args!(
        "by this node's clock the request was sent {} s ago, so it may have been made already",
        age.as_secs()
    )))
}

/// A shard's clock stands still in a switch, so a change that waited for that seems older than the migration.
/// But a deletion erases the audit trail. So if the trail has an entry from before the change was sent, the change was
/// never the last owner's, and its age no longer matters. Returns whether to send it again.
pub(super) async fn renew_if_present_owners(
    change: &mut ControlRequest,
    steps: &Steps<'_>,
) -> Result<bool, Problem> {
    let ControlRequest::Change { service, unix_ms, age: Some(age), .. } = change else {
        return Ok(false);
    };
    if age.is_zero() {
        return Ok(false);
    }
    let sent_by = Duration::from_millis(*unix_ms).saturating_sub(*age) + SENT_ERROR_MAX;
    let (tenant, after) =
        (service.tenant.clone(), Some(Survey::audit_place(sent_by.as_millis() as u64)));
    let trail = ControlRequest::Tenant(TenantRequest::Audit { tenant, after, limit: 1 });
    let ControlReply::Tenant(reply) = steps.ask(trail).await? else {
        unreachable!("that is the reply about a tenant");
    };
    *age = Duration::ZERO;
    Ok(matches!(reply, TenantReply::Audit(page) if !page.items.is_empty()))
}

pub(super) fn check(expires: Instant) -> Result<(), Problem> {
    if now() < expires { Ok(()) } else { Err(too_late()) }
}

/// Reads a body, and moves `expires` on by the time that its client takes.
pub(super) async fn await_client<T>(
    expires: &mut Instant,
    reading: impl Future<Output = Result<T, Problem>>,
) -> Result<T, Problem> {
    // It gets a waker of its own, as it takes each poll for progress of the body.
    let mut reading = FuturesUnordered::from_iter([reading]);
    loop {
        let began = now();
        let read = tokio::time::timeout(LOOK_INTERVAL, reading.select_next_some()).await;
        let waited = now() - began;
        if waited < 2 * LOOK_INTERVAL {
            *expires = *expires + waited;
        }
        if let Ok(body) = read {
            return check(*expires).and(body);
        }
    }
}
