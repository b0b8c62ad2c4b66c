// Moves bodies, as large and as many as a call may. The header `x-url` names a server.
//
// | Path | Answers with |
// |---|---|
// | `/echo` | The request's body |
// | `/post` | The server's answer to that body |
// | `/in-turn/N`, `/at-once/N` | The number of bytes that N requests got |

/**
 * @param {Request} request
 * @returns {Promise<BodyInit>}
 */
async function relay(request) {
  const [, , , behaviour, number] = request.url.split("/");
  const [url, count] = [request.headers.get("x-url") ?? "", Number(number)];
  const get = async () => (await (await fetch(url)).arrayBuffer()).byteLength;
  let bytes = 0;
  switch (behaviour) {
    case "echo":
      return request.arrayBuffer();
    case "post":
      return (await fetch(url, { method: "POST", body: await request.arrayBuffer() })).arrayBuffer();
    case "in-turn":
      for (let made = 0; made < count; made++) {
        bytes += await get();
      }
      return String(bytes);
    default:
      for (const got of await Promise.all(Array.from({ length: count }, get))) {
        bytes += got;
      }
      return String(bytes);
  }
}

addEventListener("fetch", (event) => {
  const fetched = /** @type {FetchEvent} */ (event);
  fetched.respondWith(relay(fetched.request).then((body) => new Response(body)));
});
