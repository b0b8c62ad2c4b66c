//! The scripts of the scenarios. Whatever one checks for itself, its history is judged as well.

mod activity;
mod alone;
pub mod backup;
mod broken_links;
mod broken_recovery;
mod call_records;
mod catalog;
mod certificates;
mod channels;
mod claims;
mod clocks;
pub mod code;
mod connections;
mod damage;
mod deadlines;
mod domains;
#[cfg(test)]
mod elections;
mod envelopes;
mod far_faults;
mod fleet;
mod floods;
mod forgotten;
mod full_disks;
mod given_up;
mod hidden_pause;
mod hindered;
mod hot;
mod jobs;
mod large_tick;
mod leaving;
mod load;
mod losses;
mod narrow;
mod nested;
mod outages;
mod paused_holder;
mod placement;
mod quiet_pairs;
mod quotas;
mod reboots;
mod recovery;
mod rescues;
mod revoked;
mod rolling;
mod schedules;
mod service_restore;
mod sickness;
mod sites;
mod slow_election;
mod slowness;
mod stores;
mod streams;
mod tenants;
mod topologies;
mod traffic;
mod unaware;
mod uneven;

use std::time::Duration;

use torpor_check::history::{Call, Record};
use torpor_model::ServiceId;

use crate::dice::{Dice, ms, secs};
use crate::setup::Setup;
use crate::world::{Script, World, failure};
use crate::{Plan, Scenario};

/// One random run in this many has a backup and a restore.
const BACKUP_SEEDS: u64 = 10;
/// One in this many ends with a recovery that leaves a node out.
const ABSENTEE_SEEDS: u64 = 100;

