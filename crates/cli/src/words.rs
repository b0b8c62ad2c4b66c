//! Parsing a command line, where a verb such as `rollout [SERVICE] PERCENT` may lack its first word.
//!
//! Clap takes that word for the last one if a flag follows it. So a first pass counts the words.

use clap::{ArgMatches, Command, Parser, builder::OsStringValueParser};

pub fn parse<T: Parser>() -> T {
    let any_word = |it: clap::Arg| it.value_parser(OsStringValueParser::new());
    let mut counting = in_order(T::command(), any_word).ignore_errors(true);
    let counted = counting.try_get_matches_from_mut(std::env::args_os());
    if !counted.is_ok_and(|it| has_every_word(&T::command(), &it)) {
        return T::parse();
    }
    let matches = in_order(T::command(), |it| it).get_matches();
    T::from_arg_matches(&matches).unwrap_or_else(|error| error.exit())
}

/// Has such verbs take their words from the first on.
fn in_order(command: Command, edit: fn(clap::Arg) -> clap::Arg) -> Command {
    if !command.is_allow_missing_positional_set() {
        return command.mut_subcommands(|verb| in_order(verb, edit));
    }
    let word = |it: clap::Arg| if it.is_positional() { edit(it.required(true)) } else { it };
    command.allow_missing_positional(false).mut_args(word)
}

fn has_every_word(command: &Command, matches: &ArgMatches) -> bool {
    match matches.subcommand() {
        Some((name, matches)) => {
            command.find_subcommand(name).is_some_and(|verb| has_every_word(verb, matches))
        }
        None => {
            command.is_allow_missing_positional_set()
                && command.get_positionals().all(|it| matches.contains_id(it.get_id().as_str()))
        }
    }
}
