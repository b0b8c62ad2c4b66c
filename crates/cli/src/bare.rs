//! Deploying a component that came without a manifest. It replaces the code, and nothing else.
//!
//! The settings are read and sent back under `If-Match`, so that a change made meanwhile is not
//! undone.

use std::collections::BTreeSet;

use anyhow::ensure;
use torpor_model::api::{Acknowledgment, ChangeBody};
use torpor_model::{Code, Digest, Generation, Release, Revision, ServiceId};

use crate::client::Client;
use crate::{exit, output};

/// Each attempt that fails has lost to another change of the same service.
const ATTEMPTS_MAX: u32 = 64;

/// `change` holds `component`, and no settings.
pub async fn deploy(
    client: &Client,
    id: &ServiceId,
    (component, change): (Digest, &ChangeBody),
    if_generation: Option<Generation>,
) -> anyhow::Result<Acknowledgment> {
    let mut attempts = 1..ATTEMPTS_MAX;
    loop {
        let (seen, body) = match client.live(id, if_generation).await? {
            Some((seen, release)) => {
                output::progress(format_args!("Keeping the settings of generation {seen}"));
                (seen, with_settings_of(release, component, change.clone())?)
            }
            None => (if_generation.unwrap_or_default(), change.clone()),
        };
        let result = client.change(id, &body, Some(seen)).await;
        let overtaken = result.as_ref().is_err_and(|it| exit::is(it, Code::GenerationMismatch));
        if !overtaken || if_generation.is_some() || attempts.next().is_none() {
            return result;
        }
    }
}

/// A canary takes the place of the live canary, if there is one, and so also its settings.
fn with_settings_of(
    release: Release,
    component: Digest,
    change: ChangeBody,
) -> anyhow::Result<ChangeBody> {
    let mut replaced = match (release.canary, change.canary) {
        (Some(canary), Some(_)) => canary.revision,
        _ => release.stable,
    };
    let of_code = replaced.routes.iter_mut().filter(|route| route.files.is_none());
    let old =
        BTreeSet::from_iter(of_code.map(|it| std::mem::replace(&mut it.component, component)));
    ensure!(
        !old.is_empty(),
        "the service has only files, and no component to replace: deploy a manifest"
    );
    ensure!(
        old.len() == 1,
        "the service has several components, and one cannot replace them: deploy its manifest"
    );
    Ok(deploy_of(replaced, change))
}

/// Deploys all of a revision but its secrets, with whatever else `change` has.
pub fn deploy_of(revision: Revision, change: ChangeBody) -> ChangeBody {
    // Taken apart in full, so that a new setting cannot be forgotten here.
    let Revision {
        routes,
        limits,
        variables,
        capabilities,
        schedules,
        secrets: _,
        images: _,
        sticky_header,
        credential_headers,
        streaming,
        websockets,
        jobs,
    } = revision;
    ChangeBody {
        component: None,
        routes: Some(routes),
        limits: Some(limits),
        variables: Some(variables),
        capabilities: Some(capabilities),
        schedules: Some(schedules),
        sticky_header,
        credential_headers,
        streaming: streaming.then_some(true),
        websockets: websockets.then_some(true),
        jobs,
        ..change
    }
}