pub fn setup(plan: &Plan, dice: &mut Dice) -> Setup {
    let mut calm = |sizes: &[u16]| Setup::calm(plan.nodes.unwrap_or_else(|| dice.pick(sizes)));
    match plan.scenario {
        Scenario::Random => {
            let setup = sickness::sometimes(Setup::draw(dice, plan.nodes), plan.seed);
            topologies::sometimes(setup, plan.seed)
        }
        Scenario::BrokenLinks => broken_links::setup(calm(&[3, 5])),
        Scenario::DeadMinority => topologies::drawn(calm(&[3, 3, 5, 10]), dice),
        Scenario::NarrowUplinks => topologies::narrow_setup(calm(&[5])),
        Scenario::SickNode => sickness::setup(calm(&[3, 5, 5, 10])),
        Scenario::RealGuests => {
            let nodes = plan.nodes.or_else(|| Some(dice.pick(&[1, 3, 5])));
            Setup { real_guests: true, noises: 0, duration: secs(5), ..Setup::draw(dice, nodes) }
        }
        Scenario::Overload | Scenario::NoisyTenants | Scenario::NestedCalls => {
            load::setup(calm(&[1, 3]))
        }
        Scenario::Spill => hot::without(load::setup(calm(&[3, 3, 5, 10, 10]))),
        Scenario::HotService => load::setup(calm(&[15, 20, 30])),
        Scenario::HotFaults => hot::always(Setup::draw(dice, plan.nodes.or(Some(10)))),
        Scenario::Collection => code::setup(Setup::draw(dice, plan.nodes), dice),
        Scenario::Recover => recovery::setup(calm(&[1, 2, 3, 3, 3, 4, 5, 5, 10, 12]), dice),
        Scenario::Certificates => calm(&[3, 3, 5]),
        Scenario::Restores => calm(&[1, 3]),
        Scenario::RevokedToken | Scenario::Domains => calm(&[3, 5, 10, 10]),
        Scenario::StaleSurvivor => calm(&[3, 5]),
        Scenario::LoneDisk => calm(&[1, 3]),
        Scenario::ForgottenMember => calm(&[3]),
        Scenario::BrokenRecovery => calm(&[5, 7, 7]),
        Scenario::HinderedRecovery => calm(&[5]),
        Scenario::Backup => backup::setup(Setup::draw(dice, plan.nodes), dice),
        Scenario::SlowCollector => code::slow_setup(calm(&[3])),
        Scenario::FullDisks => full_disks::setup(calm(&[3, 3, 5])),
        Scenario::FlipAfterSplit => calm(&[3]),
        Scenario::TornOnFullDisk => calm(&[1, 3]),
        Scenario::SlowRebuilds => calm(&[2, 3]),
        Scenario::NoRoomForCode => calm(&[3, 5, 10]),
        Scenario::FrozenTimeout | Scenario::DeletedKey | Scenario::ExpiredClaim => calm(&[10]),
        Scenario::Streams => streams::setup(calm(&[3, 5, 10, 10])),
        Scenario::Connections => hot::without(streams::setup(calm(&[10]))),
        Scenario::Channels => calm(&[10]),
        Scenario::Sites => sites::setup(calm(&[3, 5, 10, 10])),
        Scenario::Stores | Scenario::ServiceRestore => calm(&[3, 5, 10]),
        Scenario::Jobs => placement::setup(calm(&[3, 5])),
        Scenario::DisputedSends => calm(&[2]),
        Scenario::ThawedChange => calm(&[3]),
        Scenario::RecoveredTenants | Scenario::RecoveredOutcomes => calm(&[10]),
        Scenario::NextOwner => calm(&[3, 5]),
        Scenario::Tenants => hot::always(calm(&[3, 10, 10])),
        Scenario::PausedHolder => calm(&[3, 5, 10, 10]),
        Scenario::HiddenPause => hidden_pause::setup(calm(&[3, 3, 5, 10, 10, 10, 25]), dice),
        Scenario::PausedMachine => hidden_pause::shared_setup(calm(&[5, 6, 10]), dice),
        Scenario::WakeStorm | Scenario::CatalogGrowth => calm(&[3, 5, 10]),
        Scenario::RestartWhileDown | Scenario::OldVolume | Scenario::SlowLeader => calm(&[3, 3, 5]),
        Scenario::PowerCut => calm(&[3, 4, 5, 5, 7]),
        Scenario::ForgottenAck => calm(&[5]),
        Scenario::DiskAfterDisk | Scenario::MachineAfterMachine => calm(&[2, 3]),
        Scenario::Quotas => calm(&[3, 5]),
        Scenario::Schedules | Scenario::WrongClock | Scenario::TroubledTicks => calm(&[3]),
        Scenario::LargeTick => large_tick::setup(hot::without(calm(&[3]))),
        Scenario::CrowdedSchedules => schedules::crowded_setup(calm(&[1, 3])),
        Scenario::Churn => placement::always(Setup::draw(dice, plan.nodes), dice),
        Scenario::Resize | Scenario::LeftBehind => placement::setup(calm(&[3, 5])),
        Scenario::ChangeAfterMove if plan.seed.is_multiple_of(2) => hot::always(calm(&[10, 12])),
        Scenario::ChangeAfterMove => hot::without(calm(&[10, 12])),
        Scenario::LeaderInMinority => calm(&[5]),
        Scenario::SlowElection => calm(&[3, 5, 5]),
        Scenario::CutOffSuccessor => calm(&[3, 5]),
        Scenario::Replace => placement::setup(calm(&[10, 12, 21])),
        Scenario::RootDown | Scenario::CutAfterRecovery => placement::setup(calm(&[15, 20])),
        Scenario::StalePeer | Scenario::UnawareReplica => code::slow_setup(calm(&[5])),
        Scenario::NarrowSnapshot | Scenario::OutrunSnapshot | Scenario::NarrowAsks => {
            narrow::setup(calm(&[3]))
        }
        Scenario::GivenUp => hot::without(calm(&[10])),
        Scenario::FarLeader => hot::without(calm(&[25, 30])),
        Scenario::FarFromSubleaseHolders => calm(&[10, 12]),
        Scenario::DrainAndRemove => placement::setup(calm(&[4, 5, 20])),
        Scenario::SlowClaims | Scenario::HeldOutcome | Scenario::UnheardLedger => calm(&[10]),
        Scenario::StaleReplay => claims::stale_replay::setup(calm(&[3, 5])),
        Scenario::RacingKeys => hot::without(calm(&[3, 5, 10])),
        Scenario::LateCallees => calm(&[1, 10, 10]),
        Scenario::ChangedTimeout => hot::without(calm(&[10])),
        Scenario::StopAll => calm(&[3, 10, 25]),
        Scenario::DrainFirings => placement::setup(calm(&[4, 5])),
        Scenario::LatePeers => hot::without(calm(&[20, 30])),
        Scenario::CallRecords => calm(&[10]),
        Scenario::Activity => calm(&[25]),
        Scenario::Traffic => traffic::setup(calm(&[20])),
        Scenario::Envelopes => envelopes::setup(calm(&[20])),
        Scenario::SuddenHeat => uneven::heat_setup(calm(&[40])),
        Scenario::WeakMachines => uneven::weak_setup(calm(&[45])),
        Scenario::HotFlood | Scenario::WideFlood | Scenario::PowerCutFlood => {
            floods::setup(calm(&[45]))
        }
        Scenario::QuietPairs => hot::without(calm(&[30])),
        Scenario::Fleet => calm(&[25, 30]),
        Scenario::KillUnderLoad => calm(&[5]),
        Scenario::Switch => calm(&[3, 5, 10]),
        Scenario::RollingRestart | Scenario::RollingUpgrade => rolling::setup(calm(&[3, 5, 10])),
        Scenario::FreezeUnderLoad => calm(&[10]),
        Scenario::SlowDisks
        | Scenario::StalledDisk
        | Scenario::ImpatientKey
        | Scenario::ReplacedHost => calm(&[1, 3, 5]),
        Scenario::QuorumLost => recovery::wipe_setup(calm(&[1, 3, 5, 10])),
        Scenario::SlowSnapshot | Scenario::BriefOutage | Scenario::ForgottenConfirm => calm(&[3]),
    }
}

