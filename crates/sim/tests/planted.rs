//! Each planted bug must be caught by a checker, and not merely by a panic or a lack of progress.

use std::{env, iter, thread};

use torpor_sim::{Failure, Plan, Scenario, run};
use torpor_state::planted::{Bug, Planted};

/// Several times what the rarest bug takes on average, as seeds change meaning with the code.
const SEEDS_MAX: u64 = 1000;

const NOT_CHECKERS: [&str; 4] = ["Panic", "NoProgress", "Leak", "Scenario"];

/// The first bug of each pair brings the second with it, whose guard would hide it. It is caught only by a
/// rule that the second alone does not break in that seed.
const HIDDEN: [(Bug, Bug); 4] = [
    (Bug::ActWithoutClaim, Bug::OutliveClaim),
    (Bug::ConfirmWithoutLease, Bug::ClaimOnStaleRoute),
    (Bug::RefuseWhatMayCount, Bug::ClaimOnStaleRoute),
    (Bug::ReplayByName, Bug::ServeWithoutStandings),
];

/// The scenario that catches it soonest, with its number of nodes.
fn likeliest(bug: Bug) -> (Scenario, Option<u16>) {
    let scenario = match bug {
        Bug::CachedNow | Bug::NoReceiverFence | Bug::ReplyBeforeFinish => Scenario::PausedHolder,
        Bug::ActWithoutClaim | Bug::ActWithoutCallLease | Bug::FireWithoutClaim => {
            Scenario::GivenUp
        }
        Bug::Impatient | Bug::HastyVerdict | Bug::ReadPastWrite => Scenario::GivenUp,
        Bug::CertifyAnyName | Bug::OrderWithoutClaim | Bug::UnpacedOrders => Scenario::Certificates,
        Bug::ForgottenBody | Bug::RunAbandoned => Scenario::GivenUp,
        Bug::NoLeap | Bug::LeapToBound | Bug::LeapEndsWaits | Bug::ReadPastLeap => {
            Scenario::HiddenPause
        }
        Bug::UncheckedRead => Scenario::HiddenPause,
        Bug::UncheckedResult | Bug::UncheckedRequest | Bug::UncheckedCommand => {
            Scenario::HiddenPause
        }
        Bug::ClaimOnStaleRoute | Bug::LeapSparesEdge | Bug::LeapTimesOut => Scenario::HiddenPause,
        Bug::OutliveClaim | Bug::OutliveTick => Scenario::GivenUp,
        Bug::StaleRouteShows | Bug::TrustStranger | Bug::RenewUnwatched => Scenario::HiddenPause,
        Bug::TrustOwnMachine | Bug::ForwardWithinMachine => Scenario::PausedMachine,
        Bug::EndlessStreamFence
        | Bug::EndIsSuccess
        | Bug::EndlessUploadFence
        | Bug::CutUploadEnds => Scenario::Streams,
        Bug::CheckCoversLaterWrites | Bug::UnfencedConnection | Bug::SharedLookups => {
            Scenario::Connections
        }
        Bug::TrustOldCursor | Bug::IgnoreGap | Bug::DeliverRepeats => Scenario::Channels,
        Bug::LeaveAtDeposedRelay | Bug::SocketsBeyondQuota => Scenario::Channels,
        Bug::PublishKeepsFirstFence => Scenario::Channels,
        Bug::ListingWithoutParts | Bug::UnheldParts => Scenario::Sites,
        Bug::ShortOwnersReceipt | Bug::WriteWithoutReceipt => Scenario::Stores,
        Bug::RetryLiveAttempts | Bug::ResumptionForgetsJobs | Bug::TickWithoutJob => Scenario::Jobs,
        Bug::AttemptWithoutClaim | Bug::AttemptOnAnySide => Scenario::Jobs,
        Bug::DoubtBecomesDenial => Scenario::DisputedSends,
        Bug::DeployEndsRestore | Bug::AnyRestoreFinishes => Scenario::ServiceRestore,
        Bug::FillAfterFinish | Bug::UndoneWritesReplay => Scenario::ServiceRestore,
        Bug::EndlessChange => Scenario::ThawedChange,
        Bug::EarlyDomainChange | Bug::NameLeaseFromReceipt | Bug::UncheckedNameLease => {
            Scenario::Domains
        }
        Bug::NamePastLeap | Bug::TrustEdgesName | Bug::ReturnBeforeRetirement => Scenario::Domains,
        Bug::RetireBeforeBindings | Bug::RetireBeforeLeases | Bug::HastyErasure => {
            Scenario::Domains
        }
        Bug::OrderInOneShard | Bug::SuspensionKeepsRoutes | Bug::SuspensionSparesSubleases => {
            Scenario::Tenants
        }
        Bug::DeletionSparesCalls | Bug::NoGenerationFloor => Scenario::Tenants,
        Bug::RecoveryUndoesOrders | Bug::RevivedDeletionRepeats => Scenario::RecoveredTenants,
        Bug::ServeWithoutStandings => Scenario::RecoveredTenants,
        Bug::ErasureWithoutTraces | Bug::DeletionByName => Scenario::NextOwner,
        Bug::ReplayByName => Scenario::RecoveredOutcomes,
        Bug::HeirSeesCalls => Scenario::CallRecords,
        Bug::TrustQuietPeer => Scenario::QuietPairs,
        Bug::RootOnOnePage => Scenario::FlipAfterSplit,
        Bug::ClaimForTornRecord => Scenario::TornOnFullDisk,
        Bug::ReadBeforeApply | Bug::EarlyAbsence => Scenario::ForgottenConfirm,
        Bug::SwitchUnchecked | Bug::ForgetSwitch | Bug::BackPastFormat => Scenario::Switch,
        Bug::NoReservation => Scenario::Quotas,
        Bug::NoReserve => Scenario::FullDisks,
        Bug::ReadyAfterWait | Bug::TrustCodeFolder | Bug::SilenceDenies => Scenario::SlowRebuilds,
        Bug::NoUploadFence | Bug::CollectWhileBehind => Scenario::SlowCollector,
        Bug::HostCallWithoutLease => Scenario::NestedCalls,
        Bug::RewindRefires => Scenario::Schedules,
        Bug::FireReserved | Bug::ClaimAhead | Bug::DropRefusedTick => Scenario::LargeTick,
        Bug::StaleShare | Bug::HastyRaise => Scenario::Quotas,
        Bug::NoSubleaseHolderWait => Scenario::HotFaults,
        Bug::KeysOfOneMoment => Scenario::Backup,
        Bug::OneWallTime => Scenario::WrongClock,
        Bug::ResumeByOneClock | Bug::FixedGenerationSkip => Scenario::Restores,
        Bug::RecoveryRevivesTokens | Bug::UncommittedOutcomes => Scenario::StaleSurvivor,
        Bug::SickLeaderStays | Bug::SickAmongSlow | Bug::NoProbation | Bug::NoDetour => {
            Scenario::SickNode
        }
        Bug::DropsEndSessions | Bug::UntestedLink | Bug::NoLinkProbation => Scenario::BrokenLinks,
        Bug::ExtendOldGrants => Scenario::DeadMinority,
        Bug::PullEndsWithTerm | Bug::SickByOwnQueue => Scenario::NarrowUplinks,
        Bug::TrustAfterWait => Scenario::OldVolume,
        Bug::TrustLoneDisk => Scenario::LoneDisk,
        Bug::DeafToNotices | Bug::NoRecoveryEpochFence => Scenario::ForgottenMember,
        Bug::NoRollCallFence => Scenario::ForgottenAck,
        Bug::NoTokenLease | Bug::EarlyRevocation => Scenario::RevokedToken,
        Bug::LetGoOfSubleases => Scenario::ChangeAfterMove,
        Bug::NoLeadershipCheck | Bug::LeaseFromReceipt => Scenario::LeaderInMinority,
        Bug::IgnoreExtensions => Scenario::SlowElection,
        Bug::NoParentWait => Scenario::LeftBehind,
        Bug::InterimWithoutQuorum | Bug::NeverBegun => Scenario::CutOffSuccessor,
        Bug::ReplayExpired | Bug::UncheckedReplay => Scenario::StaleReplay,
        Bug::ActTentatively | Bug::BillTentative => Scenario::RacingKeys,
        Bug::ClaimPastFence | Bug::ConfirmWithoutLease => Scenario::RacingKeys,
        Bug::RefenceWithoutLease => Scenario::HeldOutcome,
        Bug::RefuseWhatMayCount => Scenario::ExpiredClaim,
        Bug::TrustStalePeers => Scenario::StalePeer,
        Bug::CollectUnawares => Scenario::UnawareReplica,
        Bug::ReleaseWithoutCode | Bug::ReadyWhenRemoved => Scenario::Resize,
        _ => Scenario::Random,
    };
    let larger = [Scenario::HotFaults, Scenario::StalePeer, Scenario::UnawareReplica];
    let nodes = match scenario {
        Scenario::Streams if matches!(bug, Bug::EndlessUploadFence) => Some(10),
        Scenario::PausedHolder if matches!(bug, Bug::CachedNow) => Some(10),
        Scenario::GivenUp | Scenario::HeldOutcome | Scenario::ChangeAfterMove => Some(10),
        Scenario::Connections | Scenario::Domains | Scenario::Tenants => Some(10),
        Scenario::SlowElection => Some(5),
        Scenario::ForgottenAck
        | Scenario::Channels
        | Scenario::ExpiredClaim
        | Scenario::DisputedSends
        | Scenario::RecoveredTenants
        | Scenario::RecoveredOutcomes
        | Scenario::LeaderInMinority
        | Scenario::HiddenPause
        | Scenario::PausedMachine
        | Scenario::NarrowUplinks
        | Scenario::QuietPairs => None,
        _ => (!larger.contains(&scenario)).then_some(3),
    };
    (scenario, nodes)
}

