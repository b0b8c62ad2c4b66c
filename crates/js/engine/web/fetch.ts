// `fetch`. The host sends single requests, so redirects and content codings are handled here.

import { Body, type Chunks, Incoming, transmit } from "./bodies.js";
import { coded } from "./compression.js";
import type { AbortSignal } from "./events.js";
import { find, Headers, without } from "./headers.js";
import { close, finishUpload, whenReady } from "./loop.js";
import { BODILESS, REDIRECTS, type RequestOptions, requestParts, Response, type ResponseParts, targetOf } from "./messages.js";
import { native, type Pair } from "./native.js";
import { withOnly } from "./pairs.js";
import { afterRedirect, withSettings } from "./settings.js";
import type { URL } from "./urls.js";
import { INNER, utf8 } from "./values.js";

const REDIRECTS_MAX = 20;
const OF_THE_BODY = ["content-encoding", "content-language", "content-length", "content-location", "content-type"];
/** WASI has no place for the words after a status, so a request with this header gets any unusual ones in the same. */
const REASON = "torpor-reason";
/** Node's codes for WASI's. Packages decide by them whether to retry. */
const CODES: Record<string, string> = {
  ConnectionReadTimeout: "ETIMEDOUT",
  ConnectionRefused: "ECONNREFUSED",
  ConnectionTerminated: "ECONNRESET",
  ConnectionTimeout: "ETIMEDOUT",
  ConnectionWriteTimeout: "ETIMEDOUT",
  DnsError: "ENOTFOUND",
  HttpProtocolError: "ECONNRESET",
  HttpRequestDenied: "EACCES",
  HttpResponseIncomplete: "ECONNRESET",
};
/** Such a name leads to the service's stores, its jobs or its tenant's services. */
const NODES_OWN = /(^|\.)torpor\.internal\.*$/;
const CREDENTIALS = ["authorization", "cookie", "proxy-authorization"];
/** Those beyond the first four cannot be unpacked. Any other name is no coding, and is ignored as browsers do. */
export const FORMATS = new Map(Object.entries({ gzip: "gzip", "x-gzip": "gzip", deflate: "deflate", br: "brotli", zstd: "zstd", compress: "compress" }));

interface Hop {
  method: string;
  url: URL;
  headers: Pair[];
  content: Uint8Array | Chunks | undefined;
}

export async function fetch(input: unknown, options?: RequestOptions): Promise<Response> {
  const { method, url, headers, body, settings: asked, signal } = requestParts(input, options);
  const content = body?.take();
  let settings = asked;
  let hop: Hop = { method, url: targetOf(url), headers: askingForKnownCodings(headers[INNER]), content: typeof content === "string" ? utf8(content) : content };
  for (let redirects = 0; ; redirects++) {
    const parts = hop.url.protocol === "data:" && !redirects ? dataOf(url) : await exchange({ ...hop, headers: withSettings(hop.headers, hop.url, settings) }, signal);
    const location = REDIRECTS.includes(parts.status) && settings.redirect !== "manual" ? find(parts.headers[INNER], "location") : null;
    if (location === null) {
      const response = new Response(INNER, { ...(options?.encodeResponseBody === "manual" ? { ...parts, isEncoded: true } : unpacked(parts)), type: "basic", url: hop.url.href.split("#")[0], redirected: redirects > 0 });
      return settings.integrity ? verified(response, settings.integrity) : response;
    }
    (parts.body?.take() as Chunks | undefined)?.cancel();
    if (settings.redirect === "error" || redirects === REDIRECTS_MAX) {
      throw new TypeError(redirects ? "fetch failed: too many redirects" : "fetch failed: the request forbids a redirect");
    }
    hop = redirected(hop, parts.status, location);
    settings = afterRedirect(settings, parts.headers.get("referrer-policy"));
  }
}

function dataOf(url: string): ResponseParts {
  const [type, content] = native.data_url(url);
  return { status: 200, statusText: "OK", headers: Headers[INNER]([["content-type", type]], true), body: new Body(content) };
}

