// What workerd adds to the web's APIs.

const { Headers, WritableStream, byteStream, bytesOf, define, lengths, stub, utf8 } = engine;
const { ReadableStreamBYOBReader, SubtleCrypto, TransformStream, crypto, navigator }: Options = globalThis;

const copyOf = (chunk: unknown) => (typeof chunk === "string" ? utf8(chunk) : bytesOf(chunk).slice());
/** A cache may drop anything at any time, and this one does so at once. */
const cache = { delete: async () => false, match: async () => undefined, put: async () => {} };

class IdentityTransformStream {
  readable: ReturnType<typeof byteStream>;
  writable: object;

  /** Only `FixedLengthStream` gives a length. */
  constructor(_strategy?: unknown, length?: number) {
    let written = 0;
    const check = (isRight: boolean) => {
      if (length !== undefined && !isRight) {
        throw new TypeError(`a FixedLengthStream of ${length} bytes was given ${written}`);
      }
    };
    const transform = (chunk: unknown, to: { enqueue(chunk: unknown): void }) => {
      const bytes = copyOf(chunk);
      check((written += bytes.length) <= length!);
      return bytes.length ? to.enqueue(bytes) : undefined;
    };
    const pipe = new TransformStream({ transform, flush: () => check(written === length) });
    const reader = pipe.readable.getReader();
    [this.readable, this.writable] = [byteStream(async () => (await reader.read()).value, (reason) => reader.cancel(reason)), pipe.writable];
  }
}

class FixedLengthStream extends IdentityTransformStream {
  constructor(given: unknown, strategy?: unknown) {
    const length = Number(given);
    if (!Number.isSafeInteger(length) || length < 0) {
      throw new TypeError("a length must be a whole number, and not below zero");
    }
    super(strategy, length);
    lengths.set(this.readable, length);
  }
}

class DigestStream extends WritableStream {
  declare digest: Promise<ArrayBuffer>;
  declare bytesWritten: bigint;

  constructor(algorithm: unknown) {
    const [chunks, { promise, resolve, reject }] = [[] as Uint8Array[], Promise.withResolvers<ArrayBuffer>()];
    const write = (chunk: unknown) => void (this.bytesWritten += BigInt(chunks[chunks.push(copyOf(chunk)) - 1].length));
    super({ write, close: () => resolve(crypto.subtle.digest(algorithm, engine.joined(chunks))), abort: reject });
    [this.digest, this.bytesWritten] = [promise, 0n];
  }
}

function timingSafeEqual(one: unknown, other: unknown): boolean {
  const [left, right] = [bytesOf(one), bytesOf(other)];
  if (left.length !== right.length) {
    throw new TypeError("both must have the same length");
  }
  return left.reduce((differences, byte, at) => differences | (byte ^ right[at]), 0) === 0;
}

/** What has come before the stream's end is no end yet. */
async function readAtLeast(this: any, min: number, view: unknown): Promise<object> {
  const { done, value } = await this.read(view, { min });
  return { done: done && !value?.byteLength, value };
}

function getAll(this: InstanceType<typeof Headers>, name: unknown): string[] {
  if (`${name}`.toLowerCase() !== "set-cookie") {
    throw new TypeError("getAll is only for Set-Cookie");
  }
  return this.getSetCookie();
}

function wait(delay: number, { signal }: Options = {}): Promise<void> {
  return new Promise((resolve, reject) => {
    signal?.throwIfAborted();
    const timer = engine.setTimeout(resolve, delay);
    signal?.addEventListener("abort", () => (engine.clearTimeout(timer), reject(signal.reason)));
  });
}

function extend(): void {
  // Packages choose their code for Workers by it.
  navigator.userAgent = "Cloudflare-Workers";
  engine.useUtf8Headers();
  define(globalThis, {
    ...Object.fromEntries(["EventSource", "HTMLRewriter", "WebSocketPair"].map((it) => [it, stub(it)])),
    FixedLengthStream,
    IdentityTransformStream,
    caches: { default: cache, open: async () => cache },
    scheduler: { wait },
  });
  define(crypto, { DigestStream });
  define(SubtleCrypto.prototype, { timingSafeEqual });
  define(ReadableStreamBYOBReader.prototype, { readAtLeast });
  define(Headers.prototype, { getAll });
}

export = { extend };
