//! Which store holds each of a Worker's KV namespaces.
//!
//! A namespace is known by its ID, and its bindings may come, go and change their names. So its store gets the name of
//! a binding only once, and each deploy takes that from the service's last one, which has noted it in a variable.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use torpor_model::Revision;
use torpor_model::api::ChangeBody;

use super::{add_new, config};

/// The engine's module `torpor:worker` reads it, and hides it from the Worker.
const VARIABLE: &str = "TORPOR_KV_NAMESPACES";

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

/// Grants each its store, and notes that. `live` is what the service runs now.
pub fn assign(namespaces: &[Namespace], live: &[&Revision], change: &mut ChangeBody) -> Result<()> {
    let notes = live.iter().filter_map(|it| serde_json::from_str(it.variables.get(VARIABLE)?).ok());
    let noted = notes.flat_map(BTreeMap::<String, String>::into_iter).collect::<BTreeMap<_, _>>();
    let is_granted =
        |name: &&String| live.iter().any(|it| it.capabilities.key_value_stores.contains(name));
    let (mut stores, mut note) = (BTreeMap::new(), BTreeMap::new());
    for Namespace { id, bindings } in namespaces {
        let known = id.as_ref().and_then(|it| noted.get(it));
        let store = known.or(bindings.iter().find(is_granted)).unwrap_or(&bindings[0]);
        if let Some(other) = stores.insert(store.clone(), &bindings[0]) {
            bail!(
                "the KV bindings {other} and {} have different namespaces, but both would use the store \
                 {store}: give the new namespace's binding another name",
                bindings[0]
            );
        }
        note.extend(id.as_ref().map(|it| (it, store)));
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

#[cfg(test)]
mod tests {
    use torpor_model::Digest;

    use super::*;

    /// Deploys these bindings with their IDs, and gives the stores that are granted.
    fn deploy(live: &mut Revision, listed: &[(&str, &str)]) -> Result<String> {
        let listed = Vec::from_iter(listed.iter().map(|(binding, id)| config::Namespace {
            binding: binding.to_string(),
            id: Some(id.to_string()).filter(|it| !it.is_empty()),
        }));
        let mut change = ChangeBody::default();
        assign(&namespaces_of(&listed), &[live], &mut change)?;
        live.variables = change.variables.unwrap_or_default();
        live.capabilities = change.capabilities.unwrap();
        Ok(live.capabilities.key_value_stores.join(" "))
    }

    #[test]
    fn a_namespace_keeps_its_store() {
        // An earlier release has left no note.
        let live = &mut Revision::of(Digest::of(b""));
        live.capabilities.key_value_stores.push("USERS".into());
        assert_eq!(deploy(live, &[("ACCOUNTS", "1"), ("USERS", "1")]).unwrap(), "USERS");
        assert_eq!(deploy(live, &[("PEOPLE", "1"), ("A", ""), ("B", "")]).unwrap(), "A B USERS");
        assert_eq!(deploy(live, &[("PEOPLE", "1"), ("A", "2")]).unwrap(), "A USERS");
        let error = deploy(live, &[("USERS", "3"), ("PEOPLE", "1")]).unwrap_err().to_string();
        assert!(error.contains("both would use the store USERS"), "{error}");
    }
}
