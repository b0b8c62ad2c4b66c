//! What a node knows of the other members: whether they answer, their clocks, and the newest map.

pub(crate) mod canvass;
pub(crate) mod gossip;
pub(crate) mod health;
pub(crate) mod peers;
