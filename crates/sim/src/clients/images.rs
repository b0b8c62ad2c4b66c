//! Prepared revisions: what an edge does for a change that lacks an image, and whether each guest starts from the right one.
//!
//! In a run that prepares, every other component reads the secret in its top-level code.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_core::control::{ControlReply, ControlRequest};
use torpor_core::event::RequestId;
use torpor_model::activation::{Activation, ComponentFacts};
use torpor_model::files::Role;
use torpor_model::preparation::{PrepareWhen, Recipe};
use torpor_model::{Code, Digest, Problem};
use torpor_state::map::NodeId;

use super::SECRET_KEY;
use crate::dice::{ms, secs};
use crate::guests::SECRET;
use crate::rare::Rare;
use crate::world::World;

/// After this, an edge tells its client to send the change again.
const PREPARING_MAX: Duration = secs(7);
const FACTS: ComponentFacts = ComponentFacts { size_bytes: 8, memory_bytes_min: 1 << 16 };

#[derive(Default)]
pub struct Images {
    /// Of all that were ever made, by name.
    recipes: BTreeMap<Digest, Recipe>,
    made: usize,
}

impl World {
    fn reads_secret(&self, component: Digest) -> bool {
        self.setup.workload.prepares && self.components.version(component).is_multiple_of(2)
    }

    pub(super) fn role_of(&self, component: Digest) -> Role {
        match self.reads_secret(component) {
            true => Role::Preparable(PrepareWhen::OneIsSet([SECRET.into()].into())),
            false => Role::Component,
        }
    }

    /// For a cluster that is restored from a backup of `old`.
    pub fn take_over_images(&mut self, old: &World) {
        self.setup.workload.prepares = old.setup.workload.prepares;
        self.clients.images.recipes.clone_from(&old.clients.images.recipes);
    }

    /// The change stays open meanwhile, and ends with its entry.
    pub(super) fn prepare(&mut self, entry: NodeId, id: RequestId) {
        let ControlRequest::Change { service, change, .. } =
            self.clients.requests[&id].request.clone()
        else {
            unreachable!("only a change lacks an image")
        };
        let request = ControlRequest::Recipe { service, change: change.into() };
        self.step_of(entry, id, request, move |world, reply| {
            let ControlReply::Recipe(Some(recipe)) = reply else {
                return world.send_change_again(id);
            };
            let took = world.dice.scale(ms(1), secs(1));
            world.after(took, move |world| world.upload_image(entry, id, recipe));
        });
    }

    fn upload_image(&mut self, entry: NodeId, id: RequestId, mut recipe: Box<Recipe>) {
        recipe.unix_ms = self.machines[entry].clock.unix_ms(self.now);
        let (service, component) = (recipe.service.clone(), recipe.name());
        self.clients.images.recipes.insert(component, (*recipe).clone());
        self.clients.images.made += 1;
        let role = Role::Image(recipe);
        let request = ControlRequest::Upload { service, component, facts: FACTS, role };
        self.step_of(entry, id, request, move |world, _| {
            world.reach(Rare::RevisionPrepared);
            world.send_change_again(id);
        });
    }

    fn step_of(
        &mut self,
        entry: NodeId,
        id: RequestId,
        request: ControlRequest,
        then: impl FnOnce(&mut World, ControlReply) + 'static,
    ) {
        if !self.clients.requests.contains_key(&id) {
            return;
        }
        let answered = move |world: &mut World, result: Result<_, Problem>| {
            let Some(open) = world.clients.requests.get(&id) else { return };
            let problem = match result {
                _ if world.now - open.start >= PREPARING_MAX => {
                    Code::Preparing.because("it goes on")
                }
                Ok(reply) => return then(world, reply),
                Err(it) if it.code == Code::OutcomeUnavailable => {
                    Code::ShardUnavailable.because(it)
                }
                Err(problem) => problem,
            };
            world.answer_control(entry, id, Err(problem));
        };
        self.control(entry, request, Box::new(answered));
    }

