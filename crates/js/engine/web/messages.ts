// `Request` and `Response`.

import { Blob } from "./blobs.js";
import { Body, collect, isFixed } from "./bodies.js";
import { AbortSignal, requireSignal } from "./events.js";
import { type FormData, readForm } from "./forms.js";
import { find, Headers, TOKEN } from "./headers.js";
import { stub } from "./modules.js";
import { native } from "./native.js";
import { SETTINGS, type Settings, settingsOf } from "./settings.js";
import type { ReadableStream } from "./streams/index.js";
import { URL } from "./urls.js";
import { dictionaryOf, INNER, utf8 } from "./values.js";

export const BODILESS = [204, 205, 304];
export const REDIRECTS = [301, 302, 303, 307, 308];

interface MessageParts {
  headers: Headers;
  body: Body | null;
}

export interface RequestParts extends MessageParts {
  method: string;
  url: string;
  settings: Settings;
  signal?: AbortSignal;
  /** The request's own signal, which follows the one that it was given. */
  follower?: AbortSignal;
  /** Of the call's own request, what a `Request` would change or drop, and a server of `node:http` gets. */
  sent?: { target: string; body: Body };
}

export interface ResponseParts extends MessageParts {
  status: number;
  statusText: string;
  type?: string;
  url?: string;
  redirected?: boolean;
  /** A Worker's word that the body is as its `Content-Encoding` says. */
  isEncoded?: boolean;
}

export type RequestOptions = Partial<Record<"method" | "headers" | "body" | "signal" | "dispatcher" | "encodeResponseBody" | keyof typeof SETTINGS, unknown>> | null;
type ResponseOptions = { status?: unknown; statusText?: unknown; headers?: unknown; encodeBody?: unknown } | null;

class Message<Parts extends MessageParts> {
  [INNER]: Parts;

  constructor(parts: Parts) {
    this[INNER] = parts;
  }

  get headers(): Headers {
    return this[INNER].headers;
  }

  get body(): ReadableStream | null {
    return this[INNER].body?.stream ?? null;
  }

  get bodyUsed(): boolean {
    return this[INNER].body?.isUsed ?? false;
  }

  bytes(): Promise<Uint8Array> {
    return readBytes(this[INNER]);
  }

  text(): Promise<string> {
    return readText(this[INNER]);
  }

  async arrayBuffer(): Promise<ArrayBufferLike> {
    return (await readBytes(this[INNER])).buffer;
  }

  async json(): Promise<unknown> {
    return JSON.parse(await readText(this[INNER]));
  }

  async blob(): Promise<Blob> {
    return new Blob([await readBytes(this[INNER])], { type: typeOf(this[INNER]) });
  }

  async formData(): Promise<FormData> {
    return readForm(await readBytes(this[INNER]), typeOf(this[INNER]));
  }
}

async function readBytes({ body }: MessageParts): Promise<Uint8Array> {
  const source = body?.take() ?? "";
  return typeof source === "string" ? utf8(source) : isFixed(source) ? source.slice() : collect(source);
}

async function readText({ body }: MessageParts): Promise<string> {
  const source = body?.take() ?? "";
  return typeof source === "string" ? source.replace(/^\ufeff/, "") : native.decode(isFixed(source) ? source : await collect(source));
}

function typeOf({ headers }: MessageParts): string {
  return native.media_type(headers.get("content-type") ?? "") ?? "";
}

function headersFor(body: Body | null, given: unknown): Headers {
  const headers = new Headers(given);
  if (body?.type && find(headers[INNER], "content-type") === null) {
    headers[INNER] = [...headers[INNER], ["content-type", body.type]];
  }
  return headers;
}

function methodOf(given: unknown): string {
  const [method, upper] = [`${given}`, `${given}`.toUpperCase()];
  if (!TOKEN.test(method) || ["CONNECT", "TRACE", "TRACK"].includes(upper)) {
    throw new TypeError(`${method} is not a method that can be sent`);
  }
  return ["DELETE", "GET", "HEAD", "OPTIONS", "POST", "PUT"].includes(upper) ? upper : method;
}

export function targetOf(given: unknown, base?: URL): URL {
  const url = new URL(given, base);
  if (url.username || url.password) {
    throw new TypeError("a request's URL cannot hold a user or a password");
  }
  return url;
}

