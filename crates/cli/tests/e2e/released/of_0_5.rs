//! What 0.5.0 stored: in its own format, and in that of 0.4.0 while nobody had confirmed the upgrade.

use super::of_0_4::{
    assert_tenants_go_on, assert_whole, opens_alone_and_takes_a_member, restores_whole,
};
use super::*;
use crate::harness::{Ran, raw, run};

const RELEASE: &str = "0.5.0";
/// It went on from n1 alone, and the others are shut out.
const ALONE: &str = "0.5.0-recovered";
/// The cluster of 0.4.0, by `scripts/record-unconfirmed`. Its backup 3 was under way while [`NAMES`] changed hands.
const UNCONFIRMED: &str = "0.5.0-unconfirmed";
const NAMES: [&str; 6] = ["t0", "t1", "t2", "t3", "t4", "t5"];
const SERVICES: [&str; 3] = ["a", "b", "c"];

/// The token that was made for the tenant from a `secret`.
fn token_of(cluster: &Cluster, tenant: &str) -> String {
    let made: Value = recorded(cluster, &format!("{tenant}-made.json")).parse().unwrap();
    made["token"].as_str().unwrap().into()
}

fn assert_stays_void(cluster: &Cluster, tenant: &str) {
    let path = format!("/v1/tenants/{tenant}");
    let request = recorded(cluster, &format!("{tenant}-token.json"));
    cluster.control(0, &format!("{path}/tokens")).post(request).send().problem(409, "conflict");
    let read = cluster.anonymous(1, &path).token(&token_of(cluster, tenant));
    read.send().problem(401, "unauthorized");
}

fn owner_path(tenant: &str, service: &str) -> String {
    format!("/v1/tenants/{tenant}/services/{service}/stores/default/keys/owner")
}

fn in_doubt(cluster: &Cluster) -> Vec<String> {
    let tenants = cluster.cli(&["tenant", "list", "--json"]).json();
    let doubted = tenants.as_array().unwrap().iter().filter(|it| it["in_doubt"] == true);
    doubted.map(|it| it["tenant"].as_str().unwrap().into()).collect()
}

pub fn with_a_tenant_in_doubt() -> (Cluster, String) {
    let cluster = restored(UNCONFIRMED, &["--number", "3"]);
    let tenant = in_doubt(&cluster).remove(0);
    (cluster, tenant)
}

pub(super) fn assert_confirmed(cluster: &Cluster) {
    assert_whole(cluster);
    ["keyed", "ended"].into_iter().for_each(|tenant| assert_stays_void(cluster, tenant));
}

fn assert_second_owners(cluster: &Cluster) {
    assert_stays_void(cluster, "keyed");
    assert_eq!(in_doubt(cluster), [""; 0]);
    for (tenant, service) in NAMES.into_iter().flat_map(|it| SERVICES.map(|service| (it, service)))
    {
        let deploy =
            cluster.control(2, &format!("/v1/tenants/{tenant}/services/{service}/generations"));
        let deploy = deploy.post(recorded(cluster, "deploy.json"));
        deploy.clone().key("first").send().problem(422, "key_reused");
        assert_eq!(deploy.key("second").send().json(201)["generation"], 2);
        let owner = || cluster.control(0, &owner_path(tenant, service));
        let write = |key: &'static str| owner().key(key).post(key).method("PUT").send();
        write("first").problem(422, "key_reused");
        assert!(write("second").status < 300);
        assert_eq!(owner().send().body, "second");
        let former = cluster.anonymous(1, &owner_path(tenant, service));
        former.token(&token_of(cluster, tenant)).send().problem(401, "unauthorized");
    }
}

fn assert_unconfirmed(cluster: &Cluster) {
    assert_second_owners(cluster);
    assert_whole(cluster);
}

#[test]
fn its_cluster_opens_whole_and_takes_changes() {
    let cluster = opens_whole_and_takes_changes(RELEASE, assert_confirmed);
    assert_only_the_purge_erased(&cluster);
    assert_tenants_go_on(&cluster);
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    for number in ["1", "2", "3"] {
        cluster.cli(&["cluster", "restore", "saved", "--check", "--number", number]).ok();
    }
}

