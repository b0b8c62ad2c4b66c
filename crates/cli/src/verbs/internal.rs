//! `torpor internal`: the processes that a node starts.

#[derive(clap::Subcommand)]
pub enum Verb {
    CellHost,
    Compiler,
    /// Print what this program is. Other releases run this and the next.
    Describe,
    Prepare {
        config: std::path::PathBuf,
        engine: u64,
    },
}

pub fn run(verb: Verb) -> anyhow::Result<()> {
    torpor_server::log_to_node()?;
    match verb {
        Verb::CellHost => torpor_cell::cell_host_main(),
        Verb::Compiler => torpor_cell::compiler_main(),
        Verb::Describe => describe(torpor_server::this_program()),
        Verb::Prepare { config, engine } => describe(torpor_server::prepare(&config, engine)?),
    }
}

fn describe(program: torpor_model::upgrade::Program) -> anyhow::Result<()> {
    Ok(serde_json::to_writer(std::io::stdout(), &program)?)
}
