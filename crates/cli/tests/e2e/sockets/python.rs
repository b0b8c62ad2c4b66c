//! GRIP's public library for Python.

use std::fs;

use super::{TAKES, open};
use crate::harness::{Cluster, repo};

#[test]
#[ignore = "needs Python and its registry"]
fn grips_own_library_works_unchanged() {
    let cluster = Cluster::start(1);
    cluster.cli(&["new", "chat", "--language", "python"]).ok();
    fs::copy(repo("guests/probe-py/with_grip.py"), cluster.path("chat/app.py")).unwrap();
    fs::write(cluster.path("chat/requirements.txt"), "gripcontrol==4.4.0").unwrap();
    let manifest = cluster.path("chat/torpor.toml");
    fs::write(&manifest, TAKES.to_owned() + &fs::read_to_string(&manifest).unwrap()).unwrap();
    cluster.change(&["deploy", "--build", "chat"]);
    let [mut ann, mut bob] = [(); 2].map(|()| open(&cluster, 0, "/"));
    assert_eq!(ann.ask("né"), "né");
    assert_eq!(bob.next().unwrap(), "né");
}
