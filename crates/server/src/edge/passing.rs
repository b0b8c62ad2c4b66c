//! A listener's part in a change of program.
//!
//! It stops accepting, so new connections wait for the next program. So does an idle one of plain HTTP/1, which
//! has no state in this process. All others end as they do in a stop, only sooner.

use std::net::{IpAddr, TcpStream};
use std::os::fd::RawFd;
use std::sync::Mutex;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_cell::descriptors::duplicate;

use super::activity::{Activity, Output, Stage};
use super::arrival::Dates;
use super::call::Requests;
use super::{ConnectionSlot, ConnectionTable};

/// A busy client sends its next request within this, and is then told that the connection ends.
pub(super) const PASSING_GRACE: Duration = Duration::from_millis(200);
/// For requests that cross a GOAWAY, where the client does not answer it.
const CROSSING: Duration = Duration::from_millis(300);
pub(super) const LOOK_INTERVAL: Duration = Duration::from_millis(10);

/// Whom a connection is from, as its start has shown.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Origin {
    pub address: IpAddr,
    /// The client used TLS, and a proxy ended it.
    pub was_secure: bool,
}

pub(crate) struct Passed {
    pub socket: TcpStream,
    pub history: History,
}

/// What is known of a connection that waits. It passes to the next program with the socket.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct History {
    /// None if nothing has been read from it.
    pub origin: Option<Origin>,
    pub dates: Dates,
    pub requests: Requests,
}

/// Some while a listener passes its connections on.
#[derive(Default)]
pub(super) struct Passing(Mutex<Option<Vec<Passed>>>);

impl Passing {
    fn with<T>(&self, work: impl FnOnce(&mut Option<Vec<Passed>>) -> T) -> T {
        work(&mut self.0.lock().expect("a panic ends the process"))
    }

    pub fn has_begun(&self) -> bool {
        self.with(|passed| passed.is_some())
    }

    pub fn add(&self, socket: TcpStream, origin: Option<Origin>) {
        let history = History { origin, ..History::default() };
        self.with(|passed| passed.as_mut().map(|it| it.push(Passed { socket, history })));
    }
}

impl Activity {
    fn is_left_open(&self) -> bool {
        self.is_http2 && self.is_idle() && self.output == Output::Flushed
    }

    /// Whether the next byte begins a request of HTTP/1, and the client has been sent all that it is due.
    fn is_between_requests(&self) -> bool {
        self.is_quiet
            && self.output == Output::Flushed
            && self.unfinished_bytes + self.count(Stage::Lingering) == 0
            && !(self.is_http2 || self.is_draining || self.is_shut)
    }
}

impl ConnectionSlot {
    /// Returns whether the next program gets the connection, which must then be dropped unpolled.
    pub(super) fn pass_on(&self, socket: RawFd, origin: Origin) -> bool {
        let passing = &self.table.passing;
        passing.has_begun()
            && self.activity.lock().is_between_requests()
            && duplicate(socket).map(|it| passing.add(it.into(), Some(origin))).is_ok()
    }
}

impl ConnectionTable {
    /// Returns once it accepts no more. `listener` is the task that does.
    pub async fn begin_passing(&self, listener: impl Future) {
        self.passing.with(|passed| *passed = Some(Vec::new()));
        self.close();
        listener.await;
    }

    /// Returns once no request is open, and none can come.
    pub async fn drained(&self) {
        let began = tokio::time::Instant::now();
        let is_over = |it: &mut Activity| {
            let is_silent = it.is_left_open() && began.elapsed() > PASSING_GRACE + CROSSING;
            (it.is_shut || is_silent) && it.is_delivered()
        };
        self.until_all(is_over).await;
    }

    pub async fn answered(&self) {
        self.until_all(|it| it.is_shut || it.is_left_open()).await;
    }

    async fn until_all(&self, test: impl Fn(&mut Activity) -> bool) {
        while !self.all(&test) {
            tokio::time::sleep(LOOK_INTERVAL).await;
        }
    }

    pub fn take_passed(&self) -> Vec<Passed> {
        self.passing.with(|passed| passed.as_mut().map(std::mem::take).unwrap_or_default())
    }
}
