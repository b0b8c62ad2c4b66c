// Responses that end in unusual ways. The path is a behaviour, and the query a URL for it.

const encoder = new TextEncoder();
const STOPPED = "Warning: JS event loop terminated without completing the request.";
/** The second half is then asked for only once the first is written. Otherwise a stall can put the timer before that write. */
const NO_READ_AHEAD = { highWaterMark: 0 };

/** @typedef {ReadableStreamDefaultController} Controller */

/**
 * A body whose second half is up to `rest`.
 * @param {(controller: Controller) => void | Promise<void>} rest
 * @param {QueuingStrategy} [strategy]
 * @returns {ReadableStream}
 */
function halves(rest, strategy) {
  return new ReadableStream(
    {
      start: (controller) => controller.enqueue(encoder.encode("the first half")),
      pull: async (controller) => {
        await sleep();
        await rest(controller);
      },
    },
    strategy,
  );
}

/**
 * @param {Controller} controller
 * @param {Uint8Array} chunk
 * @returns {void}
 */
function last(controller, chunk) {
  controller.enqueue(chunk);
  controller.close();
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
  "gives-long-text": () => new Response(halves((controller) => controller.enqueue("x".repeat(400_000)))),
  "gives-a-view": () => new Response(halves((controller) => last(controller, encoder.encode("SECRET, public").subarray(6)))),
  "prints-the-warning-last": () =>
    new Response(
      halves((controller) => {
        console.error(STOPPED);
        controller.close();
      }, NO_READ_AHEAD),
    ),
  "prints-the-warning-midway": () =>
    new Response(
      halves((controller) => {
        console.error(STOPPED);
        last(controller, encoder.encode(", and the second"));
      }),
    ),
  "upload-gives-text": async (_, url) => {
    const body = halves((controller) => controller.enqueue("no bytes"));
    await fetch(url, { method: "POST", body }).catch(() => {});
    return fetch(url);
  },
  "upload-stalls": (_, url) => fetch(url, { method: "POST", body: halves(() => new Promise(() => {})) }),
  clones: async ({ request }) => new Response(request.headers.get("x-name") + (await request.clone().text())),
  unzips: ({ request }, format) =>
    new Response(request.body?.pipeThrough(new DecompressionStream(/** @type {CompressionFormat} */ (format)))),
  rezips: ({ request }, query) => {
    const format = /** @type {CompressionFormat} */ (query);
    const packed = request.body?.pipeThrough(new CompressionStream(format));
    return new Response(packed?.pipeThrough(new DecompressionStream(format)));
  },
  forwards: ({ request }, url) => fetch(url, request),
  "gives-a-used-stream": async () => {
    const stream = halves((controller) => last(controller, encoder.encode("the rest")));
    const reader = stream.getReader();
    await reader.read();
    reader.releaseLock();
    try {
      return new Response(stream);
    } catch {
      return new Response("refused");
    }
  },
  "gives-a-piped-stream": async () => {
    const stream = halves((controller) => controller.close());
    await new Response(stream.pipeThrough(new TransformStream({ transform: (it, to) => to.enqueue(it) }))).text();
    return new Response(stream);
  },
  "reads-what-it-gives": async () => {
    const stream = halves((controller) => last(controller, encoder.encode("the rest")));
    const [response, reader] = [new Response(stream), new ReadableStreamDefaultReader(stream)];
    await reader.read();
    reader.releaseLock();
    return response;
  },
  "gives-a-view-by-constructor": () => {
    const body = halves((controller) => last(controller, encoder.encode("SECRET, public").subarray(6)));
    return Reflect.construct(new Response().constructor, [body]);
  },
  "aborts-many": async (_, url) => {
    const giveUp = () => fetch(`${url}/silent`, { signal: AbortSignal.timeout(20) }).catch(() => {});
    await Promise.all(Array.from({ length: 16 }, giveUp));
    return fetch(url);
  },
  copies: async ({ request }) => new Response(await new Request(request).text()),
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
    console.error(STOPPED);
    return new Response("printed");
  },
  "throws-later": (call) => {
    call.waitUntil(new Promise(() => setTimeout(fail, 50)));
    return new Response("accepted");
  },
};
