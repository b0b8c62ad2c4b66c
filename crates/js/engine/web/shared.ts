// What the modules in ../modules get of the engine, as `engine`.

export { Blob, byteStream, File } from "./blobs.js";
export { Body, lengths } from "./bodies.js";
export { isBuilding } from "./building.js";
export { now, startMs } from "./clock.js";
export { console } from "./console.js";
export { CryptoKey } from "./crypto/key.js";
export { bindings, isProxy } from "./environment.js";
export { AbortController, AbortSignal, EventTarget } from "./events.js";
export { exchange, fetch, FORMATS } from "./fetch.js";
export { byteHeaders, Headers, useUtf8Headers } from "./headers.js";
export { open } from "./key-value.js";
export { setLines } from "./lines.js";
export { clearTimeout, close, fairly, nextTick, report, setImmediate, setInterval, setTimeout, whenReady } from "./loop.js";
export { REDIRECTS, Request, Response } from "./messages.js";
export { builtin, stub } from "./modules.js";
export { native } from "./native.js";
export { performance } from "./performance.js";
export { listener, waitUntil } from "./service.js";
export { ReadableStream, WritableStream } from "./streams/index.js";
export { TextDecoder, TextEncoder } from "./text.js";
export { URL, URLSearchParams } from "./urls.js";
export { bytesOf, define, exactText, ignore, INNER, isBinary, joined, QUEUES, UNTRANSFERABLE, utf8 } from "./values.js";
