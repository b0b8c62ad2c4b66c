//! Which groups move next: first to mend, then to even out data, to split, and to even out leaders.
//!
//! Services, their homes and their keys all go by hash, so a shard's width stands for its data and
//! its calls, whatever the tenants' sizes. Each move that evens out lowers a sum of squared loads by a
//! margin, so the moves come to an end.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use torpor_model::api::Membership;

use super::Unfit;
use super::pools::Pools;
use super::spread::Spread;
use crate::map::{ClusterMap, GroupId, Hash, Member, Move, NodeId, Shard};
use crate::planted::Planted;

/// The throttle: moves that one node takes part in at a time.
const MOVES_PER_NODE_MAX: i64 = 2;
/// Widths are counted in units of 2^32 hashes.
const WIDTH_SHIFT: u32 = 32;

/// A group as it will be once the open moves are done.
#[derive(Clone)]
struct Part {
    shard: Shard,
    last: Hash,
}

impl Part {
    fn width(&self) -> i64 {
        let hashes = if self.shard.group.is_root() { 0 } else { self.last.0 - self.shard.start.0 };
        (hashes >> WIDTH_SHIFT) as i64
    }
}

#[derive(Default)]
struct Counts<K>(BTreeMap<K, i64>);

impl<K: Ord> Counts<K> {
    fn of(&self, key: K) -> i64 {
        self.0.get(&key).copied().unwrap_or(0)
    }

    fn add(&mut self, key: K, amount: i64) {
        *self.0.entry(key).or_default() += amount;
    }
}

struct Board<'a> {
    map: &'a mut ClusterMap,
    spread: &'a Spread,
    pools: &'a Pools,
    silent: &'a BTreeSet<NodeId>,
    absent: &'a BTreeSet<NodeId>,
    crowded: &'a BTreeSet<NodeId>,
    waiting: &'a BTreeSet<GroupId>,
    have_waited: &'a BTreeSet<GroupId>,
    capacities: BTreeMap<u16, i64>,
    shards: usize,
    widest: i64,
    pool_loads: Counts<u16>,
    loads: Counts<NodeId>,
    /// The shards in which each node is the first to stand for election.
    leads: Counts<NodeId>,
    moves: Counts<NodeId>,
}

pub(super) fn plan(
    map: &mut ClusterMap,
    spread: &Spread,
    pools: &Pools,
    Unfit { silent, absent, crowded, waiting, have_waited }: &Unfit,
) {
    let part = |shard: &Shard| Part { shard: shard.clone(), last: *map.range(shard.group).end() };
    let mut parts: Vec<_> = map.all().map(part).collect();
    parts.sort_by_key(|part| Reverse(part.width()));
    let open: BTreeMap<_, _> =
        map.moves.iter().map(|it| (it.from, it.successors.clone())).collect();
    let mut board = Board {
        capacities: pools.iter().map(|(pool, all)| (*pool, spread.capacity(all) as i64)).collect(),
        shards: map.shards.len(),
        widest: parts[0].width(),
        map,
        spread,
        pools,
        silent,
        absent,
        crowded,
        waiting,
        have_waited,
        pool_loads: Counts::default(),
        loads: Counts(BTreeMap::new()),
        leads: Counts(BTreeMap::new()),
        moves: Counts(BTreeMap::new()),
    };
    parts.iter().for_each(|part| board.count(part, 1));
    parts.retain(|part| {
        open.get(&part.shard.group).inspect(|successors| board.expect(part, successors)).is_none()
    });
    let (mut sound, unsound): (Vec<Part>, Vec<Part>) =
        parts.into_iter().partition(|it| board.is_sound(it));
    for part in &unsound {
        board.mend(part).into_iter().for_each(|sets| _ = board.start(part, sets));
    }
    let answers = |node: &NodeId| !silent.contains(node);
    sound.retain(|it| !it.shard.group.is_root() && it.shard.replicas.iter().all(answers));
    let steps = [Board::change_pool, Board::even_out, Board::split, Board::change_leader];
    for step in steps {
        sound.retain(|part| {
            let free = part.shard.replicas.iter().all(|node| board.is_free(*node));
            !(free && step(&board, part).is_some_and(|sets| board.start(part, sets)))
        });
    }
}

