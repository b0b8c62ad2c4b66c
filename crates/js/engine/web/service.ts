// Runs the service's handler: for a call, and before the snapshot for a warm-up.

import { Body, collect, Incoming, isFixed, transmit } from "./bodies.js";
import { beginWarmUp, rethrowRefusal } from "./building.js";
import { handlersEnv } from "./environment.js";
import { Event, EventTarget } from "./events.js";
import { Headers, without } from "./headers.js";
import { report, runUntil } from "./loop.js";
import { Request, Response } from "./messages.js";
import { require } from "./modules.js";
import { type Handle, native, type Pair } from "./native.js";
import { withOnly } from "./pairs.js";
import { URL } from "./urls.js";
import { INNER, QUEUES, utf8 } from "./values.js";

interface Handler {
  fetch(request: Request, env: object, context: Context): unknown;
  websocket?: object;
}

/** The handler's third argument. */
class Context {
  #work: Promise<unknown>[] = [];
  #hasFailed = false;

  waitUntil = (promise: unknown): void => void this.#work.push(Promise.resolve(promise).catch((error) => ((this.#hasFailed = true), report(error))));

  constructor() {
    current = this.waitUntil;
  }

  /** No server stands behind a service, so an exception is a 500 all the same. */
  passThroughOnException(): void {}

  /** Waits for all that was given to `waitUntil`, and gives whether that has succeeded. */
  async [INNER](): Promise<boolean> {
    while (this.#work.length) {
      await this.#work.shift();
    }
    current = undefined;
    return !this.#hasFailed;
  }
}

let current: Context["waitUntil"] | undefined;

/** That of the running call. */
export function waitUntil(promise: unknown): void {
  if (!current) {
    throw new Error("waitUntil needs a call");
  }
  current(promise);
}

export class FetchEvent extends Event {}

/** The listeners of the global object. */
const target = new EventTarget();
let handler: Handler | undefined;
let converse: Handler["fetch"] | undefined;
let consume: ((request: Request, env: object, context: Context, answer: (response: Response) => void) => Promise<void>) | undefined;

export const listening = {
  addEventListener(...given: Parameters<EventTarget["addEventListener"]>): void {
    target.addEventListener(...given);
    handler ??= given[0] === "fetch" ? { fetch: dispatch } : undefined;
  },
  removeEventListener: target.removeEventListener.bind(target),
  dispatchEvent: target.dispatchEvent.bind(target),
};

/** What stands for the listeners of `fetch`, if top-level code has added one. */
export const listener = (): Handler | undefined => handler;

function dispatch(request: Request, env: object, { waitUntil }: Context): unknown {
  let response: unknown;
  const event = new FetchEvent("fetch");
  const respondWith = (given: unknown) => {
    response = given;
    event.stopImmediatePropagation();
  };
  target.dispatchEvent(Object.assign(event, { request, env, waitUntil, respondWith }));
  return response;
}

export function load(module: { default?: Handler & { queue?: unknown } }, evaluated: Promise<void>): void {
  const findHandler = () => {
    handler = typeof module.default?.fetch === "function" ? module.default : handler;
    if (typeof module.default?.queue === "function") {
      consume = require("torpor:consumer").consume.bind(undefined, module.default);
      handler ??= { fetch: () => new Response("This service has no fetch handler.\n", { status: 404 }) };
    }
    if (module.default?.websocket) {
      converse = require("torpor:channels").converse.bind(undefined, module.default.websocket);
    }
    if (!handler) {
      throw "It has no handler: add `export default { fetch(request, env) { … } }`.";
    }
  };
  runUntil(evaluated.finally(rethrowRefusal).then(findHandler));
}

async function ask(request: Request, env: object, context: Context): Promise<Response> {
  // Only a node can set this header.
  const response = await (converse && request.headers.has("torpor-socket") ? converse(request, env, context) : handler!.fetch(request, env, context));
  if (!(response instanceof Response) || response.type === "error") {
    throw new TypeError("the handler must give a Response, and not that of Response.error()");
  }
  return response;
}

export function warmUp(json: Uint8Array): void {
  const { method, path, headers, body, status } = JSON.parse(native.decode(json));
  const run = async () => {
    const context = new Context();
    const request = new Request(`http://${headers.host ?? "localhost"}${path}`, { method, headers, body: body ? utf8(body) : null });
    const response = await ask(request, handlersEnv(), context);
    const content = response[INNER].body?.take() ?? "";
    await (isFixed(content) ? content : collect(content));
    await context[INNER]();
    if (status ? response.status !== status : response.status >= 400) {
      throw `It was answered with the status ${response.status}. If that is right, add \`status = ${response.status}\`.`;
    }
  };
  // Jobs and timers each leave the context as they have found it, but `enterWith` before the first `await` does not.
  const outer = native.async_context();
  beginWarmUp();
  runUntil(run().finally(rethrowRefusal));
  native.set_async_context(outer);
}

export function serve(method: string, url: string, target: string, headers: Pair[], handle: Handle): void {
  const sent = { target, body: new Body(new Incoming(handle)) };
  const body = method === "GET" || method === "HEAD" ? null : sent.body;
  // So `fetch(url, request)` leaves redirects to the client.
  const settings = { redirect: "manual" };
  const request = new Request(INNER, { method, url, settings, headers: Headers[INNER](headers, false), body, sent });
  // Only a node can set this header.
  const isMessage = request.headers.has("torpor-job") && new URL(url).pathname.startsWith(QUEUES);
  runUntil(isMessage ? deliver(request) : answer(request));
}

/** A message never goes to `fetch`, whose success would end it. The first answer counts, and leaves before the handler goes on. */
async function deliver(request: Request): Promise<void> {
  const context = new Context();
  let sending: Promise<void> | undefined;
  const answer = (response: Response) => void (sending ??= send(response, false).catch(report));
  await consume?.(request, handlersEnv(), context, answer).catch((error) => (report(error), answer(new Response(null, { status: 500 }))));
  answer(new Response("This service has no queue handler.\n", { status: 503 }));
  await sending;
  await context[INNER]();
}

async function answer(request: Request): Promise<void> {
  const context = new Context();
  let response: Response;
  try {
    response = await ask(request, handlersEnv(), context);
  } catch (error) {
    report(error);
    response = new Response(null, { status: 500 });
  }
  try {
    await send(response, request.method === "HEAD");
  } catch (error) {
    report(error);
  }
  await context[INNER]();
}

/** A `content-length` is often copied from a response with another body, so it counts only where there is none, or the body vouches for it. */
function send(response: Response, isForHead: boolean): Promise<void> {
  const { status, headers, body } = response[INNER];
  const taken = body?.take() ?? "";
  const content = typeof taken === "string" ? native.encode(taken) : taken;
  if (content instanceof Uint8Array) {
    const isStated = (isForHead || status === 304) && !content.length;
    return transmit(content, native.respond(status, isStated ? headers[INNER] : withOnly(headers[INNER], "content-length", `${content.length}`)));
  }
  if (isForHead) {
    content.cancel();
    return transmit(new Uint8Array(), native.respond(status, headers[INNER]));
  }
  const stated = content.length === undefined ? without(headers[INNER], "content-length") : withOnly(headers[INNER], "content-length", `${content.length}`);
  return transmit(content, native.respond(status, content instanceof Incoming ? headers[INNER] : stated));
}
