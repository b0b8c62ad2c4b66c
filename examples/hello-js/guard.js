// Works around faults of the JavaScript engine that no host can see. Import it first, and keep it.
//
// - Of a stream's chunk that is a view, such as `bytes.subarray(7)`, the engine sends the wrong bytes.
// - It takes an upload's chunk that is no `Uint8Array` for the end of the body.
// - It cannot clone or copy an incoming request.
// - It takes compressed data that is cut short, or has the wrong checksum, for whole.
// - It frees or moves what is still in use: a URL's query, bytes given to `crypto.subtle`, a combined signal.
// - It reads a form only when it sends it, and gives each file of a received form as decimal digits.
// - Its `set` mishandles a header or a form's field that has several values.
// - It keeps a text's byte order mark, throws on bytes that are no UTF-8, and slices a blob by 32-bit bounds.
// - It adds a `Content-Length` that is then copied to other bodies, ignores an upload's signal, and cannot iterate over a stream.
// - It reads a compressed answer as if it were text, and gives a message's blob no type.

/** @type {WeakSet<ReadableStream>} */
const checkedStreams = new WeakSet();
/**
 * Those whose body is a stream.
 * @type {WeakSet<Request>}
 */
const streamedRequests = new WeakSet();
/** @type {WeakSet<ReadableStream>} */
const touchedStreams = new WeakSet();
/**
 * Each value lives for as long as its key does.
 * @type {WeakMap<object, unknown>}
 */
const kept = new WeakMap();
const EngineResponse = Response;
const engineFormData = Response.prototype.formData;
const EngineDecompression = DecompressionStream;

// Nothing public tells whether a stream has been read from.
for (const name of ["getReader", "cancel", "pipeTo", "pipeThrough"]) {
  wrapMethod(ReadableStream.prototype, name, (own, stream, given) => {
    touchedStreams.add(stream);
    return Reflect.apply(own, stream, given);
  });
}

/**
 * @this {ReadableStream}
 * @param {{preventCancel?: boolean}} [options]
 * @returns {AsyncGenerator<unknown>}
 */
async function* values(options) {
  const reader = this.getReader();
  try {
    for (let read = await reader.read(); !read.done; read = await reader.read()) {
      yield read.value;
    }
  } finally {
    const cancelled = options?.preventCancel || reader.cancel();
    reader.releaseLock();
    await cancelled;
  }
}

for (const name of ["values", Symbol.asyncIterator]) {
  Object.defineProperty(ReadableStream.prototype, name, { value: values, writable: true, configurable: true });
}

for (const name of ["ReadableStreamDefaultReader", "ReadableStreamBYOBReader"]) {
  wrapConstructor(name, (given, make) => {
    if (given[0] instanceof ReadableStream) {
      touchedStreams.add(given[0]);
    }
    return make(...given);
  });
}

/**
 * Has `apply` take the calls of a method.
 * @param {object} holder
 * @param {string | symbol} name
 * @param {(own: Function, self: any, given: any[]) => unknown} apply
 * @returns {void}
 */
function wrapMethod(holder, name, apply) {
  Reflect.set(holder, name, new Proxy(Reflect.get(holder, name), { apply }));
}

/**
 * Has `construct` make the instances of a global class, also when it is reached from an instance.
 * @param {string} name
 * @param {(given: any[], make: (...given: unknown[]) => any) => object} construct
 * @returns {void}
 */