/// The replicas of each successor.
type Sets = Vec<Vec<NodeId>>;

impl Board<'_> {
    /// The pool with most of these nodes, and how many it has.
    fn pool_of(&self, nodes: &[NodeId]) -> (u16, usize) {
        let seats = || nodes.iter().filter_map(|node| self.map.seats.get(node));
        let pools = || seats().map(|seat| seat.pool).filter(|pool| *pool != 0);
        let counted = pools().map(|pool| (pool, pools().filter(|other| *other == pool).count()));
        counted.max_by_key(|(_, count)| *count).unwrap_or_default()
    }

    fn count(&mut self, part: &Part, sign: i64) {
        let (replicas, width) = (&part.shard.replicas, part.width() * sign);
        self.pool_loads.add(self.pool_of(replicas).0, width);
        replicas.iter().for_each(|node| self.loads.add(*node, width));
        self.leads.add(replicas[0], width.signum());
    }

    fn expect(&mut self, part: &Part, successors: &[Shard]) {
        self.count(part, -1);
        let lasts = successors[1..].iter().map(|next| Hash(next.start.0 - 1)).chain([part.last]);
        for (successor, last) in successors.iter().zip(lasts) {
            self.count(&Part { shard: successor.clone(), last }, 1);
        }
        self.shards += successors.len() - 1;
        if self.waiting.contains(&part.shard.group) {
            return;
        }
        let nodes = successors.iter().chain([&part.shard]).flat_map(|shard| &shard.replicas);
        nodes.collect::<BTreeSet<_>>().into_iter().for_each(|node| self.moves.add(*node, 1));
    }

    fn is_free(&self, node: NodeId) -> bool {
        self.silent.contains(&node) || self.moves.of(node) < MOVES_PER_NODE_MAX
    }

    /// Plans the move, unless the throttle holds it back or too few of its nodes answer.
    fn start(&mut self, part: &Part, sets: Sets) -> bool {
        let sets: Sets = sets.into_iter().map(|set| self.first_step(part, set)).collect();
        let (parent, all) = (&part.shard, || sets.iter().chain([&part.shard.replicas]));
        let has_quorum = |set: &Vec<NodeId>| {
            set.iter().filter(|node| !self.silent.contains(node)).count() * 2 > set.len()
        };
        if self.map.is_sealed(parent.group)
            || !all().all(has_quorum)
            || !all().flatten().all(|node| self.is_free(*node))
        {
            return false;
        }
        let starts = [parent.start, Hash(parent.start.0.midpoint(part.last.0) + 1)];
        let mut successors: Vec<Shard> = Vec::new();
        for (mut replicas, start) in sets.into_iter().zip(starts) {
            let first = replicas.iter().enumerate().min_by_key(|(_, node)| {
                let taken = successors.iter().any(|successor| successor.replicas[0] == **node);
                let leads = self.leads.of(**node) - i64::from(**node == parent.replicas[0]);
                (self.silent.contains(node), leads + i64::from(taken))
            });
            let first = first.expect("a group has a replica").0;
            replicas.rotate_left(first);
            successors.push(Shard::new(self.map.name_successor(parent.group), start, replicas));
        }
        self.expect(part, &successors);
        self.map.moves.push(Move { from: parent.group, successors });
        true
    }

    /// Only a replica that stays takes calls while the successor elects its leader. So a move that would keep none
    /// that answers first keeps one: in the place of the new replica that lies closest to it, or else beside them all.
    /// No quorum may need that one, as its disk or its links may be the reason for the move.
    fn first_step(&self, part: &Part, goal: Vec<NodeId>) -> Vec<NodeId> {
        let Shard { group, replicas, .. } = &part.shard;
        let answers = |node: &NodeId| {
            !self.silent.contains(node) && self.map.membership(*node) != Some(Membership::Dead)
        };
        let keeps_none =
            !group.is_root() && !goal.iter().any(|it| replicas.contains(it) && answers(it));
        let kept =
            replicas.iter().filter(|node| answers(node)).filter_map(|node| self.map.member(*node));
        let kept = kept.min_by_key(|member| self.crowded.contains(&member.id));
        let Some(kept) = kept.filter(|_| keeps_none) else { return goal };
        let closeness = |node: &&NodeId| {
            let member = self.map.member(**node).expect("it was chosen");
            (member.zone == kept.zone, member.machine() == kept.machine())
        };
        let closest = goal.iter().filter(|node| !replicas.contains(node)).max_by_key(closeness);
        let replaced = goal.iter().map(|node| if Some(node) == closest { kept.id } else { *node });
        let steps: [Vec<_>; 2] = [replaced.collect(), [&goal[..], &[kept.id]].concat()];
        let needs_only_new = |step: &Vec<NodeId>| {
            step.iter().filter(|node| !replicas.contains(node)).count() * 2 > step.len()
        };
        steps.into_iter().find(needs_only_new).unwrap_or(goal)
    }

    fn is_sound(&self, part: &Part) -> bool {
        let Shard { group, replicas, .. } = &part.shard;
        replicas.len() == self.spread.replicas
            && self.spread.pick(replicas.iter().copied()) == *replicas
            && (group.is_root() || self.pool_of(replicas).1 == replicas.len())
    }

    /// The least loaded of `nodes`, where a present replica counts as having `bonus` less.
    fn choose(&self, part: &Part, nodes: &[NodeId], bonus: i64) -> Option<Vec<NodeId>> {
        self.choose_within(self.spread, part, nodes, bonus)
    }

    fn choose_within(
        &self,
        spread: &Spread,
        part: &Part,
        nodes: &[NodeId],
        bonus: i64,
    ) -> Option<Vec<NodeId>> {
        let holds = |node| part.shard.replicas.contains(&node);
        let mut nodes = nodes.to_vec();
        nodes.retain(|node| {
            holds(*node) || !(self.silent.contains(node) || self.crowded.contains(node))
        });
        nodes.sort_by_key(|node| {
            (self.silent.contains(node), self.loads.of(*node) - i64::from(holds(*node)) * bonus)
        });
        Some(spread.pick(nodes)).filter(|chosen| chosen.len() == spread.replicas)
    }

    /// What a pool would hold per node with `extra` more.
    fn fullness(&self, pool: u16, extra: i64) -> i64 {
        (self.pool_loads.of(pool) + extra) / self.capacities[&pool]
    }

    fn emptiest(&self, extra: i64) -> u16 {
        let fullness = |pool: &u16| self.fullness(*pool, extra);
        self.pools.keys().copied().min_by_key(fullness).expect("there is a pool")
    }

    fn mend(&self, part: &Part) -> Option<Sets> {
        let replicas = &part.shard.replicas;
        let stays = |node: &NodeId| {
            matches!(self.map.membership(*node), Some(Membership::Active | Membership::Dead))
        };
        // A dead replica that nobody can replace may come back, so it is no reason to move.
        if self.spread.sites.len() < replicas.len().min(self.spread.replicas_wanted)
            && replicas.iter().all(stays)
        {
            return None;
        }
        let nodes = match self.pool_of(replicas) {
            _ if part.shard.group.is_root() => &self.spread.sites.keys().copied().collect(),
            (pool, count) if count * 2 > replicas.len() => &self.pools[&pool],
            _ => &self.pools[&self.emptiest(part.width() / 2)],
        };
        // A member that is told to go does not wait for absent ones to take its place.
        let without_absent = || {
            let is_absent = |node| self.absent.contains(&node) && !replicas.contains(&node);
            let spread = Spread::without(self.map, Planted::default(), is_absent)?;
            let nodes: Vec<_> = spread.sites.keys().copied().collect();
            self.choose_within(&spread, part, &nodes, i64::MAX / 2)
        };
        let may_shrink = !self.absent.is_empty() && !replicas.iter().all(stays);
        let is_safe = |chosen: &Vec<NodeId>| !self.gives_up_spread(replicas, chosen);
        let chosen = self.choose(part, nodes, i64::MAX / 2);
        let chosen = chosen.or_else(|| self.choose_beside_crowded(part, nodes)).filter(is_safe);
        let chosen = chosen.or_else(|| may_shrink.then(without_absent)?.filter(is_safe))?;
        if self.have_waited.contains(&part.shard.group) && chosen.len() > replicas.len() {
            let added = chosen.iter().filter(|node| !replicas.contains(node));
            return Some(vec![replicas.iter().chain(added).take(chosen.len()).copied().collect()]);
        }
        Some(vec![chosen])
    }

    /// Whether a move to `chosen` would leave the group unable to outlive some zone or machine, although it
    /// can now, and could again with a member that takes no replica yet. The operator can remove that one.
    fn gives_up_spread(&self, replicas: &[NodeId], chosen: &[NodeId]) -> bool {
        let map = &*self.map;
        let is_gone =
            |node| self.absent.contains(&node) || map.membership(node) == Some(Membership::Dead);
        let members = |set: &[NodeId]| Vec::from_iter(set.iter().filter_map(|it| map.member(*it)));
        let (present, next) = (members(replicas), members(chosen));
        let is_at_stake = |place: fn(&Member) -> (&str, &str), awaited: &[Membership]| {
            let outlives = |set: &[&Member]| {
                let left = |lost| set.iter().filter(|it| place(it) != place(lost)).count();
                set.iter().all(|lost| left(lost) * 2 > set.len())
            };
            // A place whose replicas are gone is lost already.
            let is_given_up = |member: &&Member| {
                !is_gone(member.id) && next.iter().all(|it| place(it) != place(member))
            };
            let staying =
                map.members.iter().filter(|it| awaited.contains(&map.seats[&it.id].membership));
            outlives(&present)
                && !outlives(&next)
                && present.iter().any(is_given_up)
                && BTreeSet::from_iter(staying.map(place)).len() >= 3
        };
        let (joining, active, dead) = (Membership::Joining, Membership::Active, Membership::Dead);
        is_at_stake(|it| (&it.zone, ""), &[joining, active, dead])
            || is_at_stake(|it| (&it.zone, it.machine()), &[joining, active])
    }

    /// A disk may stay short for good. So if one of `preferred` is, a group that lacks replicas takes those
    /// that it can get from all members.
    fn choose_beside_crowded(&self, part: &Part, preferred: &[NodeId]) -> Option<Vec<NodeId>> {
        let replicas = &part.shard.replicas;
        let takes_no_copy = |node| self.crowded.contains(&node) && !replicas.contains(&node);
        preferred.iter().copied().find(|node| takes_no_copy(*node))?;
        let spread = Spread::without(self.map, Planted::default(), takes_no_copy)?;
        let nodes: Vec<_> = spread.sites.keys().copied().collect();
        let chosen = self.choose_within(&spread, part, &nodes, i64::MAX / 2)?;
        let staying = replicas.iter().filter(|node| spread.sites.contains_key(node)).count();
        (chosen.len() > staying && chosen.len() >= replicas.len()).then_some(chosen)
    }

    fn change_pool(&self, part: &Part) -> Option<Sets> {
        let (from, margin) = (self.pool_of(&part.shard.replicas).0, part.width() * 3 / 5);
        let to = self.emptiest(margin);
        let gains = self.fullness(to, margin) < self.fullness(from, -margin);
        Some(vec![self.choose(part, gains.then_some(&self.pools[&to])?, 0)?])
    }

    fn even_out(&self, part: &Part) -> Option<Sets> {
        let (pool, _) = self.pool_of(&part.shard.replicas);
        let chosen = self.choose(part, &self.pools[&pool], part.width() * 6 / 5)?;
        chosen.iter().any(|node| !part.shard.replicas.contains(node)).then(|| vec![chosen])
    }

    /// In place, and only among the widest, so that no shard is much more than twice another.
    fn split(&self, part: &Part) -> Option<Sets> {
        let due = self.shards < self.spread.sites.len() && part.width() > self.widest * 3 / 4;
        let has_room = !part.shard.replicas.iter().any(|node| self.crowded.contains(node));
        (due && has_room).then(|| vec![part.shard.replicas.clone(); 2])
    }

    fn change_leader(&self, part: &Part) -> Option<Sets> {
        let replicas = &part.shard.replicas;
        let gains = |node: &NodeId| self.leads.of(*node) + 2 <= self.leads.of(replicas[0]);
        let settled = replicas.iter().all(|node| self.moves.of(*node) == 0);
        (settled && replicas.iter().any(gains)).then(|| vec![replicas.clone()])
    }
}
