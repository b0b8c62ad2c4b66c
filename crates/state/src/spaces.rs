//! Every kind of row, and what splits, charges, erasures and restores do with it.
//!
//! Those ask [`Space::describe`], and keep no lists of their own. So a new kind of row gets a space and an arm
//! there, and inherits the rest. Stored entries must apply as they did, so no existing arm may change.

use torpor_model::Generation;
use torpor_model::activation::ComponentFacts;

use crate::domains::DOMAIN_BYTES;
use crate::jobs::doubted::JobRow;
use crate::map::Hash;
use crate::rows::{self, DiskError, Space};

#[derive(Clone, Copy)]
pub(crate) struct Description {
    pub layout: Layout,
    pub home: Home,
    pub payer: Payer,
    pub erasure: Erasure,
    pub restore: Restore,
}

/// What follows the space in a key. Charges and erasures find a row's tenant by it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Layout {
    /// A hash, and the names of a tenant and a service.
    Service,
    /// A tenant's hash and its name.
    Tenant,
    /// A tenant's name.
    Name,
    /// Anything else. No tenant can be charged for such a row, and no erasure can search for it.
    Other,
}

/// Which successor gets the row when its shard splits, and which shard of a restored cluster.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Home {
    /// That of the hash after the space.
    FirstHash,
    /// The same, but each gets the [countersigns](crate::legacy::countersign).
    FirstHashOrCountersign,
    /// That of the hash which ends the key.
    LastHash,
    /// That of the service which the key names after the space.
    NamedService,
    /// That of the service whose tick the value is.
    DueService,
    /// That of the row which it keeps.
    KeptRow,
    /// Each gets a copy.
    Everywhere,
    /// None. The row is a total, which each adds up from its own rows.
    Recounted,
}

/// Whose storage the row counts as.
#[derive(Clone, Copy)]
pub(crate) enum Payer {
    /// The tenant that the key names, for the row's size.
    TenantBySize,
    /// The same, for what this makes of the value.
    TenantByValue(fn(&[u8]) -> Result<u64, DiskError>),
    /// A row of this space includes it, and whoever writes the one updates the other.
    IncludedIn(Space),
    /// Something other than a quota must bound such rows.
    Nobody,
}

/// What becomes of the row when its tenant is deleted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Erasure {
    /// The erasure searches the space, and deletes the tenant's rows.
    Search,
    /// The erasure finds the row by its expiry row, and refunds it.
    ByExpiry,
    /// By its expiry row if it has one, and otherwise by a search.
    ByExpiryOrSearch,
    /// The row is an expiry row, and goes with the row that it keeps.
    WithKeptRow,
    /// Whatever deletes a row of this space also deletes or updates it.
    With(Space),
    /// The row is a total, and goes once it is zero.
    WithParts,
    /// The tenant's own shard deletes it once all shards are erased.
    Last,
    /// The row is no tenant's, or must outlast its tenant.
    Stays,
}

/// What a restored cluster gets for a row of a backup, whose shards were read at different moments.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Restore {
    /// The same row, at its [`Home`].
    Same,
    /// A key that was running ends as `lease_lost`.
    DoubtOutcome,
    /// So does a firing.
    DoubtFirings,
    /// A job's record. One that has ended since the mark [may lack its work](crate::jobs::doubted).
    DoubtJob,
    /// The same row, but only the cluster's key of secrets opens it.
    SealedRequest,
    /// The token may have been revoked since, so the operator can have it suspended.
    SuspendToken,
    /// The rows of the old cluster's moves and switches stay behind, as the new one gives their names to its own.
    WithoutOrders,
}

