//! HAProxy's configuration. Its rules are those of [`torpor_model::routing`].
//!
//! Rules are tried in order. So a frontend picks the backend of a set of holders, of which there are few,
//! and that picks the home or its second.

use std::collections::{BTreeMap, BTreeSet};

use torpor_model::Name;
use torpor_model::routing::{
    CALLS_PER_NODE_MIN, DELAY_HEADER, HOME_BONUS_MS, HOME_BONUS_PERCENT, LOAD_PARTS, LOTS,
    POSITIONS, RoutedRange, RoutingMap,
};

use super::Server;
use super::domains::List;

/// One connection carries any number of calls, so a few are reason enough for a further node.
const CONNECTIONS_PER_NODE_MIN: u64 = 4;
/// Each takes one of the 28,232 ports that Linux has for one destination.
const CONNECTIONS_PER_NODE: u64 = 24 << 10;
/// A tenant is refused once it holds so many times the connections that are still free.
const SHARE_PER_FREE: u64 = 7;
const RANDOM_STEPS: u64 = 1 << 16;
/// The variables that each good check sets for its node. Its *bar* is the delay beyond which a home's calls come to it.
const PASSED: &str = "passed";
const DELAY: &str = "delay";
const BAR: &str = "bar";

/// One of the two ways in. Each has a frontend, and backends of its own.
struct Door {
    /// Also that of its `defaults`.
    name: &'static str,
    port: u16,
    /// What its rules begin with.
    rule: &'static str,
    /// Lines that come before them.
    first: &'static str,
    /// Its rules for a connection, which HAProxy wants before all others.
    connection: &'static str,
    /// Lines that come before its choice of a backend.
    exceptions: &'static str,
    host: &'static str,
    /// How it turns a client away.
    refusal: &'static str,
    per_node_min: u64,
}

const TLS: Door = Door {
    name: "tls",
    port: 443,
    rule: "tcp-request content",
    connection: "",
    first: "    tcp-request inspect-delay 10s
    tcp-request content accept unless { req.ssl_hello_type 1 }\n",
    exceptions: "",
    host: "req.ssl_sni",
    refusal: "reject",
    per_node_min: CONNECTIONS_PER_NODE_MIN,
};

