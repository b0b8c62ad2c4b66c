//! Whose word a node takes for the order of an upgrade.

use torpor_core::recovery::Notice;
use torpor_model::recovery::SignedNotice;
use torpor_model::upgrade::Order;
use torpor_state::map::RecoveryEpoch;

use super::*;
use crate::setup::notices::ShownBy;

#[tokio::test]
async fn an_order_counts_only_from_a_member_that_is_not_shut_out() {
    let (ours, theirs) = (issue(&charter_of(2)), issue(&charter_of(2)));
    let ((member, node), (stranger, _)) = (pair(ours.path()).await, pair(theirs.path()).await);
    let is_taken = |from: &End, number| {
        let order = Order { number, ..Order::default() };
        node.links.take_order(DIALER, from.links.sign_order(order).unwrap());
        node.links.orders.latest() == Some(order)
    };
    assert!(!is_taken(&stranger, 1));
    assert!(is_taken(&member, 1));

    let follows = RecoveryEpoch::default();
    let epoch = follows.next(1 << 40, 0).unwrap();
    let notice = Notice { epoch, follows, members: [ANSWERER].into(), absent: [DIALER].into() };
    let notice = SignedNotice { notice: notice.encode(), signatures: Vec::new() };
    node.links.learn(vec![notice], ShownBy::Member { own: epoch }).await;
    assert!(!is_taken(&member, 2));
}
