//! `torpor internal`: the processes that a node starts, and configures over their stdin.

#[derive(clap::Subcommand)]
pub enum Verb {
    CellHost,
    Compiler,
}

pub fn run(verb: Verb) -> anyhow::Result<()> {
    torpor_server::log_to_node()?;
    match verb {
        Verb::CellHost => torpor_cell::cell_host_main(),
        Verb::Compiler => torpor_cell::compiler_main(),
    }
}
