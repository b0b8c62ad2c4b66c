//! Python packages that are installed from a folder.

use std::fs;

use crate::harness::Cluster;

const APP: &str = r#"
import pathlib, inside, outside

def read(path):
    try:
        return path.read_text()
    except PermissionError:
        return "-"

def app(environ, start):
    start("200 OK", [])
    folders = [pathlib.Path(it.__file__).parent for it in (inside, outside)]
    return [" ".join(read(it / name) for it in folders for name in ("open.py", "local.py", "secrets.json")).encode()]
"#;

#[test]
#[ignore = "needs Python and its registry"]
fn their_private_files_stay_out() {
    let cluster = Cluster::start(1);
    cluster.cli(&["new", "app", "--language", "python"]).ok();
    let write = |path: &str, text: &str| {
        fs::create_dir_all(cluster.path(path).parent().unwrap()).unwrap();
        fs::write(cluster.path(path), text).unwrap();
    };
    for (folder, name) in [("app/lib", "inside"), ("shared", "outside")] {
        let data = "[tool.setuptools.package-data]\n'*' = ['*']";
        write(
            &format!("{folder}/pyproject.toml"),
            &format!("[project]\nname = '{name}'\nversion = '1'\n{data}"),
        );
        for (file, text) in
            [("__init__.py", ""), ("open.py", "1"), ("local.py", "2"), ("secrets.json", "3")]
        {
            write(&format!("{folder}/src/{name}/{file}"), text);
        }
    }
    write(".git/info/exclude", "/*/**/src/*/local.py");
    write("app/.torporignore", "/lib/src");
    write("app/requirements.txt", "./lib\n../shared");
    write("app/app.py", APP);
    let deployed = cluster.cli(&["deploy", "--build", "app"]);
    assert!(
        deployed.stderr.contains(".packages/outside/local.py (git ignores it)"),
        "{deployed:?}"
    );
    assert_eq!(cluster.call(0, "app", "/").send().text(), "1 - - 1 - -");

    // One is now only in setuptools' own folder, and the other is a link.
    write("app/.env", "4");
    fs::remove_file(cluster.path("shared/src/outside/secrets.json")).unwrap();
    fs::remove_file(cluster.path("app/lib/src/inside/open.py")).unwrap();
    std::os::unix::fs::symlink("../../../.env", cluster.path("app/lib/src/inside/open.py"))
        .unwrap();
    cluster.cli(&["deploy", "--build", "app"]).ok();
    assert_eq!(cluster.call(0, "app", "/").send().text(), "- - - 1 - -");
}
