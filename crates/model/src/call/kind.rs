//! Who has made a call, and why. The node that makes the call says so, and no client or guest can.

use serde::{Deserialize, Serialize};

use super::SmolStr;
use super::job::JobId;
use crate::Route;
use crate::channel::socket_call::SocketCall;

/// A guest learns of it by headers, which its holder [renders](super::Binding::present).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    #[default]
    Client,
    /// From a guest of the same tenant.
    Service,
    /// A guest's request for a file of its own service, on this route. It never reaches a component, and gets the
    /// files and rules of its caller's revision whatever has been deployed since.
    OwnFile(#[serde(with = "with_settings")] Box<Route>),
    /// A WebSocket's handshake, or its events.
    Socket(SocketCall),
    Firing {
        cron: SmolStr,
        tick_ms: u64,
    },
    Attempt {
        job: JobId,
        /// Counts from 1.
        number: u32,
    },
}

impl Kind {
    pub fn is_firing(&self) -> bool {
        matches!(self, Kind::Firing { .. })
    }

    pub fn is_attempt(&self) -> bool {
        matches!(self, Kind::Attempt { .. })
    }

    /// Whether no client waits for its response.
    pub fn is_background(&self) -> bool {
        self.is_firing() || self.is_attempt()
    }

    pub fn socket(&self) -> Option<SocketCall> {
        if let Kind::Socket(call) = self { Some(*call) } else { None }
    }
}

/// A route's own encoding leaves out the settings of its files, and theirs leaves out the pages.
mod with_settings {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::Route;
    use crate::files::Files;

    pub fn serialize<S: Serializer>(route: &Route, to: S) -> Result<S::Ok, S::Error> {
        (route, route.files.as_ref().map(|it| (it, &it.pages))).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Box<Route>, D::Error> {
        let (route, files) = <(Route, Option<(Files, _)>)>::deserialize(from)?;
        let files = files.map(|(files, pages)| Files { pages, ..files }.into());
        Ok(Route { files, ..route }.into())
    }
}
