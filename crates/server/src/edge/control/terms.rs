//! What a request may say beside its path. Whatever its route would not read is refused here, because
//! to ignore a parameter or a condition is to do something else than was asked.
//!
//! Any request that changes something may come again, or late. Each is safe in one of these ways:
//!
//! | Requests | A late repeat |
//! |---|---|
//! | Changes, prunes, quotas, tokens, domains, jobs and the steps of an upgrade | Finds the receipt of its `Idempotency-Key` |
//! | Uploads | Stores the same bytes under the same digest |
//! | Changes of members | Finds that a membership never goes back |
//! | `trust-disks`, a recovery, new credentials | Names the boots, the plan or the credentials that it was for |
//!
//! A node can be frozen for longer than a receipt lasts, so each request also has an [expiry](super::expiry).

use http::header::{IF_MATCH, IF_NONE_MATCH, IF_UNMODIFIED_SINCE};
use http::request::Parts;
use torpor_model::Problem;

use super::certificates::{AcmeRoute, CertificateRoute};
use super::domains::DomainRoute;
use super::jobs::JobRoute;
use super::members::MemberRoute;
use super::route::Route;
use super::stores::StoreRoute;
use super::tenants::TenantRoute;
use crate::edge::invalid;

impl Route {
    /// Each of these refuses the parameters that it does not know.
    fn reads_query(&self) -> bool {
        use TenantRoute::{Audit, Tokens, Usage};
        matches!(
            self,
            Route::Tenants
                | Route::Tenant(_, Tokens | Usage | Audit)
                | Route::Activity(_)
                | Route::Top(_)
                | Route::DailyUsage
                | Route::MapDomains
                | Route::List(_)
                | Route::History(_)
                | Route::Logs(_)
                | Route::Requests(_)
                | Route::Stats(_)
                | Route::Store(_, _, StoreRoute::Keys | StoreRoute::Entries | StoreRoute::Put(_))
                | Route::Schedules(_)
                | Route::Jobs(_, JobRoute::List)
                | Route::Domains(_, DomainRoute::List)
                | Route::Delete(_)
        )
    }

    fn reads_guard(&self) -> bool {
        matches!(
            self,
            Route::Change(_)
                | Route::Delete(_)
                | Route::SetSecret(..)
                | Route::DeleteSecret(..)
                | Route::Hold(..)
        )
    }

    pub fn reads_body(&self) -> bool {
        matches!(
            self,
            Route::Change(_)
                | Route::Restore(..)
                | Route::SetSecret(..)
                | Route::Store(
                    _,
                    _,
                    StoreRoute::Put(_) | StoreRoute::SetEntries | StoreRoute::Batch
                )
                | Route::Jobs(_, JobRoute::Send)
                | Route::Publish(..)
                | Route::Upload(..)
                | Route::UploadFiles(..)
                | Route::Prune(_)
                | Route::Certificate(.., CertificateRoute::Put)
                | Route::Acme(AcmeRoute::Put)
                | Route::Tenant(_, TenantRoute::Put | TenantRoute::AddToken)
                | Route::Member(MemberRoute::Join(_))
                | Route::Recovery(_)
                | Route::UpdateCredentials
                | Route::Upgrade
        )
    }

    /// A read may have conditions, which browsers add. It answers in full.
    pub fn refuse_unread(&self, head: &Parts) -> Result<(), Problem> {
        if !self.reads_query() && head.uri.query().is_some_and(|query| !query.is_empty()) {
            let place = if self.reads_body() { ": its settings go in its body" } else { "" };
            return Err(invalid(format!("this request takes no query{place}")));
        }
        let conditions = [IF_UNMODIFIED_SINCE, IF_MATCH, IF_NONE_MATCH];
        let unread = &conditions[..if self.reads_guard() { 1 } else { conditions.len() }];
        match unread.iter().find(|name| head.headers.contains_key(*name)) {
            Some(name) if !head.method.is_safe() => {
                Err(invalid(format!("this request cannot be guarded by {name}")))
            }
            _ => Ok(()),
        }
    }
}
