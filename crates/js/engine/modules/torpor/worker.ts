// What a Worker finds around its code. `torpor build` puts calls of these two before and after a Worker's `main`.

const { Request, Response, URL, bindings, define, native } = engine;

type Request = InstanceType<typeof Request>;

interface Settings {
  /** The name of the binding for the route's files. */
  assets?: string;
  fallback: Parameters<typeof assetsWith>[0];
  /** Of each KV binding, its namespace's ID and first binding. */
  stores: Record<string, { id: string | null; first: string }>;
  /** The service of each service binding. */
  services: Record<string, string>;
  /** The queue of each producer binding. */
  queues: Record<string, string>;
  consumes: boolean;
  /** The variables that hold JSON. */
  json: string[];
  /** By each schedule's expression, the one that the Worker knows it by. */
  crons: Record<string, string>;
  /** It has no default export, but listens for `fetch`, and has its bindings as globals. */
  listens: boolean;
}

/** Both are also in the `torpor` command's `worker` module. */
const [SCHEDULED_PATH, STORES_VARIABLE] = ["/__scheduled", "TORPOR_KV_NAMESPACES"];

const { assetsWith }: typeof import("./assets.js") = require("torpor:assets");
const { truthful }: typeof import("./encoding.js") = require("torpor:encoding");

/** A deploy notes the store of each namespace that has an ID. */
function storeOf({ id, first }: Settings["stores"][string]): () => string {
  const chosen = () => new Map(Object.entries<string>(JSON.parse(new Map(native.variables()).get(STORES_VARIABLE) ?? "{}")));
  let name: string | undefined;
  return () => (name ??= (id !== null && chosen().get(id)) || first);
}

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

function bind({ assets, fallback, stores, services, queues, json, listens }: Settings): void {
  // Packages choose their code for Workers by it.
  Reflect.get(globalThis, "navigator").userAgent = "Cloudflare-Workers";
  const lacking = Object.fromEntries(["HTMLRewriter", "WebSocketPair"].map((it) => [it, engine.stub(it)]));
  define(globalThis, { caches: { default: cache, open: async () => cache }, ...lacking });
  [bindings, process.env].forEach((it) => delete it[STORES_VARIABLE]);
  if (assets) {
    bindings[assets] = assetsWith(fallback);
  }
  for (const [binding, store] of Object.entries(stores)) {
    bindings[binding] = new (require("torpor:kv-namespace"))(storeOf(store));
  }
  for (const [binding, service] of Object.entries(services)) {
    bindings[binding] = serviceAt(service);
  }
  for (const [binding, queue] of Object.entries(queues)) {
    bindings[binding] = require("torpor:jobs").queue(queue);
  }
  for (const variable of json) {
    // Its first use makes it an ordinary property.
    const set = (value: unknown) => (bindings[variable] = value);
    Object.defineProperty(bindings, variable, { enumerable: true, configurable: true, get: () => set(JSON.parse(process.env[variable])), set });
  }
  if (listens) {
    // A build has no variables, and so no JSON.
    const known = Object.keys(bindings).filter((it) => !json.includes(it) || it in process.env);
    define(globalThis, Object.fromEntries(known.map((it) => [it, bindings[it]])));
  }
}

/** `main` is the default export of `main`: an object with handlers, or a class. Gives the service's handler. */
function adapt(main: any, { consumes, crons, listens }: Settings): object | undefined {
  const exported = listens ? engine.listener() : main;
  const isClass = typeof exported === "function" && !exported.fetch;
  const handlers = (isClass ? exported.prototype : exported) ?? {};
  if (Object.keys(crons).length && !handlers.scheduled) {
    throw "It has triggers, but no handler for them: add `scheduled(controller, env)` to its default export.";
  }
  if (consumes && !handlers.queue) {
    throw "It consumes a queue, but has no handler for that: add `queue(batch, env)` to its default export.";
  }
  if (!exported) {
    return undefined;
  }
  const run = (name: string, event: unknown, env: object, context: object) =>
    isClass ? new exported(context, env)[name](event) : exported[name](event, env, context);
  return {
    websocket: exported.websocket,
    queue: handlers.queue && ((batch: object, env: object, context: object) => run("queue", batch, env, context)),
    async fetch(request: Request, env: object, context: object): Promise<unknown> {
      const { headers } = request;
      // No client can send this header. A tick never goes to `fetch`, whose success would end it.
      const schedule = headers.get("torpor-schedule");
      if (schedule && new URL(request.url).pathname === SCHEDULED_PATH) {
        if (!handlers.scheduled) {
          return new Response("This service has no scheduled handler.\n", { status: 503 });
        }
        const controller = { cron: crons[schedule] ?? schedule, scheduledTime: Date.parse(headers.get("torpor-tick")!), type: "scheduled", noRetry() {} };
        await run("scheduled", controller, env, context);
        return new Response(null, { status: 204 });
      }
      setClient(headers);
      const response = handlers.fetch ? await run("fetch", request, env, context) : new Response("This service has no fetch handler.\n", { status: 404 });
      return response instanceof Response && response.headers.has("content-encoding") ? truthful(response) : response;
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
