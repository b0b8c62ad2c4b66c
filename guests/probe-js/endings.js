// Responses that end in unusual ways. The path is a behaviour, and the query a URL for it.

const encoder = new TextEncoder();

/** @typedef {ReadableStreamDefaultController} Controller */

/**
 * A body whose second half is up to `rest`.
 * @param {(controller: Controller) => void | Promise<void>} rest
 * @returns {ReadableStream}
 */
function halves(rest) {
  return new ReadableStream({
    start: (controller) => controller.enqueue(encoder.encode("the first half")),
    pull: async (controller) => {
      await sleep();
      await rest(controller);
    },
  });
}

/** @returns {Promise<void>} */
function sleep() {
  return new Promise((resolve) => setTimeout(resolve, 5));
}

/** @returns {never} */
function fail() {
  throw new Error("as asked");
}

/** @type {Record<string, (call: FetchEvent, url: string) => Response | Promise<Response>>} */
export const endings = {
  whole: () => new Response(halves((controller) => controller.close())),
  throws: () => new Response(halves(fail)),
  "gives-text": () => new Response(halves((controller) => controller.enqueue("no bytes"))),
  stalls: () => new Response(halves(() => new Promise(() => {}))),
  "timer-throws": () => new Response(halves(() => new Promise(() => setTimeout(fail)))),
  "upload-throws": (_, url) => fetch(url, { method: "POST", body: halves(fail) }),
  proxies: (call, url) => fetch(url, { method: "POST", body: call.request.body }),
  redirects: () =>
    new Response(null, { status: 301, headers: { location: "/", "content-length": "13" } }),
  "waits-until": (call, url) => {
    call.waitUntil(fetch(url));
    return new Response(null, { status: 202 });
  },
  "prints-the-warning": () => {
    console.error("Warning: JS event loop terminated without completing the request.");
    return new Response("printed");
  },
  "throws-later": (call) => {
    call.waitUntil(new Promise(() => setTimeout(fail, 50)));
    return new Response("accepted");
  },
};
