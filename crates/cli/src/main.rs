//! The `torpor` command. Each verb has a file in `verbs`; this one only chooses among them.

mod bare;
mod builds;
mod bundle;
mod client;
mod context;
mod exit;
mod input;
mod local;
mod manifest;
mod moment;
mod oci;
mod output;
mod package;
mod settings;
mod site;
mod timeline;
mod verbs;
mod words;
mod worker;

use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};

use crate::settings::Settings;

#[global_allocator]
static HEAP: torpor_cell::Heap = torpor_cell::Heap;

/// Runs millions of mostly dormant WebAssembly services on one cluster.
#[derive(Parser)]
#[command(name = "torpor", version, after_help = exit::HELP, max_term_width = 100)]
struct Arguments {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    settings: Settings,
}

#[derive(Subcommand)]
enum Verb {
    /// Run a local cluster, each node its own process, until interrupted
    Up(verbs::up::Arguments),
    /// Start a project in Rust, JavaScript or Python
    New(verbs::new::Arguments),
    /// Run the manifest's build commands
    Build(verbs::Project),
    /// Check a manifest and its components as a deploy would, with no cluster
    Check(verbs::check::Arguments),
    /// Build a service and run it on a local node of its own, until interrupted
    Dev(verbs::dev::Arguments),
    /// Deploy a manifest, a bare component or one from a registry as a new generation
    Deploy(verbs::deploy::Arguments),
    /// Set the canary's share of the calls
    Rollout(verbs::rollout::Arguments),
    /// Bring back the content of an earlier generation
    Rollback(verbs::rollback::Arguments),
    /// Delete a service, keeping its history
    Delete(verbs::delete::Arguments),
    /// Drop a service's older generations and unused uploads, to free storage
    Prune(verbs::prune::Arguments),
    /// List the tenant's services
    List,
    /// Show a service's current generation
    Status(verbs::status::Arguments),
    /// List a service's generations, newest first
    History(verbs::history::Arguments),
    /// Show a service's schedules, with their recent outcomes and missed ticks
    Schedules(verbs::schedules::Arguments),
    /// Show what a service's guests printed, from all nodes
    Logs(verbs::logs::Arguments),
    /// Show records of a service's recent calls, with where their time went
    Requests(verbs::requests::Arguments),
    /// Show a service's calls and times by revision and status, or judge a canary by them
    Stats(verbs::stats::Arguments),
    /// Rank tenants or services by their CPU, calls or failures
    Top(verbs::top::Arguments),
    /// Show what every tenant has used on each day, for billing (operator)
    Usage(verbs::usage::Arguments),
    /// Refuse a service's calls and its tenant's changes to it, and keep all that it has (operator)
    Hold(verbs::hold::Arguments),
    /// Call a service and print the body of its answer
    Call(verbs::call::Arguments),
    /// Show the recorded outcome of a call with a key
    Outcome(verbs::outcome::Arguments),
    /// Add, list and remove a service's custom domains
    #[command(subcommand)]
    Domain(verbs::domain::Verb),
    /// Upload certificates for HTTPS, or have them issued by ACME
    #[command(subcommand)]
    Certificate(verbs::certificate::Verb),
    /// Read, change, export and import a service's key-value data
    #[command(subcommand)]
    Kv(verbs::kv::Verb),
    /// Send, list, retry and cancel a service's background jobs
    #[command(subcommand)]
    Job(verbs::job::Verb),
    /// Set, delete and list a service's secrets
    #[command(subcommand)]
    Secret(verbs::secret::Verb),
    /// Manage tenants: their quotas, tokens, usage and audit trail
    #[command(subcommand)]
    Tenant(verbs::tenant::Verb),
    /// Found and inspect clusters
    #[command(subcommand)]
    Cluster(verbs::cluster::Verb),
    /// Run, add, drain and remove nodes
    #[command(subcommand)]
    Node(verbs::node::Verb),
    /// Simulate clusters under faults, and check every promise
    #[command(subcommand)]
    Sim(verbs::sim::Verb),
    /// Save a cluster's address, a tenant and its token under a name
    #[command(subcommand)]
    Context(verbs::context::Verb),
    /// Print a script that completes commands and flags in a shell
    Completions(verbs::completions::Arguments),
    /// The child processes of a node
    #[command(subcommand, hide = true)]
    Internal(verbs::internal::Verb),
}

