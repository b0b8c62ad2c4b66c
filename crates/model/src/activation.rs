//! What passes between a node and its cell hosts. Both read the same machine's clock.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::call::{Kind, Request, Response};
use crate::preparation::ImageRef;
use crate::{Digest, Generation, Instant, Limits, MachineTime, Problem, ServiceId};

/// A cell host's place in its node's fixed set. A replacement takes the same place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HostId(pub u16);

impl HostId {
    /// The driver itself, for [orders to serve files](crate::files::FileOrder).
    pub const FILES: HostId = HostId(u16::MAX);
}

/// Names one use of one cell, and is never used again within a boot of its node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ActivationId(pub u64);

/// The right to run one call on one cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActivationLease {
    pub id: ActivationId,
    pub generation: Generation,
    /// When its node gave the order. A host that reads it much later was stalled.
    pub granted: MachineTime,
    /// The call is refused unless its host gives it a first turn, to load or to run, before this.
    pub turn_by: MachineTime,
    /// The guest may not start at or after this: its route may be stale, or its caller gone.
    pub start_by: MachineTime,
    pub deadline: MachineTime,
    /// Its caller may yet give it more time. Its node then keeps the deadline, and its host only the
    /// service's `timeout`.
    pub may_be_extended: bool,
}

impl ActivationLease {
    /// For a host that has `read` the order only now. The time that it lay unread was no wait in a line.
    pub fn turn_by_after_read(&self, read: Instant) -> Instant {
        let (granted, turn_by) = (self.granted.0, self.turn_by.0);
        let half_time = granted + (self.deadline.0 - granted) / 2;
        turn_by + (read - granted).min(half_time - turn_by)
    }

    /// When its host stops a guest that has not responded, and that began at `start`.
    pub fn host_deadline(&self, start: Instant, limits: &Limits) -> Instant {
        if self.may_be_extended { start + limits.timeout.0 } else { self.deadline.0 }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activation {
    pub lease: ActivationLease,
    pub kind: Kind,
    pub service: ServiceId,
    pub component: Digest,
    /// The guest starts from this, and has only its archives from the component.
    pub image: Option<ImageRef>,
    pub limits: Limits,
    pub variables: BTreeMap<String, String>,
    pub secrets: Secrets,
    pub response_bytes_max: usize,
    /// Its revision streams, which also holds for the requests that the guest makes.
    pub streaming: bool,
    pub request: Request,
}

impl Activation {
    /// What its host must load.
    pub fn code(&self) -> ImageRef {
        self.image.unwrap_or(ImageRef { name: self.component, key: None })
    }
}

/// Plain values by name. Printing them shows only the names.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secrets(pub BTreeMap<String, String>);

impl fmt::Debug for Secrets {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.0.keys()).finish()
    }
}

/// Sent at most once per activation, when its response is complete and the guest goes on. From then
/// on the host holds it only to its service's limits, and not to the call's deadline.
///
/// One more comes first for the head of a stream. That response is complete once its reader has taken it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Responded {
    pub id: ActivationId,
    pub response: Response,
    pub is_head: bool,
    pub waited: Duration,
    pub wake: Option<Duration>,
    pub run: Duration,
}

/// Sent exactly once per activation, after the guest has really stopped and its cell is free.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finished {
    pub id: ActivationId,
    pub ending: Ending,
    /// How long the call waited in its host for a first turn.
    pub waited: Duration,
    /// The time that loading the code took, if it was not loaded already.
    pub wake: Option<Duration>,
    pub run: Duration,
    /// The host's CPU time for this call, with that of loading its code.
    pub cpu: Duration,
    /// The most that it held at once: memories, tables, handles and bodies.
    pub memory_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    Answered(Response),
    /// A trap or a limit; or a refusal, where the host could not give the guest a start.
    Failed(Problem),
    /// The guest did not run, because `start_by` had passed.
    TooLate,
    /// The guest did not run, because its native code is missing or damaged on this node.
    CodeUnusable,
    /// Stopped on the node's request, before or after it started.
    Cancelled,
    /// The guest had responded, and has now stopped too. If it was cut short, its log says why.
    AfterResponse,
    /// Only of files: they have no answer, so the call goes to the component on their route.
    NoFile,
}

/// What the compiler learned about a component, kept with the record of its upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComponentFacts {
    pub size_bytes: u64,
    /// The initial sizes of its memories together, which a service's limit must cover.
    pub memory_bytes_min: u64,
}
