//! Looks for the DNS records by which tenants prove that they own their domains.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesOrdered;
use hickory_resolver::Resolver;
use hickory_resolver::config::{NameServerConfig, ResolverConfig};
use hickory_resolver::net::NetError;
use hickory_resolver::net::runtime::TokioRuntimeProvider;
use hickory_resolver::proto::rr::{self, RData};
use torpor_fair::Budget;
use torpor_model::domain::Proof;
use torpor_model::{Code, Name, Problem};

use crate::budget::no_room_for;

/// Each takes a few sockets, and a tenant's own DNS server decides for how long.
const LOOKUPS_MAX: usize = 64;
const ATTEMPT_TIME_MAX: Duration = Duration::from_secs(2);
const LOOKUP_TIME_MAX: Duration = Duration::from_secs(4);
/// As in resolv.conf(5).
const SERVERS_MAX: usize = 3;
const DNS_PORT: u16 = 53;

pub(crate) struct Proofs {
    /// Without one, those of `/etc/resolv.conf`.
    server: Option<SocketAddr>,
    lookups: Budget,
}

impl Proofs {
    pub fn new(server: Option<SocketAddr>) -> Proofs {
        Proofs { server, lookups: Budget::new(LOOKUPS_MAX) }
    }

    /// A refusal names the record to create, but never what was found: the server may know private zones.
    pub async fn check(&self, tenant: &Name, proof: &Proof) -> Result<(), Problem> {
        let permit = self.lookups.try_acquire(Some(tenant.clone()), 1);
        let _permit = permit.ok_or_else(|| no_room_for("DNS lookups"))?;
        let servers = match self.server {
            Some(server) => vec![server],
            None => servers_in(&std::fs::read("/etc/resolv.conf").unwrap_or_default()),
        };
        let Err(cause) = look_up(&servers, proof).await else { return Ok(()) };
        let Proof { name, value } = proof;
        Err(Code::DomainUnproven.because(format_args!(
            "to prove that {tenant} owns the domain, create the DNS record \
             `{name}. TXT \"{value}\"` and ask again. {cause}"
        )))
    }
}

/// Nothing else in the file bears on the lookup of a full name.
fn servers_in(resolv_conf: &[u8]) -> Vec<SocketAddr> {
    let address = |line: &str| {
        let word = line.trim_start().strip_prefix("nameserver")?.split_whitespace().next()?;
        word.split(['%', '#', ';']).next()?.parse::<IpAddr>().ok()
    };
    let text = String::from_utf8_lossy(resolv_conf);
    let mut listed: Vec<_> = text.lines().filter_map(address).take(SERVERS_MAX).collect();
    if listed.is_empty() {
        listed.push(Ipv4Addr::LOCALHOST.into());
    }
    listed.into_iter().map(|it| (it, DNS_PORT).into()).collect()
}

/// All are asked at once, and the first in the list that gives an answer decides. Returns why there is no proof.
async fn look_up(servers: &[SocketAddr], proof: &Proof) -> Result<(), &'static str> {
    let mut cause = "The DNS lookup got no answer";
    let mut answers = FuturesOrdered::new();
    for server in servers {
        answers.push_back(tokio::time::timeout(LOOKUP_TIME_MAX, finds(*server, proof)));
    }
    while let Some(answer) = answers.next().await {
        match answer {
            Ok(Ok(true)) => return Ok(()),
            Ok(Ok(false)) => return Err("DNS does not have it yet"),
            Ok(Err(error)) => {
                tracing::debug!(%error, name = proof.name, "a DNS lookup failed");
                cause = "The DNS lookup failed";
            }
            Err(_) => {}
        }
    }
    Err(cause)
}

/// Each has a resolver of its own, so that no cache here hides a new record or keeps an old one.
async fn finds(address: SocketAddr, Proof { name, value }: &Proof) -> Result<bool, NetError> {
    let mut server = NameServerConfig::udp_and_tcp(address.ip());
    server.connections.iter_mut().for_each(|it| it.port = address.port());
    let config = ResolverConfig::from_name_servers(vec![server]);
    let mut builder = Resolver::builder_with_config(config, TokioRuntimeProvider::default());
    builder.options_mut().timeout = ATTEMPT_TIME_MAX;
    let is_proof = |it: &rr::Record| matches!(&it.data, RData::TXT(it) if it.txt_data.concat() == value.as_bytes());
    match builder.build()?.txt_lookup(rr::Name::from_ascii(format!("{name}."))?).await {
        Ok(found) => Ok(found.answers().iter().any(is_proof)),
        Err(error) if error.is_no_records_found() => Ok(false),
        Err(error) => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HAS_IT: u8 = 0;
    const NO_SUCH_NAME: u8 = 3;
    const REFUSES: u8 = 5;

    /// A server that gives this response code, and takes its time if it has the record.
    async fn server(code: u8) -> SocketAddr {
        let socket = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let (address, mut query) = (socket.local_addr().unwrap(), [0; 512]);
        tokio::spawn(async move {
            while let Ok((_, from)) = socket.recv_from(&mut query).await {
                let end = 12 + query[12..].iter().position(|it| *it == 0).unwrap() + 5;
                let head = [0x81, 0x80 | code, 0, 1, 0, u8::from(code == HAS_IT), 0, 0, 0, 0];
                let mut answer = [&query[..2], &head, &query[12..end]].concat();
                if code == HAS_IT {
                    answer.extend([0xc0, 12, 0, 16, 0, 1, 0, 0, 0, 0, 0, 2, 1, b'v']);
                    tokio::time::sleep(Duration::from_millis(1400)).await;
                }
                socket.send_to(&answer, from).await.unwrap();
            }
        });
        address
    }

    #[tokio::test]
    async fn the_first_server_that_gives_an_answer_decides() {
        let proof = Proof { name: "a.example.com".into(), value: "v".into() };
        for (first, second, is_proved) in [
            (HAS_IT, NO_SUCH_NAME, true),
            (HAS_IT, REFUSES, true),
            (REFUSES, HAS_IT, true),
            (NO_SUCH_NAME, HAS_IT, false),
        ] {
            let found = look_up(
                &[server(first).await, server(second).await, server(REFUSES).await],
                &proof,
            )
            .await;
            assert_eq!(found.is_ok(), is_proved, "{first}, {second}: {found:?}");
        }
    }

    #[test]
    fn only_the_servers_in_the_file_matter() {
        let servers = |text: &str| format!("{:?}", servers_in(text.as_bytes()));
        let odd = "search ~. corp_x.lan\nnameserver 10.0.0.2 # own\n#nameserver 10.0.0.3\nnameserver\t::1";
        assert_eq!([odd, ""].map(servers), ["[10.0.0.2:53, [::1]:53]", "[127.0.0.1:53]"]);
    }
}
