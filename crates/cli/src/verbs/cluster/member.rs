//! A member as the command line names it, and the addresses that follow from that.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, ensure};
use http::uri::Authority;
use torpor_model::Name;
use torpor_model::cluster_file::ClusterFileNode;
use torpor_server::{Founder, IpNet, parse_network};

use crate::exit::{Exit, Stop};

#[derive(clap::Args)]
pub struct Listening {
    /// A node takes calls on PORT, control requests on PORT+1 and its peers on PORT+2
    #[arg(long, default_value_t = 3000)]
    pub port: u16,
    /// The address that a node listens on
    #[arg(long, value_name = "IP", default_value_t = Ipv4Addr::UNSPECIFIED.into())]
    listen: IpAddr,
    /// The address or network of a load balancer, which may say who its clients are. Repeatable.
    #[arg(long = "trusted-proxy", value_name = "NETWORK", value_parser = parse_network)]
    trusted_proxies: Vec<IpNet>,
}

#[derive(Clone)]
pub struct Member {
    pub name: Name,
    pub host: String,
    port: Option<u16>,
    pub zone: Option<Name>,
}

impl FromStr for Member {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Member> {
        let (name, rest) = text.split_once('=').context("write it as NAME=HOST[:PORT][@ZONE]")?;
        let (address, zone) = rest.split_once('@').map_or((rest, None), |(it, z)| (it, Some(z)));
        let authority: Authority = address.parse().context("the host is not a name or an IP")?;
        let (host, port) = (authority.host().to_ascii_lowercase(), authority.port_u16());
        ensure!(!host.is_empty(), "the host is missing");
        ensure!(port.is_some() || host.len() == address.len(), "the port is not a number");
        Ok(Member { name: name.parse()?, host, port, zone: zone.map(str::parse).transpose()? })
    }
}

impl Member {
    /// For calls, control and peers.
    pub fn ports(&self, listening: &Listening) -> Result<[u16; 3], Stop> {
        match self.port.unwrap_or(listening.port) {
            calls @ 1..=65_533 => Ok([calls, calls + 1, calls + 2]),
            _ => Err(Exit::Usage
                .because(format_args!("the port of {} must be from 1 to 65533", self.name))),
        }
    }

    pub fn place(&self, listening: &Listening) -> Result<(Founder, ClusterFileNode), Stop> {
        let (Member { name, host, zone, .. }, [calls, control, peer]) =
            (self, self.ports(listening)?);
        let listen = |port| SocketAddr::new(listening.listen, port).to_string();
        let founder = Founder {
            name: name.clone(),
            // Nodes of one machine fail together, as those of one zone do.
            zone: zone.as_ref().map_or_else(|| host.clone(), Name::to_string),
            peer: format!("{host}:{peer}"),
            peer_listen: listen(peer),
            calls_listen: listen(calls),
            control_listen: listen(control),
            trusted_proxies: listening.trusted_proxies.clone(),
        };
        let listed = ClusterFileNode {
            name: name.to_string(),
            calls: format!("{host}:{calls}"),
            control: format!("{host}:{control}"),
            pid: 0,
            data: PathBuf::new(),
            command: Vec::new(),
        };
        Ok((founder, listed))
    }
}