function wrapConstructor(name, construct) {
  const wrapped = new Proxy(Reflect.get(globalThis, name), {
    construct: (own, given, made) => construct(given, (...changed) => Reflect.construct(own, changed, made)),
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
 * The same body. A form is copied. If it is a stream, each chunk has a buffer of its own, and any other value is an error.
 * @param {BodyInit | null | undefined} body
 * @returns {BodyInit | null | undefined}
 */
function checked(body) {
  if (body instanceof URLSearchParams) {
    return new URLSearchParams(body.toString());
  }
  if (body instanceof FormData) {
    const copy = new FormData();
    body.forEach((value, name) => copy.append(name, value));
    return copy;
  }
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
 * The same chunks until the abort, after which the stream never ends: the engine would send the upload, or fail the call.
 * @param {ReadableStream} source
 * @param {AbortSignal} signal
 * @returns {ReadableStream}
 */
function untilAborted(source, signal) {
  unused(source);
  /** @type {ReadableStreamDefaultReader | undefined} */
  let reader;
  return new ReadableStream(
    {
      async pull(controller) {
        reader ??= source.getReader();
        const read = await reader.read().catch((error) => (signal.aborted ? undefined : Promise.reject(error)));
        if (!read || signal.aborted) {
          discard(reader).catch(() => {});
          await new Promise(() => {});
        } else if (read.done) {
          controller.close();
        } else {
          controller.enqueue(read.value);
        }
      },
      cancel: (reason) => (reader ?? source).cancel(reason),
    },
    { highWaterMark: 0 },
  );
}

/**
 * Lets a source come to its end, as cancelling it there can trap. One that is longer than any body is cancelled.
 * @param {ReadableStreamDefaultReader} reader
 * @returns {Promise<void>}
 */
async function discard(reader) {
  for (let left = 16 << 20; left >= 0; ) {
    const { done, value } = await reader.read();
    if (done) {
      return;
    }
    left -= value.length;
  }
  await reader.cancel();
}

/**
 * @param {RequestInit | undefined} options
 * @param {BodyInit | null | undefined} body
 * @returns {RequestInit | undefined}
 */
function withBody(options, body) {
  if (body === options?.body) {
    return options;
  }
  // The options may be a `Request`, whose getters work on no other object.
  return new Proxy(
    {},
    {
      get: (_, name) => (name === "body" ? body : Reflect.get(options ?? {}, name)),
      has: (_, name) => name === "body" || name in (options ?? {}),
    },
  );
}

/**
 * Takes the length from a message with a fixed body, or it would be copied to other bodies. The node sets its own.
 * @param {Request | Response} message
 * @param {any} body
 * @returns {Request | Response}
 */
function withoutLength(message, body) {
  // Beside an empty body, a length that the guest gave may be for a `HEAD`.
  const isEmpty = body === "" || body?.byteLength === 0 || body?.size === 0;
  if (isEmpty ? message.headers.get("content-length") === "0" : body && !(body instanceof ReadableStream)) {
    message.headers.delete("content-length");
  }
  return message;
}

wrapConstructor("Response", ([body, options], make) => withoutLength(make(checked(body), options), body));
wrapConstructor("Request", ([input, options], make) => {
  const request = make(input, withBody(options, checked(options?.body)));
  if (options?.body instanceof ReadableStream || ((options?.body ?? null) === null && streamedRequests.has(input))) {
    streamedRequests.add(request);
  }
  return withoutLength(request, options?.body);
});
wrapMethod(Request.prototype, "clone", (own, request) => {
  const copy = own.call(request);
  if (streamedRequests.has(request)) {
    streamedRequests.add(copy);
  }
  return copy;
});
wrapMethod(Response, "json", (own, self, given) => withoutLength(Reflect.apply(own, self, given), "any text"));

wrapMethod(globalThis, "fetch", (own, self, [input, given]) => {
  /** @type {AbortSignal | null | undefined} */
  const signal = given?.signal === undefined ? input?.signal : given.signal;
  return new Promise((resolve, reject) => {
    signal?.throwIfAborted();
    signal?.addEventListener("abort", () => reject(signal.reason));
    const body = checked(given?.body);
    const source = body ?? (streamedRequests.has(input) ? input.body : undefined);
    const sent = signal && source instanceof ReadableStream ? untilAborted(source, signal) : body;
    own.call(self, input, withBody(given, sent)).then(resolve, reject);
  });
});

/**
 * Undoes a response's `Content-Encoding`. A name that is no coding is ignored, as browsers do.
 * @param {Response} response
 * @param {ArrayBuffer} bytes
 * @returns {Promise<ArrayBuffer>}
 */
async function unpacked(response, bytes) {
  const codings = (response.headers.get("content-encoding") ?? "").toLowerCase().split(",").reverse();
  for (const coding of bytes.byteLength ? codings.map((it) => it.trim().replace(/^x-/, "")) : []) {
    if (coding === "gzip" || coding === "deflate") {
      const stream = new Blob([bytes]).stream().pipeThrough(new DecompressionStream(coding));
      bytes = await new EngineResponse(stream).arrayBuffer();
    } else if (["br", "zstd", "compress"].includes(coding)) {
      throw new TypeError(`a body in the coding ${coding} cannot be read as text: ask for none, or for gzip`);
    }
  }
  return bytes;
}

for (const { prototype } of [Request, Response, Blob]) {
  const { arrayBuffer } = prototype;
  const read = async (/** @type {unknown} */ whole) => {
    const bytes = await arrayBuffer.call(whole);
    const text = new TextDecoder().decode(bytes);
    // A response that the guest made may have a server's headers beside text that is already unpacked.
    const mayBePacked = whole instanceof EngineResponse && (whole.url || text.includes("\ufffd"));
    const plain = mayBePacked ? await unpacked(whole, bytes) : bytes;
    return plain === bytes ? text : new TextDecoder().decode(plain);
  };
  wrapMethod(prototype, "text", (_, whole) => read(whole));
  if ("json" in prototype) {
    wrapMethod(prototype, "json", async (_, whole) => JSON.parse(await read(whole)));
    wrapMethod(prototype, "blob", async (_, /** @type {Response} */ message) => {
      return new Blob([await arrayBuffer.call(message)], { type: message.headers.get("content-type") ?? "" });
    });
  }
}

wrapMethod(Blob.prototype, "slice", (own, /** @type {Blob} */ blob, [start = 0, end = blob.size, type = ""]) => {
  const within = (/** @type {number} */ bound) => Math.max(-blob.size, Math.min(blob.size, bound));
  return own.call(blob, within(start), within(end), type);
});

const searchParams = Object.getOwnPropertyDescriptor(URL.prototype, "searchParams") ?? {};
wrapMethod(searchParams, "get", (own, url) => {
  const query = own.call(url);
  kept.set(query, url);
  return query;
});
Object.defineProperty(URL.prototype, "searchParams", searchParams);

AbortSignal.any = (/** @type {Iterable<AbortSignal>} */ sources) => {
  const controller = new AbortController();
  for (const source of sources) {
    const follow = () => controller.abort(source.reason);
    source.addEventListener("abort", follow);
    if (source.aborted) {
      follow();
    }
  }
  return controller.signal;
};

wrapMethod(SubtleCrypto.prototype, "importKey", async (own, subtle, [format, data, ...rest]) => {
  const bytes = format === "jwk" ? fromBase64Url(data?.k ?? "") : copyOf(data);
  // The engine checks the arguments. A secret key that it makes only points to its bytes.
  const checkedKey = await own.call(subtle, format, data, ...rest);
  if (checkedKey.type !== "secret") {
    return checkedKey;
  }
  // A buffer of this size is never moved.
  const lasting = new Uint8Array(new ArrayBuffer(bytes.length + 4096), 0, bytes.length);
  lasting.set(bytes);
  const key = await own.call(subtle, "raw", lasting, ...rest);
  kept.set(key, lasting);
  return key;
});

for (const name of ["digest", "sign", "verify"]) {
  // A small array has its bytes inside itself, where they move, until its buffer is asked for.
  wrapMethod(SubtleCrypto.prototype, name, (own, subtle, given) => {
    given.forEach((it) => ArrayBuffer.isView(it) && it.buffer);
    return Reflect.apply(own, subtle, given);
  });
}

/**
 * @param {string} text
 * @returns {Uint8Array}
 */
function fromBase64Url(text) {
  return Uint8Array.from(atob(text.replaceAll("-", "+").replaceAll("_", "/")), (it) => it.charCodeAt(0));
}

/**
 * @param {unknown} data
 * @returns {Uint8Array<ArrayBuffer>}
 */
function copyOf(data) {
  if (ArrayBuffer.isView(data)) {
    return new Uint8Array(data.buffer, data.byteOffset, data.byteLength).slice();
  }
  if (data instanceof ArrayBuffer) {
    return new Uint8Array(data).slice();
  }
  throw new TypeError("the data must be a buffer, or a view of one");
}

wrapMethod(Headers.prototype, "set", (own, headers, given) => {
  if (headers.has(given[0])) {
    // A bad value must throw before the old ones are gone.
    Reflect.apply(own, new Headers(), given);
    headers.delete(given[0]);
  }
  return Reflect.apply(own, headers, given);
});

wrapMethod(FormData.prototype, "set", (_, /** @type {FormData} */ form, given) => {
  const name = String(given[0]);
  const isNew = !form.has(name);
  Reflect.apply(form.append, form, given);
  if (!isNew) {
    // The entry that was just added takes the place of the first of its name.
    const entries = [...form];
    const first = entries.findIndex(([other]) => other === name);
    entries[first] = entries[entries.length - 1];
    entries.forEach(([other]) => form.delete(other));
    entries.filter(([other], at) => other !== name || at === first).forEach((entry) => form.append(...entry));
  }
});

for (const { prototype } of [Request, Response]) {
  wrapMethod(prototype, "formData", async (own, /** @type {Response} */ message) => {
    const type = message.headers.get("content-type") ?? "";
    const [, quoted, bare] = /^\s*multipart\/form-data\b.*?;\s*boundary=(?:"([^"]+)"|([^;\s]+))/i.exec(type) ?? [];
    const boundary = quoted ?? bare;
    if (!boundary) {
      return own.call(message);
    }
    // The engine reads the parts' heads, and never sees their contents.
    const [frame, contents] = takeContents(new Uint8Array(await message.arrayBuffer()), boundary);
    const headers = { "content-type": `multipart/form-data; boundary="${boundary}"` };
    const heads = new EngineResponse(await new Blob(frame).arrayBuffer(), { headers });
    const entries = [...(await engineFormData.call(heads))];
    if (entries.length !== contents.length) {
      throw new TypeError("the form is malformed");
    }
    const [form, text] = [new FormData(), new TextDecoder("utf-8", { ignoreBOM: true })];
    entries.forEach(([name, empty], at) => {
      const isText = typeof empty === "string";
      form.append(name, isText ? text.decode(contents[at]) : new File([contents[at]], empty.name, { type: empty.type }));
    });
    return form;
  });
}

/**
 * Parts a multipart body into all that surrounds its contents, and those.
 * @param {Uint8Array<ArrayBuffer>} body
 * @param {string} boundary
 * @returns {Uint8Array<ArrayBuffer>[][]}
 */
function takeContents(body, boundary) {
  const find = (/** @type {string} */ text, /** @type {number} */ from) => {
    const wanted = new TextEncoder().encode(text);
    let at = body.indexOf(wanted[0], from);
    while (at >= 0 && !(body[at + 2] === wanted[2] && wanted.every((byte, step) => body[at + step] === byte))) {
      at = body.indexOf(wanted[0], at + 1);
    }
    return at < 0 ? Infinity : at;
  };
  const [frame, contents] = /** @type {Uint8Array<ArrayBuffer>[][]} */ ([[], []]);
  let [taken, part] = [0, find(`--${boundary}`, 0)];
  if (part === Infinity) {
    throw new TypeError("the form lacks its boundary");
  }
  for (;;) {
    const start = find("\r\n\r\n", part) + 4;
    // A part may end with its head, and then shares that line break with the boundary.
    const end = find(`\r\n--${boundary}`, start - 2);
    if (end === Infinity) {
      return [[...frame, body.slice(taken)], contents];
    }
    frame.push(body.slice(taken, start));
    contents.push(body.slice(start, end));
    taken = part = end;
  }
}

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
        const bytes = copyOf(chunk);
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
