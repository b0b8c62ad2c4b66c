//! A message of `torpor:jobs` is done when a handler `queue` has said so, and at no other time.

use serde_json::{Value, json};

use super::deploy_script;
use crate::harness::{Cluster, wait_for};

const JOBS: &str = "limits = { timeout = '20s', cpu = '1s' }
    [jobs]\npublic = true\nattempts = 2\nbackoff = '10ms'";
const CONSUMER: &str = r#"
import { queue, send } from "torpor:jobs";
const tried = (work) => (async () => work())().catch((error) => error.name);
export default {
  fetch: async () => Response.json({
    keyless: [await send({}, { key: null }), await send({}, { key: null })],
    numbered: [await send({}, { key: 7 }), await send({}, { key: "7" })],
    refused: await Promise.all([
      ...[{}, [], true, NaN, "", "a "].map((key) => tried(() => send({}, { key }))),
      ...[[".."], ["."], [null], ["a", null]].map((names) => tried(() => queue(...names).send({}))),
    ]),
    cut: await Promise.all(["ack", "ackAll"].map((says) => send({ says }))),
  }),
  queue({ messages: [message], ackAll }) {
    if (message.body.says) for ({ ...message, ackAll }[message.body.says](); ; );
  },
};"#;

fn ended(cluster: &Cluster, id: &Value) -> Value {
    let job = || cluster.control(0, &format!("S/js/jobs/{}", id.as_str().unwrap())).send();
    let state = || Some(job().json(200)["state"].take()).filter(|it| it == "done" || it == "dead");
    wait_for("the job's end", state)
}

#[test]
fn only_a_string_or_a_number_is_a_key_and_no_limit_undoes_an_acknowledgment() {
    let cluster = Cluster::start(1);
    deploy_script(&cluster, CONSUMER, JOBS);
    let sent = cluster.call(0, "js", "/").send().json(200);
    let same = ["keyless", "numbered"].map(|it| sent[it][0] == sent[it][1]);
    let cut = [0, 1].map(|at| ended(&cluster, &sent["cut"][at]));
    assert_eq!(
        json!([same, sent["refused"], cut]),
        json!([[false, true], vec!["TypeError"; 10], ["done", "done"]])
    );
}

#[test]
fn a_message_never_goes_to_fetch() {
    let cluster = Cluster::start(1);
    let script = "export default { fetch: () => new Response(null, { status: 204 }) }";
    deploy_script(&cluster, script, JOBS);
    let ends = ["/.queues/default", "/other"].map(|path| {
        let job = cluster.call(0, "js", path).header("prefer", "respond-async").post("{}");
        ended(&cluster, &job.send().json(202)["id"])
    });
    assert_eq!(ends, ["dead", "done"]);
}
