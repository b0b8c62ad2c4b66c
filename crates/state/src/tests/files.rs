//! Listings, and the parts that they hold.

use torpor_model::files::part_name;

use super::*;

fn digest(text: &str) -> Digest {
    Digest::of(text.as_bytes())
}

fn site(listing: &str) -> Change {
    let mut revision = Revision::of(digest(listing));
    revision.routes[0].files = Some(Arc::default());
    Change::Deploy { revision, percent: 100 }
}

impl Group {
    fn upload_as(&mut self, component: Digest, role: Role) -> Result<(), Code> {
        let facts = ComponentFacts { size_bytes: 1, memory_bytes_min: 0 };
        let (service, age) = (service("s"), Duration::ZERO);
        self.time.0 += 10;
        match self.run(Command::Code(CodeCommand::Record { service, component, facts, age, role }))
        {
            ShardResponse::Rejected(problem) => Err(problem.code),
            _ => Ok(()),
        }
    }

    fn upload_parts(&mut self, parts: &[&str]) {
        for part in parts {
            self.upload_as(part_name(digest(part)), Role::Part { bytes: 9 }).unwrap();
        }
    }

    fn upload_listing(&mut self, listing: &str, parts: &[&str]) -> Result<(), Code> {
        let parts = parts.iter().map(|part| (digest(part), 9)).collect();
        self.upload_as(digest(listing), Role::Listing { parts })
    }

    fn publish(&mut self, listing: &str, parts: &[&str]) {
        self.upload_listing(listing, parts).unwrap();
        self.change(site(listing)).unwrap();
    }

    fn collect_after(&mut self, ms: u64) {
        self.time.0 += ms;
        let retention = Retention { unused: Duration::from_millis(DAY_MS), deleted: Duration::MAX };
        for _ in 0..2 {
            let (from, waited) = Default::default();
            self.run(Command::Code(CodeCommand::Collect { from, waited, retention }));
        }
    }

    fn parts(&self) -> String {
        let key = |part| catalog::code_key(&service("s"), part_name(digest(part)));
        ["a", "b", "c"].into_iter().filter(|part| self.rows.contains_key(&key(part).0)).collect()
    }

    fn lose(&mut self, name: Digest) {
        self.run(Command::Recovery(RecoveryCommand::ForgetCode([name].into())));
    }

    fn keep_one_generation(&mut self) {
        let token = Token { incarnation: Incarnation(1), number: self.index };
        self.run(Command::Prune(AnonymousPrune(service("s"), 1, token).into()));
    }
}

#[test]
fn a_listing_needs_its_parts_and_a_route_needs_an_upload_of_its_kind() {
    let mut group = Group::default();
    group.upload_parts(&["a"]);
    assert_eq!(group.upload_listing("one", &["a", "b"]), Err(Code::ComponentNotFound));
    let beyond = Role::Listing { parts: vec![(digest("a"), 10)] };
    assert_eq!(group.upload_as(digest("one"), beyond), Err(Code::InvalidRequest));
    assert_eq!(group.change(site("one")), Err(Code::ComponentNotFound));

    group.upload_listing("two", &["a"]).unwrap();
    group.upload("s", "code", 0);
    assert_eq!(group.change(site("code")), Err(Code::InvalidComponent));
    assert_eq!(group.change(deploy("two", 100)), Err(Code::InvalidComponent));
    group.collect_after(DAY_MS);
    assert_eq!(group.parts(), "");
}

#[test]
fn a_part_lasts_as_long_as_its_last_listing() {
    let mut group = Group::default();
    group.upload_parts(&["a", "b"]);
    group.collect_after(DAY_MS / 2);
    group.upload_listing("one", &["a", "b"]).unwrap();
    group.collect_after(DAY_MS - 1000);
    assert_eq!(group.parts(), "ab");

    group.publish("one", &["a", "b"]);
    group.upload_parts(&["a", "c"]);
    group.publish("two", &["a", "c"]);
    group.collect_after(DAY_MS);
    assert_eq!(group.parts(), "abc");
    (0..2).for_each(|_| group.publish("two", &["a", "c"]));
    group.collect_after(DAY_MS);
    assert_eq!(group.parts(), "ac");

    group.publish("three", &["c"]);
    group.keep_one_generation();
    assert_eq!(group.parts(), "c");
}

#[test]
fn counts_stay_right_when_a_recovery_forgets_a_part_or_a_listing() {
    let mut group = Group::default();
    group.upload_parts(&["a", "b", "c"]);
    group.publish("one", &["a", "b"]);
    group.publish("two", &["c"]);
    group.lose(part_name(digest("a")));
    group.lose(digest("two"));
    assert_eq!(group.change(Change::Rollback { to: Generation(1) }), Err(Code::ComponentNotFound));

    group.upload_parts(&["a"]);
    group.publish("three", &["a"]);
    group.keep_one_generation();
    assert_eq!(group.parts(), "a");
}

#[test]
fn a_prune_is_not_done_while_old_listings_are_left() {
    let (mut group, names) = (Group::default(), Vec::from_iter((0..700).map(|it| it.to_string())));
    let parts = Vec::from_iter(names.iter().map(String::as_str).chain(["a"]));
    group.upload_parts(&parts);
    (0..60).for_each(|number| group.publish(&format!("old {number}"), &parts));
    group.publish("new", &parts[..1]);
    let prune = |number| {
        let token = Token { incarnation: Incarnation(1), number };
        let found = group.run(Command::Prune(AnonymousPrune(service("s"), 1, token).into()));
        (matches!(found, ShardResponse::Stored { .. }), group.parts())
    };
    assert_eq!([9001, 9002].map(prune), [(false, "a".into()), (true, String::new())]);
}

#[test]
fn a_prune_goes_on_past_any_number_of_named_uploads_and_no_repeat_ends_it_early() {
    let (mut group, names) =
        (Group::default(), Vec::from_iter((0..17_000).map(|it| it.to_string())));
    let parts = Vec::from_iter(names.iter().map(String::as_str));
    group.upload_parts(&parts);
    group.publish("site", &parts[..16_500]);
    let token = Token::of_client(&"key".parse().unwrap(), &());
    let prune = Command::Prune(AnonymousPrune(service("s"), 1, token).into());
    group.run(prune.clone());
    let ShardResponse::Collected { next: Some(row), .. } = group.run(prune.clone()) else {
        panic!("the repeat has ended it")
    };
    let last = group.attempt(prune.clone(), 0, Premise::PrunedTo(row)).found;
    assert_eq!([last, group.run(prune)], [const { ShardResponse::Stored { created: false } }; 2]);
    assert_eq!(group.rows.keys().filter_map(|key| code_named_by(key)).count(), 16_501);
}
