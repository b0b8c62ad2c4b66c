//! Bringing rows of earlier formats to the present one.

use torpor_model::tenant::TenantState;

use super::lifecycle::{rejection, with_keyed_requests};
use super::*;

const UNSEALED: UnsealedDeletion =
    UnsealedDeletion { deletion: 1, number: 2, floor: Generation(2) };

impl Group {
    /// Walks all rows, as the present release's first leader does. Returns how many entries that took.
    pub(super) fn migrate(&mut self) -> usize {
        (self.is_unconfirmed, self.is_led_by_0_4) = (false, false);
        let mut walk = || self.apply(Command::Migration(MigrationCommand::Walk)).migration;
        (1..).find(|_| walk() != Some(MigrationStage::Walking)).unwrap()
    }

    fn go_back(&mut self) {
        let last = LogPosition { term: 1, index: self.index };
        let reopen = RecoveryCommand::ReopenAfter { last, operator_ms: 1, suspend_tokens: false };
        self.run(Command::Recovery(reopen));
    }

    fn check(&mut self, unsealed: UnsealedDeletion) -> ShardResponse {
        self.run(Command::Migration(MigrationCommand::Check(service("s").tenant, unsealed)))
    }

    fn order(&mut self, state: TenantState) {
        self.act(TenantAction::Order { state, unix_ms: 0, recovery_epoch: Default::default() });
    }

    fn unsealed(&self) -> Vec<Item> {
        UnsealedDeletion::page(self, &[], 10).unwrap().into_values().collect()
    }

    /// Of the tenant, as its own shard has it, and whether it is in doubt and its token is good.
    fn verdict(&self) -> (TenantState, bool, bool) {
        let (tenant, token) = (service("s").tenant, Digest::of(b"token"));
        let list = Survey { topic: Topic::Tenants, after: Bytes::new(), limit: 1 };
        (
            Lifecycle::load(self, &tenant).unwrap().state(),
            matches!(list.query(self), Ok(ShardResponse::Survey(it)) if it[&b"t"[..]] == Item::TenantInDoubt),
            tenants::find_token(self, &tenant, token).unwrap().is_some(),
        )
    }
}

fn with_token() -> Group {
    let mut group = Group::default();
    let (token, label) = (Digest::of(b"token"), String::new());
    group.act(TenantAction::AddToken { token, label, unix_ms: 0 });
    group
}

/// Its first owner's requests are those of `send_keyed_requests`.
fn passed_on_by_0_4() -> Group {
    let mut group = with_keyed_requests();
    (group.is_unconfirmed, group.is_led_by_0_4) = (true, true);
    group.pass_name_on(1, 5);
    group
}

#[test]
fn a_shard_with_no_old_deletion_is_done_once_it_has_walked_its_tenants() {
    let mut group = Group::default();
    assert_eq!((group.migrate(), MigrationStage::load(&group).unwrap()), (1, MigrationStage::Done));

    let mut group = Group::default();
    for number in 0..2000 {
        group.run(Command::PutTenant { tenant: format!("t{number}").parse().unwrap() });
    }
    group.pass_name_on(1, 6);
    assert_eq!((group.migrate(), MigrationStage::load(&group).unwrap()), (4, MigrationStage::Done));
}

#[test]
fn a_sealed_deletion_is_held_against_an_order_for_the_earlier_owner() {
    let (mut group, tenant) = (passed_on_by_0_4(), service("s").tenant);
    group.migrate();
    assert_eq!(MigrationStage::load(&group).unwrap(), MigrationStage::Sealing);
    assert_eq!(group.unsealed(), [Item::Unsealed(tenant.clone(), UNSEALED)]);
    group.run(Command::Migration(MigrationCommand::Seal(tenant.clone(), 1)));
    assert_eq!(group.unsealed(), []);
    let revival = Standing { number: 9, ..Standing::default() };
    let answer = group.run(Command::Standing(tenant, revival));
    assert!(matches!(answer, ShardResponse::Deleted(it) if it.deletion == 1 && it.has_ended()));
}

#[test]
fn a_tenants_shard_agrees_to_a_deletion_that_it_is_carrying_out_or_has_ended() {
    let (mut group, sealable) = (with_token(), ShardResponse::Sealable(service("s").tenant, 1));
    assert_eq!(group.check(UNSEALED), ShardResponse::Nothing);
    group.order(TenantState::Deleting);
    assert_eq!(group.check(UNSEALED), sealable);
    group.act(TenantAction::Advance(1, Progress::Spread(Default::default())));
    group.act(TenantAction::Advance(1, Progress::Erased(Generation(1))));
    assert_eq!(group.check(UNSEALED), sealable);
    assert_eq!(
        group.check(UnsealedDeletion { deletion: 3, number: 4, ..UNSEALED }),
        ShardResponse::Nothing
    );
}

#[test]
fn a_tenant_that_is_in_use_at_the_upgrade_keeps_running_also_after_a_later_recovery() {
    let mut group = with_token();
    let last = LogPosition { term: 1, index: group.index };
    let earlier = RecoveryCommand::ReopenAfter0_5 { last, operator_ms: 1, suspend_tokens: false };
    group.run(Command::Recovery(earlier));
    group.check(UNSEALED);
    group.migrate();
    group.check(UNSEALED);
    group.go_back();
    group.check(UNSEALED);
    assert_eq!(group.verdict(), (TenantState::Active, false, true));
}

