//! Why a call gets `overloaded`. Each cause has a label in the metrics, and a sentence for the answer's `detail`.
//!
//! A recorded outcome keeps only that sentence, so it is also how a cause travels between nodes.

use crate::{Code, Problem};

macro_rules! causes {
    ($($variant:ident $label:literal $detail:literal,)*) => {
        /// In the order in which a call meets them.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Overload { $($variant,)* }

        impl Overload {
            pub const ALL: &[Overload] = &[$(Overload::$variant,)*];

            pub fn label(self) -> &'static str {
                match self { $(Overload::$variant => $label,)* }
            }

            pub fn detail(self) -> &'static str {
                match self { $(Overload::$variant => $detail,)* }
            }

            pub fn of(problem: &Problem) -> Option<Overload> {
                match (problem.code, problem.detail.as_str()) {
                    $((Code::Overloaded, $detail) => Some(Overload::$variant),)*
                    _ => None,
                }
            }
        }
    };
}

causes! {
    Connections       "connections"        "this node has too many connections",
    TenantConnections "tenant_connections" "this node has no room for more connections of this tenant",
    HostNames         "host_names"         "this node is looking up too many host names",
    Seats             "seats"              "this node has no room for more calls of this tenant",
    Headers           "headers"            "this node has no room for more headers of this tenant",
    Bodies            "bodies"             "this node has no room for more bodies of this tenant",
    KeyedBodies       "keyed_bodies"       "the tenant's large bodies with keys come faster than its share allows",
    Responses         "responses"          "this node has no room for more responses of this tenant",
    Undated           "undated"            "the call lay unread, and its deadline is in doubt",
    Unread            "unread"             "this node is behind with the connection",
    CoreQueue         "core_queue"         "calls come faster than this node can take them",
    InFlight          "in_flight"          "this node has too many calls in flight",
    Network           "network"            "the way to this node's peers is full",
    PeerBodies        "peer_bodies"        "there is no room for the call's body at its holder, or on the way",
    RouteQueue        "route_queue"        "too many calls wait for their routes",
    RouteWait         "route_wait"         "the route could not be read in time",
    KeysInFlight      "keys_in_flight"     "too many calls with a key are in flight",
    Ledger            "ledger"             "the key's ledger is behind",
    Leader            "leader"             "the shard's leader has too much to do",
    QuotaShare        "quota_share"        "the tenant's shard did not say in time whether its quota has room",
    FileCalls         "file_calls"         "the tenant has its share of the calls that read files",
    CellQueue         "cell_queue"         "no cell will come free in time for this tenant",
    CellWait          "cell_wait"          "no cell came free in time",
    CalleeCells       "callee_cells"       "the tenant's last cells are kept for the services that its guests call",
    StreamCells       "stream_cells"       "the tenant's streams have their share of the cells",
    LateStart         "late_start"         "the guest could not be started in time",
    HostBodies        "host_bodies"        "the tenant's bodies come faster than the host can take them",
    HostCpu           "host_cpu"           "the tenant's share of the host's CPU is used up",
    HostBusyCalls     "host_busy_calls"    "the host has too many busy calls to finish more",
    HostLoads         "host_loads"         "too much code is waiting to be loaded",
    HostCells         "host_cells"         "the host has no more cells for guests of this shape",
    HostMemory        "host_memory"        "the host has too little memory left to start the guest",
}

impl From<Overload> for Problem {
    fn from(cause: Overload) -> Problem {
        Code::Overloaded.because(cause.detail())
    }
}
