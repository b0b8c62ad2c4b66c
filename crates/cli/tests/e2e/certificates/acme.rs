//! Certificates from a real ACME server, Pebble, which reaches the cluster through HAProxy.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde_json::{Value, json};

use super::{DOMAIN, Made, call, connect};
use crate::harness::process::{self, Owned, Signal};
use crate::harness::{Ask, Cluster, Haproxy, wait_for, wait_until};

struct Pebble {
    servers: [Owned; 2],
    dns_control: String,
    root: CertificateDer<'static>,
}

impl Pebble {
    /// It cannot be given open sockets. So it listens on `ip`, where no other test takes ports.
    /// Every name resolves to the balancer, and the cluster is told to order here.
    fn start(ip: &str, cluster: &Cluster, balancer: &Haproxy, lifetime_seconds: u32) -> Pebble {
        let sockets = [(); 4].map(|()| TcpListener::bind((ip, 0)).unwrap());
        let [acme, control, dns, dns_control] =
            sockets.map(|it| it.local_addr().unwrap().to_string());
        let own = Made::new(ip);
        let (balancer_ip, port) = balancer.tls.split_once(':').unwrap();
        let port: u16 = port.parse().unwrap();
        let config = json!({ "pebble": {
            "listenAddress": acme, "managementListenAddress": control,
            "certificate": "pebble.pem", "privateKey": "pebble.key",
            "httpPort": port, "tlsPort": port, "certificateValidityPeriod": lifetime_seconds,
        }});
        fs::write(cluster.path("pebble.json"), config.to_string()).unwrap();
        fs::write(cluster.path("pebble.pem"), own.certificate.pem()).unwrap();
        fs::write(cluster.path("pebble.key"), own.key.serialize_pem()).unwrap();
        let spawn = |program: &str, arguments: &[&str]| {
            let log = File::create(cluster.path(&format!("{program}.log"))).unwrap();
            let mut command = Command::new(program);
            command.args(arguments).current_dir(cluster.path(""));
            command.envs([("PEBBLE_VA_NOSLEEP", "1"), ("PEBBLE_AUTHZREUSE", "0")]);
            command.env("PEBBLE_WFE_NONCEREJECT", "0");
            Owned::spawn(command.stdout(log.try_clone().unwrap()).stderr(log))
        };
        let unused = ["-http01=", "-https01=", "-tlsalpn01=", "-defaultIPv6="];
        let used = ["-dns01", &dns, "-management", &dns_control, "-defaultIPv4", balancer_ip];
        let servers = [
            spawn("pebble-challtestsrv", &[&unused[..], &used].concat()),
            spawn("pebble", &["-config", "pebble.json", "-dnsserver", &dns]),
        ];
        let listens = |address: &&String| TcpStream::connect(address).is_ok();
        wait_until("Pebble to listen", || {
            [&acme, &control, &dns, &dns_control].iter().all(listens)
        });

        let (mut stream, mut answer) =
            (connect(&control, ip, own.certificate.der()).unwrap(), vec![]);
        stream.write_all(b"GET /roots/0 HTTP/1.0\r\n\r\n").unwrap();
        stream.read_to_end(&mut answer).unwrap();
        let name = ["certificate", "acme", &format!("https://{acme}/dir"), "--json"];
        cluster.cli(&name).fails(1, "UnknownIssuer");
        let name = || cluster.cli(&[&name[..], &["--directory-ca", "pebble.pem"]].concat()).json();
        assert_eq!(name(), name(), "it keeps its account");
        Pebble { servers, dns_control, root: CertificateDer::from_pem_slice(&answer).unwrap() }
    }

    fn tell_dns(&self, path: &str, host: &str) {
        let ask =
            Ask::new(&self.dns_control, "dns", path).post(json!({ "host": host }).to_string());
        assert_eq!(ask.send().status, 200);
    }
}

fn status(cluster: &Cluster, node: usize) -> Value {
    let answer = cluster.control(node, &format!("/v1/certificates/{DOMAIN}")).send();
    answer.json(200)
}

#[test]
#[ignore = "needs pebble and haproxy"]
fn a_failed_order_shows_its_cause_and_a_later_one_is_issued_and_renewed() {
    let cluster = Cluster::start(3);
    cluster.deploy_hello("hi");
    let balancer = Haproxy::start(&cluster, str::to_owned);
    let pebble = Pebble::start("127.43.0.1", &cluster, &balancer, 15);
    pebble.tell_dns("/set-servfail", DOMAIN);
    cluster.cli(&["domain", "add", "hello", DOMAIN]).ok();
    wait_until("the cause to be listed", || {
        cluster.cli(&["domain", "list", "hello"]).ok().contains("did not find this cluster")
    });
    assert!(status(&cluster, 0)["certificate"].is_null());

    pebble.tell_dns("/clear-servfail", DOMAIN);
    cluster.cli(&["certificate", "renew", DOMAIN]).ok();
    let shown = || call(&balancer.tls, DOMAIN, &pebble.root);
    let first = wait_for("a certificate", shown);
    wait_until("its renewal", || shown().is_some_and(|it| it != first));
    assert_eq!(status(&cluster, 0)["certificate"]["source"], "acme");
}

#[test]
#[ignore = "needs pebble and haproxy"]
fn an_order_outlives_the_node_that_began_it() {
    let mut cluster = Cluster::start(3);
    cluster.deploy_hello("hi");
    let balancer = Haproxy::start(&cluster, str::to_owned);
    let pebble = Pebble::start("127.43.0.2", &cluster, &balancer, 3600);
    let authority = pebble.servers[1].pid();
    process::signal(authority, Signal::STOP);
    cluster.cli(&["domain", "add", "hello", DOMAIN]).ok();
    let orderer = wait_for("an order to begin", || {
        let log = |node| fs::read_to_string(cluster.path(&format!(".torpor/n{}.log", node + 1)));
        cluster.nodes().find(|node| log(*node).unwrap().contains("CertificateOrdered"))
    });
    cluster.kill(orderer);
    process::signal(authority, Signal::CONT);
    let issued = wait_for("a certificate", || call(&balancer.tls, DOMAIN, &pebble.root));

    fs::remove_dir_all(cluster.data(orderer)).unwrap();
    cluster.restart(orderer);
    cluster.wait_ready(orderer);
    let stream = connect(&cluster.file.nodes[orderer].calls, DOMAIN, &pebble.root).unwrap();
    assert_eq!(*stream.conn.peer_certificates().unwrap()[0], *issued);
    assert_eq!(cluster.cli(&["certificate", "acme", "--off"]).ok(), "ACME is off\n");
}