export function requestParts(input: unknown, options: RequestOptions | undefined): RequestParts {
  const base = input instanceof Request ? input[INNER] : undefined;
  const { method: named, headers = base?.headers, body: content = null, signal = base?.signal } = dictionaryOf(options);
  const [url, method] = [base?.url ?? targetOf(input).href, named === undefined ? (base?.method ?? "GET") : methodOf(named)];
  const settings = options ? settingsOf(base?.settings, options) : (base?.settings ?? {});
  const followed = signal === undefined || signal === null ? undefined : requireSignal(signal);
  if ((content !== null || base?.body) && (method === "GET" || method === "HEAD")) {
    throw new TypeError(`a ${method} request cannot have a body`);
  }
  // It may pin a certificate, or name a proxy.
  if (options?.dispatcher) {
    stub("the option dispatcher of fetch")();
  }
  if (options?.mode === "no-cors" && !["GET", "HEAD", "POST"].includes(method)) {
    throw new TypeError(`a ${method} request cannot have the mode no-cors`);
  }
  const own = content === null ? null : Body.of(content);
  // The body of `input` is used up last, so that an error leaves it whole.
  return { method, url, settings, signal: followed, headers: headersFor(own, headers), body: own ?? base?.body?.move() ?? null };
}

export class Request extends Message<RequestParts> {
  static {
    for (const [name, usual] of Object.entries(SETTINGS)) {
      Object.defineProperty(this.prototype, name, {
        configurable: true,
        get(this: Request) {
          return Reflect.get(this[INNER].settings, name) ?? usual;
        },
      });
    }
  }

  /** The modules here give `INNER` and the parts. */
  constructor(input: unknown, options?: RequestOptions | RequestParts) {
    super(input === INNER ? (options as RequestParts) : requestParts(input, options));
  }

  get method(): string {
    return this[INNER].method;
  }

  get url(): string {
    return this[INNER].url;
  }

  get signal(): AbortSignal {
    const parts = this[INNER];
    return (parts.follower ??= parts.signal ? AbortSignal.any([parts.signal]) : new AbortSignal());
  }

  clone(): Request {
    return new Request(INNER, { ...cloned(this[INNER]), follower: undefined, sent: undefined });
  }
}

function cloned<Parts extends MessageParts>(parts: Parts): Parts {
  return { ...parts, headers: new Headers(parts.headers), body: parts.body?.clone() ?? null };
}

function responseParts(body: Body | null, options: ResponseOptions | undefined): ResponseParts {
  const { status: asked = 200, statusText = "", headers } = options ?? {};
  const status = Number(asked) & 0xffff;
  if (status < 200 || status > 599) {
    throw new RangeError(`a status is from 200 to 599, and not ${asked}`);
  }
  if (body && BODILESS.includes(status)) {
    throw new TypeError(`a response with the status ${status} cannot have a body`);
  }
  if (statusText && /[^\t -~\x80-\xff]/.test(`${statusText}`)) {
    throw new TypeError("statusText must be one line of Latin-1");
  }
  const isEncoded = options instanceof Response ? options[INNER].isEncoded : options?.encodeBody === "manual";
  return { status, statusText: `${statusText}`, headers: headersFor(body, headers), body, isEncoded };
}

export class Response extends Message<ResponseParts> {
  /** The modules here give `INNER` and the parts. */
  constructor(content: unknown = null, options?: ResponseOptions | ResponseParts) {
    super(content === INNER ? (options as ResponseParts) : responseParts(content === null ? null : Body.of(content), options));
  }

  static json(value: unknown, options?: ResponseOptions): Response {
    const text = JSON.stringify(value);
    if (text === undefined) {
      throw new TypeError("the value has no form in JSON");
    }
    return new Response(INNER, responseParts(new Body(text, "application/json"), options));
  }

  static redirect(url: unknown, status: unknown = 302): Response {
    if (!REDIRECTS.includes(Number(status))) {
      throw new RangeError(`${status} is not the status of a redirect`);
    }
    return new Response(INNER, { status: Number(status), statusText: "", headers: Headers[INNER]([["location", new URL(url).href]], true), body: null });
  }

  static error(): Response {
    return new Response(INNER, { status: 0, statusText: "", type: "error", headers: Headers[INNER]([], true), body: null });
  }

  get status(): number {
    return this[INNER].status;
  }

  get statusText(): string {
    return this[INNER].statusText;
  }

  get ok(): boolean {
    return this[INNER].status >= 200 && this[INNER].status < 300;
  }

  get type(): string {
    return this[INNER].type ?? "default";
  }

  get url(): string {
    return this[INNER].url ?? "";
  }

  get redirected(): boolean {
    return this[INNER].redirected ?? false;
  }

  clone(): Response {
    return new Response(INNER, cloned(this[INNER]));
  }
}
