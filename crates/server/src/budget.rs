//! A bound on the bytes that many tasks hold at once.
//!
//! A claim returns its bytes when it is dropped, so no path can leak them.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Claims up to this size may use the last quarter of a budget, so large ones cannot starve them.
const SMALL_BYTES_MAX: usize = 64 << 10;

#[derive(Clone)]
pub(crate) struct Budget {
    free: Arc<Semaphore>,
    bytes_max: usize,
}

pub(crate) struct Claim(OwnedSemaphorePermit);

impl Budget {
    pub fn new(bytes_max: usize) -> Budget {
        assert!(u32::try_from(bytes_max).is_ok());
        Budget { free: Arc::new(Semaphore::new(bytes_max)), bytes_max }
    }

    pub fn bytes_max(&self) -> usize {
        self.bytes_max
    }

    pub fn bytes_used(&self) -> usize {
        self.bytes_max - self.free.available_permits()
    }

    /// Waits its turn for room.
    pub async fn claim(&self, bytes: usize) -> Claim {
        let permit = self.free.clone().acquire_many_owned(self.cost(bytes)).await;
        Claim(permit.expect("a budget is never closed"))
    }

    pub fn try_claim(&self, bytes: usize) -> Option<Claim> {
        let mut claim = Claim(self.free.clone().try_acquire_many_owned(0).ok()?);
        self.try_grow(&mut claim, bytes).then_some(claim)
    }

    /// Raises a claim to `bytes` in all, if there is room now.
    pub fn try_grow(&self, claim: &mut Claim, bytes: usize) -> bool {
        let more = self.cost(bytes).saturating_sub(claim.0.num_permits() as u32);
        let reserve = if bytes > SMALL_BYTES_MAX { self.bytes_max / 4 } else { 0 };
        if self.free.available_permits() < more as usize + reserve {
            return false;
        }
        self.free.clone().try_acquire_many_owned(more).map(|more| claim.0.merge(more)).is_ok()
    }

    /// No claim costs over half, so that one of any size can be had in the end.
    fn cost(&self, bytes: usize) -> u32 {
        bytes.min(self.bytes_max / 2) as u32
    }
}

/// The same bytes, which keep `claim` until their last reference is gone.
pub(crate) fn tie(bytes: impl AsRef<[u8]> + Send + 'static, claim: impl Send + 'static) -> Bytes {
    struct Tied<B, C> {
        bytes: B,
        _claim: C,
    }
    impl<B: AsRef<[u8]>, C> AsRef<[u8]> for Tied<B, C> {
        fn as_ref(&self) -> &[u8] {
            self.bytes.as_ref()
        }
    }
    Bytes::from_owner(Tied { bytes, _claim: claim })
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn large_claims_leave_room_for_small_ones() {
        let budget = Budget::new(4 * MIB);
        let large: Vec<Claim> = std::iter::from_fn(|| budget.try_claim(MIB)).collect();
        assert_eq!(large.len(), 3);
        let small: Vec<Claim> = std::iter::from_fn(|| budget.try_claim(SMALL_BYTES_MAX)).collect();
        assert_eq!(small.len(), MIB / SMALL_BYTES_MAX);
    }

    #[test]
    fn tied_bytes_hold_their_claim_until_the_last_slice_is_gone() {
        let budget = Budget::new(MIB);
        let slice = tie(vec![0; 100], budget.try_claim(100).unwrap()).slice(..1);
        assert_eq!(budget.bytes_used(), 100);
        drop(slice);
        assert_eq!(budget.bytes_used(), 0);
    }
}
