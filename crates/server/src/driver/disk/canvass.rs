//! A store of version 0.4 has no mark of a canvass. If it has run since this boot, it cannot have been put back.

use torpor_state::disk::{GroupWrite, Recovered, RecoveredGroup, Trust, Vote, Write};
use torpor_state::map::{GroupId, NodeId};

/// Gives a lone replica's store its first mark. One that is not whole tells the next start that the canvass is still open.
pub(super) fn mark(recovered: &mut Recovered, node: NodeId, is_witnessed: bool) -> Option<Write> {
    let map = recovered.map.clone().filter(|it| it.all().any(|shard| shard.replicas == [node]))?;
    if recovered.groups.contains_key(&GroupId::CANVASS) {
        return None;
    }
    let trust = if is_witnessed { Trust::Whole } else { Trust::Lost };
    recovered.groups.insert(GroupId::CANVASS, RecoveredGroup { trust, ..Default::default() });
    let vote = (!is_witnessed).then(Vote::default);
    let mark = GroupWrite { whole: is_witnessed, vote, ..GroupWrite::default() };
    let (groups, map) = ([(GroupId::CANVASS, mark)].into(), is_witnessed.then_some(map));
    Some(Write { groups, map, ..Write::default() })
}

#[cfg(test)]
mod tests {
    use torpor_state::map::{ClusterMap, Member};

    use super::*;

    #[test]
    fn only_the_first_start_can_spare_an_earlier_store_its_canvass() {
        let (id, name) = (NodeId(1), "n1".parse().unwrap());
        let member = Member { id, name, zone: String::new(), peer: String::new() };
        let map = Some(ClusterMap::found(vec![member]).into());
        for is_witnessed in [true, false] {
            let mut recovered = Recovered { map: map.clone(), ..Recovered::default() };
            let write = mark(&mut recovered, id, is_witnessed).unwrap();
            assert_eq!(write.groups[&GroupId::CANVASS].whole, is_witnessed);
            assert_eq!(mark(&mut recovered, id, true), None);
            assert_eq!(recovered.groups[&GroupId::CANVASS].trust == Trust::Whole, is_witnessed);
        }
    }
}
