//! Which image a generation names, where several nodes have prepared its revision.

use torpor_model::preparation::{PrepareWhen, Recipe};

use super::*;

fn component() -> Digest {
    Digest::of(b"app")
}

impl Group {
    fn record_code(&mut self, component: Digest, role: Role) {
        let facts = ComponentFacts { size_bytes: 1, memory_bytes_min: 0 };
        let (service, age) = (service("s"), Duration::ZERO);
        self.time.0 += 10;
        self.run(Command::Code(CodeCommand::Record { service, component, facts, age, role }));
    }

    fn prepare_at(&mut self, unix_ms: u64) -> Digest {
        let asked = Recipe::of(&service("s"), component(), &Revision::of(component()));
        let recipe = Recipe { unix_ms, ..asked };
        let name = recipe.name();
        self.record_code(name, Role::Image(recipe.into()));
        name
    }

    fn deploy_for_image(&mut self) -> Result<Digest, Code> {
        self.change(deploy("app", 100))?;
        Ok(self.history()[0].release.as_ref().unwrap().stable.images[&component()])
    }

    fn prune_all(&mut self) {
        let token = Token { incarnation: Incarnation(1), number: self.index };
        self.run(Command::Prune(AnonymousPrune(service("s"), 1, token).into()));
    }
}

#[test]
fn the_first_image_serves_its_revision_until_its_row_goes() {
    let mut group = Group::default();
    group.record_code(component(), Role::Preparable(PrepareWhen::Always));
    assert_eq!(group.deploy_for_image(), Err(Code::Conflict));
    let (first, second) = (group.prepare_at(2), group.prepare_at(1));
    assert_ne!(first, second);
    assert_eq!(group.deploy_for_image(), Ok(first));
    // That takes only the second.
    group.prune_all();
    assert_eq!(group.deploy_for_image(), Ok(first));

    group.upload("s", "other", 0);
    group.change(deploy("other", 100)).unwrap();
    group.prune_all();
    assert!(group.rows.keys().all(|key| key[0] != rows::Space::ImageName as u8));
    group.record_code(component(), Role::Preparable(PrepareWhen::Always));
    assert_eq!(group.deploy_for_image(), Err(Code::Conflict));
    let third = group.prepare_at(3);
    assert_eq!(group.deploy_for_image(), Ok(third));

    group.run(Command::Recovery(RecoveryCommand::ForgetCode([third].into())));
    assert_eq!(group.deploy_for_image(), Err(Code::Conflict));
    let fourth = group.prepare_at(4);
    assert_eq!(group.deploy_for_image(), Ok(fourth));
}