fn main() -> ExitCode {
    let Arguments { verb, mut settings } = words::parse();
    // A context that is missing or damaged must not stand in the way of saving it again.
    settings.context.take_if(|_| matches!(verb, Verb::Context(_)));
    settings.before_ready = matches!(verb, Verb::Cluster(_) | Verb::Node(_));
    let serves = matches!(verb, Verb::Up(_) | Verb::Dev(_));
    exit::report(settings.resolve().and_then(|settings| run(verb, &settings)), serves)
}

fn run(verb: Verb, settings: &Settings) -> anyhow::Result<()> {
    match verb {
        Verb::Up(arguments) => block_on(verbs::up::run(arguments, settings)),
        Verb::New(arguments) => verbs::new::run(arguments, settings),
        Verb::Build(project) => block_on(verbs::build::run(project, settings)),
        Verb::Check(arguments) => block_on(verbs::check::run(arguments, settings)),
        Verb::Dev(arguments) => block_on(verbs::dev::run(arguments, settings)),
        Verb::Deploy(arguments) => block_on(verbs::deploy::run(arguments, settings)),
        Verb::Rollout(arguments) => block_on(verbs::rollout::run(arguments, settings)),
        Verb::Rollback(arguments) => block_on(verbs::rollback::run(arguments, settings)),
        Verb::Prune(arguments) => block_on(verbs::prune::run(arguments, settings)),
        Verb::Delete(arguments) => block_on(verbs::delete::run(arguments, settings)),
        Verb::List => block_on(verbs::list::run(settings)),
        Verb::Status(arguments) => block_on(verbs::status::run(arguments, settings)),
        Verb::History(arguments) => block_on(verbs::history::run(arguments, settings)),
        Verb::Schedules(arguments) => block_on(verbs::schedules::run(arguments, settings)),
        Verb::Logs(arguments) => block_on(verbs::logs::run(arguments, settings)),
        Verb::Requests(arguments) => block_on(verbs::requests::run(arguments, settings)),
        Verb::Top(arguments) => block_on(verbs::top::run(arguments, settings)),
        Verb::Usage(arguments) => block_on(verbs::usage::run(arguments, settings)),
        Verb::Hold(arguments) => block_on(verbs::hold::run(arguments, settings)),
        Verb::Stats(arguments) => block_on(verbs::stats::run(arguments, settings)),
        Verb::Call(arguments) => block_on(verbs::call::run(arguments, settings)),
        Verb::Outcome(arguments) => block_on(verbs::outcome::run(arguments, settings)),
        Verb::Certificate(verb) => block_on(verbs::certificate::run(verb, settings)),
        Verb::Domain(verb) => block_on(verbs::domain::run(verb, settings)),
        Verb::Job(verb) => block_on(verbs::job::run(verb, settings)),
        Verb::Kv(verb) => block_on(verbs::kv::run(verb, settings)),
        Verb::Secret(verb) => block_on(verbs::secret::run(verb, settings)),
        Verb::Tenant(verb) => block_on(verbs::tenant::run(verb, settings)),
        Verb::Cluster(verb) => block_on(verbs::cluster::run(verb, settings)),
        Verb::Context(verb) => block_on(verbs::context::run(verb, settings)),
        Verb::Completions(shell) => verbs::completions::run(shell, Arguments::command(), settings),
        // These make their own runtimes, or must have none.
        Verb::Node(verb) => verbs::node::run(verb, settings),
        Verb::Sim(verb) => verbs::sim::run(verb, settings),
        Verb::Internal(verb) => verbs::internal::run(verb),
    }
}

/// Runs on the main thread, because `up`'s nodes die with the thread that started them.
fn block_on(verb: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(verb);
    // A name lookup that outlived its deadline must not hold up the exit.
    runtime.shutdown_background();
    result
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn the_flags_of_all_verbs_are_consistent() {
        super::Arguments::command().debug_assert();
    }
}