pub fn play(world: &mut World) -> Script {
    match world.plan.scenario {
        Scenario::Fleet | Scenario::Traffic => fleet::found(world),
        Scenario::Envelopes => envelopes::found(world),
        Scenario::SuddenHeat
        | Scenario::WeakMachines
        | Scenario::HotFlood
        | Scenario::WideFlood
        | Scenario::PowerCutFlood => uneven::found(world),
        _ => {}
    }
    world.nodes().for_each(|node| world.start(node));
    let backs_up = match world.plan.scenario {
        Scenario::Random => world.plan.seed % BACKUP_SEEDS == BACKUP_SEEDS - 1,
        scenario => scenario == Scenario::Backup,
    };
    let taking = backs_up.then(|| backup::plan(world, world.setup.duration));
    match world.plan.scenario {
        Scenario::Backup => random(world),
        Scenario::Recover => return recovery::play(world),
        Scenario::RecoveredTenants => return tenants::recovered::play(world),
        Scenario::NextOwner => return tenants::next_owner::play(world),
        Scenario::RecoveredOutcomes => return tenants::next_owner::recovered_outcomes(world),
        Scenario::Restores => return rescues::restores(world),
        Scenario::StaleSurvivor => return rescues::stale_survivor(world),
        Scenario::ForgottenMember => return forgotten::play(world),
        Scenario::BrokenRecovery => return broken_recovery::play(world),
        Scenario::HinderedRecovery => return hindered::play(world),
        Scenario::CutAfterRecovery => return placement::cut_after_recovery(world),
        Scenario::Random | Scenario::RealGuests | Scenario::HotFaults => random(world),
        Scenario::Churn => random(world),
        // The audit would read every row of every replica, and call through every node in turn.
        Scenario::Fleet => return fleet::play(world),
        Scenario::Traffic => return traffic::play(world),
        Scenario::Envelopes => return envelopes::play(world),
        Scenario::SuddenHeat => return uneven::sudden_heat(world),
        Scenario::WeakMachines => return uneven::weak_machines(world),
        Scenario::HotFlood => return floods::hot(world),
        Scenario::WideFlood => return floods::all_over(world),
        Scenario::PowerCutFlood => return floods::power_cut(world),
        Scenario::Certificates => certificates::play(world)?,
        Scenario::RevokedToken => revoked::play(world)?,
        Scenario::Domains => domains::play(world)?,
        Scenario::QuietPairs => quiet_pairs::play(world)?,
        Scenario::CallRecords => call_records::play(world)?,
        Scenario::Activity => activity::play(world)?,
        Scenario::Streams => streams::play(world)?,
        Scenario::Connections => connections::play(world)?,
        Scenario::Channels => channels::play(world)?,
        Scenario::Sites => sites::play(world)?,
        Scenario::Stores => stores::play(world)?,
        Scenario::ServiceRestore => service_restore::play(world)?,
        Scenario::ThawedChange => stores::thawed_change(world)?,
        Scenario::Tenants => tenants::play(world)?,
        Scenario::GivenUp => given_up::play(world)?,
        Scenario::FarLeader => far_faults::ledger_leader(world)?,
        Scenario::FarFromSubleaseHolders => far_faults::sublease_holders(world)?,
        Scenario::DrainAndRemove => leaving::drain_and_remove(world)?,
        Scenario::SlowClaims => claims::slow(world)?,
        Scenario::HeldOutcome => claims::held_outcome(world)?,
        Scenario::ExpiredClaim => claims::expired(world)?,
        Scenario::UnheardLedger => claims::unheard(world)?,
        Scenario::StaleReplay => claims::stale_replay::play(world)?,
        Scenario::RacingKeys => claims::racing::play(world)?,
        Scenario::LateCallees => deadlines::callees(world)?,
        Scenario::ChangedTimeout => deadlines::changed_timeout(world)?,
        Scenario::StopAll => leaving::stop_all(world)?,
        Scenario::DrainFirings => given_up::drain(world)?,
        Scenario::Resize => placement::resize(world)?,
        Scenario::ChangeAfterMove => placement::change_after_move(world)?,
        Scenario::LeaderInMinority => outages::leader_in_minority(world)?,
        Scenario::LeftBehind => placement::left_behind(world)?,
        Scenario::CutOffSuccessor => placement::cut_off_successor(world)?,
        Scenario::StalePeer => unaware::stale_peer(world)?,
        Scenario::UnawareReplica => unaware::upload(world)?,
        Scenario::Replace => placement::replace(world)?,
        Scenario::RootDown => placement::root_down(world)?,
        Scenario::PausedHolder => paused_holder::play(world)?,
        Scenario::HiddenPause | Scenario::PausedMachine => hidden_pause::play(world)?,
        Scenario::Schedules => schedules::play(world)?,
        Scenario::WrongClock => clocks::wrong_clock(world)?,
        Scenario::TroubledTicks => clocks::troubled_ticks(world)?,
        Scenario::LargeTick => large_tick::play(world)?,
        Scenario::CrowdedSchedules => schedules::crowded(world)?,
        Scenario::WakeStorm => catalog::wake_storm(world)?,
        Scenario::CatalogGrowth => catalog::growth(world)?,
        Scenario::Overload => load::overload(world)?,
        Scenario::NoisyTenants => load::noisy_tenants(world)?,
        Scenario::NestedCalls => nested::play(world)?,
        Scenario::Quotas => quotas::play(world)?,
        Scenario::Spill => load::spill(world)?,
        Scenario::Collection => code::collection(world)?,
        Scenario::SlowCollector => code::slow_collector(world)?,
        Scenario::FullDisks => full_disks::play(world)?,
        Scenario::FlipAfterSplit => damage::after_split(world)?,
        Scenario::TornOnFullDisk => damage::torn_on_full_disk(world)?,
        Scenario::SlowRebuilds => code::rebuilds::play(world)?,
        Scenario::NoRoomForCode => code::no_room(world)?,
        Scenario::HotService => hot::play(world)?,
        Scenario::FrozenTimeout => paused_holder::timeout(world)?,
        Scenario::RestartWhileDown => outages::restart_while_down(world)?,
        Scenario::OldVolume => reboots::old_volume(world)?,
        Scenario::LoneDisk => alone::play(world)?,
        Scenario::PowerCut => reboots::power_cut(world)?,
        Scenario::ForgottenAck => reboots::forgotten_ack(world)?,
        Scenario::SlowElection => slow_election::play(world)?,
        Scenario::SickNode => sickness::play(world)?,
        Scenario::BrokenLinks => broken_links::play(world)?,
        Scenario::DeadMinority => topologies::dead_minority(world)?,
        Scenario::NarrowUplinks => topologies::rebuild(world)?,
        Scenario::SlowLeader => slowness::slow_leader(world)?,
        Scenario::RollingRestart => rolling::restart(world)?,
        Scenario::RollingUpgrade => rolling::upgrade(world)?,
        Scenario::Switch => rolling::switch::script(world)?,
        Scenario::KillUnderLoad => outages::kill_under_load(world)?,
        Scenario::FreezeUnderLoad => outages::freeze_under_load(world)?,
        Scenario::ReplacedHost => outages::replaced_host(world)?,
        // Schedules fire meanwhile.
        Scenario::QuorumLost => prepare(world).map(|_| world.run_for(secs(3)))?,
        Scenario::DeletedKey => outages::deleted_key(world)?,
        Scenario::DiskAfterDisk => outages::disk_after_disk(world)?,
        Scenario::MachineAfterMachine => outages::machine_after_machine(world)?,
        Scenario::Jobs => jobs::play(world)?,
        Scenario::DisputedSends => jobs::disputed_sends(world)?,
        Scenario::SlowDisks => slowness::slow_disks(world)?,
        Scenario::StalledDisk => slowness::stalled_disk(world)?,
        Scenario::ImpatientKey => slowness::impatient_key(world)?,
        Scenario::SlowSnapshot => slowness::slow_snapshot(world)?,
        Scenario::NarrowSnapshot => narrow::snapshot(world)?,
        Scenario::OutrunSnapshot => narrow::outrun(world)?,
        Scenario::NarrowAsks => narrow::asks(world)?,
        Scenario::LatePeers => slowness::late_peers(world)?,
        Scenario::BriefOutage => slowness::brief_outage(world)?,
        Scenario::ForgottenConfirm => slowness::forgotten_confirm(world)?,
    }
    if taking.is_some() {
        world.wind_down();
    }
    let backup = taking.map(|taking| backup::finish(world, &taking)).transpose()?;
    world.audit()?;
    backup.iter().try_for_each(|backup| backup::restore(world, backup))?;
    let random = world.plan.scenario == Scenario::Random;
    if random && world.plan.seed % ABSENTEE_SEEDS == ABSENTEE_SEEDS / 2 {
        outages::lose_quorum(world)?;
        recovery::after_wipe_with_absentee(world)?;
    } else if world.plan.scenario == Scenario::QuorumLost || (random && world.dice.percent(1)) {
        outages::lose_quorum(world)?;
        recovery::after_wipe(world)?;
    }
    Ok(())
}

