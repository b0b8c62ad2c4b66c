//! Which store holds each of a Worker's KV namespaces.
//!
//! A namespace is known by its ID, and its bindings may come, go and change their names. So its store gets the name of
//! a binding only once, and each deploy takes that from the service's earlier ones, which have noted it in a variable.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use torpor_model::api::ChangeBody;
use torpor_model::{Code, GenerationRecord, Revision, ServiceId};

use super::{add_new, config};
use crate::client::{Client, service_path};
use crate::exit;

/// The engine's module `torpor:worker` reads it, and hides it from the Worker.
const VARIABLE: &str = "TORPOR_KV_NAMESPACES";

/// By each namespace's ID, its store.
type Note = BTreeMap<String, String>;

#[derive(Debug, PartialEq)]
pub struct Namespace {
    pub id: Option<String>,
    /// It has at least one.
    pub bindings: Vec<String>,
}

pub fn namespaces_of(listed: &[config::Namespace]) -> Vec<Namespace> {
    let mut all = Vec::<Namespace>::new();
    for config::Namespace { binding, id } in listed {
        match all.iter_mut().find(|it| id.is_some() && it.id == *id) {
            Some(known) => known.bindings.push(binding.clone()),
            None => all.push(Namespace { id: id.clone(), bindings: vec![binding.clone()] }),
        }
    }
    all
}

/// The revisions that the service keeps, newest first. After a rollback the live one may lack a namespace.
pub async fn history(client: &Client, service: &ServiceId) -> Result<Vec<Revision>> {
    let path = format!("{}/generations", service_path(service));
    let records: Vec<GenerationRecord> = match client.list(path).await {
        Err(error) if exit::is(&error, Code::ServiceNotFound) => Vec::new(),
        records => records?,
    };
    let releases = records.into_iter().filter_map(|it| it.release);
    Ok(releases
        .flat_map(|it| it.canary.map(|it| it.revision).into_iter().chain([it.stable]))
        .collect())
}

/// Grants each its store. It notes that with the stores of all former namespaces, so that the note outlasts `history`.
pub fn assign(
    namespaces: &[Namespace],
    history: &[Revision],
    change: &mut ChangeBody,
) -> Result<()> {
    let notes =
        history.iter().filter_map(|it| serde_json::from_str(it.variables.get(VARIABLE)?).ok());
    let mut note: Note = notes.rev().flat_map(Note::into_iter).collect();
    let mut stores = BTreeMap::new();
    for Namespace { id, bindings } in namespaces {
        let store = match id {
            Some(id) => {
                let store =
                    note.get(id).cloned().unwrap_or_else(|| first_store(bindings, history, &note));
                note.insert(id.clone(), store.clone());
                store
            }
            None => bindings[0].clone(),
        };
        if let Some(other) = stores.insert(store.clone(), &bindings[0]) {
            bail!(
                "the KV bindings {other} and {} have different namespaces, but both would use the store \
                 {store}: give the new namespace's binding another name",
                bindings[0]
            );
        }
    }
    add_new(&mut change.capabilities.get_or_insert_default().key_value_stores, stores.into_keys());
    if !note.is_empty() {
        change
            .variables
            .get_or_insert_default()
            .insert(VARIABLE.into(), serde_json::to_string(&note)?);
    }
    Ok(())
}

/// For an ID that has no note. A binding may have a store already, but never gets that of another ID.
fn first_store(bindings: &[String], history: &[Revision], note: &Note) -> String {
    let is_free = |name: &String| !note.values().any(|it| it == name);
    let granted = || history.iter().map(|it| &it.capabilities.key_value_stores);
    let free = || bindings.iter().filter(|it| is_free(it));
    let named =
        granted().find_map(|stores| free().find(|it| stores.contains(it))).or(free().next());
    named.cloned().unwrap_or_else(|| {
        let mut numbered = (2..u32::MAX).map(|number| format!("{}-{number}", bindings[0]));
        let unused = numbered.find(|name| is_free(name) && !granted().any(|it| it.contains(name)));
        unused.expect("a service has fewer stores")
    })
}

#[cfg(test)]
mod tests {
    use torpor_model::Digest;

    use super::*;

    /// Deploys these bindings with their IDs, and gives the stores that are granted.
    fn deploy(history: &mut Vec<Revision>, listed: &[(&str, &str)]) -> Result<String> {
        let listed = Vec::from_iter(listed.iter().map(|(binding, id)| config::Namespace {
            binding: binding.to_string(),
            id: Some(id.to_string()).filter(|it| !it.is_empty()),
        }));
        let mut change = ChangeBody::default();
        assign(&namespaces_of(&listed), history, &mut change)?;
        let mut live = Revision::of(Digest::of(b""));
        live.variables = change.variables.unwrap_or_default();
        live.capabilities = change.capabilities.unwrap();
        history.insert(0, live);
        Ok(history[0].capabilities.key_value_stores.join(" "))
    }

    #[test]
    fn a_namespace_keeps_its_store() {
        // An earlier release has left no note.
        let history = &mut vec![Revision::of(Digest::of(b""))];
        history[0].capabilities.key_value_stores.push("USERS".into());
        assert_eq!(deploy(history, &[("ACCOUNTS", "1"), ("USERS", "1")]).unwrap(), "USERS");
        assert_eq!(deploy(history, &[("PEOPLE", "1"), ("A", ""), ("B", "")]).unwrap(), "A B USERS");
        assert_eq!(deploy(history, &[("PEOPLE", "1"), ("A", "2")]).unwrap(), "A USERS");
        assert_eq!(deploy(history, &[("USERS", "3"), ("PEOPLE", "1")]).unwrap(), "USERS USERS-2");
        let error = deploy(history, &[("USERS", ""), ("PEOPLE", "1")]).unwrap_err().to_string();
        assert!(error.contains("both would use the store USERS"), "{error}");
        // The note outlasts both its namespace and its generation.
        assert_eq!(deploy(history, &[]).unwrap(), "");
        history.truncate(1);
        assert_eq!(deploy(history, &[("PEOPLE", "1"), ("USERS", "4")]).unwrap(), "USERS USERS-3");
    }
}
