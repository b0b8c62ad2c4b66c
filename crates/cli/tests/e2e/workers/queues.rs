//! A Worker's messages keep their values, and are tried as often as their own queue says.

use serde_json::{Value, json};

use super::write;
use crate::harness::{Cluster, wait_for};

/// Its handlers are fields, and `queue` does all its work in `waitUntil`, as Nitro's does.
const SOURCE: &str = r#"
import { WorkerEntrypoint } from "cloudflare:workers";
import { Buffer } from "node:buffer";
import { isDeepStrictEqual } from "node:util";

const rich = () => {
    const value = { map: new Map([[1n, new Set([undefined])]]), bytes: new Uint16Array([7, 8]).subarray(1), date: new Date(5), more: [NaN, -0, /a/g, null, , "é"] };
    return Object.assign(value, { self: value });
};

export default class extends WorkerEntrypoint {
    fetch = async () => Response.json([
        await this.env.ONCE.send("throw"), await this.env.TWICE.send("throw"), await this.env.TWICE.send("retry"), await this.env.ONCE.send(rich()),
        await this.env.ONCE.send({ pooled: Buffer.from("hi") }), await this.env.ONCE.send(new Error("outer", { cause: 7 })),
    ]);
    queue = ({ messages: [message] }) => this.ctx.waitUntil(scheduler.wait(10).then(() => {
        if (message.body === "retry") return message.retry({ delaySeconds: 0 });
        if (message.body.pooled?.buffer.byteLength === 2 || message.body.cause === 7) return;
        if (!isDeepStrictEqual(message.body, rich())) throw new Error("as asked");
    }));
}"#;

#[test]
#[ignore = "needs Node and its registry"]
fn work_in_wait_until_counts_and_each_queue_has_its_own_retries() {
    let cluster = Cluster::start(1);
    let producers =
        json!([{"binding": "ONCE", "queue": "once"}, {"binding": "TWICE", "queue": "twice"}]);
    let consumers =
        json!([{"queue": "once", "max_retries": 0}, {"queue": "twice", "max_retries": 1}]);
    let queues = json!({"producers": producers, "consumers": consumers});
    write(
        &cluster,
        json!({"compatibility_date": "2024-01-01", "queues": queues}),
        &[("app.js", SOURCE)],
    );
    cluster.change(&["deploy", "--build"]);
    let ended = |id: &Value| {
        let job = cluster.control(0, &format!("S/app/jobs/{}", id.as_str()?)).send().json(200);
        (job["state"] == "done" || job["state"] == "dead")
            .then(|| json!([job["state"], job["attempts"]]))
    };
    let ids = cluster.call(0, "app", "/").send().json(200);
    let ends = ids.as_array().unwrap().iter().map(|id| wait_for("the job's end", || ended(id)));
    assert_eq!(
        Value::from_iter(ends),
        json!([["dead", 1], ["dead", 2], ["dead", 2], ["done", 1], ["done", 1], ["done", 1]])
    );
}