#[test]
fn its_join_token_works_and_its_log_rebuilds_a_node() {
    assert_confirmed(&joined_and_rebuilt(RELEASE));
}

#[test]
fn its_backup_is_restored() {
    let cluster = restores_whole(RELEASE);
    ["keyed", "ended"].into_iter().for_each(|tenant| assert_stays_void(&cluster, tenant));
}

#[test]
fn its_recovered_cluster_opens_whole_and_takes_a_member() {
    opens_alone_and_takes_a_member(ALONE);
}

#[test]
fn the_backup_of_its_recovered_cluster_is_restored() {
    assert_recovered_data(&restored(ALONE, &[]));
}

#[test]
fn its_unconfirmed_cluster_opens_whole_and_takes_changes() {
    let cluster = opens_whole_and_takes_changes(UNCONFIRMED, assert_unconfirmed);
    assert_only_the_purge_erased(&cluster);
    assert_tenants_go_on(&cluster);
}

#[test]
fn the_log_of_its_unconfirmed_cluster_rebuilds_a_node() {
    assert_unconfirmed(&joined_and_rebuilt(UNCONFIRMED));
}

#[test]
fn the_backup_of_its_unconfirmed_cluster_is_restored() {
    assert_second_owners(&restores_whole(UNCONFIRMED));
}

fn unix_seconds() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_secs()
}

fn trail(cluster: &Cluster, tenant: &str) -> Vec<Value> {
    let entries = cluster.cli(&["tenant", "audit", tenant, "--json"]).json();
    entries.as_array().unwrap().clone()
}

#[test]
fn the_operators_new_key_for_a_name_that_has_changed_hands_needs_a_date_of_its_present_owner() {
    let mut cluster = unpack(UNCONFIRMED);
    cluster.up(&[]);
    let deploy = |tenant: &str| {
        let deploy = cluster.control(0, &format!("/v1/tenants/{tenant}/services/a/generations"));
        deploy.key("new").post(recorded(&cluster, "deploy.json"))
    };
    let dated = |tenant, sent: u64| deploy(tenant).header("torpor-sent", &sent.to_string()).send();
    assert!(deploy("t0").send().problem(422, "key_reused").contains("Torpor-Sent"));
    dated("ended", unix_seconds() - 3600).problem(422, "key_reused");
    cluster.cli(&["tenant", "create", "ended"]).ok();
    dated("ended", unix_seconds() - 3600).problem(422, "key_reused");

    // As if it had waited for a slow switch.
    let owned_since = trail(&cluster, "t0").last().unwrap()["unix_ms"].as_u64().unwrap() / 1000;
    // Once the fixture is a day old, this one is refused for its age alone.
    let earlier = dated("t0", owned_since - 60);
    assert!([422, 503].contains(&earlier.status), "{earlier:?}");
    assert_eq!(dated("t0", owned_since.max(unix_seconds() - 3600)).json(201)["generation"], 3);
    assert_eq!(cluster.change(&["rollback", "a", "--tenant", "t0"]), 4);
}

/// Deletes a service that is not there, through a proxy that dates the command to before the cluster ran.
/// Its first attempt is held, and then passed on or lost.
fn delete_in_a_slow_switch(loses_first: bool) -> Ran {
    let mut cluster = unpack(UNCONFIRMED);
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let proxy = listener.local_addr().unwrap().to_string();
    cluster.up(&[]);
    let (node, started) = (cluster.file.nodes[0].control.clone(), unix_seconds());
    std::thread::spawn(move || {
        let mut first_date = None;
        for client in listener.incoming() {
            let (mut client, mut node) = (client.unwrap(), raw::connect(&node));
            let request = String::from_utf8(crate::late_orders::read_request(&client)).unwrap();
            let mut request = request.replacen("\r\n", "\r\nconnection: close\r\n", 1);
            if request.starts_with("DELETE") && first_date.is_none() {
                let date = request.lines().find(|it| it.starts_with("torpor-sent: "));
                first_date = Some(date.unwrap().to_owned());
                std::thread::sleep(std::time::Duration::from_secs(2));
                if loses_first {
                    continue;
                }
            }
            if let Some(date) = &first_date {
                request = request.replace(date, &format!("torpor-sent: {}", started - 3600));
            }
            raw::send(&mut node, request.as_bytes());
            std::thread::spawn(move || std::io::copy(&mut node, &mut client));
        }
    });
    let mut command = cluster.command(&["delete", "a", "--tenant", "ended", "--server", &proxy]);
    run(command.env("TORPOR_TOKEN", &cluster.file.token))
}