/** One request as it is given, and its answer as it comes. */
export async function exchange({ method, url, headers, content = new Uint8Array() }: Hop, signal?: AbortSignal, target = url.pathname + url.search): Promise<ResponseParts> {
  signal?.throwIfAborted();
  if (url.protocol !== "http:" && url.protocol !== "https:") {
    throw new TypeError(`fetch failed: it knows no scheme ${url.protocol}`);
  }
  // The host knows the length of what is there at once, and a copied header may speak of another body.
  const sent = content.length === undefined ? headers : withLength(headers, content.length);
  let upload: number, awaited: number;
  let failure: unknown;
  const giveUp = (reason: unknown) => {
    [awaited, upload].forEach((handle) => handle !== undefined && close(handle));
    (content as Partial<Chunks>).cancel?.(reason);
  };
  const abort = () => giveUp(signal?.reason);
  signal?.addEventListener("abort", abort);
  try {
    [upload, awaited] = native.send(method, url.protocol === "https:", url.host, target, [...sent, [REASON, "1"]]);
    // A server may answer without reading it all, so only the answer tells whether the request failed.
    const transmitted = transmit(content, upload).catch((error) => (failure = error));
    for (;;) {
      await whenReady(awaited);
      const answer = native.answer(awaited);
      if (answer) {
        const [status, usualText, all, handle] = answer;
        const ownText = find(all, REASON);
        const [statusText, list] = ownText === null ? [usualText, all] : [ownText, without(all, REASON)];
        if (status < 300) {
          finishUpload(transmitted);
        }
        const hasBody = method !== "HEAD" && !BODILESS.includes(status);
        if (!hasBody) {
          close(handle);
        }
        return { status, statusText, headers: Headers[INNER](list, true), body: hasBody ? new Body(new Incoming(handle, signal)) : null };
      }
    }
  } catch (error) {
    giveUp(error);
    signal?.throwIfAborted();
    const { message } = error as Error;
    const cause = Object.assign(new Error(`${url.origin}: ${message}`, failure ? { cause: failure } : {}), CODES[message] && { code: CODES[message] });
    // Packages that retry know a network's error by these very words.
    throw new TypeError("fetch failed", { cause });
  }
}

function withLength(headers: Pair[], length: number): Pair[] {
  return length ? withOnly(headers, "content-length", `${length}`) : without(headers, "content-length");
}

function redirected(hop: Hop, status: number, location: string): Hop {
  const url = targetOf(location.replace(/[\x80-\xff]/g, escape), hop.url);
  if (NODES_OWN.test(url.hostname) && !NODES_OWN.test(hop.url.hostname)) {
    throw new TypeError(`fetch failed: ${hop.url.origin} may not redirect to ${url.hostname}`);
  }
  const headers = url.origin === hop.url.origin ? hop.headers : without(hop.headers, ...CREDENTIALS);
  if (status === 303 ? hop.method !== "HEAD" && hop.method !== "GET" : status < 303 && hop.method === "POST") {
    return { ...hop, method: "GET", url, headers: without(headers, ...OF_THE_BODY), content: undefined };
  }
  if (hop.content && !(hop.content instanceof Uint8Array)) {
    throw new TypeError("fetch failed: a redirect needs the body again, which was a stream");
  }
  return { ...hop, url, headers };
}

/** A proxy passes on a browser's `Accept-Encoding`, which names more than can be unpacked here. */
function askingForKnownCodings(headers: Pair[]): Pair[] {
  const known = find(headers, "accept-encoding")?.split(",").filter((it) => /^\s*(gzip|deflate|br|identity)\b/i.test(it));
  return known ? withOnly(headers, "accept-encoding", known.join().trim() || "identity") : headers;
}

/** The headers that spoke of the packed bytes go too, so that a proxy can pass on the rest. */
function unpacked(parts: ResponseParts): ResponseParts {
  const codings = parts.headers.get("content-encoding")?.toLowerCase().split(",") ?? [];
  const formats = codings.flatMap((it) => FORMATS.get(it.trim()) ?? []);
  if (!parts.body || !formats.length) {
    return parts;
  }
  const stream = formats.reduceRight((packed, format) => coded(packed, format, { isHttp: true }), parts.body.stream);
  return { ...parts, headers: Headers[INNER](without(parts.headers[INNER], "content-encoding", "content-length"), true), body: new Body(stream) };
}

async function verified(response: Response, integrity: string): Promise<Response> {
  const claims = [...`${integrity}`.matchAll(/\bsha(256|384|512)-([\w+/-]+)/g)];
  const bits = Math.max(256, ...claims.map((it) => Number(it[1])));
  const digest = native.digest(`SHA-${bits}`, await response.clone().bytes()).toBase64({ alphabet: "base64url", omitPadding: true });
  if (!claims.some((it) => it[2].replaceAll("+", "-").replaceAll("/", "_") === digest)) {
    throw new TypeError("fetch failed: the answer does not match its integrity");
  }
  return response;
}
