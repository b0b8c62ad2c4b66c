//! The one thing that a shard stores for its channels: a count that rises before a publish succeeds which some node may
//! have missed. A node that knows the present count has been told of all that it has missed.

use crate::rows::{DiskError, Key, Rows, RowsMut, Space};

pub(crate) fn load(rows: &impl Rows) -> Result<u64, DiskError> {
    Ok(Key::new(Space::ChannelEpoch).get(rows)?.unwrap_or(0))
}

pub(crate) fn raise(rows: &mut impl RowsMut) -> Result<(), DiskError> {
    let raised = load(rows)? + 1;
    Key::new(Space::ChannelEpoch).put(rows, &raised)
}
