//! Which connections a crowded listener closes.
//!
//! Idle ones go first, then stalled ones, and last those that move. Within each kind, a tenant that
//! holds much loses before one that holds little. A little room is kept for the idle and stalled
//! connections of those who hold little, so that a flood which moves cannot have them all closed.
//! A steady download looks stalled between the kernel's steps. So half of the bound is first for the transfers
//! that make [headway](super::headway). The tenants that move much share a half too, and what they hold beyond it
//! goes before the stalled connections of others.

use std::time::Duration;

use foldhash::HashMap;
use torpor_fair::Tenant;

use super::Crowd;

/// A client has this long for its next step, however full the listener is.
pub(super) const STALLED_AFTER: Duration = Duration::from_millis(100);
/// Tenants that hold less than this part of the bound are not told apart.
const LITTLE_PARTS: usize = 32;
/// A tenant that holds this part of the bound holds much.
const MUCH_PARTS: usize = 8;

/// In the order in which they are kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Pace {
    /// Its client sends a body or takes an answer.
    Moving,
    /// Its client should, and does not.
    Stalled,
    /// It has no open request.
    Idle,
}

/// A connection that may be closed.
pub(super) struct Candidate {
    pub tenant: Tenant,
    pub bytes: usize,
    pub pace: Pace,
    /// For how long the node has waited for its client in vain.
    pub stalled_for: Duration,
    pub makes_headway: bool,
    /// It counts as closed if it has no room, but is left open for now.
    pub is_young: bool,
}

impl Candidate {
    fn waste(&self) -> u128 {
        self.bytes as u128 * self.stalled_for.as_micros()
    }
}

/// Those to close, beside the connections that are `staying` because they have calls running.
pub(super) fn choose<T>(
    mut candidates: Vec<(Candidate, T)>,
    mut staying: Crowd,
    bound: Crowd,
) -> impl Iterator<Item = T> {
    candidates.sort_unstable_by_key(|(it, _)| (it.pace, it.waste()));
    let (mut held, place_bytes) = (HashMap::<_, usize>::default(), bound.bytes / bound.connections);
    let (much, mut moving_much) = (bound.bytes / MUCH_PARTS, 0);
    let rank = |(it, _): &(Candidate, T)| {
        let held = held.entry(it.tenant.clone()).or_default();
        let before = std::mem::replace(held, *held + it.bytes.max(place_bytes));
        moving_much += usize::from(it.pace == Pace::Moving && before < much && *held >= much);
        (before.max(bound.bytes / LITTLE_PARTS), it.waste())
    };
    let ranks: Vec<_> = candidates.iter().map(rank).collect();
    let mut ranked: Vec<_> = ranks.into_iter().zip(candidates).collect();
    ranked.sort_unstable_by_key(|(rank, _)| *rank);

    // Running calls that fill the listener still leave some room for the others.
    let most = staying.plus(bound.sixteenths(2)).within(bound.sixteenths(13), bound.sixteenths(15));
    let reserve = staying.plus(bound.sixteenths(1)).within(Crowd::default(), most);
    let (half, any) = (bound.bytes / 2, usize::MAX);
    let for_headway = reserve.plus(bound.sixteenths(8)).within(Crowd::default(), most);
    type Kind = fn(&Candidate) -> bool;
    let turns: [(Kind, _, _); _] = [
        (|it| it.pace != Pace::Moving, any, reserve),
        (|it| it.makes_headway, half, for_headway),
        (|it| it.pace == Pace::Moving, half / moving_much.max(1), most),
        (|it| it.pace == Pace::Stalled, half, most),
        (|it| it.pace == Pace::Moving, any, most),
        // A flood's newest connections are idle and nameless too, and can fill the reserve.
        (|it| it.pace == Pace::Idle, much, most),
        (|it| it.pace == Pace::Stalled, any, most),
        (|it| it.pace == Pace::Idle, any, most),
    ];
    for (is_meant, held_max, room) in turns {
        ranked.retain(|((held, _), (it, _))| {
            let has_turn = is_meant(it) && *held < held_max;
            let stays = has_turn && !staying.with(it.bytes).reaches(room);
            if stays {
                staying = staying.with(it.bytes);
            }
            !stays
        });
    }
    ranked.into_iter().filter_map(|(_, (it, connection))| (!it.is_young).then_some(connection))
}

