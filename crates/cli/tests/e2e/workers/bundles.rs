//! A bundle gives each import what wrangler's would, and a Worker's answer is encoded as it says.

use serde_json::json;

use super::write;
use crate::harness::Cluster;

const SOURCE: &str = r#"
import { existsSync } from "fs";
import { mine } from "constants";
import limits from "./limits.json";
import sample from "./sample.raw.json";
import page from "./templates/page";
import table from "./table.bin";

const text = "row,".repeat(50);
const packed = () => new Response(text).body.pipeThrough(new CompressionStream("gzip"));
const encoded = (body, coding) => new Response(body, { headers: { "content-encoding": coding } });

export default { fetch({ url }, env) {
    env.LIMITS.seen = true;
    return {
        imports: () => Response.json([existsSync("a"), mine, limits.seats, sample, page, [...new Uint16Array(table)], env.LIMITS.seen, typeof global]),
        gzip: () => encoded(text, "gzip"),
        br: () => encoded(text, "br"),
        packed: () => encoded(packed(), "gzip"),
    }[url.split("/").pop()]();
} }"#;

#[test]
#[ignore = "needs Node and its registry"]
fn aliases_rules_data_and_encodings_are_as_under_wrangler() {
    let cluster = Cluster::start(1);
    let config = json!({
        "compatibility_date": "2026-11-01",
        "alias": {"fs": "./own.js"},
        "rules": [{"type": "Text", "globs": ["**/*.raw.json", "**/templates/*"], "fallthrough": true}],
        "vars": {"LIMITS": {}},
    });
    let files = [
        ("app.js", SOURCE),
        ("own.js", "export const existsSync = () => true, mine = 1"),
        ("tsconfig.json", r#"{"compilerOptions": {"paths": {"constants": ["./own.js"]}}}"#),
        ("limits.json", r#"{"seats": 5}"#),
        ("sample.raw.json", "{}"),
        ("templates/page", "<p>"),
        ("table.bin", "\x07\0\x02\x01"),
    ];
    write(&cluster, config, &files);
    cluster.change(&["deploy", "--build"]);
    let get = |path| cluster.call(0, "app", path).header("accept-encoding", "gzip, br").send();
    let imports = json!([true, 1, 5, "{}", "<p>", [7, 258], true, "object"]);
    assert_eq!(get("/imports").json(200), imports);
    for plain in ["/gzip", "/br"].map(get) {
        assert_eq!((plain.header("content-encoding"), plain.text()), (None, &*"row,".repeat(50)));
    }
    let packed = get("/packed");
    assert_eq!((packed.header("content-encoding"), packed.body[0]), (Some("gzip"), 0x1f));
}
