//! Tells uploads that were built with an engine or a runtime that has known faults.

use memchr::memmem;

use super::javascript::has_engine;

/// A text from each version of Torpor's own engine whose wrong answers a later one has mended.
const OLD_ENGINES: [&str; 3] = [
    "export { open } from 'torpor:web'",
    "export { open } from 'torpor:web@2'",
    "export { open } from 'torpor:web@3'",
];

/// What its uploader should know about a component that runs, but may give wrong answers.
pub fn upload_warnings(component: &[u8]) -> Vec<&'static str> {
    let holds = |text: &str| memmem::find(component, text.as_bytes()).is_some();
    let is_old = OLD_ENGINES.into_iter().any(holds);
    let old = is_old.then_some(
        "this JavaScript holds the engine of an older release of Torpor, which can give wrong \
         answers with no error: build it again with this release, by `torpor deploy --build`",
    );
    let foreign = has_engine(component).then_some(
        "this JavaScript was built with componentize-js, whose engine can give wrong answers with no \
         error: `torpor new --language javascript` makes a project on another",
    );
    let old_python = (holds("torpor_runtime.wsgi") && !holds("torpor_runtime.environment")).then_some(
        "this Python holds the runtime of an older release of Torpor, so top-level code that reads a \
         secret runs with its default and no error: delete entry.py, torpor_runtime/ and wit/, put \
         `python = \"app:app\"` in place of `command` and `watch` under [build], and build it again",
    );
    let python_of_0_6 = (holds("torpor_runtime.environment") && !holds("torpor_set_up")).then_some(
        "this Python holds the engine of an older release of Torpor, which can lose writes and give \
         wrong answers with no error: build it again with this release, by `torpor deploy --build`",
    );
    [old, foreign, old_python, python_of_0_6].into_iter().flatten().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_python_runtime_that_records_no_reads_is_warned_of() {
        let [warning] = upload_warnings(b"torpor_runtime.wsgi")[..] else { panic!() };
        assert!(warning.starts_with("this Python") && warning.contains(r#"`python = "app:app"`"#));
    }

    #[test]
    fn a_python_engine_with_no_trials_is_warned_of() {
        let runtime = "torpor_runtime.environment torpor_runtime.wsgi";
        let [warning] = upload_warnings(runtime.as_bytes())[..] else { panic!() };
        assert!(warning.starts_with("this Python holds the engine"));
        assert!(upload_warnings(format!("{runtime} torpor_set_up").as_bytes()).is_empty());
    }
}
