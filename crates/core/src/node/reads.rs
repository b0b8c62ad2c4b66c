//! Hands the result of each read to whoever waits for it.

use torpor_state::ShardResponse;
use torpor_state::disk::{ReadId, ReadResult};

use super::Node;
use crate::io::Reader;
use crate::shard::lease::route_read;

impl Node {
    pub(super) fn read(&mut self, id: ReadId, result: ReadResult) {
        let io = &mut self.io;
        match (io.reads.remove(&id).expect("each read is answered once"), result) {
            // It is read again once the handover is written.
            (Reader::Route(service), _) if self.reshape.is_ending(&service, io) => {}
            (Reader::Route(service), ReadResult::Query(found)) => {
                route_read(id, &service, found, &mut self.leases, &mut self.resolver, io);
            }
            (Reader::Leader { group, term, requester }, result) => {
                let leader = self.groups.get_mut(&group).and_then(|group| group.leader.as_mut());
                if let Some(leader) = leader.filter(|leader| leader.term == term) {
                    let found = match result {
                        ReadResult::Query(found) => io.end_query(group, leader.segment(), found),
                        ReadResult::Snapshot(chunk) => io.end_page(group, leader.segment(), chunk),
                        ReadResult::Wanted(_) | ReadResult::Changes(_) => {
                            unreachable!("a leader does not read that")
                        }
                    };
                    leader.found(requester, found, io);
                }
            }
            (Reader::Keyed(id), ReadResult::Query(found)) => {
                self.keyed.read(id, found, &self.leases, io)
            }
            (Reader::Replay { group, term, requester }, ReadResult::Query(found)) => {
                let leader = self.groups.get_mut(&group).and_then(|group| group.leader.as_mut());
                if let Some(leader) = leader.filter(|leader| leader.term == term) {
                    leader.looked_up(requester, found, &self.leases, io);
                }
            }
            (Reader::Snapshot { group, reader, request }, ReadResult::Changes(changes)) => {
                if let Some(group) = self.groups.get_mut(&group) {
                    group.replica.send_piece(reader, request, changes, io);
                }
            }
            (Reader::Due { group, term }, ReadResult::Query(ShardResponse::Due(page))) => {
                let leader = self.groups.get_mut(&group).and_then(|group| group.leader.as_mut());
                if let Some(leader) = leader.filter(|leader| leader.term == term) {
                    leader.scheduler.read_ahead.page(group, page, io);
                }
            }
            (
                Reader::JobIndex { group, term },
                ReadResult::Query(ShardResponse::JobIndex(page)),
            ) => {
                let leader = self.groups.get_mut(&group).and_then(|group| group.leader.as_mut());
                if let Some(leader) = leader.filter(|leader| leader.term == term) {
                    leader.scheduler.jobs.page(page, io.now);
                }
            }
            (Reader::Repair, ReadResult::Wanted(wanted)) => self.repair.page(wanted, io),
            (_, result) => unreachable!("{result:?} is not what was read"),
        }
    }
}
