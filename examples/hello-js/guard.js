// Works around faults of the JavaScript engine that no host can see. Import it first, and keep it.
//
// - Of a stream's chunk that is a view, such as `bytes.subarray(7)`, the engine sends the wrong bytes.
// - It takes an upload's chunk that is no `Uint8Array` for the end of the body.
// - It cannot clone or copy an incoming request.

/** @type {WeakSet<ReadableStream>} */
const checkedStreams = new WeakSet();
/** @type {WeakSet<ReadableStream>} */
const touchedStreams = new WeakSet();
const EngineResponse = Response;

// Nothing public tells whether a stream has been read from.
for (const name of ["getReader", "cancel", "pipeTo", "values", Symbol.asyncIterator]) {
  const method = Reflect.get(ReadableStream.prototype, name);
  if (method) {
    const noting = new Proxy(method, {
      apply: (own, stream, given) => {
        touchedStreams.add(stream);
        return Reflect.apply(own, stream, given);
      },
    });
    Reflect.set(ReadableStream.prototype, name, noting);
  }
}

/**
 * The same body. If it is a stream, each chunk has a buffer of its own, and any other value is an error.
 * @param {BodyInit | null | undefined} body
 * @returns {BodyInit | null | undefined}
 */
function checked(body) {
  if (!(body instanceof ReadableStream) || checkedStreams.has(body)) {
    return body;
  }
  if (body.locked || touchedStreams.has(body)) {
    // The engine throws if the stream is no longer whole.
    void new EngineResponse(body);
  }
  /** @type {ReadableStreamDefaultReader | undefined} */
  let reader;
  const stream = new ReadableStream(
    {
      async pull(controller) {
        reader ??= body.getReader();
        const { done, value } = await reader.read();
        if (done) {
          controller.close();
        } else if (value instanceof Uint8Array) {
          controller.enqueue(new Uint8Array(value));
        } else {
          throw new TypeError("a chunk of a body must be a Uint8Array");
        }
      },
      cancel: (reason) => (reader ?? body).cancel(reason),
    },
    { highWaterMark: 0 },
  );
  checkedStreams.add(stream);
  return stream;
}

/**
 * @param {RequestInit | undefined} options
 * @returns {RequestInit | undefined}
 */
function withCheckedBody(options) {
  if (!(options?.body instanceof ReadableStream)) {
    return options;
  }
  // The options may be a `Request`, whose getters work on no other object.
  const body = checked(options.body);
  return new Proxy(
    {},
    {
      get: (_, name) => (name === "body" ? body : Reflect.get(options, name)),
      has: (_, name) => name in options,
    },
  );
}

globalThis.Response = new Proxy(Response, {
  construct: (own, [body, options], made) => Reflect.construct(own, [checked(body), options], made),
});

globalThis.Request = new Proxy(Request, {
  construct: (own, [input, options], made) => Reflect.construct(own, [input, withCheckedBody(options)], made),
});

globalThis.fetch = new Proxy(fetch, {
  apply: (own, self, [input, options]) => Reflect.apply(own, self, [input, withCheckedBody(options)]),
});

// This listener runs before the service's own.
addEventListener("fetch", (event) => {
  const { url, method, headers, body } = /** @type {FetchEvent} */ (event).request;
  const hasBody = method !== "GET" && method !== "HEAD";
  const value = new Request(url, { method, headers: [...headers], body: hasBody ? body : null });
  Object.defineProperty(event, "request", { value });
});