#[test]
fn a_command_whose_only_attempt_is_older_than_the_migration_sends_it_again() {
    delete_in_a_slow_switch(false).fails(1, "no service");
}

#[test]
fn known_issue_a_new_change_that_is_older_than_the_migration_and_went_unanswered_is_refused() {
    let ran = delete_in_a_slow_switch(true);
    assert!(
        ["no service", "may have been used"].iter().any(|it| ran.stderr.contains(it)),
        "{ran:?}"
    );
    torpor_check::expect_failure("it looks like the last owner's", || {
        assert!(ran.stderr.contains("no service"), "{ran:?}");
    });
}

#[test]
fn a_backup_during_which_names_changed_hands_gives_no_former_owner_the_next_ones_data() {
    let cluster = restored(UNCONFIRMED, &["--number", "3"]);
    let read = |tenant: &str, service| {
        let read = cluster.anonymous(0, &owner_path(tenant, service));
        read.token(&token_of(&cluster, tenant)).send()
    };
    for (tenant, service) in NAMES.into_iter().flat_map(|it| SERVICES.map(|service| (it, service)))
    {
        read(tenant, service).problem(401, "unauthorized");
    }
    let doubted = in_doubt(&cluster);
    assert!(cluster.cli(&["tenant", "list"]).ok().contains("may have been deleted"));
    for tenant in &doubted {
        assert_eq!(cluster.cli(&["tenant", "show", tenant, "--json"]).json()["state"], "suspended");
    }

    // Nothing was erased, and the operator's word ends the doubt.
    let [resumed, deleted, others @ ..] = &doubted[..] else { panic!("{doubted:?}") };
    cluster.cli(&["tenant", "resume", resumed]).ok();
    for service in SERVICES {
        let owner = cluster.control(0, &owner_path(resumed, service)).send();
        assert!(owner.body == "first" || owner.body == "second", "{owner:?}");
        read(resumed, service).problem(401, "unauthorized");
    }
    cluster.cli(&["tenant", "delete", deleted]).ok();
    assert_eq!(in_doubt(&cluster), others);
}

#[test]
fn a_tenant_in_doubt_that_is_resumed_for_its_new_owner_keeps_nothing_of_the_former_one() {
    let cluster = restored(UNCONFIRMED, &["--number", "3"]);
    let owner = |tenant: &str, service| cluster.control(0, &owner_path(tenant, service)).send();
    let mut former = 0;
    for tenant in &in_doubt(&cluster) {
        let owners = SERVICES.map(|service| (service, owner(tenant, service).body));
        cluster.cli(&["tenant", "resume", tenant, "--new-owner"]).ok();
        for (service, was) in &owners {
            if was == "second" {
                assert_eq!(owner(tenant, service).body, "second");
                continue;
            }
            former += usize::from(was == "first");
            assert_eq!(owner(tenant, service).status, 404);
            let history = format!("/v1/tenants/{tenant}/services/{service}/generations");
            assert_eq!(
                cluster.control(0, &history).post(r#"{"rollback_to": 1}"#).send().status,
                404
            );
        }
        // The first owner's deploys made generation 1, and only that owner made a token.
        let left = trail(&cluster, tenant);
        assert!(left.iter().all(|it| it["generation"] == 2), "{left:?}");
        assert_eq!(left.len(), owners.iter().filter(|it| it.1 == "second").count());
        assert_eq!(
            cluster.cli(&["tenant", "tokens", tenant, "--json"]).json(),
            serde_json::json!([])
        );
        cluster.cli(&["tenant", "resume", tenant, "--new-owner"]).ok();
    }
    assert!(former > 0);
    assert_eq!(in_doubt(&cluster), [""; 0]);
    cluster.cli(&["tenant", "resume", "keyed", "--new-owner"]).fails(4, "two owners");
}