impl Space {
    #[rustfmt::skip]
    #[deny(clippy::wildcard_enum_match_arm)]
    pub(crate) const fn describe(self) -> Description {
        use Erasure::{ByExpiry, ByExpiryOrSearch, Last, Search, Stays, With, WithKeptRow, WithParts};
        use Home::{DueService, Everywhere, FirstHash, FirstHashOrCountersign, KeptRow, LastHash, NamedService, Recounted};
        use Layout::{Name, Other, Service, Tenant};
        use Payer::{IncludedIn, Nobody, TenantBySize, TenantByValue};
        use Restore::{DoubtFirings, DoubtOutcome, Same, SuspendToken, WithoutOrders};

        let (layout, home, payer, erasure, restore) = match self {
            // A group's own
            Space::Clock           => (Other,   Everywhere,   Nobody,                      Stays,            Same),
            Space::Map             => (Other,   Everywhere,   Nobody,                      Stays,            WithoutOrders),
            Space::Timeline        => (Other,   Everywhere,   Nobody,                      Stays,            Same),
            Space::Collection      => (Other,   Everywhere,   Nobody,                      Stays,            Same),
            Space::ChannelEpoch    => (Other,   Everywhere,   Nobody,                      Stays,            Same),
            Space::Expiry          => (Other,   KeptRow,      Nobody,                      WithKeptRow,      Same),
            Space::Once            => (Other,   FirstHashOrCountersign, Nobody,            Stays,            Same),

            // Services and their code
            Space::Generation      => (Service, FirstHash,    TenantBySize,                Search,           Same),
            Space::FormerSecrets   => (Service, FirstHash,    TenantBySize,                Search,           Same),
            Space::Listing         => (Name,    NamedService, Nobody,                      Search,           Same),
            Space::Code            => (Service, FirstHash,    TenantByValue(code_bytes),   Search,           Same),
            Space::Unused          => (Service, FirstHash,    Nobody,                      Search,           Same),
            Space::ImageName       => (Service, FirstHash,    Nobody,                      Search,           Same),
            Space::Receipt         => (Service, FirstHash,    TenantBySize,                ByExpiryOrSearch, Same),
            Space::Audit           => (Name,    LastHash,     IncludedIn(Space::Usage),    ByExpiryOrSearch, Same),

            // What calls store
            Space::Call            => (Service, FirstHash,    IncludedIn(Space::Usage),    ByExpiry,         DoubtOutcome),
            Space::Undone          => (Other,   Everywhere,   Nobody,                      Stays,            Same),
            Space::Usage           => (Name,    Recounted,    TenantByValue(rows::decode), WithParts,        Same),
            Space::Values          => (Service, FirstHash,    IncludedIn(Space::Account),  Search,           Same),
            Space::Account         => (Service, FirstHash,    TenantByValue(data_bytes),   Search,           Same),
            Space::Trash           => (Service, FirstHash,    Nobody,                      Search,           Same),
            Space::Schedule        => (Service, FirstHash,    IncludedIn(Space::Account),  Search,           DoubtFirings),
            Space::Due             => (Other,   DueService,   IncludedIn(Space::Account),  With(Space::Schedule), Same),
            Space::JobHead         => (Service, FirstHash,    IncludedIn(Space::Account),  Search,           Same),
            Space::JobIndex        => (Other,   LastHash,     IncludedIn(Space::Account),  With(Space::JobHead), Same),

            // Tenants
            Space::Tenant          => (Tenant,  FirstHash,    Nobody,                      Last,             Same),
            Space::Roster          => (Name,    LastHash,     Nobody,                      Last,             Same),
            Space::Token           => (Tenant,  FirstHash,    Nobody,                      Search,           SuspendToken),
            Space::QuotaAccount    => (Tenant,  FirstHash,    Nobody,                      Search,           Same),
            Space::Metered         => (Tenant,  FirstHash,    Nobody,                      Search,           Same),
            // A bill needs it after its tenant is deleted.
            Space::MeteredDay      => (Other,   LastHash,     Nobody,                      Stays,            Same),
            Space::AuditIndex      => (Tenant,  FirstHash,    Nobody,                      Search,           Same),
            Space::Stored          => (Name,    Recounted,    Nobody,                      WithParts,        Same),
            Space::Standing        => (Name,    Everywhere,   Nobody,                      Stays,            Same),
            Space::VoidToken       => (Other,   FirstHash,    Nobody,                      Stays,            Same),
            Space::Doubt           => (Tenant,  FirstHash,    Nobody,                      Stays,            Same),
            Space::Lifecycle       => (Tenant,  FirstHash,    Nobody,                      Stays,            Same),
            Space::PendingOrder    => (Other,   LastHash,     Nobody,                      Stays,            Same),

            // Domains and their certificates
            Space::DomainListing   => (Service, LastHash,     TenantByValue(domain_bytes), Search,           Same),
            Space::Domain          => (Other,   FirstHash,    IncludedIn(Space::DomainListing), With(Space::DomainListing), Same),
            Space::HasDomains      => (Service, FirstHash,    Nobody,                      Search,           Same),
            Space::Retirement      => (Service, FirstHash,    Nobody,                      Search,           Same),
            Space::ChallengeSeed   => (Tenant,  FirstHash,    Nobody,                      Search,           Same),
            Space::LostDomain      => (Other,   FirstHash,    Nobody,                      Stays,            Same),
            Space::Certificate     => (Other,   FirstHash,    IncludedIn(Space::DomainListing), With(Space::Domain), Same),
            Space::Certified       => (Other,   FirstHash,    Nobody,                      With(Space::Certificate), Same),
            Space::CertificateTime => (Other,   LastHash,     Nobody,                      With(Space::Certificate), Same),
            Space::OrderPace       => (Name,    Everywhere,   Nobody,                      Search,           Same),
        };
        Description { layout, home, payer, erasure, restore }
    }

