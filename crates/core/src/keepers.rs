//! An experiment: only a service's first few homes keep its native code.

use std::sync::LazyLock;

use crate::map::{Hash, NodeId};

/// From the environment, so that one binary measures both ways.
static KEEPERS: LazyLock<usize> = LazyLock::new(|| {
    std::env::var("NATIVE_KEEPERS").map_or(usize::MAX, |it| it.parse().expect("it is a number"))
});

pub(crate) fn is_keeper(service: Hash, node: NodeId, replicas: &[NodeId]) -> bool {
    let rank = |replica: &NodeId| service.mix(replica.0.into());
    replicas.iter().filter(|other| rank(other) > rank(&node)).count() < *KEEPERS
}