#[test]
fn a_shard_that_goes_back_to_before_the_migration_doubts_a_tenant_once_for_each_deletion() {
    let mut group = with_token();
    group.go_back();
    group.migrate();
    group.check(UNSEALED);
    assert_eq!(group.verdict(), (TenantState::Suspended, true, false));
    group.order(TenantState::Active);
    group.check(UNSEALED);
    assert_eq!(group.verdict(), (TenantState::Active, false, false));
    group.check(UnsealedDeletion { deletion: 5, number: 6, ..UNSEALED });
    assert_eq!(group.verdict(), (TenantState::Suspended, true, false));
}

#[test]
fn a_confirmed_deletion_has_the_highest_floor_of_any_shard_and_needs_one_in_which_it_ended() {
    let mut group = with_token();
    group.go_back();
    group.migrate();
    group.check(UnsealedDeletion { number: 1, floor: Generation(3), ..UNSEALED });
    assert_eq!(rejection(group.act(TenantAction::ConfirmDeletion)), Some(Code::Conflict));
    group.check(UnsealedDeletion { floor: Generation(7), ..UNSEALED });
    group.check(UnsealedDeletion { number: 3, floor: Generation(3), ..UNSEALED });
    assert_eq!(rejection(group.act(TenantAction::ConfirmDeletion)), None);
    let Standing { deletion, floor, .. } =
        Lifecycle::load(&group, &service("s").tenant).unwrap().standing;
    assert_eq!((deletion, floor), (1, Generation(7)));
}

#[test]
fn what_release_0_4_did_for_an_earlier_owner_is_neither_acknowledged_nor_done_again() {
    let mut group = passed_on_by_0_4();
    group.migrate();
    let mut late = command("s", deploy("a", 100), u64::MAX);
    late.receipt.retention = Token::CLIENT_RETENTION;
    assert_eq!(rejection(group.run(Command::Change(late))), Some(Code::KeyReused));
    let [_, write, _, bind, _] = group.send_keyed_requests();
    assert_eq!([write, bind], [Some(Code::KeyReused); 2]);
}

#[test]
fn for_a_day_the_operators_keyed_change_must_have_been_sent_after_the_migration() {
    let mut group = passed_on_by_0_4();
    group.time = GroupTime(1000);
    group.migrate();
    group.time = GroupTime(61_000);
    let send = |group: &mut Group, key, age: Option<u64>, author| {
        let mut change = ChangeCommand { author, ..command("s", deploy("a", 100), key) };
        change.receipt.retention = Token::CLIENT_RETENTION;
        let premise = |age| Premise::Sent(Duration::from_secs(age), Premise::None.into());
        let premise = age.map_or(Premise::None, premise);
        rejection(group.attempt(Command::Change(change), key, premise).found)
    };
    assert_eq!(send(&mut group, 901, None, None), Some(Code::KeyReused));
    assert_eq!(send(&mut group, 901, Some(70), None), Some(Code::KeyReused));
    assert_eq!(send(&mut group, 901, Some(60), None), None);
    assert_eq!(send(&mut group, 901, None, None), None, "it has a receipt now");
    assert_eq!(send(&mut group, 902, None, Some(torpor_model::tenant::TokenId(7))), None);
    assert!(group.change(deploy("a", 100)).is_ok(), "it has no key");
    group.sweep_at(1000 + DAY_MS);
    assert_eq!(send(&mut group, 903, None, None), None);
}

#[test]
fn a_change_that_expects_a_generation_of_the_present_owner_needs_no_date() {
    let mut group = passed_on_by_0_4();
    group.migrate();
    let present = group.history()[0].generation;
    let mut send = |key, expected| {
        let mut change = command("s", Change::Rollback { to: present }, key);
        change.if_generation = Some(expected);
        change.receipt.retention = Token::CLIENT_RETENTION;
        rejection(group.run(Command::Change(change)))
    };
    assert_eq!(send(901, Generation(0)), Some(Code::KeyReused));
    assert_eq!(send(902, Generation(present.0 - 1)), Some(Code::KeyReused));
    assert_eq!(send(903, present), None);
}

#[test]
fn no_owner_of_a_name_is_revived_half_erased() {
    for is_later_owner in [false, true] {
        let (mut group, tenant) = (Group::default(), service("s").tenant);
        group.is_unconfirmed = true;
        if is_later_owner {
            group.pass_name_on(1, 5);
        }
        group.fill_tenant();
        let before = Standing::load(&group, &tenant).unwrap();
        group.stand(3, TenantState::Deleting);
        let (shard, (floor, from)) = (Hash(0), Default::default());
        let first = Erasure { tenant: tenant.clone(), number: 3, deletion: 3, floor, shard, from };
        group.run(Command::EraseWithoutTraces(first));
        group.migrate();
        let is_active = |group: &mut Group| {
            group.run(Command::Standing(tenant.clone(), Standing { number: 4, ..before }));
            Standing::load(group, &tenant).unwrap().state == TenantState::Active
        };
        assert!((0..1000).any(|_| is_active(&mut group)));
        assert!(!group.rows.keys().any(|key| key.windows(3).any(|it| it == b"t\0s")));
    }
}
