use torpor_model::secret::SecretKey;
use torpor_model::tenant::TokenId;

use super::*;

fn with_secret(code: &str, value: &str, percent: u8) -> Change {
    let mut revision = Revision::of(Digest::of(code.as_bytes()));
    let sealed = SecretKey([1; 32]).seal(&service("s"), "key", value).unwrap();
    revision.secrets.0.insert("key".into(), sealed);
    Change::Deploy { revision, percent }
}

impl Group {
    fn with_code() -> Group {
        let mut group = Group::default();
        ["a", "b"].into_iter().for_each(|code| group.upload("s", code, 0));
        group
    }

    /// The deploy that would have made the present release, which has no canary.
    fn live(&self) -> Change {
        let release = self.history()[0].release.clone().unwrap();
        assert_eq!(release.canary, None);
        Change::Deploy { revision: release.stable, percent: 100 }
    }
}

#[test]
fn a_way_back_that_0_3_logged_still_revives_the_old_secrets() {
    for (variant, secret) in [(Command::Change0_3 as fn(_) -> _, "old"), (Command::Change, "new")] {
        let mut group = Group::with_code();
        group.change(with_secret("a", "old", 100)).unwrap();
        group.change(with_secret("b", "new", 100)).unwrap();
        group.run(variant(command("s", Change::Rollback { to: Generation(1) }, 9000)));
        assert_eq!(group.live(), with_secret("a", secret, 100));
    }
}

#[test]
fn a_bare_rollback_finds_a_revision_that_the_history_has_only_beside_a_canary() {
    let mut group = Group::with_code();
    group.change(deploy("a", 100)).unwrap();
    group.change(deploy("b", 10)).unwrap();
    group.change(Change::Rollout { percent: 50 }).unwrap();
    group.change(Change::Rollout { percent: 100 }).unwrap();
    assert_eq!(group.change(Change::RollbackToPrevious { with_secrets: false }), Ok(5));
    assert_eq!(group.live(), deploy("a", 100));
}

#[test]
fn a_bare_rollback_goes_by_the_secrets_that_the_revision_had_last() {
    let secret = |value| Change::Secret { name: "key".into(), value };
    let sealed = SecretKey([1; 32]).seal(&service("s"), "key", "late").unwrap();
    let roll_back = |variant: fn(ChangeCommand) -> Command, with_secrets| {
        let mut group = Group::with_code();
        let (set, promote) = (secret(Some(sealed.clone())), Change::Rollout { percent: 100 });
        let back = Change::RollbackToPrevious { with_secrets };
        let changes = [deploy("a", 100), deploy("b", 10), set, promote, secret(None), back];
        let run = |(change, key)| {
            group
                .run(variant(ChangeCommand { history_generations: 9, ..command("s", change, key) }))
        };
        let found: Vec<_> = changes.into_iter().zip(1..).map(run).collect();
        let ShardResponse::Changed { missing_secrets, .. } = &found[5] else { panic!("{found:?}") };
        (missing_secrets.clone(), group.live())
    };
    assert_eq!(roll_back(Command::Change, false), (vec!["key".into()], deploy("a", 100)));
    assert_eq!(roll_back(Command::Change, true), (vec![], with_secret("a", "late", 100)));
    assert_eq!(roll_back(Command::Change0_4, true), (vec![], deploy("a", 100)));
}

#[test]
fn a_receipt_is_for_its_author_alone_unless_0_3_left_it() {
    let by = |token: &[u8]| ChangeCommand {
        author: Some(TokenId::of(Digest::of(token))),
        ..command("s", deploy("a", 100), 1)
    };
    for (variant, refuses) in [(Command::Change0_3 as fn(_) -> _, false), (Command::Change, true)] {
        let mut group = Group::with_code();
        group.run(variant(by(b"one")));
        let again = group.run(Command::Change(by(b"one")));
        assert!(matches!(again, ShardResponse::Changed { replayed: true, .. }));
        for other in [by(b"two"), ChangeCommand { author: None, ..by(b"one") }] {
            match group.run(Command::Change(other)) {
                ShardResponse::Rejected(problem) => {
                    assert!(refuses && problem.code == Code::KeyReused)
                }
                found => assert!(!refuses && found == again),
            }
        }
    }
}

#[test]
fn a_secret_that_0_5_pruned_can_be_found_in_a_path() {
    let is_found = |is_pruned_by_0_5: bool| {
        let mut group = Group::with_code();
        if !is_pruned_by_0_5 {
            group.migrate();
        }
        group.change(with_secret("a", "old", 100)).unwrap();
        group.change(with_secret("b", "new", 100)).unwrap();
        let token = Token { incarnation: Incarnation(1), number: 1 };
        group.run(Command::Prune(AnonymousPrune(service("s"), 1, token).into()));
        group.migrate();
        let former = crate::secrets::former(&group, &service("s")).unwrap();
        former.find((&SecretKey([1; 32]), &service("s")), "/old", true) != Some(vec![])
    };
    assert!(is_found(false));
    torpor_check::expect_failure("0.5.0 kept nothing of it", || assert!(is_found(true)));
}