#[cfg(test)]
mod tests {
    use super::Pace::{Idle, Moving, Stalled};
    use super::*;
    use crate::budget::tests::tenant;

    const BOUND: Crowd = Crowd { connections: 4096, bytes: 16 << 20 };

    fn one(name: &str, kib: usize, pace: Pace, stalled_ms: u64) -> Candidate {
        let tenant = (pace != Idle).then(|| tenant(name)).flatten();
        let stalled_for = Duration::from_millis(stalled_ms);
        Candidate {
            tenant,
            bytes: kib << 10,
            pace,
            stalled_for,
            makes_headway: false,
            is_young: false,
        }
    }

    /// Checks that room is made, and only at the cost of the `flood`.
    #[track_caller]
    fn assert_spared(spared: Vec<Candidate>, flood: impl Fn(usize) -> Candidate) {
        let flood = (0..BOUND.bytes / flood(0).bytes).map(|index| (flood(index), true));
        let all = spared.into_iter().map(|it| (it, false)).chain(flood).collect();
        let closed: Vec<bool> = choose(all, Crowd::default(), BOUND).collect();
        assert!(!closed.is_empty() && closed.iter().all(|is_floods| *is_floods));
    }

    #[test]
    fn one_tenants_flood_costs_no_other_a_connection_however_slow_that_is() {
        for pace in [Moving, Stalled] {
            for (kib, makes_headway) in [(24, false), (1024, false), (24, true), (1024, true)] {
                let others = vec![
                    one("other", 320, Moving, 99),
                    one("slow", 320, Stalled, 50_000),
                    one("", 24, Idle, 50_000),
                ];
                assert_spared(others, |_| Candidate {
                    makes_headway,
                    ..one("flood", kib, pace, 1)
                });
            }
        }
    }

    /// The kernel takes a steady download in steps, between which it looks stalled.
    #[test]
    fn a_flood_that_trickles_costs_no_other_its_downloads() {
        let download = || one("other", 120, Stalled, 600);
        for names in 1..8 {
            trickle_beside(names, download);
        }
        for names in [8, 16, 1000] {
            trickle_beside(names, || Candidate { makes_headway: true, ..download() });
        }
    }

    fn trickle_beside(names: usize, download: impl Fn() -> Candidate) {
        let downloads = (0..16).map(|_| download()).collect();
        assert_spared(downloads, |index| one(&format!("flood{}", index % names), 24, Moving, 40));
    }

    #[test]
    fn a_stalled_flood_and_its_newest_connections_cost_no_other_an_idle_one() {
        // Some sizes leave enough room over by chance.
        for kib in 64..90 {
            let newest = (0..20).map(|_| Candidate { is_young: true, ..one("", 64, Idle, 1) });
            let others = newest.chain([one("", 24, Idle, 50_000)]).collect();
            assert_spared(others, |_| one("flood", kib, Stalled, 200));
        }
    }

    #[test]
    fn what_does_not_move_goes_first_under_any_number_of_names() {
        for pace in [Stalled, Idle] {
            let uploads = (0..20).map(|_| one("other", 320, Moving, 99));
            let others = uploads.chain([one("", 24, Idle, 100)]).collect();
            assert_spared(others, |index| one(&format!("t{index}"), 24, pace, 200));
        }
    }

    #[test]
    fn running_calls_leave_room_for_a_transfer() {
        let upload = vec![(one("other", 320, Moving, 0), ())];
        assert_eq!(choose(upload, BOUND.sixteenths(14), BOUND).count(), 0);
    }
}
