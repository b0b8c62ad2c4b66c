//! Holders that get too many calls of one service recruit more, in an order of the service's own.

use torpor_model::ServiceId;

use super::heat::Heat;
use crate::io::{Io, Signal};
use crate::map::Hash;
use crate::wire::Message;

/// In half a second. A holder that reaches it doubles the number of holders, at most once per tick.
const CALLS_PER_HOLDER: u32 = 200;

#[derive(Default)]
pub(super) struct Recruiter {
    heat: Heat,
}

impl Recruiter {
    pub fn count(&mut self, service: &ServiceId, io: &mut Io) {
        let hash = Hash::of_service(service);
        let heat = self.heat.add(hash, 1, io.now);
        if heat == CALLS_PER_HOLDER / 8 {
            io.signal(Signal::Warm { service: service.clone(), hot: false });
        }
        if heat == 0 || !heat.is_multiple_of(CALLS_PER_HOLDER) {
            return;
        }
        let map = io.config.map.clone();
        let replicas = map.replicas(map.shard_of(hash));
        let holders = replicas.len() + io.peers.recruits(hash, io.now).count();
        let ids = map.members.iter().map(|member| member.id);
        let mut others: Vec<_> = ids.filter(|node| !replicas.contains(node)).collect();
        others.sort_by_key(|node| hash.mix(node.0.into()));
        let wanted = holders * (1 + (heat / CALLS_PER_HOLDER) as usize) - replicas.len();
        for node in others.into_iter().take(wanted) {
            io.send(node, Message::Recruit(service.clone()));
        }
    }
}
