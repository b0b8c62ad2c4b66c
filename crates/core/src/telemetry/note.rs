//! Rare states that a node reports: the server logs them, and a sweep must reach every one.

macro_rules! notes {
    ($($note:ident $text:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Note { $(#[doc = $text] $note,)* }

        impl Note {
            pub const ALL: &[Note] = &[$(Note::$note,)*];

            pub fn text(self) -> &'static str {
                match self { $(Note::$note => $text,)* }
            }
        }
    };
}

notes! {
    Elected "became the leader",
    Deposed "stopped being the leader",
    PeerRestarted "a peer restarted",
    ClearedByRollCall "rejoined after hearing from every replica",
    ClearedByLeader "rejoined on the word of the leader",
    ClearedByFence "rejoined after hearing from so many replicas that one old disk could hide nothing",
    ClearedByOperator "rejoined on the word of the operator, as some replicas stay away",
    ReplicasAwaited "cannot prove its disk current, and waits for replicas that `torpor cluster status` names",
    RebootWouldWait "is stopping while replicas are silent. If its machine reboots, its shards wait for those, or for `torpor cluster trust-disks`",
    FellSick "is sick: it serves much worse than the other replicas, and `torpor cluster status` says why",
    SickYielded "hands over the lead, because it is sick",
    WellAgain "no longer counts as sick",
    LinkDetoured "its link to a member is down or keeps stalling, so it goes round that",
    TooManyDisksLost "cannot rejoin, because a quorum of replicas lost their disks",
    VoteWithheld "refused a vote to a candidate that may lack committed entries",
    Rebuilt "caught up after losing its disk",
    LogTruncated "dropped entries that were never committed",
    SnapshotInstalled "installed a snapshot",
    SnapshotAbandoned "gave up on a snapshot",
    GroupMoved "took over the state of a group that moved",
    ShardSplit "took over half of a shard that was split",
    HeirBehind "starts empty, as it lacked the end of its parent's log",
    HandoverPutOff "put off a handover, as too few replicas caught up in time",
    MoveGivenUp "gave up a move whose nodes stayed away or are leaving",
    MemberDead "replaces a member that stays silent",
    RepairBraked "replaces no member, because too many are silent at once",
    ShutOut "serves nothing: a recovery went on without this node. Its data stays as it is",
    Recovered "recovered groups that had lost their quorum",
    LeaseLapsed "the route lease lapsed",
    ClockLeapt "moved its clock forward, as a peer's shows that this machine was paused",
    ResultWithheld "withheld a result whose route no second clock bore out",
    HolderOutlived "acknowledged a change after a holder's lease ran out",
    RejectionHeld "held a rejection back until a holder's lease ran out",
    OutpostOutlived "confirmed a change after an outpost's sublease ran out",
    OutpostSwitched "moved a hot service to its next generation",
    OutpostLackedCode "forwards a hot service's calls until its next generation's code is here",
    SubleaseLapsed "the sublease of a hot service lapsed",
    CallReturned "places a call again, because its holder had no lease",
    LookupOvertaken "a route changed while it was being read",
    WarrantRefused "refused a change whose token became void while it waited",
    RunDiscarded "a guest had started for a key that it did not get, and left no trace",
    ReplayedHere "answered a repeated call from this node's own rows",
    ChangeReplayed "answered a repeated change from its receipt",
    DispatchTooOld "dropped a call that its entry may have given up",
    HolderLost "gave up on a call's holder",
    ResultFenced "dropped a result whose lease had ended",
    EffectFenced "stopped a guest that would act after a lease of its call had ended",
    EffectRefenced "gave an effect that is under way a later fence",
    VerdictHeld "holds a failure back until its guest's effects can no longer land",
    ReadBehindWrite "makes a read wait for a write whose fence has passed",
    GuestWentOn "a guest goes on after its response",
    FiringsOutlivedTerm "goes on with the firings of a term that has ended",
    ClaimExpired "closed a claim whose holder fell silent",
    FinishFenced "recorded a late result as lost",
    LedgerFull "refused a key because the ledger is full",
    ClaimPutOff "put off a claim whose guest does not need it yet, for lack of room",
    LedgerBusy "refused a key because commits are falling behind",
    StandingAsked "asked a tenant's leader about its quotas",
    ShareAwaited "a call waits for a larger share of its tenant's quota",
    QueueFull "refused a call because its tenant's queue is full or stands",
    QueueExpired "refused a call that waited too long for a cell",
    TicksReserved "reserves ticks, as more are due than can start",
    FiringRetried "will try a refused firing again",
    ClockSetBack "takes its schedules back, because the wall clocks were set back",
    ClocksDisagree "cannot tell the time, as wall clocks disagree and none is outvoted, so schedules may wait",
    CodeAwaited "a call waits for code that is missing or damaged",
    CodeRepaired "fetched code that was new to it, missing or damaged",
    HostLost "a cell host died with calls on it",
    HostLied "killed a cell host that reported what cannot be true",
    HostKilled "killed a cell host that stopped answering",
}

impl Note {
    /// Whether it can come once per call, and so is worth counting but not logging.
    pub fn is_per_call(self) -> bool {
        use Note::*;
        matches!(
            self,
            LookupOvertaken
                | CallReturned
                | OutpostSwitched
                | DispatchTooOld
                | HolderLost
                | ResultFenced
                | ResultWithheld
                | EffectFenced
                | EffectRefenced
                | VerdictHeld
                | ReadBehindWrite
                | GuestWentOn
                | ClaimExpired
                | FinishFenced
                | LedgerFull
                | ClaimPutOff
                | LedgerBusy
                | StandingAsked
                | ShareAwaited
                | QueueFull
                | QueueExpired
                | TicksReserved
                | FiringRetried
                | CodeAwaited
                | CodeRepaired
                | RunDiscarded
                | ReplayedHere
                | ChangeReplayed
                | HolderOutlived
                | RejectionHeld
        )
    }
}
