//! The rare states that a large sweep must reach: the nodes' notes, and the simulator's own.

use torpor_core::telemetry::note::Note;

use crate::faults::Fault;

macro_rules! rare {
    ($($(#[$doc:meta])* $state:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Rare { $($(#[$doc])* $state,)* }

        impl Rare {
            const ALL: &[Rare] = &[$(Rare::$state,)*];
        }
    };
}

rare! {
    /// A node froze between a step and one of its effects.
    FrozenBeforeEffect,
    /// A holder that is not the entry ran a call.
    Forwarded,
    /// A change was acknowledged while some node was frozen.
    AcknowledgedPastFrozen,
    /// A change whose result was unknown was acknowledged when it was repeated.
    UnknownChangeResolved,
    /// An edge refused a call that the core never heard of.
    RefusedAtDoor,
    /// A machine was so far behind with its packets that it lost one.
    BacklogOverflowed,
    /// A node had no room for a large body, or forgot it.
    BodyRefused,
    /// A call that had left ahead of its body was sent again whole.
    RequestDeclined,
    ResponseAnnounced,
    ResponseStreamed,
    DomainCalled,
    PublishDelivered,
    SocketMissedPublish,
    /// A call succeeded for the next owner of a deleted tenant's name.
    NextOwnerCalled,
    SwitchOrdered,
    OutcomeReplayed,
    RefusalRecorded,
    KeyReused,
    /// A firing was recorded as lost with its leader.
    FiringLost,
    TickMissed,
    /// A job ran again after a success, whose result was lost.
    AttemptLost,
    JobCancelled,
    DeadJobRetried,
    KeyExpired,
    StartedTooLate,
    RunCancelled,
    /// A cell host had no CPU for a call that its node had admitted.
    RefusedByHost,
    CodeUnusable,
    /// A call for a file waited for a record that was missing or damaged.
    FilesLacked,
    CodeFetchedFromPeer,
    CodeCollected,
    /// An image was uploaded for a change.
    RevisionPrepared,
    /// A node made native code for its new engine from its own copy.
    OwnCopyCompiled,
    /// The same from a copy that came from a node with another engine, or for a sublease before any replica.
    ForeignCopyCompiled,
    StoppedGently,
    StopTimedOut,
    PowerLostInCommit,
    UnsyncedWritesLost,
    WriteFailed,
    /// A write, or a start, waited for room on the disk.
    DiskFull,
    /// A node opened its store, and found that it had lost something.
    StoreFoundLost,
    /// A node had started on a damaged store, and its background work found that.
    DamageFoundLate,
    /// Two nodes were without their disks at once.
    TwoDisksLost,
    MemberRemoved,
    RootMoved,
    /// An election or a handover came between two pages of a backup.
    BackupReadAgain,
    /// A key was restored as lost, beside its guest's write.
    KeyUnsettledInBackup,
    /// A guest was told that its write may or may not have happened.
    WriteUnknown,
    /// A write through the control API was sent again with its key, and confirmed.
    OwnersWriteRepeated,
    DataOverQuota,
    ServiceOverQuota,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum State {
    Note(Note),
    Rare(Rare),
    Fault(Fault),
}

impl State {
    pub fn name(self) -> String {
        match self {
            State::Note(note) => format!("node: {note:?}"),
            State::Rare(rare) => format!("world: {rare:?}"),
            State::Fault(fault) => format!("fault: {fault:?}"),
        }
    }
}

pub fn declared() -> impl Iterator<Item = String> {
    let notes = Note::ALL.iter().copied().map(State::Note);
    let own = Rare::ALL.iter().copied().map(State::Rare);
    notes.chain(own).chain(Fault::ALL.iter().copied().map(State::Fault)).map(State::name)
}
