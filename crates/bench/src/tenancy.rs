//! `torpor-bench tenancy`: what key-value operations, keys and the requests about tenants cost.
//!
//! Control requests go one after another, to each node in turn.

mod operations;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::ValueEnum;
use http::Method;
use serde_json::{Value, json};
use torpor_model::Digest;

use self::operations::{CALLED_SERVICES, Caller, Kind};
use crate::cluster::Cluster;
use crate::control::{Ask, Control};
use crate::figures::show;
use crate::{replay, runtime};

const TENANT: &str = "/v1/tenants/t";
/// The tenant's services, all of which a census counts.
const SERVICES: usize = 200;
const REPEATS: usize = 200;

#[derive(clap::Args)]
pub struct Options {
    /// The guest that uses key-value data
    #[arg(default_value = "guests/capable.wasm", value_name = "WASM")]
    guest: PathBuf,
    #[arg(long, default_value_t = 3)]
    nodes: usize,
    /// Calls a second, each with one operation
    #[arg(long, default_values_t = [200, 5000, 20_000], value_delimiter = ',', value_parser = clap::value_parser!(u32).range(1..))]
    rates: Vec<u32>,
    /// How long each kind of operation is played at each rate
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    seconds: u32,
    /// Plays only these kinds of calls, and no control requests
    #[arg(long, value_delimiter = ',', value_name = "KINDS")]
    only: Option<Vec<Kind>>,
    /// The binary to run [default: `torpor` beside this one]
    #[arg(long, value_name = "PATH")]
    torpor: Option<PathBuf>,
}

pub fn run(options: &Options) -> Result<()> {
    runtime::run_until_interrupted(play(options))
}

fn ask(method: Method, path: &str, body: impl Into<Bytes>) -> Ask {
    Ask { body: body.into(), ..Ask::new(method, format!("{TENANT}{path}")) }
}

async fn play(options: &Options) -> Result<()> {
    let path = &options.guest;
    let guest = Bytes::from(std::fs::read(path).with_context(|| format!("reading {path:?}"))?);
    let up = replay::up_command(options.torpor.as_deref(), options.nodes)?;
    let (_cluster, described) = Cluster::start(up, None).await?;
    let entries = described.entries()?;
    let nodes: Vec<_> = entries.nodes.iter().map(|it| it.calls).collect();
    let control = Control::new(entries, described.token);
    control.settle().await?;

    let digest = Digest::of(&guest);
    let revision = json!({"component": digest, "capabilities": {"key_value_stores": ["default"]}});
    for service in 0..if options.only.is_some() { CALLED_SERVICES } else { SERVICES } {
        let path = format!("/services/s{service}");
        control
            .require(&ask(Method::PUT, &format!("{path}/components/{digest}"), guest.clone()))
            .await?;
        control
            .require(&ask(Method::POST, &format!("{path}/generations"), revision.to_string()))
            .await?;
    }
    let caller = Caller::start(&nodes).await?;
    let kinds = options.only.as_deref().unwrap_or(Kind::value_variants());
    for (turn, &rate) in options.rates.iter().enumerate() {
        caller.time(kinds, turn, rate, options.seconds).await?;
    }
    match options.only {
        Some(_) => Ok(()),
        None => time_requests(&control, options.nodes, &revision).await,
    }
}

async fn time_requests(control: &Control, nodes: usize, revision: &Value) -> Result<()> {
    let timed = async |name: &str, status: u16, make: &dyn Fn(usize) -> Ask| {
        let (mut times, mut bodies) = (Vec::new(), Vec::new());
        for turn in 0..REPEATS {
            let attempt = control.attempt(turn % nodes, &make(turn)).await;
            ensure!(
                attempt.status().is_some_and(|it| it == status),
                "{name}: {}",
                attempt.describe()
            );
            times.push((attempt.end - attempt.start).into());
            bodies.push(attempt.json::<Value>().unwrap_or_default());
        }
        show(name, times.into_iter());
        Ok(bodies)
    };
    let deploy = |turn| {
        ask(
            Method::POST,
            &format!("/services/s{}/generations", turn % SERVICES),
            revision.to_string(),
        )
    };
    let quota = |services: usize| {
        ask(
            Method::PUT,
            "",
            json!({"services": services, "deploys_per_minute": 1_000_000}).to_string(),
        )
    };
    timed("set a secret", 200, &|turn| {
        ask(Method::PUT, &format!("/services/s{turn}/secrets/k"), "v")
    })
    .await?;
    timed("deploy, with no quota", 201, &deploy).await?;
    control.require(&quota(0)).await?;
    timed("set quotas", 200, &|turn| quota(SERVICES + turn)).await?;
    timed("deploy, under quotas", 201, &deploy).await?;
    control.require(&ask(Method::DELETE, "/services/s0?purge=true", "")).await?;
    control.require(&quota(SERVICES - 1)).await?;
    timed("deploy, refused after a census", 429, &|_| deploy(0)).await?;

    let tokens = timed("add a token", 201, &|_| ask(Method::POST, "/tokens", "")).await?;
    for (name, path) in [
        ("show", ""),
        ("100 tokens", "/tokens"),
        ("usage", "/usage"),
        ("100 audit entries", "/audit"),
    ] {
        timed(name, 200, &|_| ask(Method::GET, path, "")).await?;
    }
    timed("list tenants", 200, &|_| Ask::new(Method::GET, "/v1/tenants".into())).await?;
    let revoke = |turn: usize| {
        ask(Method::DELETE, &format!("/tokens/{}", tokens[turn]["id"].as_str().unwrap_or("")), "")
    };
    timed("revoke a token", 200, &revoke).await.map(drop)
}
