// The server that the cases fetch from.
//
// | Path | Answer |
// |---|---|
// | `/echo` | The request's method, target, headers and body, in JSON |
// | `/status/N` | That status, with the query as its headers |
// | `/reason/WORDS` | 400, with those words after it |
// | `/coded/A,B` | `{"plain":"é"}` in those codings. With `?cut` it lacks its end, and with `?empty` everything. With `?odd`, gzip has two members and padding, and deflate no header. |
// | `/loop` | A redirect to itself |
// | `/elsewhere` | A redirect to `/echo` on another port |
// | `/silent`, `/stalls`, `/hang-up` | None; half a body; it closes the connection |

import { once } from "node:events";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import zlib from "node:zlib";

/** @type {Record<string, (bytes: Buffer) => Buffer>} */
const coders = { gzip: zlib.gzipSync, "x-gzip": zlib.gzipSync, deflate: zlib.deflateSync, br: zlib.brotliCompressSync };
/** @type {typeof coders} */
const oddCoders = {
  gzip: (bytes) => Buffer.concat([zlib.gzipSync(bytes.subarray(0, 5)), zlib.gzipSync(bytes.subarray(5)), Buffer.alloc(9)]),
  deflate: zlib.deflateRawSync,
};

/**
 * @param {string} [elsewhere]
 * @returns {Promise<string>} Its URL.
 */
export async function startOrigin(elsewhere) {
  const server = createServer(async (request, response) => {
    const { pathname, searchParams } = new URL(request.url ?? "", "http://origin");
    const [, kind, detail] = pathname.split("/");
    const body = await text(request).catch(() => "");
    if (kind === "status") {
      response.writeHead(Number(detail), [...searchParams].flat()).end("body");
    } else if (kind === "reason") {
      response.writeHead(400, decodeURIComponent(detail)).end("body");
    } else if (kind === "coded") {
      const code = (/** @type {Buffer} */ bytes, /** @type {string} */ name) => (searchParams.has("odd") ? oddCoders : coders)[name.toLowerCase()]?.(bytes) ?? bytes;
      const whole = detail.split(",").reduce(code, Buffer.from('{"plain":"é"}'));
      const sent = whole.subarray(0, searchParams.has("empty") ? 0 : searchParams.has("cut") ? -12 : undefined);
      response.writeHead(200, { "content-encoding": detail, "content-length": sent.length, "x-kept": "yes" }).end(sent);
    } else if (kind === "loop" || kind === "elsewhere") {
      response.writeHead(307, { location: kind === "loop" ? "/loop" : `${elsewhere}/echo` }).end();
    } else if (kind === "stalls") {
      response.write("half");
    } else if (kind === "hang-up") {
      request.socket.destroy();
    } else if (kind !== "silent") {
      response.end(JSON.stringify({ method: request.method, target: request.url, headers: request.headers, body }));
    }
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
}
