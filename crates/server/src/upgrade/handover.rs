//! Replacing this process's program by another, which gets its listeners, its idle connections and its guests' logs.
//!
//! The process keeps its ID, so its supervisor notices nothing. The descriptors stay open across the `exec`,
//! and a file in memory lists them.

use std::fs::File;
use std::io::{self, Seek, Write};
use std::os::fd::{AsFd, IntoRawFd, OwnedFd, RawFd};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::{Arc, OnceLock};

use anyhow::Context;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{WaitOptions, wait};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use socket2::Socket;
use torpor_cell::descriptors::inherit;
use torpor_cell::stop_signals;

use super::{Found, Places};
use crate::edge::{ConnectionTable, History, Lobby, Passed, Timeouts};
use crate::{log, net};

/// The path of the program that the supervisor started.
const INSTALLED_VARIABLE: &str = "TORPOR_INSTALLED";
/// The descriptor of the list.
const SOCKETS_VARIABLE: &str = "TORPOR_SOCKETS";

#[derive(Serialize, Deserialize)]
struct List {
    /// That of calls comes first.
    listeners: Vec<RawFd>,
    calls: Vec<(RawFd, History)>,
    control: Vec<(RawFd, History)>,
    /// For connections of callers.
    room: usize,
}

/// Those that a program has inherited, or will leave to the next.
#[derive(Default)]
pub(crate) struct Sockets {
    listeners: Vec<std::net::TcpListener>,
    lobby: Option<Lobby>,
    /// For the lobby of those that were inherited.
    pub timeouts: Timeouts,
    control: Vec<Passed>,
    /// Of calls and of control, once they pass their connections on.
    tables: Option<[Arc<ConnectionTable>; 2]>,
}

pub(super) fn has_taken_over() -> bool {
    std::env::var_os(INSTALLED_VARIABLE).is_some()
}

/// It is read once, as Linux gives a file another name once that has been replaced.
pub(super) fn installed() -> io::Result<PathBuf> {
    static PATH: OnceLock<PathBuf> = OnceLock::new();
    let named = std::env::var_os(INSTALLED_VARIABLE).map(|it| Ok(it.into()));
    let present = named.unwrap_or_else(std::env::current_exe)?;
    Ok(PATH.get_or_init(|| present).clone())
}

impl Sockets {
    /// Call it once, before any child is started.
    pub fn inherited() -> anyhow::Result<Sockets> {
        let Ok(number) = std::env::var(SOCKETS_VARIABLE) else { return Ok(Sockets::default()) };
        // The `exec` has killed whatever children were left.
        while let Ok(Some(_)) = wait(WaitOptions::NOHANG) {}
        let List { listeners, calls, control, room } = read(number.parse()?)?;
        let take = |(number, history)| Ok(Passed { socket: inherit(number)?.into(), history });
        let [calls, control] =
            [calls, control].map(|it| it.into_iter().map(take).collect::<io::Result<_>>());
        let listeners = listeners.into_iter().map(|it| inherit(it).map(Into::into));
        let listeners: Vec<_> = listeners.collect::<io::Result<_>>()?;
        let of_calls = listeners.first().context("there is no listener")?;
        let timeouts = Timeouts::default();
        let lobby = Some(Lobby::open(of_calls, (calls?, room), None, timeouts.clone())?);
        Ok(Sockets { listeners, lobby, timeouts, control: control?, tables: None })
    }

    /// The connections of calls and of control, if any sockets were inherited. Take them just before they are served.
    pub fn into_connections(self) -> [Option<Vec<Passed>>; 2] {
        self.lobby.map_or([None, None], |lobby| [Some(lobby.close()), Some(self.control)])
    }

    pub fn begin_leaving(&mut self, tables: [Arc<ConnectionTable>; 2], timeouts: Timeouts) {
        let (room, leaving) = (tables[0].room(), Some(tables[0].clone()));
        // Without it callers wait all the same, in the kernel.
        self.lobby = Lobby::open(&self.listeners[0], (Vec::new(), room), leaving, timeouts).ok();
        self.tables = Some(tables);
    }

    pub fn are_any(&self) -> bool {
        !self.listeners.is_empty()
    }

    /// Like [`net::bind`], unless a listener at that address is `inherited`. It keeps a copy. Calls come first.
    pub fn bind(
        &mut self,
        inherited: &Sockets,
        setting: &str,
        address: &str,
    ) -> anyhow::Result<Socket> {
        let is_there = |listener: &&std::net::TcpListener| {
            listener.local_addr().is_ok_and(|it| net::is_at(it, address))
        };
        let listener = match inherited.listeners.iter().find(is_there) {
            Some(listener) => listener.try_clone()?.into(),
            None => net::bind(setting, address)?,
        };
        self.listeners.push(listener.as_fd().try_clone_to_owned()?.into());
        Ok(listener)
    }

    /// Returns only if it fails. A signal to stop that has come is the next program's.
    pub fn hand_over(self, places: &Places, program: &Found) -> anyhow::Result<()> {
        let list = self.leave_open().context("cannot pass the sockets on")?;
        Err(exec(announce(places, program).env(SOCKETS_VARIABLE, list.to_string())))
    }

    fn leave_open(self) -> io::Result<RawFd> {
        let tables = self.tables.expect("the node has paused");
        let (room, waited) = (tables[0].room(), self.lobby.map(Lobby::close));
        let [mut calls, control] = tables.map(|table| table.take_passed());
        calls.extend(waited.into_iter().flatten());
        let leave = |Passed { socket, history }| Ok((leave_open(socket)?, history));
        let [calls, control] =
            [calls, control].map(|it| it.into_iter().map(leave).collect::<io::Result<_>>());
        let listeners = self.listeners.into_iter().map(leave_open).collect::<io::Result<_>>()?;
        write(&List { listeners, calls: calls?, control: control?, room })
    }
}

fn write(value: &impl Serialize) -> io::Result<RawFd> {
    let mut file = File::from(memfd_create("handover", MemfdFlags::CLOEXEC)?);
    file.write_all(&serde_json::to_vec(value)?)?;
    file.rewind()?;
    leave_open(file)
}

fn read<T: DeserializeOwned>(number: RawFd) -> io::Result<T> {
    Ok(serde_json::from_str(&io::read_to_string(File::from(inherit(number)?))?)?)
}

fn leave_open(descriptor: impl Into<OwnedFd>) -> io::Result<RawFd> {
    let descriptor = descriptor.into();
    fcntl_setfd(&descriptor, FdFlags::empty())?;
    Ok(descriptor.into_raw_fd())
}

/// Writes this program's last log line, and returns the command for the next.
pub(super) fn announce(places: &Places, Found(program, _): &Found) -> Command {
    stop_signals::hold_back(true);
    tracing::info!(event = "HandingOver", program = %program.display(), "runs another program");
    log::flush();
    let mut command = Command::new(program);
    command.args(["node", "run", "--config"]).arg(&places.file);
    command.env(INSTALLED_VARIABLE, &places.installed);
    command
}

/// Call it on the main thread, to which a supervisor's death signal belongs.
pub(super) fn exec(command: &mut Command) -> anyhow::Error {
    let error = anyhow::Error::new(command.exec());
    error.context(format!("cannot run {}", command.get_program().display()))
}
