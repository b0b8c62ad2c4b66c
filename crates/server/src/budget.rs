//! What the server adds to a [`torpor_fair::Budget`]: its refusal, and bytes that keep their permit.

pub(crate) use torpor_model::stream::tie;
use torpor_model::{Code, Problem};

pub(crate) fn no_room_for(what: &str) -> Problem {
    Code::Overloaded.because(format_args!("this node has no room for more {what} of this tenant"))
}

#[cfg(test)]
pub(crate) mod tests {
    use torpor_fair::{Budget, Permit, Tenant};

    use super::*;

    pub fn tenant(name: &str) -> Tenant {
        Some(name.parse().unwrap())
    }

    pub fn take_all(budget: &Budget, name: &str, units: usize) -> Vec<Permit> {
        std::iter::from_fn(|| budget.try_acquire(tenant(name), units)).collect()
    }

    #[test]
    fn tied_bytes_hold_their_permit_until_the_last_slice_is_gone() {
        let budget = Budget::new(1000);
        let slice = tie(vec![0; 100], budget.try_acquire(None, 100)).slice(..1);
        assert_eq!(budget.used(), 100);
        drop(slice);
        assert_eq!(budget.used(), 0);
    }
}
