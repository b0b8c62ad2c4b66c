//! What to simulate. A plan, and the code, decide every byte of a run.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use torpor_model::Invalid;
use torpor_state::planted::Planted;

/// As in a real cluster.
pub const NODES_MAX: u16 = 1000;

macro_rules! scenarios {
    ($($scenario:ident $name:literal $nodes_min:literal $about:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Scenario { $(#[doc = $about] $scenario,)* }

        impl Scenario {
            pub const ALL: &[Scenario] = &[$(Scenario::$scenario,)*];

            pub fn name(self) -> &'static str {
                match self { $(Scenario::$scenario => $name,)* }
            }

            pub fn about(self) -> &'static str {
                match self { $(Scenario::$scenario => $about,)* }
            }

            fn sizes(self) -> RangeInclusive<u16> {
                match self { $(Scenario::$scenario => $nodes_min..=NODES_MAX,)* }
            }
        }

        /// Invokes a macro with the name of each [`Scenario`], so that each gets a test.
        #[macro_export]
        macro_rules! for_each_scenario {
            ($then:ident) => { $($then!($scenario);)* };
        }
    };
}

scenarios! {
    Random          "random"            1 "The seed picks the cluster, its bounds, the workload and the faults",
    PausedHolder    "paused-holder"     3 "A node or a cell host is frozen for 15 s while a rollout moves on",
    HiddenPause     "hidden-pause"      3 "A machine in each role is paused together with its clock, for 50 ms to 15 s",
    PausedMachine   "paused-machine"    5 "The same with two nodes on a machine, which must not check each other's clocks",
    Streams         "streams"           3 "Streams outlast a rollout, and then their holders and entries freeze, pause and are cut off",
    Connections     "connections"       10 "Calls are given up while their guests dial or write over TCP, and one dials what another has looked up",
    Channels        "channels"          10 "Subscribers miss a whole term, lose their leader amid publishes, and get them out of order",
    Sites           "sites"             3 "A hot site's files are switched and rolled back amid faults, and then collected, damaged and moved",
    Stores          "stores"            3 "A service's owner and its guests use the same keys, through failovers, a purge and a move",
    ServiceRestore  "service-restore"   3 "Two operators restore one service at once, beside its owner's deploys and writes",
    Jobs            "jobs"              3 "Jobs wait through an election and a suspension, pass a backlog, lose their leader, and run while shards move",
    DisputedSends   "disputed-sends"    2 "Delayed jobs are in the log at an election, after which the two wall clocks disagree",
    ThawedChange    "thawed-change"     3 "A node thaws with writes that were since made elsewhere, and whose receipts have gone",
    WakeStorm       "wake-storm"        1 "Every node restarts, and then all services are called within a second",
    CatalogGrowth   "catalog-growth"    1 "Dormant services are added, and an idle cluster does no more work",
    Overload        "overload"          1 "Three times capacity is offered, with and without keys, and the excess is refused in time",
    NoisyTenants    "noisy-tenants"     1 "Modest tenants call beside spinners, sleepers, floods and a crawler",
    Quotas          "quotas"            2 "A tenant's calls move between nodes and flood them, and only those over its quota are refused",
    NestedCalls     "nested-calls"      1 "Callers want three times the cells there are, their callees still get some, and then a node freezes at a host call",
    Spill           "spill"             3 "One node gets twice what it can take, and the other replicas take the rest",
    HotService      "hot-service"       10 "One service gets more than its replicas can take, spreads, is rolled out, and shrinks back",
    HotFaults       "hot-faults"        10 "Random faults, in a cluster where every call makes its service hot",
    FrozenTimeout   "frozen-timeout"    10 "A holder freezes, and its entry still keeps to the service's timeout",
    GivenUp         "given-up"          10 "Guests write while their entry, their caller's entry, their ledger or their scheduler gives them up",
    FarLeader       "far-leader"        20 "A ledger's leader dies or freezes, and keyed calls on other nodes go on",
    FarFromSubleaseHolders "far-from-outposts" 10 "Replicas lose their leader and shards move, and calls on outposts go on",
    StopAll         "stop-all"          3 "All nodes are stopped one shortly after another, and the calls of the last one finish",
    DrainAndRemove  "drain-and-remove"  4 "A node is drained and removed while clients go on calling it, and each waits for the calls that it has",
    SlowClaims      "slow-claims"       10 "Claims take longer than a lease, or than their deadlines, and no key is lost",
    HeldOutcome     "held-outcome"      10 "Outcomes are long on their way to a ledger, and count unless their route lease has a gap",
    ExpiredClaim    "expired-claim"     10 "A holder claims a key again after its result was replayed and has expired, and must not say that it never ran",
    UnheardLedger   "unheard-ledger"    10 "A holder is cut off from a ledger, and says so in time to try another node",
    StaleReplay     "stale-replay"      3 "A replica that is behind has an outcome which has expired, and must not replay it",
    RacingKeys      "racing-keys"       3 "Guests start before their claims, several for one key and some on a stale route, and leave no trace",
    LateCallees     "late-callees"      1 "Guests respond while their calls to other services are under way, and those outlive the client's deadline",
    ChangedTimeout  "changed-timeout"   10 "A timeout is lowered while a holder is frozen, and then the entry hears no replica",
    DrainFirings    "drain-firings"     4 "A shard's leader is drained during long firings and keyed calls, and none is lost",
    Collection      "collection"        1 "Random faults while code is collected, and then only named code is left",
    SlowCollector   "slow-collector"    3 "A replica collects code while its disk is seconds behind the log",
    FullDisks       "full-disks"        3 "A tenant with no quota floods small disks, and then something else fills them",
    TornOnFullDisk  "torn-on-full-disk" 1 "A node dies within a large commit and starts on a full disk, and its store stays intact",
    FlipAfterSplit  "flip-after-split"  3 "Directly after a split, one bit flips in a store's root, label or verdict, and nothing is lost",
    NoRoomForCode   "no-room-for-code"  3 "One disk takes no more code, and calls go to the other replicas",
    SlowRebuilds    "slow-rebuilds"     2 "A node loses uploads in four ways, and is not ready before they have slowly come back",
    RealGuests      "real-guests"       1 "Random faults, with real components in place of modelled guests",
    RestartWhileDown "restart-while-down" 3 "One node restarts while another stays down",
    OldVolume       "old-volume"        3 "A node's data and witness are put back, while all that know better stay away",
    LoneDisk        "lone-disk"         1 "A disk from a time of one replica is put back after the cluster has grown, while the one that knows better stays away",
    PowerCut        "power-cut"         3 "Every machine reboots and some never return, so shards go on or name whom they wait for",
    ForgottenAck    "forgotten-ack"     5 "A rebooted node forgets an entry that its leader still counts, and cannot reach that leader",
    SlowLeader      "slow-leader"       3 "One leader's syncs are slow and it hands over; then all are slow and nobody does",
    SlowElection    "slow-election"     3 "A leader dies or freezes while all syncs are slow, and no call at another node fails",
    SickNode        "sick-node"         3 "A leader has a slow disk, lost packets, stolen cores or a broken link, and calls elsewhere stay quick",
    BrokenLinks     "broken-links"      3 "One link breaks, flaps, loses packets or only its calls, and neither holds calls up nor silences subscribers",
    DeadMinority    "dead-minority"     3 "Zones are up to 300 ms apart, a machine stays dead, and changes, keys and schedules go on",
    NarrowUplinks   "narrow-uplinks"    5 "A snapshot shares its leader's uplink with the heartbeats, makes nobody sick, and outlives an election",
    KillUnderLoad   "kill-under-load"   3 "One node is killed under load, and only calls in flight on it fail",
    RollingRestart  "rolling-restart"   3 "Every node is stopped and started in turn under load, with no failed call",
    RollingUpgrade  "rolling-upgrade"   3 "The same with another engine, and back again, and no call waits for code",
    Switch          "switch"            3 "All nodes change their protocol together and back, with no failed call, and then one fails midway",
    FreezeUnderLoad "freeze-under-load" 10 "One node freezes under load, and gets no new calls after 300 ms",
    QuorumLost      "quorum-lost"       1 "Most disks of a shard are wiped, and it refuses instead of going back in time",
    ReplacedHost    "replaced-host"     1 "A cell host dies and is replaced within one step of its node",
    DiskAfterDisk   "disk-after-disk"   2 "Each disk is wiped, in a power cut, the moment that the last one's node is ready",
    MachineAfterMachine "machine-after-machine" 2 "Each machine is put back to before an upload, the moment that the last one is ready",
    SlowDisks       "slow-disks"        1 "Every sync takes up to a second or more, and leaders must still be elected",
    StalledDisk     "stalled-disk"      1 "A leader's disk stops answering for longer than the node waits for it",
    SlowSnapshot    "slow-snapshot"     3 "A wiped node catches up over a slow link while changes go on",
    NarrowSnapshot  "narrow-snapshot"   3 "A wiped node gets few bytes a second and has a slow sync, and gets each row once",
    OutrunSnapshot  "outrun-snapshot"   3 "More is written during a snapshot than the log holds, and the node still catches up",
    NarrowAsks      "narrow-asks"       3 "Large outcomes wait for a narrow link to their leader, and each crosses it once",
    LatePeers       "late-peers"       10 "Calls between all nodes are late for a while, and entries refuse none and ask little more",
    BriefOutage     "brief-outage"      3 "A follower misses several times the usual log, and needs no snapshot",
    ForgottenConfirm "forgotten-confirm" 3 "A replica confirms a change and loses power, while its leader's disk is slow",
    DeletedKey      "deleted-key"       10 "A key of a deleted service is sent again while its ledger is down, and is not told that nothing is there",
    ImpatientKey    "impatient-key"     1 "A call's deadline passes while its key is claimed, and the key says that nothing ran",
    WrongClock      "wrong-clock"       3 "One clock is wrong after a pause, and beside a dead node, while schedules are added",
    TroubledTicks   "troubled-ticks"    3 "Around a tick, a leader dies, a disk stalls, a cell host dies and a timeout is raised",
    LargeTick       "large-tick"        1 "A thousand ticks are due at once: none is dropped within its grace, and few are lost with a leader",
    CrowdedSchedules "crowded-schedules" 1 "One tenant has more slow firings than a shard holds, and another misses no tick",
    Churn           "churn"             1 "Random faults, while nodes join, drain, leave and are replaced",
    Resize          "resize"            3 "The cluster grows and all its founders leave, with no failed call",
    Replace         "replace"           10 "A zone is cut off and nothing moves; then a machine dies and is replaced",
    LeftBehind      "left-behind"       3 "A replica is cut off and drained, and its heirs must outwait its lease",
    LeaderInMinority "leader-in-minority" 5 "A leader is cut off with one follower, and taken for gone by the others",
    ChangeAfterMove "change-after-move" 10 "A deploy follows a move at once, and waits for no lease but a hot service's",
    CutOffSuccessor      "cut-off-heir"      3 "A heir's replica is cut off before the heir's first entry, and later from its leader, and its leases end",
    StalePeer       "stale-peer"        5 "A wiped node hears only a peer that missed the moves to it, and must not be ready",
    UnawareReplica  "unaware-replica"   5 "An upload counts on a wiped node that has not heard of its shard, and that must keep the code",
    RootDown        "root-down"         15 "The root is lost in the middle of a move, and calls and deploys go on",
    Backup          "backup"            1 "Random faults and handovers during a backup, from which a cluster of another size is restored",
    Recover         "recover"           1 "A shard loses its quorum and is recovered amid faults, and then its old replicas come back together",
    Certificates    "certificates"      3 "Orders for certificates meet dead nodes, new owners, moves and a tenant with many names",
    RevokedToken    "revoked-token"     3 "Changes are held up while their token is revoked or rotated, and none is made after that",
    Domains         "domains"           3 "Custom domains move amid faults and pauses, and no call goes by a binding that was replaced",
    Tenants         "tenants"           3 "A tenant is suspended, resumed and deleted, each beside a fault, and its name's next owner gets nothing of it",
    NextOwner       "next-owner"        3 "A tenant's name is given out again, and the operator's requests and a replica's word of the deletion come late",
    RecoveredOutcomes "recovered-outcomes" 10 "A recovery brings back a deleted tenant's outcomes, and the name's next owner uses their keys",
    RecoveredTenants "recovered-tenants" 10 "A recovery goes back to before a suspension or a deletion, which holds all the same and spares the next owner",
    Restores        "restores"          1 "Clusters are restored one from another with one wrong clock, and no tick or generation comes twice",
    StaleSurvivor   "stale-survivor"    3 "A recovery with one wrong clock goes on from a cut-off leader, which missed outcomes, ticks and a revocation",
    ForgottenMember "forgotten-member"  3 "A recovery goes on from a node that missed a joining and a removal, and those who know of them are shut out",
    BrokenRecovery  "broken-recovery"   5 "A recovery is broken off when only some have its notice, and is repeated on any sides; only the last serves",
    HinderedRecovery "hindered-recovery" 5 "The survivor that a recovery goes on from lacks code, and has no room or loses the other survivor",
    CutAfterRecovery "cut-after-recovery" 15 "A recovered shard waits for its backup while a zone is cut off, and only the members that were given up must go",
    Fleet           "fleet"             10 "10 services per node squared; idle costs are counted, and then nodes join and drain",
    Traffic         "traffic"           15 "Machines pay for each packet, and forward calls within their means, beyond them, and far apart",
    Envelopes       "envelopes"        20 "Counts what nodes send beside their calls, and the calls that a frozen or a killed node costs",
    SuddenHeat      "sudden-heat"       5 "A service jumps from no calls to 15% of all, which is more than its home can take",
    WeakMachines    "weak-machines"     5 "One machine in eleven is too slow for its packets, and the others take over its services",
    HotFlood        "hot-flood"        41 "One service gets far more packets than its replicas' machines can take",
    WideFlood       "wide-flood"       41 "All machines get twice the packets that they can take, and then the usual again",
    PowerCutFlood   "power-cut-flood"  41 "Half the machines stop under load, and all the others look for holders",
    QuietPairs      "quiet-pairs"      20 "Calls go between nodes that have long been quiet: long ones, short ones, through a cut and after a hidden pause",
    CallRecords     "call-records"      3 "Any node shows each call once, and none to its tenant's next owner",
    Activity        "activity"          3 "One node sums up the recent calls of all, and names a frozen one as silent",
    Schedules       "schedules"         3 "Schedules go through wrong clocks, a failover and an outage",
}

impl Scenario {
    /// For scripts that count on every node being a replica of every shard, and on how many survive.
    fn only_sizes(self) -> Option<&'static [u16]> {
        match self {
            Scenario::StaleSurvivor => Some(&[3, 5]),
            Scenario::RecoveredTenants | Scenario::RecoveredOutcomes => Some(&[10]),
            Scenario::HinderedRecovery => Some(&[5]),
            _ => None,
        }
    }
}

