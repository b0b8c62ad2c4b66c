// The module `torpor:jobs`, whose queues are also a Worker's bindings. The template's torpor.d.ts describes it.
// A message is a job whose path names its queue. `torpor:consumer` gives it to the handler.

const { QUEUES, bytesOf, isBinary } = engine;
const { cloneOf }: typeof import("./clones.js") = require("torpor:clones");

const TYPES = { json: "application/json", text: "text/plain; charset=utf-8", bytes: "application/octet-stream" };
/** How many of a batch are on their way at once. */
const SENDERS = 8;

interface Options {
  contentType?: unknown;
  delaySeconds?: unknown;
  key?: unknown;
}

function seconds(given: unknown): number {
  if (typeof given !== "number" || !(given >= 0 && given < Infinity)) {
    throw new TypeError("delaySeconds must be a number, and not below zero");
  }
  return given;
}

/** A header would make the same of many others, such as of all objects, or of a string and that string with a space. */
function keyOf(given: unknown): string {
  if (typeof given === "string" ? !given || given !== given.trim() : typeof given !== "bigint" && !Number.isFinite(given)) {
    throw new TypeError("a key must be a number, or a string that is not empty and has no space at either end");
  }
  return `${given}`;
}

/** A Worker's binding of a queue. */
class Queue {
  #url: string;
  #usualType: string | undefined;

  constructor(name: unknown, service?: string, usualType?: string) {
    // A URL would drop a segment of dots, and so send the message to `fetch`.
    if (typeof name !== "string" || name === "." || name === "..") {
      throw new TypeError("that is no name of a queue");
    }
    this.#usualType = usualType;
    this.#url = `http://${service ?? "self.jobs"}.torpor.internal${QUEUES}${encodeURIComponent(name)}`;
  }

  async send(body: unknown, options?: Options): Promise<string> {
    return this.#post(requestOf(body, options ?? {}, this.#usualType));
  }

  /** It checks all messages before it sends one. */
  async sendBatch(messages: Iterable<Options & { body: unknown }>, options?: Options): Promise<string[]> {
    const requests = [...messages].map((it) => requestOf(it.body, { ...it, delaySeconds: it.delaySeconds ?? options?.delaySeconds }, this.#usualType));
    const ids: string[] = [];
    for (let at = 0; at < requests.length; at += SENDERS) {
      ids.push(...(await Promise.all(requests.slice(at, at + SENDERS).map((it) => this.#post(it)))));
    }
    return ids;
  }

  async #post(request: ReturnType<typeof requestOf>): Promise<string> {
    const answer = await engine.fetch(this.#url, request);
    const { id, detail, code, executed } = (await answer.json()) as Record<string, string>;
    if (answer.status !== 202) {
      throw Object.assign(new Error(`the message ${executed === "no" ? "was not sent" : "may not have been sent"}: ${detail}`), { code, executed });
    }
    return id;
  }
}

function contentOf(message: unknown, given: unknown): [type: string, body: unknown] {
  const type = given as keyof typeof TYPES;
  if (given === "v8") {
    return cloneOf(message);
  }
  if (!Object.hasOwn(TYPES, type)) {
    throw new TypeError("contentType must be json, text, bytes or v8");
  }
  const body = type === "json" ? JSON.stringify(message) : type === "text" ? message : isBinary(message) ? bytesOf(message).slice() : undefined;
  if (typeof body !== "string" && (type !== "bytes" || !body)) {
    throw new TypeError(`the message cannot be sent as ${type}`);
  }
  return [TYPES[type], body];
}

function requestOf(message: unknown, { contentType, delaySeconds = 0, key }: Options, usualType = isBinary(message) ? "bytes" : "json") {
  const [type, body] = contentOf(message, contentType ?? usualType);
  const headers: Record<string, string> = {
    "content-type": type,
    // Another service takes a private job only with both.
    prefer: "respond-async",
    "torpor-delay-ms": `${Math.ceil(seconds(delaySeconds) * 1000)}`,
    "queued-at": `${Date.now()}`,
    ...(key === undefined || key === null ? {} : { "idempotency-key": keyOf(key) }),
  };
  return { method: "POST", headers, body };
}

/** Without a `service`, its messages go to the service's own handler. */
function queue(name: unknown = "default", service?: unknown): Queue {
  if (service !== undefined && (typeof service !== "string" || !/^[a-z0-9-]+$/.test(service))) {
    throw new TypeError("that is no name of a service");
  }
  return new Queue(name, service);
}

const send: Queue["send"] = (body, options) => queue().send(body, options);
const sendBatch: Queue["sendBatch"] = (messages, options) => queue().sendBatch(messages, options);

export = { queue, send, sendBatch, [engine.INNER]: Queue };