    /// A guest that reads the secret starts from an image that was made with just this call's settings.
    pub fn observe_image(&mut self, activation: &Activation) {
        let Activation { service, component, variables, secrets, image, .. } = activation;
        let is_needed = self.reads_secret(*component) && secrets.0.contains_key(SECRET);
        let Some(image) = image else {
            if is_needed {
                self.fail("WrongImage", format_args!("{service} ran without its image"));
            }
            return;
        };
        let Some(made) = self.clients.images.recipes.get(&image.name).cloned() else {
            return self.fail("ImageNeverMade", format_args!("{service} names {image:?}"));
        };
        let opened =
            made.secrets.open(Some(&SECRET_KEY), &made.service).expect("that key sealed them");
        let is_right = (&made.service, &made.component) == (service, component)
            && (&made.variables, &opened) == (variables, secrets)
            && image.key.is_some();
        if !is_needed || !is_right {
            self.fail("WrongImage", format_args!("{service} ran on that of {made:?}"));
        }
    }

    /// Those of the wanted records that the node can prepare again.
    pub fn remakable(&mut self, node: NodeId, wanted: &[Digest]) -> Vec<Digest> {
        let mut images = Vec::from_iter(wanted.iter().copied());
        images.retain(|it| self.clients.images.recipes.contains_key(it));
        images.retain(|image| match self.process(node).store.recipe_of(*image) {
            Ok(Some(it)) => self.machines[node].disk.contents().code.is_whole(it.component),
            // The node meets any damage in its own reads.
            _ => false,
        });
        images
    }
}

#[cfg(test)]
mod tests {
    use torpor_core::code::repair::CodeEvent;
    use torpor_core::config::Collection;
    use torpor_core::event::Event;
    use torpor_model::api::Change;
    use torpor_model::{Generation, ServiceId};
    use torpor_state::Retention;

    use super::*;
    use crate::Plan;
    use crate::dice::Dice;
    use crate::setup::Setup;

    /// Three nodes that collect at once, and a service that has an image.
    fn prepared(history_generations: u32) -> (World, ServiceId) {
        let mut setup = Setup::calm(3);
        setup.workload.prepares = true;
        for bounds in &mut setup.bounds {
            let retention = Retention { unused: secs(3), deleted: secs(3) };
            bounds.collection = Collection { pause: ms(200), wait: secs(1), retention };
            bounds.history_generations = history_generations;
        }
        let mut world = World::new(Plan::default(), setup, Dice::new(0), None);
        world.nodes().for_each(|node| world.start(node));
        world.wait_until_ready().unwrap();
        let service = world.name_services(1).remove(0);
        while world.clients.images.made == 0 {
            world.deploy(&service, None).unwrap();
        }
        (world, service)
    }

    fn change(world: &mut World, service: &ServiceId, change: Change) -> Generation {
        let request = world.keyed_change(service.clone(), change);
        match world.ask(None, &request).unwrap() {
            Ok(ControlReply::Acknowledged(it)) => it.generation,
            other => panic!("{other:?}"),
        }
    }

    fn set_secret(world: &mut World, service: &ServiceId, value: u64) -> Generation {
        let value = Some(world.seal_secret(service, value));
        change(world, service, Change::Secret { name: SECRET.into(), value })
    }

    /// How many nodes have each image.
    fn copies(world: &World) -> Vec<usize> {
        let has = |node, image| world.machines[node].disk.contents().code.is_whole(image);
        let count = |image: &Digest| world.nodes().filter(|node| has(*node, *image)).count();
        let mut copies = Vec::from_iter(world.clients.images.recipes.keys().map(count));
        copies.sort();
        copies
    }

    #[test]
    fn an_image_lasts_as_long_as_the_history_names_it_and_a_rollback_makes_none() {
        let (mut world, service) = prepared(2);
        let to = set_secret(&mut world, &service, 1001);
        set_secret(&mut world, &service, 1002);
        world.run_for(secs(20));
        assert_eq!(copies(&world), [0, 3, 3]);
        let made = world.clients.images.made;
        change(&mut world, &service, Change::RollbackWithSecrets { to });
        assert_eq!(world.clients.images.made, made);
        world.call_until_success(NodeId(1), &service).unwrap();
    }

    #[test]
    fn an_image_that_all_replicas_have_lost_is_made_again() {
        let (mut world, service) = prepared(2);
        let image = *world.clients.images.recipes.keys().next().unwrap();
        for node in world.nodes() {
            world.machines[node].disk.contents().code.present.remove(&image);
        }
        world.tell(NodeId(2), Event::Code(CodeEvent::Damaged));
        for node in world.nodes() {
            world.call_until_success(node, &service).unwrap();
        }
        world.run_for(secs(5));
        assert_eq!(copies(&world), [3]);
    }
}