/// The seeds in which a checker objects, lowest first. Most bugs show in the first few, so the
/// number of seeds that run at once starts at one, and doubles up to the number of cores.
fn catches(plan: Plan) -> impl Iterator<Item = (Plan, Failure)> {
    let catch = move |seed| {
        let plan = Plan { seed, ..plan };
        let mut failures = run(&plan, None).unwrap().failures;
        failures.retain(|it| !NOT_CHECKERS.contains(&it.rule.as_str()));
        let hiding = HIDDEN.iter().find(|it| plan.planted.has(it.0) && !failures.is_empty());
        if let Some(&(_, guard)) = hiding {
            let alone = run(&Plan { planted: Planted::with(guard), ..plan }, None).unwrap();
            failures.retain(|it| alone.failures.iter().all(|other| other.rule != it.rule));
        }
        let found = failures.into_iter().next()?;
        Some((plan, found))
    };
    let cores = thread::available_parallelism().unwrap().get() as u64;
    let batches = iter::successors(Some(0..1), move |last| {
        let next = last.end;
        (next < SEEDS_MAX).then(|| next..(next + next.min(cores)).min(SEEDS_MAX))
    });
    batches.flat_map(move |seeds| {
        thread::scope(|scope| {
            let runs: Vec<_> = seeds.map(|seed| scope.spawn(move || catch(seed))).collect();
            runs.into_iter().filter_map(|it| it.join().unwrap()).collect::<Vec<_>>()
        })
    })
}