/// Clients always, and faults sometimes, come before the cluster has had time to form.
fn random(world: &mut World) {
    world.name_services(world.setup.workload.services);
    let grace = world.dice.weighted(&[(1, Duration::ZERO), (6, ms(1500))]);
    let end = world.now + grace + world.setup.duration;
    world.clients.errands.granted_percent = world.dice.pick(&[0, 50, 90]);
    world.start_workload(end);
    for _ in 0..world.setup.workload.services {
        let delay = world.dice.between(ms(300), secs(1));
        world.after(delay, World::make_change);
    }
    world.run_for(grace);
    world.start_faults(end);
    world.start_churn(end);
    world.run_for(end - world.now);
}

/// Waits for the cluster to form, and deploys the workload's services.
fn prepare(world: &mut World) -> Script<Vec<ServiceId>> {
    world.wait_until_ready()?;
    let services = world.name_services(world.setup.workload.services);
    services.iter().try_for_each(|service| world.deploy(service, None))?;
    Ok(services)
}

pub fn calls(world: &World) -> impl Iterator<Item = &Call> {
    world
        .history
        .iter()
        .filter_map(|it| if let Record::Call(call) = it { Some(call) } else { None })
}

fn succeeded(call: &Call) -> bool {
    call.answer().is_some_and(|answer| answer.guest.is_some())
}

/// Reports a figure, and fails if it is above `most`.
fn measure(world: &mut World, name: &str, value: u64, most: u64) -> Script {
    world.report.figures.insert(name.into(), value);
    match value <= most {
        true => Ok(()),
        false => {
            Err(failure("Scenario", format_args!("{name}: {value}, and at most {most} may be")))
        }
    }
}

fn measure_ms(world: &mut World, name: &str, span: Duration, most: Duration) -> Script {
    let [value, most] = [span, most].map(|it| it.as_micros().div_ceil(1000) as u64);
    measure(world, &format!("ms {name}"), value, most)
}

/// Fails on the first call that `wrong` picks.
fn forbid(world: &World, what: &str, wrong: impl Fn(&Call) -> bool) -> Script {
    calls(world)
        .find(|call| wrong(call))
        .map_or(Ok(()), |call| Err(failure("Scenario", format_args!("{what}: {call:?}"))))
}
