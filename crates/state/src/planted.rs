//! Bugs planted on purpose, to prove that the simulator and its checkers would catch them.
//!
//! Without the `planted` feature no bug can be switched on, and the compiler removes them all.

macro_rules! bugs {
    ($($(#[$doc:meta])* $bug:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Bug { $($(#[$doc])* $bug,)* }

        /// Invokes a macro with the name of each [`Bug`], so that each gets a test.
        #[macro_export]
        macro_rules! for_each_bug {
            ($then:ident) => { $($then!($bug);)* };
        }
    };
}

bugs! {
    /// A new leader forgets that its predecessor's route leases may still run.
    NoNewLeaderWait,
    /// A route change is acknowledged when it commits, whatever the holders know.
    NoHolderWait,
    /// A rejection leaves at once, although it shows a change that is not in force yet.
    EarlyRejection,
    /// An empty list leaves at once, although it shows a delete that is not in force yet.
    EarlyAbsence,
    /// A replica confirms a change, whatever the sublease holders under it know.
    NoSubleaseHolderWait,
    /// A switch is ordered although a member has not passed its check.
    SwitchUnchecked,
    /// The orders after a switch no longer tell of it.
    ForgetSwitch,
    /// A switch goes back to a program that cannot read the stores.
    BackPastFormat,
    /// A node judges leases by the time of its last step.
    CachedNow,
    /// A holder counts its route lease from the grant's arrival.
    LeaseFromReceipt,
    /// A holder uses a grant before it has applied the grant's index.
    GrantBeforeIndex,
    /// A leader grants leases and answers reads without asking a quorum whether it still leads.
    NoLeadershipCheck,
    /// A leader answers a read before it has applied what its followers already run.
    ReadBeforeApply,
    /// A route change leaves the old route in the cache.
    StaleRouteCache,
    /// An entry returns a result however late it arrives.
    NoReceiverFence,
    /// A holder moves the fence of a key's result on, whether or not its route lease has lasted.
    RefenceWithoutLease,
    /// A thawed holder runs calls that their entry gave up long ago.
    RunAbandoned,
    /// A node acts for a guest whose lease has ended.
    HostCallWithoutLease,
    /// The guest of a keyed call acts whether or not its claim was renewed.
    ActWithoutClaim,
    /// A guest acts until its holder's own reckoning of the deadline, whatever its entry has promised.
    ActWithoutCallLease,
    /// A firing acts whether or not another leader has recorded it as lost.
    FireWithoutClaim,
    /// A leader fires ticks that it has only reserved.
    FireReserved,
    /// A leader claims all ticks that are due, however long they will wait.
    ClaimAhead,
    /// A tick ends after a few refusals, however much grace it has left.
    DropRefusedTick,
    /// An entry says `lease_lost` as soon as a link breaks.
    Impatient,
    /// A holder reports a failure while a write or a callee may still take effect.
    HastyVerdict,
    /// A node takes a message although it has forgotten the body that went ahead of it.
    ForgottenBody,
    /// A read passes a write that is still in the log, although its call may have failed.
    ReadPastWrite,
    /// A keyed call is answered before its outcome is recorded.
    ReplyBeforeFinish,
    /// An overloaded holder calls its refusal of a keyed call final, without recording it.
    LocalFinalRefusal,
    /// A key's outcome goes to any request with the same method, target and body.
    KeyIgnoresCredentials,
    /// A second outcome overwrites the first.
    FinishOverwrites,
    /// A retried change makes a second generation.
    NoReceipts,
    /// A rollback, or the drop of a canary, brings back the old secrets unasked.
    RollbackRevivesSecrets,
    /// A bare rollback repeats the generation before the current one, whatever that was.
    RollbackOneGeneration,
    /// A delete erases the data that a rollback should bring back.
    DeleteErasesData,
    /// A replica with an empty or old disk votes as if it had forgotten nothing.
    VoteWithLostDisk,
    /// A disk that nothing vouches for is trusted after 10 s.
    TrustAfterWait,
    /// The only replica of a group counts as whole on its own word, and so do its successors.
    TrustLoneDisk,
    /// A replica answers a roll call's fence without leaving its term.
    NoRollCallFence,
    /// Entries count as stored before they are synced.
    AckBeforeSync,
    /// A store writes each root to one page, and goes on from the root before if that is damaged.
    RootOnOnePage,
    /// A store's recovery claims the extents that an unfinished record names.
    ClaimForTornRecord,
    /// Code is recorded once one replica has it.
    CodeWithoutQuorum,
    /// An upload is recorded although a replica that it counts on has begun to collect since.
    NoUploadFence,
    /// A replica collects code before it has applied its own fence.
    CollectWhileBehind,
    /// A new leader fires the ticks that its predecessor claimed.
    FireInheritedClaims,
    /// Schedules that follow a clock back fire the same ticks again.
    RewindRefires,
    /// A successor forgets that its parent's route leases may still run.
    NoParentWait,
    /// A leader takes a lease for ended by its own clock, although a quorum has extended it.
    IgnoreExtensions,
    /// A replica that leaves a shard says that it has let go, while its subleases still run.
    LetGoOfSubleases,
    /// A holder prolongs its leases on the word of one replica that a successor has not begun.
    InterimWithoutQuorum,
    /// A successor's replica says that its log has not begun, whatever that holds.
    NeverBegun,
    /// A group is handed over to replicas that lack some of its code.
    ReleaseWithoutCode,
    /// A node that lost its disk is ready once its map is as new as that of the peers that it hears.
    TrustStalePeers,
    /// A node collects code before it knows all the groups that count on it.
    CollectUnawares,
    /// A key-value write that is sent again takes effect again.
    WriteWithoutReceipt,
    /// A leader takes a key-value write however long ago its activation lease ended.
    UnfencedWrite,
    /// A node hears peers of another history, and as a leader takes their RPCs.
    NoRecoveryEpochFence,
    /// A group has as many replicas as there can be, even if one zone then holds half of them.
    SizeIgnoresZones,
    /// A node refuses calls by its share of a quota, however long ago it asked for that.
    StaleShare,
    /// A change of quotas is acknowledged while nodes may still refuse by the old ones.
    HastyRaise,
    /// A node with no shard stays ready when it is removed.
    ReadyWhenRemoved,
    /// A leader lets tenants store whatever the replicas' disks have left.
    NoReserve,
    /// A leader takes a claim whatever room its tenant's running calls have reserved.
    NoReservation,
    /// A backup keeps each key as it was when its own shard was read.
    KeysOfOneMoment,
    /// A shard that is restored or recovered believes the operator's clock alone.
    ResumeByOneClock,
    /// A wait begins at the earlier of two clocks that disagree.
    OneWallTime,
    /// Generation numbers skip by a fixed count, if they have skipped before.
    FixedGenerationSkip,
    /// A node serves on after a notice has shut it out.
    DeafToNotices,
    /// A recovery leaves good the tokens whose revocation it may have lost.
    RecoveryRevivesTokens,
    /// A recovery keeps the outcomes that its survivor cannot know to be committed.
    UncommittedOutcomes,
    /// A change is made however long ago its token was checked.
    NoTokenLease,
    /// A revocation is acknowledged while changes with that token may still be on their way.
    EarlyRevocation,
    /// A node ignores what peers say of its clock.
    NoLeap,
    /// A clock leaps only as far as a peer's bound, which falls short of the pause.
    LeapToBound,
    /// A leap also ends the waits for other nodes' leases.
    LeapEndsWaits,
    /// A read that waits through a leap passes a write whose call had failed.
    ReadPastLeap,
    /// A leader answers a read although only peers that cannot show a pause have heard it since.
    UncheckedRead,
    /// A result leaves before any peer has checked its holder's clock.
    UncheckedResult,
    /// So does an outbound request, or a call with a key.
    UncheckedRequest,
    /// A reply shows a route that a leap has found stale.
    StaleRouteShows,
    /// A leader takes its own node's writes and outcomes by its own clock alone.
    UncheckedCommand,
    /// A replica replays an outcome from its own rows, however old those are.
    ReplayExpired,
    /// It judges their age by its own clock alone.
    UncheckedReplay,
    /// A guest has effects before its key's claim is durable.
    ActTentatively,
    /// A run is billed before its key's claim is durable.
    BillTentative,
    /// A leader records the outcome that a claim carries, however late that comes.
    ClaimPastFence,
    /// A leader takes a claim whose route lease has ended, and drops only its outcome.
    ClaimOnStaleRoute,
    /// A leap passes over the calls that are still in the edge.
    LeapSparesEdge,
    /// A call is out of time by a leap, although it came after the pause.
    LeapTimesOut,
    /// A guest whose key's claim has ended runs on until its next effect.
    OutliveClaim,
    /// The same for the claim of a tick.
    OutliveTick,
    /// A claim confirms a run whose route lease has ended.
    ConfirmWithoutLease,
    /// A holder records a refusal, although an unanswered claim has carried its run's result.
    RefuseWhatMayCount,
    /// A peer that did not hear this node before a pause counts as a check of its clock.
    TrustStranger,
    /// So does a peer on the same machine, although the others can go on without that.
    TrustOwnMachine,
    /// What passes between two nodes of one machine needs no check.
    ForwardWithinMachine,
    /// A peer that has been quiet for long is thought to hide no pause.
    TrustQuietPeer,
    /// A lease is renewed although no peer can tell that it has had no gap.
    RenewUnwatched,
    /// The first fence of a stream lasts for ever.
    EndlessStreamFence,
    /// A stream that has come to its end succeeds, whatever becomes of its call.
    EndIsSuccess,
    /// A later fence for the body of an outbound request lasts for ever.
    EndlessUploadFence,
    /// The body of an outbound request ends when its guest does.
    CutUploadEnds,
    /// A node that has missed a tenant's deletion shows its calls to the name's next owner.
    HeirSeesCalls,
    /// A tenant sets the certificate of a name that is not its own.
    CertifyAnyName,
    /// An order stores its certificate after a later claim, an upload or a change of owner.
    OrderWithoutClaim,
    /// One tenant's orders for certificates all start at once.
    UnpacedOrders,
    /// A listing is recorded although its service lacks one of its parts.
    ListingWithoutParts,
    /// A part is collected whatever listings hold it.
    UnheldParts,
    /// A change of a domain is acknowledged while name leases on its old row may still run.
    EarlyDomainChange,
    /// An entry counts a name lease from the answer's arrival.
    NameLeaseFromReceipt,
    /// A name lease counts before any peer has checked the clock.
    UncheckedNameLease,
    /// Name leases outlast a leap, and a silence after which any peer may check the clock.
    NamePastLeap,
    /// An entry believes its edge about a domain's service, however long ago that looked it up.
    TrustEdgesName,
    /// A deleted service comes back while it still has domains.
    ReturnBeforeRetirement,
    /// A retirement does not wait for the bindings that are on their way.
    RetireBeforeBindings,
    /// A retirement ends while name leases on its domains may still run.
    RetireBeforeLeases,
    /// An order for a tenant is done once one shard has it.
    OrderInOneShard,
    /// A sick node keeps the lead.
    SickLeaderStays,
    /// A node takes itself for sick however slow the others are.
    SickAmongSlow,
    /// A sick node returns as soon as it looks well.
    NoProbation,
    /// A node never seeks a peer through a third.
    NoDetour,
    /// Each envelope that a broken link drops ends the sessions that a relay carries.
    DropsEndSessions,
    /// A link is tested only on a detour, so its connection for calls can die unnoticed.
    UntestedLink,
    /// A link that keeps stalling is used again as soon as it answers.
    NoLinkProbation,
    /// A replica extends leases because its grants are old, although they keep coming.
    ExtendOldGrants,
    /// A new term ends the pull of a snapshot.
    PullEndsWithTerm,
    /// A node blames its network for heartbeats that wait behind its own snapshot.
    SickByOwnQueue,
    /// A suspension leaves the tenant's routes in the cache.
    SuspensionKeepsRoutes,
    /// A replica confirms a suspension, whatever the sublease holders under it know.
    SuspensionSparesSubleases,
    /// The running calls of a deleted tenant go on.
    DeletionSparesCalls,
    /// A tenant is erased before its calls' last effects and its name leases have ended.
    HastyErasure,
    /// The next owner of a tenant's name starts again at generation 1.
    NoGenerationFloor,
    /// An erasure leaves nothing by which to tell the last owner's requests from the next one's, and no migration
    /// follows. The simulator also makes stores of format 5 with it.
    ErasureWithoutTraces,
    /// A recovered shard serves before it has got the tenants' standings.
    ServeWithoutStandings,
    /// A replica that learns late of a deletion takes it for that of the name's next owner.
    DeletionByName,
    /// A holder replays any outcome that it finds under its tenant's name.
    ReplayByName,
    /// An order that was done is not spread again after a recovery.
    RecoveryUndoesOrders,
    /// A deletion that a recovery has revived is carried out again in shards that have finished it.
    RevivedDeletionRepeats,
    /// A node stops waiting for its uploads after some seconds.
    ReadyAfterWait,
    /// A node starts without comparing its code with its rows.
    TrustCodeFolder,
    /// A replica that cannot be asked for an upload counts as having denied it.
    SilenceDenies,
    /// A TCP connection is opened however long after its fence the server accepts.
    UnfencedConnection,
    /// A recent check of the clock covers what a guest writes to its connection afterwards.
    CheckCoversLaterWrites,
    /// One call's lookup opens its addresses to other calls.
    SharedLookups,
    /// A node makes a change however long ago it got the request.
    EndlessChange,
    /// The receipt of an owner's key-value write lasts only as long as a guest's.
    ShortOwnersReceipt,
    /// A revision keeps its image when its secrets change.
    ImageKeepsOldSecret,
    /// A change is made before its image is.
    ChangeWithoutImage,
    /// A job is due as soon as it is kept.
    JobBeforeDelay,
    /// A key makes another job once its first is done.
    JobKeyEndsWithJob,
    /// A service's jobs start however many of them run.
    JobsUnlimited,
    /// A job that is refused has used an attempt.
    RefusalCostsAttempt,
    /// An attempt whose leader fell silent is taken never to have started.
    LostAttemptIsFree,
    /// A new leader tries jobs again although its predecessor renews their claims.
    RetryLiveAttempts,
    /// An attempt acts whether or not another leader has recorded it as lost.
    AttemptWithoutClaim,
    /// A leader does not look for the jobs of a tenant that is resumed.
    ResumptionForgetsJobs,
    /// A tick that fails is not tried again, although its schedule has attempts.
    TickWithoutJob,
    /// A canary takes its share of attempts, whether or not it takes jobs.
    AttemptOnAnySide,
    /// A write that a leader has refused with a doubt is reported as not made.
    DoubtBecomesDenial,
    /// A read shows a key until that is removed.
    ReadIgnoresExpiry,
    /// A service's keys expire without its leader's knowledge.
    UnindexedExpiry,
    /// A leader removes the keys that are about to expire too.
    RemoveKeysEarly,
    /// A key that is set again keeps its expiry.
    ExpiryOutlivesSet,
    /// A batch writes although a condition does not hold.
    FailedBatchWrites,
    /// A relay trusts a cursor of an earlier term, whatever the epoch has done since.
    TrustOldCursor,
    /// A relay tells an entry that joins again of no publish that it has missed.
    ForgetPublished,
    /// An entry takes a relay's messages in whatever order they come.
    IgnoreGap,
    /// An entry delivers a publish each time that it is sent.
    DeliverRepeats,
    /// A socket counts as subscribed before the relay has its channel.
    SubscribeAtOnce,
    /// A relay lets a socket give a channel up without asking whether it still leads.
    LeaveAtDeposedRelay,
    /// A deletion or a suspension closes no idle socket.
    SocketOutlivesService,
    /// An entry closes no socket for its tenant's quota.
    SocketsBeyondQuota,
    /// A guest's publish gets no later fence.
    PublishKeepsFirstFence,
    /// A deploy is taken while a restore fills its service.
    DeployEndsRestore,
    /// A restore that another has replaced still puts its release in.
    AnyRestoreFinishes,
    /// A late write of a restore that has finished still takes effect.
    FillAfterFinish,
    /// A key replays a success whose write a restore has taken back.
    UndoneWritesReplay,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Planted(#[cfg(feature = "planted")] Option<Bug>);

impl Planted {
    #[cfg(feature = "planted")]
    pub fn with(bug: Bug) -> Planted {
        Planted(Some(bug))
    }

    #[cfg(feature = "planted")]
    pub fn has(self, bug: Bug) -> bool {
        self.0 == Some(bug)
    }

    #[cfg(not(feature = "planted"))]
    pub fn has(self, _: Bug) -> bool {
        false
    }
}
