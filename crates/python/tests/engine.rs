//! The committed engine, and what a build makes with it. No test here needs Python or a registry.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::time::UNIX_EPOCH;

use torpor_model::Digest;
use torpor_python::{Build, Target};

#[test]
fn the_engine_was_built_from_these_sources() {
    let engine = Path::new(env!("CARGO_MANIFEST_DIR")).join("engine");
    let files =
        walkdir::WalkDir::new(&engine).into_iter().flatten().filter(|it| it.file_type().is_file());
    let names = files.map(|it| format!("./{}", it.path().strip_prefix(&engine).unwrap().display()));
    let line = |name: String| {
        format!("{}  {name}", Digest::of(&fs::read(engine.join(&name)).unwrap()).hex())
    };
    let now = BTreeSet::from_iter(names.chain(["../native.txt".into()]).map(line));
    let then = BTreeSet::from_iter(include_str!("../engine.sha256").lines().map(String::from));
    assert!(
        now == then,
        "run crates/python/engine/build.sh, as these changed: {:#?}",
        &now ^ &then
    );
}

#[test]
fn a_project_gives_the_same_component_in_any_folder() {
    let [first, second] = [(); 2].map(|()| {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("app.py");
        fs::write(&path, "import ssl\nprint(ssl.OPENSSL_VERSION[:9])\napp = print").unwrap();
        fs::File::open(&path).unwrap().set_modified(UNIX_EPOCH).unwrap();
        let build = Build {
            folder: folder.path(),
            target: &Target::try_from("app:app".to_owned()).unwrap(),
            output: Path::new("app.wasm"),
            warm_ups: &[],
            hidden_variables: &[],
            progress: &|_| (),
        };
        build.run(UNIX_EPOCH, [0; 32]).unwrap()
    });
    assert_eq!(first.log, "OpenSSL 3\n");
    assert!(first.component == second.component);
}