/// With `CATCHES=10`, it goes on to the tenth seed that catches the bug, to show how rare those are.
fn assert_caught(bug: Bug, (scenario, nodes): (Scenario, Option<u16>)) {
    let wanted = env::var("CATCHES").map_or(1, |it| it.parse().expect("CATCHES is a number"));
    let plan = Plan { seed: 0, scenario, nodes, planted: Planted::with(bug) };
    let caught: Vec<_> = catches(plan).take(wanted).collect();
    let seeds: Vec<_> = caught.iter().map(|(plan, _)| plan.seed).collect();
    assert_eq!(seeds.len(), wanted, "a checker caught {bug:?} in seeds {seeds:?} of {scenario}");
    let (plan, failure) = &caught[0];
    println!("{bug:?}: seeds {seeds:?} of {scenario} catch it, the first as {}", failure.rule);
    let sound = run(&Plan { planted: Planted::default(), ..*plan }, None).unwrap();
    assert!(sound.held(), "the seed fails without {bug:?} too: {sound}");
}

#[test]
fn three_nodes_spare_a_sick_one_within_three_seconds() {
    let (scenario, nodes, planted) = (Scenario::SickNode, Some(3), Planted::default());
    for seed in 0..16 {
        let report = run(&Plan { seed, scenario, nodes, planted }, None).unwrap();
        assert!(report.held(), "{report}");
    }
}

macro_rules! caught {
    ($bug:ident) => {
        caught!($bug, likeliest(Bug::$bug));
    };
    ($bug:ident, $setting:expr) => {
        #[test]
        #[allow(non_snake_case, reason = "each test has its bug's name")]
        fn $bug() {
            assert_caught(Bug::$bug, $setting);
        }
    };
}

mod every_planted_bug_is_caught {
    use super::*;

    torpor_state::for_each_bug!(caught);
}

/// Files and connections rely on the rules for guests and for uploads, so they alone must show those bugs too.
mod planted_bugs_are_caught_where_a_rule_is_shared {
    use super::*;

    caught!(StaleRouteCache, (Scenario::Sites, Some(3)));
    caught!(NoSubleaseHolderWait, (Scenario::Sites, Some(10)));
    caught!(EndlessStreamFence, (Scenario::Sites, Some(3)));
    caught!(EndlessUploadFence, (Scenario::Connections, Some(10)));
    caught!(CutUploadEnds, (Scenario::Connections, Some(10)));
}

/// A replay needs a second clock for its route, as well as for its ledger's lease.
mod planted_bugs_are_caught_for_a_suspended_tenant {
    use super::*;

    caught!(UncheckedReplay, (Scenario::HiddenPause, Some(3)));
}

/// Bugs that have a scenario of their own, and that random faults must find too.
mod planted_bugs_are_caught_by_chance {
    use super::*;

    caught!(CachedNow, (Scenario::Random, Some(3)));
    caught!(NoReceiverFence, (Scenario::Random, Some(3)));
    caught!(ReplyBeforeFinish, (Scenario::Random, Some(3)));
    caught!(EndIsSuccess, (Scenario::Random, Some(3)));
    caught!(CutUploadEnds, (Scenario::Random, Some(3)));
    caught!(EarlyDomainChange, (Scenario::Random, Some(3)));
    caught!(TrustEdgesName, (Scenario::Random, Some(3)));
    caught!(SuspensionKeepsRoutes, (Scenario::Random, Some(3)));
    caught!(NoGenerationFloor, (Scenario::Random, Some(1)));
    caught!(Impatient, (Scenario::Random, Some(10)));
    caught!(ReleaseWithoutCode, (Scenario::Churn, Some(3)));
}
