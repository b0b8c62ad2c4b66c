// A Worker's KV namespace, on one of the service's stores.
//
// A value with metadata is stored behind a head: `MARK`, a line of JSON, and a line feed.
// Any other is stored as it is, so that `torpor kv` reads and writes the same data.

const { ReadableStream, Response, bytesOf, exactText, native, utf8 } = engine;

type Bytes = Uint8Array;
type Entry = { value: Bytes; metadata?: unknown };

const MARK = utf8("\0torpor-kv\0");
const [TTL_MIN, METADATA_BYTES_MAX, LIST_MAX] = [60, 1024, 1000];
/** Of the largest values, one read gives so many. */
const READ_AT_ONCE = 8;
const KEYS_AT_ONCE = 128;

const isMarked = (bytes: Bytes) => !native.compare_bytes(bytes.subarray(0, MARK.length), MARK);

function entryOf(stored: unknown): Entry | undefined {
  const bytes = stored as Bytes | null;
  if (!bytes || !isMarked(bytes)) {
    return bytes ? { value: bytes } : undefined;
  }
  const end = bytes.indexOf(10);
  return { ...JSON.parse(exactText(bytes.subarray(MARK.length, end))), value: bytes.subarray(end + 1) };
}

function valueOf(entry: Entry | undefined, options?: string | Options): unknown {
  const type = (typeof options === "string" ? options : options?.type) ?? "text";
  const forms: Record<string, (value: Bytes) => unknown> = {
    arrayBuffer: (value) => value.slice().buffer,
    json: (value) => JSON.parse(exactText(value)),
    stream: (value) => new Response(value).body,
    text: exactText,
  };
  if (!Object.hasOwn(forms, type)) {
    throw new TypeError(`a value is read as ${Object.keys(forms).join(", ")}, and not as ${type}`);
  }
  return entry ? forms[type](entry.value) : null;
}

function keyOf(key: unknown): string {
  if (["", ".", ".."].includes(`${key}`)) {
    throw new TypeError(`"${key}" cannot be a key`);
  }
  return `${key}`.toWellFormed();
}

function expiryOf({ expiration, expirationTtl }: Options): object {
  const now = Math.floor(Date.now() / 1000);
  const end = (expirationTtl ?? expiration) === undefined ? undefined : Math.trunc(expirationTtl === undefined ? expiration : now + Number(expirationTtl));
  if (end !== undefined && !(end >= now + TTL_MIN)) {
    throw new TypeError(`a key must expire at least ${TTL_MIN} seconds from now`);
  }
  if (end === undefined) {
    return {};
  }
  return expirationTtl === undefined ? { expiresAt: new Date(end * 1000) } : { ttlSeconds: end - now };
}

function headOf({ metadata }: Options): object {
  if (utf8(JSON.stringify(metadata)).length > METADATA_BYTES_MAX) {
    throw new TypeError(`metadata may take ${METADATA_BYTES_MAX} bytes as JSON`);
  }
  return { metadata: metadata ?? undefined };
}

class KvNamespace {
  #name: () => string;

  /** Only a call knows the store's name. */
  constructor(name: () => string) {
    this.#name = name;
  }

  get #store(): ReturnType<typeof engine.open> {
    return engine.open(this.#name());
  }

  get(key: unknown, options?: string | Options): Promise<unknown> {
    return this.#read(key, (entry) => valueOf(entry, options));
  }

  getWithMetadata(key: unknown, options?: string | Options): Promise<unknown> {
    return this.#read(key, (entry) => ({ value: valueOf(entry, options), metadata: entry?.metadata ?? null, cacheStatus: null }));
  }

  async put(key: unknown, given: unknown, options?: Options): Promise<void> {
    const value = typeof given === "string" || typeof given === "number" ? utf8(given) : given instanceof ReadableStream ? await new Response(given).bytes() : bytesOf(given);
    const head = JSON.stringify(options ? headOf(options) : {});
    await this.#store.set(keyOf(key), head === "{}" && !isMarked(value) ? value : engine.joined([MARK, utf8(`${head}\n`), value]), expiryOf(options ?? {}));
  }

  async delete(key: unknown): Promise<void> {
    await this.#store.delete(keyOf(key));
  }

  /** The store ends a page by the bytes of its values, so one page here may take several of those. */
  async list({ prefix, limit, cursor }: Options = {}): Promise<object> {
    const [most, keys] = [limit >= 1 ? Math.min(Math.trunc(limit), LIST_MAX) : LIST_MAX, [] as object[]];
    let from: string | null = cursor ? exactText(Uint8Array.fromBase64(cursor)) : "";
    while (from !== null && keys.length < most) {
      const page = await this.#store.list({ prefix: `${prefix ?? ""}`.toWellFormed(), limit: most - keys.length, cursor: from, form: "bytes" });
      for (const { key, value, expiresAt } of page.entries as Options[]) {
        const { metadata } = entryOf(value)!;
        keys.push({ name: key, ...(expiresAt && { expiration: Math.floor(expiresAt / 1000) }), ...(metadata !== undefined && { metadata }) });
      }
      from = page.cursor as string | null;
    }
    return { keys, list_complete: from === null, ...(from !== null && { cursor: utf8(from).toBase64() }), cacheStatus: null };
  }

  async #read(key: unknown, shown: (entry: Entry | undefined) => unknown): Promise<unknown> {
    const keys = Array.isArray(key) ? key : [key];
    const values = (await this.#entries(keys.map(keyOf))).map(shown);
    return Array.isArray(key) ? new Map(keys.map((it, at) => [it, values[at]])) : values[0];
  }

  async #entries(keys: string[], atOnce = KEYS_AT_ONCE): Promise<(Entry | undefined)[]> {
    const entries = [];
    for (let at = 0; at < keys.length; at += atOnce) {
      const some = keys.slice(at, at + atOnce);
      const isTooLarge = (error: Error) => atOnce > READ_AT_ONCE && error.message.includes("response_too_large");
      const read = this.#store.getMany(some, "bytes").then((it) => it.map(entryOf));
      entries.push(...(await read.catch((error) => (isTooLarge(error) ? this.#entries(some, READ_AT_ONCE) : Promise.reject(error)))));
    }
    return entries;
  }
}

export = KvNamespace;
