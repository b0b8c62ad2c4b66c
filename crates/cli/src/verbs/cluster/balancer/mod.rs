//! `torpor cluster balancer`.

mod domains;
mod haproxy;

use std::path::PathBuf;

use anyhow::{Context, ensure};
use http::uri::Authority;
use rustix::process::{Resource, getrlimit};
use torpor_model::Name;
use torpor_model::routing::{RoutedMember, RoutingMap};

use crate::exit::Exit;
use crate::output;
use crate::settings::Settings;

#[derive(clap::Args)]
pub struct Arguments {
    /// The balancer to configure
    product: Product,
    /// Listen on IPv4 only, for a kernel without IPv6
    #[arg(long)]
    no_ipv6: bool,
    /// Keep a list of the custom domains in this file, so that their calls skip the hop too
    #[arg(long, value_name = "FILE")]
    domains: Option<PathBuf>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Product {
    Haproxy,
}

/// A member, as a balancer reaches it.
struct Server<'a> {
    name: &'a Name,
    calls: Authority,
    control: Authority,
}

fn address(text: &str) -> anyhow::Result<Authority> {
    let address = text.trim_start_matches("https://").parse::<Authority>().ok();
    let address = address.filter(|it| it.port().is_some());
    address.with_context(|| format!("{text:?} in the cluster file is no host and port"))
}

pub async fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let file = settings.cluster_file()?;
    let file =
        file.ok_or_else(|| Exit::Usage.because("give --cluster, for the nodes' addresses"))?;
    let client = settings.client()?;
    let map: RoutingMap = client.get("/v1/map".into()).await?;
    let mut servers = Vec::new();
    for RoutedMember { name, .. } in &map.members {
        let Some(node) = file.nodes.iter().find(|node| node.name == name.as_str()) else {
            output::progress(format_args!("{name} is left out, as the cluster file lacks it."));
            continue;
        };
        servers.push(Server {
            name,
            calls: address(&node.calls)?,
            control: address(&node.control)?,
        });
    }
    ensure!(!servers.is_empty(), "the cluster file lists no member of this cluster");
    let domains = match &arguments.domains {
        Some(path) => Some(domains::List::refresh(path, &client).await?),
        None => None,
    };
    let files_max = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
    let text = match arguments.product {
        Product::Haproxy => haproxy::configuration(
            &map,
            &servers,
            domains.as_ref(),
            (!arguments.no_ipv6, files_max),
        ),
    };
    output::result(settings.json, &serde_json::json!({ "configuration": text }), &text)
}