    /// In the order of their keys.
    pub(crate) fn all() -> impl Iterator<Item = Space> {
        (0..=u8::MAX).filter_map(Space::of)
    }
}

fn code_bytes(value: &[u8]) -> Result<u64, DiskError> {
    Ok(rows::decode::<ComponentFacts>(value)?.size_bytes)
}

fn data_bytes(value: &[u8]) -> Result<u64, DiskError> {
    Ok(rows::decode::<(Generation, u64)>(value)?.1)
}

fn domain_bytes(_: &[u8]) -> Result<u64, DiskError> {
    Ok(DOMAIN_BYTES)
}

impl Description {
    /// None if the key has no known space.
    pub fn of(key: &[u8]) -> Option<Description> {
        Some(Space::of(*key.first()?)?.describe())
    }

    /// Jobs lie among their service's values, and are like those in all but this.
    pub fn restore_of(key: &[u8]) -> Option<Restore> {
        match JobRow::of(key) {
            Some((JobRow::Record, _)) => Some(Restore::DoubtJob),
            Some((JobRow::Request, _)) => Some(Restore::SealedRequest),
            None => Some(Description::of(key)?.restore),
        }
    }

    pub const fn is_charged(self) -> bool {
        matches!(self.payer, Payer::TenantBySize | Payer::TenantByValue(_))
    }

    pub const fn is_searched(self) -> bool {
        matches!(self.erasure, Erasure::Search | Erasure::ByExpiryOrSearch)
    }

    pub const fn is_erased_by_expiry(self) -> bool {
        matches!(self.erasure, Erasure::ByExpiry | Erasure::ByExpiryOrSearch)
    }
}

impl Layout {
    /// The part of a key from its tenant's name on.
    pub fn names(self, key: &[u8]) -> Option<&[u8]> {
        match self {
            Layout::Service | Layout::Tenant => key.get(1 + size_of::<Hash>()..),
            Layout::Name => key.get(1..),
            Layout::Other => None,
        }
    }

    pub fn tenant(self, key: &[u8]) -> Option<&[u8]> {
        self.names(key)?.split(|byte| *byte == 0).next()
    }
}

// A description that contradicts itself does not compile.
const _: () = {
    let mut byte = 0;
    while byte < u8::MAX {
        if let Some(space) = Space::of(byte) {
            let it = space.describe();
            let needs_tenant = it.is_charged() || it.is_searched() || it.is_erased_by_expiry();
            assert!(!needs_tenant || !matches!(it.layout, Layout::Other), "no key names a tenant");
            if let Payer::IncludedIn(total) = it.payer {
                assert!(total.describe().is_charged(), "nobody pays for the total");
            }
            let stays = matches!(it.erasure, Erasure::Stays);
            assert!(!stays || matches!(it.payer, Payer::Nobody), "a name's next owner would pay");
        }
        byte += 1;
    }
};

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rows::FIRST_LATER_SPACE;

    #[test]
    fn stored_entries_search_and_charge_the_spaces_that_they_always_did() {
        let early = |has: fn(Description) -> bool| -> Vec<u8> {
            let spaces = Space::all().filter(|it| has(it.describe())).map(|it| it as u8);
            spaces.filter(|byte| *byte < FIRST_LATER_SPACE).collect()
        };
        let searched = [3, 4, 5, 6, 11, 12, 20, 30, 31, 32, 34, 35, 36, 37, 51, 52, 53, 54, 63];
        assert_eq!(early(Description::is_searched), searched);
        assert_eq!(early(Description::is_erased_by_expiry), [6, 7, 36]);
        assert_eq!(early(Description::is_charged), [3, 5, 6, 8, 31, 51]);
    }
}
