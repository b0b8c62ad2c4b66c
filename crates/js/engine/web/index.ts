// The global names that a service finds, and the functions that ../src calls.

import "./arrays.js";
import { Blob, File } from "./blobs.js";
import { refuseHost } from "./building.js";
import "./call-sites.js";
import { structuredClone } from "./clone.js";
import { CompressionStream, DecompressionStream } from "./compression.js";
import { console } from "./console.js";
import { CryptoKey } from "./crypto/key.js";
import { Crypto, SubtleCrypto } from "./crypto/subtle.js";
import "./dates.js";
import { AbortController, AbortSignal, CustomEvent, Event, EventTarget } from "./events.js";
import { fetch } from "./fetch.js";
import { FormData } from "./forms.js";
import { Headers } from "./headers.js";
import { Intl } from "./intl/index.js";
import { clearTimeout, report, setImmediate, setInterval, setTimeout, WeakRef } from "./loop.js";
import { Request, Response } from "./messages.js";
import { require, startModules, stub } from "./modules.js";
import { native } from "./native.js";
import { performance } from "./performance.js";
import { MessageChannel, MessageEvent, MessagePort } from "./ports.js";
import { process } from "./process.js";
import { FetchEvent, listening } from "./service.js";
import * as shared from "./shared.js";
import * as streams from "./streams/index.js";
import * as text from "./text.js";
import { URLPattern } from "./url-pattern/index.js";
import { URL, URLSearchParams } from "./urls.js";
import { define } from "./values.js";

export { seal, tracePlace } from "./building.js";
export { forgetSettings, printNamesRead } from "./environment.js";
export { open } from "./key-value.js";
export { report, trackRejection, turn } from "./loop.js";
export { builtin, moduleText } from "./modules.js";
export { load, serve, warmUp } from "./service.js";

const classes = {
  ...streams,
  ...text,
  AbortController,
  AbortSignal,
  Blob,
  CompressionStream,
  Crypto,
  CryptoKey,
  CustomEvent,
  DecompressionStream,
  Event,
  EventTarget,
  FetchEvent,
  File,
  FormData,
  Headers,
  MessageChannel,
  MessageEvent,
  MessagePort,
  Request,
  Response,
  SubtleCrypto,
  URL,
  URLPattern,
  URLSearchParams,
};

// The bundler renames some.
for (const [value, Class] of Object.entries(classes)) {
  Object.defineProperty(Class, "name", { value });
  Object.defineProperty(Class.prototype, Symbol.toStringTag, { value, configurable: true });
}

for (const { prototype } of Object.values(streams)) {
  Object.getOwnPropertyNames(prototype).forEach((name) => Object.defineProperty(prototype, name, { enumerable: name !== "constructor" }));
}

define(globalThis, {
  ...classes,
  ...listening,
  clearImmediate: clearTimeout,
  clearInterval: clearTimeout,
  clearTimeout,
  console,
  crypto: new Crypto(),
  fetch,
  Intl,
  navigator: { userAgent: "Torpor", language: "en-US", languages: ["en-US"], hardwareConcurrency: 1 },
  performance,
  process,
  reportError: report,
  self: globalThis,
  setImmediate,
  setInterval,
  setTimeout,
  structuredClone,
  WeakRef,
  // Some packages refuse to load without it.
  WebSocket: stub("WebSocket"),
});
startModules(shared);
define(globalThis, { Buffer: require("buffer").Buffer });
define(Math, { random: () => native.random() });
refuseHost();
