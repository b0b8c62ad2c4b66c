// Works around faults of the JavaScript engine that no host can see. Import it first, and keep it.
//
// - Of a stream's chunk that is a view, such as `bytes.subarray(7)`, the engine sends the wrong bytes.
// - It takes an upload's chunk that is no `Uint8Array` for the end of the body.
// - It cannot clone or copy an incoming request.
// - It takes compressed data that is cut short, or has the wrong checksum, for whole.

/** @type {WeakSet<ReadableStream>} */
const checkedStreams = new WeakSet();
/** @type {WeakSet<ReadableStream>} */
const touchedStreams = new WeakSet();
const EngineResponse = Response;
const EngineDecompression = DecompressionStream;

// Nothing public tells whether a stream has been read from.
for (const name of ["getReader", "cancel", "pipeTo", "pipeThrough", "values", Symbol.asyncIterator]) {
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

for (const name of ["ReadableStreamDefaultReader", "ReadableStreamBYOBReader"]) {
  wrapConstructor(name, (given) => {
    if (given[0] instanceof ReadableStream) {
      touchedStreams.add(given[0]);
    }
    return given;
  });
}

/**
 * Makes a global class pass its arguments through `change`, also when it is reached from an instance.
 * @param {string} name
 * @param {(given: any[]) => unknown[]} change
 * @returns {void}
 */
function wrapConstructor(name, change) {
  const wrapped = new Proxy(Reflect.get(globalThis, name), {
    construct: (own, given, made) => Reflect.construct(own, change(given), made),
  });
  wrapped.prototype.constructor = wrapped;
  Reflect.set(globalThis, name, wrapped);
}

/**
 * Has the engine throw if the stream is no longer whole.
 * @param {ReadableStream} stream
 * @returns {ReadableStream}
 */
function unused(stream) {
  if (stream.locked || touchedStreams.has(stream)) {
    void new EngineResponse(stream);
  }
  return stream;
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
  unused(body);
  /** @type {ReadableStreamDefaultReader | undefined} */
  let reader;
  const stream = new ReadableStream(
    {
      async pull(controller) {
        reader ??= unused(body).getReader();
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

wrapConstructor("Response", ([body, options]) => [checked(body), options]);
wrapConstructor("Request", ([input, options]) => [input, withCheckedBody(options)]);

globalThis.fetch = new Proxy(fetch, {
  apply: (own, self, [input, options]) => Reflect.apply(own, self, [input, withCheckedBody(options)]),
});

/**
 * Follows a decompression, and tells at its end whether the data was whole.
 * @typedef {object} EndCheck
 * @property {(bytes: Uint8Array<ArrayBuffer>) => unknown} [packed]
 * @property {(bytes: Uint8Array) => void} [unpacked]
 * @property {(tail: DataView, packedBytes: number) => boolean | Promise<boolean>} isWhole Gets the last four packed bytes.
 */

/** @type {Record<string, () => EndCheck>} */
const endChecks = {
  // It ends in its length. The engine does notice a wrong checksum, which comes before that.
  gzip() {
    let length = 0;
    return {
      unpacked: (bytes) => void (length += bytes.length),
      isWhole: (tail, packedBytes) => packedBytes >= 20 && tail.getUint32(0, true) === length >>> 0,
    };
  },
  // It ends in an Adler-32 checksum.
  deflate() {
    let [low, high] = [1, 0];
    return {
      unpacked(bytes) {
        for (let at = 0; at < bytes.length; at++) {
          low += bytes[at];
          high += low;
        }
        [low, high] = [low % 65521, high % 65521];
      },
      isWhole: (tail, packedBytes) => packedBytes >= 8 && tail.getUint32(0) === high * 65536 + low,
    };
  },
  // Nothing follows its last block. So a twin gets one byte more, which it refuses only after that block.
  "deflate-raw"() {
    const twin = new EngineDecompression("deflate-raw");
    const writer = twin.writable.getWriter();
    const isRefused = twin.readable.pipeTo(new WritableStream()).then(() => false, () => true);
    return {
      packed: (bytes) => writer.write(bytes),
      async isWhole(_, packedBytes) {
        await writer.write(new Uint8Array(1));
        await writer.close().catch(() => {});
        return packedBytes >= 2 && (await isRefused);
      },
    };
  },
};

class CheckedDecompression {
  /** @param {CompressionFormat} format */
  constructor(format) {
    const engine = new EngineDecompression(format);
    const check = endChecks[format]();
    let [tail, packedBytes] = [[0, 0, 0, 0], 0];
    const before = new TransformStream({
      /** @param {BufferSource} chunk */
      async transform(chunk, controller) {
        if (!ArrayBuffer.isView(chunk) && !(chunk instanceof ArrayBuffer)) {
          throw new TypeError("compressed data must be a buffer, or a view of one");
        }
        const bytes = ArrayBuffer.isView(chunk)
          ? new Uint8Array(chunk.buffer, chunk.byteOffset, chunk.byteLength).slice()
          : new Uint8Array(chunk).slice();
        [tail, packedBytes] = [[...tail, ...bytes.subarray(-4)].slice(-4), packedBytes + bytes.length];
        await check.packed?.(bytes);
        controller.enqueue(bytes);
      },
    });
    const after = new TransformStream({
      transform(bytes, controller) {
        check.unpacked?.(bytes);
        controller.enqueue(bytes);
      },
      async flush() {
        if (!(await check.isWhole(new DataView(Uint8Array.from(tail).buffer), packedBytes))) {
          throw new TypeError("the compressed data is cut short or damaged");
        }
      },
    });
    this.writable = before.writable;
    this.readable = before.readable.pipeThrough(engine).pipeThrough(after);
  }
}

globalThis.DecompressionStream = CheckedDecompression;

// This listener runs before the service's own.
addEventListener("fetch", (event) => {
  const { url, method, headers, body } = /** @type {FetchEvent} */ (event).request;
  const hasBody = method !== "GET" && method !== "HEAD";
  const value = new Request(url, { method, headers: [...headers], body: hasBody ? body : null });
  Object.defineProperty(event, "request", { value });
});
