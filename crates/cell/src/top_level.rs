//! Finds in an upload which variables its [top-level code has read](torpor_model::top_level).

use torpor_model::top_level::{SECTION, TopLevelReads};
use wasmtime_environ::wasmparser::{Parser, Payload};

/// Those of nested components count too, as composing one does not run its code again.
pub fn top_level_reads(component: &[u8]) -> Option<TopLevelReads> {
    match torpor_snapshot::prepare_when(component) {
        Ok(None) => {}
        Ok(Some(torpor_model::preparation::PrepareWhen::OneIsSet(names))) => {
            return Some(TopLevelReads::parse(Vec::from_iter(names).join("\n").as_bytes()));
        }
        _ => return Some(TopLevelReads::parse(b"*")),
    }
    let payloads = Parser::new(0).parse_all(component).map_while(Result::ok);
    let sections = Vec::from_iter(payloads.filter_map(|payload| match payload {
        Payload::CustomSection(section) if section.name() == SECTION => Some(section.data()),
        _ => None,
    }));
    (!sections.is_empty()).then(|| TopLevelReads::parse(&sections.join(&b'\n')))
}
