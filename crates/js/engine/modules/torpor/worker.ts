// What a Worker finds around its code. `torpor build` puts calls of these two before and after a Worker's `main`.

const { Request, Response, URL, bindings, define } = engine;

type Request = InstanceType<typeof Request>;

interface Settings {
  /** The name of the binding for the route's files. */
  assets?: string;
  /** The store of each KV binding. */
  stores: Record<string, string>;
  /** The service of each service binding. */
  services: Record<string, string>;
  /** The queue of each producer binding. */
  queues?: Record<string, string>;
  /** The variables that hold JSON. */
  json: string[];
  /** By each schedule's expression, the one that the Worker knows it by. */
  crons: Record<string, string>;
}

const OWN_FILES = "http://own-files.torpor.internal";

const assets = {
  async fetch(input: unknown, options?: Options): Promise<unknown> {
    const request = new Request(input, options);
    const { method, url, headers } = request;
    const { pathname, search } = new URL(url);
    const sent = [...headers].filter(([name]) => /^(accept-encoding|if-.*|range|sec-fetch-mode)$/.test(name));
    let response = await engine.fetch(OWN_FILES + pathname + search, { method, headers: sent, redirect: "manual" });
    const location = Reflect.get(request, "redirect") === "follow" && response.headers.get("location");
    if (location) {
      response = await engine.fetch(new URL(location, OWN_FILES), { method, headers: sent });
    }
    const kept = [...response.headers].filter(([name]) => !name.startsWith("torpor-") && name !== "server-timing");
    return new Response(response.body, { status: response.status, statusText: response.statusText, headers: kept });
  },
};

/** The callee sees the address that it was called at, in place of the request's own origin. */
function serviceAt(name: string): object {
  return {
    async fetch(input: unknown, options?: Options): Promise<unknown> {
      const request = new Request(input, options);
      const { pathname, search } = new URL(request.url);
      return engine.fetch(`http://${name}.torpor.internal${pathname}${search}`, request as Options);
    },
  };
}

/** A cache may drop anything at any time, and this one does so at once. */
const cache = { delete: async () => false, match: async () => undefined, put: async () => {} };

function bind({ assets: name, stores, services, queues = {}, json }: Settings): void {
  // Packages choose their code for Workers by it.
  Reflect.get(globalThis, "navigator").userAgent = "Cloudflare-Workers";
  const lacking = Object.fromEntries(["HTMLRewriter", "WebSocketPair"].map((it) => [it, engine.stub(it)]));
  define(globalThis, { caches: { default: cache, open: async () => cache }, ...lacking });
  if (name) {
    bindings[name] = assets;
  }
  for (const [binding, store] of Object.entries(stores)) {
    bindings[binding] = new (require("torpor:kv-namespace"))(store);
  }
  for (const [binding, service] of Object.entries(services)) {
    bindings[binding] = serviceAt(service);
  }
  for (const [binding, queue] of Object.entries(queues)) {
    bindings[binding] = require("torpor:jobs").queue(queue);
  }
  for (const variable of json) {
    const get = () => JSON.parse(process.env[variable]);
    Object.defineProperty(bindings, variable, { enumerable: true, configurable: true, get });
  }
}

/** `exported` is the default export of `main`: an object with handlers, or a class. Gives the service's handler. */
function adapt(exported: any, { crons }: Settings): object | undefined {
  const isClass = typeof exported === "function" && !exported.fetch;
  const handlers = isClass ? exported.prototype : exported;
  if (!exported) {
    return undefined;
  }
  if (Object.keys(crons).length && !handlers.scheduled) {
    throw "It has triggers, but no handler for them: add `scheduled(controller, env)` to its default export.";
  }
  const run = (name: string, event: unknown, env: object, context: object) =>
    isClass ? new exported(context, env)[name](event) : exported[name](event, env, context);
  return {
    websocket: exported.websocket,
    queue: handlers.queue && ((batch: object, env: object, context: object) => run("queue", batch, env, context)),
    async fetch(request: Request, env: object, context: object): Promise<unknown> {
      const { headers } = request;
      // No client can send this header.
      const cron = crons[headers.get("torpor-schedule") ?? ""];
      if (cron) {
        await run("scheduled", { cron, scheduledTime: Date.parse(headers.get("torpor-tick")!), type: "scheduled", noRetry() {} }, env, context);
        return new Response(null, { status: 204 });
      }
      setClient(headers);
      return handlers.fetch ? run("fetch", request, env, context) : new Response("This service has no fetch handler.\n", { status: 404 });
    },
  };
}

/** The node has removed what a client claims in either header. */
function setClient(headers: Request["headers"]): void {
  const client = headers.get("x-forwarded-for");
  if (client) {
    headers.set("cf-connecting-ip", client);
  }
}

export = { adapt, bind };
