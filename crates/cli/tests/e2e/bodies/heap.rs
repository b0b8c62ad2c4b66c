//! The objects of a JavaScript snapshot are never freed, yet a call can change them, and starts without those changes.

use crate::harness::Cluster;

/// Each turn hangs a cycle of 64 KiB on the snapshot's objects, in place of the last.
const SCRIPT: &str = r#"
class Node { constructor(size) { this.self = this; this.bytes = new Uint8Array(size); } }
const words = Object.fromEntries(Array.from({ length: 5000 }, (_, at) => [`w${at}`, at]));
const [root, map, weak] = [new Node(1), new Map([[0, 0]]), new WeakMap()];
const counter = (function* () { for (let at = 0; ; at++) yield () => at; })();
counter.next();
let resume, text = "short";
const suspended = (async (sum) => { const read = () => sum; sum += await new Promise((it) => (resume = it)); return read; })(40);

export default {
  async fetch() {
    for (let at = 0; at < 4000; at++) {
      const node = new Node(64 << 10);
      Object.assign(root, { node, [`own${at % 3}`]: at });
      map.set(at % 2, node);
      weak.set(root, node).set(node, root);
      words[`x${at}`] = at;
      delete words[`w${at}`];
    }
    resume(2);
    text += "er";
    const seen = [Object.keys(words).length, Object.keys(root), map.size, weak.get(root) === root.node];
    return Response.json([...seen, counter.next().value(), (await suspended)(), text]);
  },
};
"#;

#[test]
fn a_call_changes_the_snapshots_objects_and_collects_what_it_hangs_on_them() {
    let cluster = Cluster::start(1);
    std::fs::write(cluster.path("heap.js"), SCRIPT).unwrap();
    let manifest =
        "name = 'heap'\nsource = 'app.wasm'\nbuild.script = 'heap.js'\nlimits.memory = '40MiB'";
    std::fs::write(cluster.path("torpor.toml"), manifest).unwrap();
    cluster.change(&["deploy", "--build"]);
    for _ in 0..12 {
        assert_eq!(
            cluster.call(0, "heap", "/").send().text(),
            r#"[5000,["self","bytes","node","own0","own1","own2"],2,true,1,42,"shorter"]"#
        );
    }
}
