//! A call to a custom domain enters at its service's home.

use std::fs;
use std::time::SystemTime;

use super::*;

#[test]
fn a_custom_domain_goes_where_its_service_does_by_a_list_that_the_maps_token_reads() {
    let cluster = Cluster::start(3);
    let (nodes, services) = ([0, 1, 2], services(6));
    let domain = |service: &str| format!("www.{service}.example");
    services.iter().for_each(|service| _ = cluster.deploy(service, HELLO, ""));
    std::thread::scope(|scope| {
        for service in &services {
            let mut add = cluster.command(&["domain", "add", service, &domain(service)]);
            scope.spawn(move || run(&mut add).ok());
        }
    });
    let haproxy = Haproxy::start(&cluster, str::to_owned);
    for (service, door) in services.chunks(1).flat_map(|it| doors(&haproxy).map(|door| (it, door)))
    {
        wait_until("the domain's call to enter at the home", || {
            let home = entered((&cluster, &nodes), door, service);
            let host = domain(&service[0]).to_uppercase();
            home.is_some() && entered_for((&cluster, &nodes), door, [host]) == home
        });
    }

    let token = cluster.cli(&["cluster", "map-token"]).ok();
    let page = cluster.anonymous(0, "/v1/map/domains?limit=4").token(token.trim()).send().json(200);
    let rest = format!("/v1/map/domains?after={}", page["next"].as_str().unwrap());
    let rest = cluster.anonymous(1, &rest).token(token.trim()).send().json(200);
    assert_eq!([page, rest].map(|it| it["items"].as_array().unwrap().len()), [4, 2]);
    let tenants = cluster.cli(&["tenant", "token", "default"]).ok();
    cluster.anonymous(0, "/v1/map/domains").token(tenants.trim()).send().problem(403, "forbidden");

    let list = cluster.path("domains.map");
    let configure = |path: &str| {
        let mut command = cluster.command(&["cluster", "balancer", "haproxy", "--domains", path]);
        run(command.env("TORPOR_TOKEN", token.trim()))
    };
    let earlier = configure(list.to_str().unwrap()).ok();
    cluster.cli(&["domain", "remove", "s0", &domain("s0")]).ok();
    fs::File::open(&list).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    assert_ne!(configure(list.to_str().unwrap()).ok(), earlier, "a new list needs a reload");
    let lines = fs::read_to_string(&list).unwrap();
    assert!(lines.lines().count() == 5 && lines.contains("www.s1.example s1.default\n"), "{lines}");
    configure("a,b").fails(2, "only letters");
}
