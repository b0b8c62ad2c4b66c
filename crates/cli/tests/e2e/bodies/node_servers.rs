//! A server of `node:http` gets its request as it was sent, and its client can tell an answer that is cut short.

use serde_json::json;

use super::deploy_script;
use crate::harness::Cluster;

const SCRIPT: &str = r"
import { httpServerHandler } from 'cloudflare:node';
import { createServer } from 'node:http';
import { text } from 'node:stream/consumers';
import { setTimeout } from 'node:timers/promises';

export default httpServerHandler(createServer(async (request, response) => {
    const [, how, stated] = request.url.split('/');
    if (!stated) {
        return response.end(JSON.stringify([request.url, request.headers['transfer-encoding'], await text(request)]));
    }
    response.writeHead(200, { 'content-length': stated });
    if (how === 'streamed') {
        await setTimeout(20, response.write('a'.repeat(20000)));
    }
    response.end('a'.repeat(how === 'streamed' ? 20000 : 40000));
}))";

#[test]
fn a_stated_length_counts_and_a_request_keeps_its_body_or_its_lack_of_one() {
    let cluster = Cluster::start(1);
    for streaming in [false, true] {
        deploy_script(&cluster, SCRIPT, &format!("streaming = {streaming}"));
        let call = |path: &str| cluster.call(0, "js", path);
        let whole = ["/streamed/40000", "/whole/40000"].map(|path| {
            let answer = call(path).send();
            (answer.header("content-length").map(String::from), answer.body.len())
        });
        let passes = |path| call(path).once().is_ok_and(|it| it.status == 200);
        let short = ["/streamed/50000", "/whole/50000"].map(passes);
        let seen = [call("/?it's").method("DELETE"), call("/").post("sent").method("GET")];
        assert_eq!(
            json!([whole, short, seen.map(|it| it.send().json(200))]),
            json!([
                [["40000", 40000], ["40000", 40000]],
                [false, false],
                [["/?it's", null, ""], ["/", null, "sent"]]
            ]),
            "streaming: {streaming}"
        );
    }
}
