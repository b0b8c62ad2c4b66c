//! Which version's rules a log entry follows. A replica that applies an old entry late must do what the
//! others did.

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rules {
    /// As 0.3, with no audit trail and no data.
    V0_1,
    /// A way back revives the old secrets, a delete erases the data, and a receipt has no author.
    V0_3,
    /// A deploy or a prune erases a deleted service's data, and audit entries go with their generations.
    /// Each sweep of erased data starts at its first key, a review of code is bounded by count, a
    /// bare rollback may take secrets from before a canary, and schedules are not charged.
    /// The trail of a tenant follows no clock back.
    V0_4,
    Current,
}