const PLAIN: Door = Door {
    name: "plain",
    port: 80,
    rule: "http-request",
    connection: "    # From the backend `successor`.
    tcp-request connection expect-proxy layer4 if { src 127.0.0.80 }\n",
    first: "    # HTTP/2 is passed on untouched, as HAProxy 2.6 would give a broken stream a clean end.
    mode tcp
    tcp-request inspect-delay 30s
    # So is any connection that comes before a node has passed a check, as only then can it wait for that.
    tcp-request content accept if new !{ var(proc.passed) -m found }
    tcp-request content switch-mode http if { req.len ge 4 } !{ req.payload(0,4) -m str \"PRI \" }\n",
    exceptions: "    acl http var(txn.all) -m found
    use_backend tls-new if !http new unchecked
    use_backend tls-any if !http
    use_backend successor if { stopping }\n",
    host: "req.hdr(host)",
    refusal: "deny status 503 content-type text/plain string \"too many connections\" hdr retry-after 1 hdr connection close",
    per_node_min: CALLS_PER_NODE_MIN,
};

/// The ranges of each set of holders, each with its positions.
type Sets<'a> = BTreeMap<BTreeSet<&'a Name>, Vec<(String, &'a RoutedRange)>>;

/// HAProxy needs two files for each, some for itself, and does not start if it may not open them.
fn connections_max(members: usize, files_max: u64) -> u64 {
    (members as u64 * CONNECTIONS_PER_NODE).min(files_max / 16 * 7)
}

pub(super) fn configuration(
    map: &RoutingMap,
    servers: &[Server],
    domains: Option<&List>,
    (ipv6, files_max): (bool, u64),
) -> String {
    let mut sets = Sets::new();
    let ends = map.ranges.iter().skip(1).map(|next| next.start - 1).chain([u32::MAX]);
    for (range, last) in map.ranges.iter().zip(ends) {
        let holders = range.holders.iter().chain([&range.home]).collect();
        sets.entry(holders).or_default().push((format!("{}:{last}", range.start), range));
    }
    let connections = connections_max(servers.len(), files_max);
    let mut text = include_str!("haproxy.cfg").replace("CONNECTIONS", &connections.to_string());
    for Server { name, control, .. } in servers {
        let [passed, delay, bar] = [PASSED, DELAY, BAR].map(|it| variable(it, name));
        text += &format!(
            "
backend readiness-{name} from readiness
    option httpchk GET /readyz
    http-check expect status 200
    http-check set-var({passed}) int(1)
    http-check set-var(proc.passed) int(1)
    http-check set-var({delay}) res.hdr_val({DELAY_HEADER})
    http-check set-var({bar}) res.hdr_val({DELAY_HEADER}),mul({HOME_BONUS_PERCENT}),div(100),add({HOME_BONUS_MS})
    server {name} {control}
"
        );
    }
    for door in [TLS, PLAIN] {
        text += &door.frontend(&sets, servers, domains, (ipv6, connections));
        text += &door.backends(&sets, servers);
    }
    text
}

fn variable(kind: &str, node: &Name) -> String {
    format!("proc.{kind}.{}", node.as_str().replace('-', "_"))
}

impl Door {
    fn frontend(
        &self,
        sets: &Sets,
        servers: &[Server],
        domains: Option<&List>,
        (ipv6, connections): (bool, u64),
    ) -> String {
        let Door { name, port, rule, connection, first, exceptions, host, refusal, per_node_min } =
            self;
        let ipv6 = if ipv6 { format!("    bind [::]:{port} v6only\n") } else { String::new() };
        // With the digest, a new list makes a new configuration.
        let domains = domains.map_or(String::new(), |List { path, digest }| {
            format!(
                "    # A custom domain goes where its service does. The list has the digest {digest}.
    {rule} set-var(txn.host) var(txn.host),field(1,:),rtrim(.),map_str({path})\n"
            )
        });
        let (per_node, last) = (POSITIONS / servers.len() as u64, POSITIONS - 1);
        let mut text = format!(
            "
frontend {name} from {name}
{connection}    # A node's first check ends within a second. A rule that read the date itself would wait for that to change.
    tcp-request content set-var(txn.age) date,sub(proc.started)
    acl new var(txn.age) -m int 0:2
{first}    bind :{port}
{ipv6}    {rule} set-var(txn.host) {host},lower
{domains}    # SERVICE--TENANT.DOMAIN goes where SERVICE.TENANT.DOMAIN does.
    {rule} set-var(txn.host) var(txn.host),regsub(--,.) if {{ var(txn.host),field(1,.) -m sub -- -- }}
    # A full process accepts nothing, so no tenant may fill it.
    {rule} track-sc2 var(txn.host),field(2,.) table tenants
    {rule} set-var(txn.share) fe_conn(tls)
    {rule} set-var(txn.share) fe_conn(plain),add(txn.share),neg,add({connections}),mul({SHARE_PER_FREE})
    {rule} {refusal} if {{ sc2_conn_cur,sub(txn.share) -m int gt 0 }}
    # The position is the upper half of the hash. HAProxy's integers are signed.
    {rule} set-var-fmt(txn.service) %[var(txn.host),field(2,.)]%%00%[var(txn.host),field(1,.)]%%00 if {{ var(txn.host) -m sub . }}
    {rule} set-var(txn.position) var(txn.service),url_dec,xxh3,and(-{POSITIONS}),div({POSITIONS}),and({last})
    # Counts what began in the last second or is still open, for the service and for all.
    stick-table type integer size 1m expire 5s store conn_rate(1s),conn_cur
    {rule} track-sc0 var(txn.position)
    {rule} track-sc1 int(0)
    {rule} set-var(txn.own) sc0_conn_cur
    {rule} set-var(txn.own) sc0_conn_rate,add(txn.own)
    {rule} set-var(txn.all) sc1_conn_cur
    {rule} set-var(txn.all) sc1_conn_rate,add(txn.all)
    # A busy service is spread over the positions that follow its own.
    {rule} set-var(txn.spread) var(txn.own),mul({LOAD_PARTS}),mul({POSITIONS}),div(txn.all)
    {rule} set-var(txn.most) var(txn.own),mul({per_node}),div({per_node_min})
    {rule} set-var(txn.spread) var(txn.most) if {{ var(txn.spread),sub(txn.most) -m int gt 0 }}
    {rule} set-var(txn.spread) int({POSITIONS}) if {{ var(txn.spread) -m int gt {POSITIONS} }}
    {rule} set-var(txn.position) rand({RANDOM_STEPS}),mul(txn.spread),div({RANDOM_STEPS}),add(txn.position),and({last}) if {{ var(txn.spread) -m int gt {per_node} }}
    # A service goes to its second once its home's delay, times this weight of a half to one, passes the second's bar.
    {rule} set-var(txn.weight) var(txn.position),mod({LOTS}),add({LOTS})
"
        );
        for Server { name, .. } in servers {
            text += &format!("    acl unchecked var({},0) -m int 0\n", variable(PASSED, name));
        }
        text += &format!("{exceptions}    use_backend {name}-new if new unchecked\n");
        for (set, ranges) in sets.values().enumerate() {
            for (range, _) in ranges {
                text += &format!("    acl set{set} var(txn.position) -m int {range}\n");
            }
            let backend = format!("{name}-set{set}");
            text += &format!("    use_backend {backend} if set{set} {{ nbsrv({backend}) gt 0 }}\n");
        }
        text + &format!("    default_backend {name}-any\n")
    }

    fn backends(&self, sets: &Sets, servers: &[Server]) -> String {
        let door = self.name;
        let line = |Server { name, calls, .. }: &Server| {
            format!("    server {name} {calls} track readiness-{name}/{name}\n")
        };
        let mut text = format!("\nbackend {door}-any from {door}\n    balance leastconn\n");
        text.extend(servers.iter().map(line));
        // It draws among the nodes that have passed, and failing that takes the first of them.
        text += &format!(
            "
backend {door}-new from {door}
    tcp-request inspect-delay 250ms
    tcp-request content accept if {{ var(proc.passed) -m found }} || WAIT_END
"
        );
        let rule = |name| {
            format!("    use-server {name} if {{ var({}) -m found }}", variable(PASSED, name))
        };
        for (before, Server { name, .. }) in servers.iter().enumerate() {
            text += &format!("{} {{ rand({}) eq 0 }}\n", rule(name), servers.len() - before);
        }
        text.extend(servers.iter().map(|it| rule(it.name) + "\n"));
        text.extend(servers.iter().map(line));
        for (set, (holders, ranges)) in sets.iter().enumerate() {
            text += &format!("\nbackend {door}-set{set} from {door}\n");
            let is_listed = |node: &Name| servers.iter().any(|server| server.name == node);
            for (positions, range) in ranges.iter().filter(|(_, it)| is_listed(&it.home)) {
                let is_here = format!("{{ var(txn.position) -m int {positions} }}");
                let (delay, others) = (variable(DELAY, &range.home), range.others().count());
                for (turn, second) in range.others().enumerate().filter(|it| is_listed(it.1)) {
                    let (bar, whole) = (variable(BAR, second), 2 * LOTS);
                    text += &format!(
                        "    use-server {second} if {is_here} \
                         {{ var(txn.position),div({LOTS}),mod({others}) -m int {turn} }} \
                         {{ var({delay}),mul(txn.weight),div({whole}),sub({bar}) -m int gt 0 }}\n"
                    );
                }
                text += &format!("    use-server {} if {is_here}\n", range.home);
            }
            text.extend(servers.iter().filter(|it| holders.contains(it.name)).map(line));
        }
        text
    }
}

#[cfg(test)]
mod tests {
    use torpor_model::routing::RoutedRange;

    use super::*;

    #[test]
    fn the_shipped_file_is_that_of_the_production_guides_cluster() {
        let names: [Name; 3] = ["n1", "n2", "n3"].map(|name| name.parse().unwrap());
        let (mut servers, mut ranges) = (Vec::new(), Vec::new());
        for (index, name) in (0..).zip(&names) {
            let at = |port| format!("10.0.0.{}:{port}", index + 1).parse().unwrap();
            servers.push(Server { name, calls: at(3000), control: at(3001) });
            let start = (POSITIONS * index / 3) as u32;
            ranges.push(RoutedRange { start, home: name.clone(), holders: names.to_vec() });
        }
        let text = configuration(
            &RoutingMap { members: Vec::new(), ranges },
            &servers,
            None,
            (true, u64::MAX),
        );
        let shipped = include_str!("../../../../../../deploy/haproxy.cfg");
        assert!(text == shipped, "deploy/haproxy.cfg should be:\n{text}");
    }
}