impl Default for Scenario {
    fn default() -> Scenario {
        Scenario::ALL[0]
    }
}

impl FromStr for Scenario {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Scenario, Invalid> {
        Scenario::ALL.iter().copied().find(|scenario| scenario.name() == text).ok_or_else(|| {
            let names: Vec<_> = Scenario::ALL.iter().map(|scenario| scenario.name()).collect();
            Invalid(format!("there is no scenario {text:?}; choose from {}", names.join(", ")))
        })
    }
}

impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Plan {
    pub seed: u64,
    pub scenario: Scenario,
    /// In place of the size that the seed or the scenario would pick.
    pub nodes: Option<u16>,
    pub planted: Planted,
}

impl Plan {
    pub fn validate(&self) -> Result<(), Invalid> {
        let (scenario, sizes) = (self.scenario, self.scenario.sizes());
        if let (Some(nodes), Some(only)) = (self.nodes, scenario.only_sizes())
            && !only.contains(&nodes)
        {
            let only = only.iter().map(u16::to_string).collect::<Vec<_>>().join(" or ");
            return Err(Invalid(format!(
                "the scenario {scenario} needs {only} nodes, not {nodes}"
            )));
        }
        match self.nodes {
            Some(nodes) if !sizes.contains(&nodes) => Err(Invalid(format!(
                "the scenario {scenario} needs {} to {} nodes, not {nodes}",
                sizes.start(),
                sizes.end()
            ))),
            _ => Ok(()),
        }
    }

    /// What to give `torpor` to run this plan.
    pub(crate) fn arguments(&self) -> Vec<String> {
        let Plan { seed, scenario, .. } = self;
        let nodes = self.nodes.map(|nodes| format!("--nodes {nodes}")).unwrap_or_default();
        let line = format!("sim run --seed {seed} --scenario {scenario} {nodes}");
        line.split_whitespace().map(String::from).collect()
    }
}
