// What a Worker finds around its code. `torpor build` puts calls of these two before and after a Worker's `main`.

const { Request, Response, URL, bindings, define, native } = engine;

type Request = InstanceType<typeof Request>;
type Response = InstanceType<typeof Response>;
type Context = { [engine.INNER](): Promise<boolean> };

interface Settings {
  /** The name of the binding for the route's files. */
  assets?: string;
  fallback: Parameters<typeof assetsWith>[0];
  /** It has files, and each goes to anybody who asks for its path. */
  has_open_files: boolean;
  /** Of each KV binding, its namespace's ID and first binding. */
  stores: Record<string, { id: string | null; first: string }>;
  /** The service of each service binding. */
  services: Record<string, string>;
  /** The queue of each producer binding. */
  queues: Record<string, string>;
  /** A message is a structured clone, unless its sender names a type. */
  sends_clones: boolean;
  /** Each queue that it consumes, with the limits of `torpor:consumer`. */
  consumers: Record<string, object>;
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

/** That of the running call. */
let ownUrl: string | undefined;

/** A Worker may fetch its own files by their public addresses, which the node does not let it reach. */
function fetchingOwn(files: { fetch(request: Request): Promise<Response> }): typeof engine.fetch {
  return async function fetch(input, options) {
    const url = URL.parse(input instanceof Request ? input.url : input);
    const method = `${options?.method ?? (input instanceof Request ? input.method : "GET")}`.toUpperCase();
    const found = url && ownUrl?.startsWith(`${url.origin}/`) && (method === "GET" || method === "HEAD") && (await files.fetch(new Request(input, options)));
    return found && found.status !== 404 ? found : engine.fetch(input, options);
  };
}

function bind({ assets, fallback, has_open_files, stores, services, queues, sends_clones, json, listens }: Settings): void {
  require("torpor:extensions").extend();
  if (has_open_files) {
    define(globalThis, { fetch: fetchingOwn(assetsWith(null)) });
  }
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
    bindings[binding] = new (require("torpor:jobs")[engine.INNER])(queue, undefined, sends_clones ? "v8" : undefined);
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
function adapt(main: any, { consumers, crons, listens }: Settings): object | undefined {
  const exported = listens ? engine.listener() : main;
  // A class may have its handlers as fields, which only an instance shows.
  const isClass = typeof exported === "function" && !exported.fetch;
  if (Object.keys(crons).length && !isClass && !exported?.scheduled) {
    throw "It has triggers, but no handler for them: add `scheduled(controller, env)` to its default export.";
  }
  if (Object.keys(consumers).length && !isClass && !exported?.queue) {
    throw "It consumes a queue, but has no handler for that: add `queue(batch, env)` to its default export.";
  }
  if (!exported) {
    return undefined;
  }
  /** None if the Worker lacks it. */
  const handlerOf = (name: string, env: object, context: Context) => {
    Object.assign(context, { props: {} });
    const owner = isClass ? new exported(context, env) : exported;
    return owner[name] && ((event: unknown) => (isClass ? owner[name](event) : owner[name](event, env, context)));
  };
  // As in workerd, a message or a tick is done only if its work in `waitUntil` succeeds. Nitro does all its work there.
  const finish = async (name: string, event: object, env: object, context: Context) => {
    await (handlerOf(name, env, context) ?? engine.stub(`a handler ${name} in this Worker`))(event);
    if (!(await context[engine.INNER]())) {
      throw new Error(`work that the handler ${name} gave to waitUntil has failed`);
    }
  };
  return {
    websocket: exported.websocket,
    queue: (isClass || exported.queue) && ((batch: object, env: object, context: Context) => finish("queue", batch, env, context)),
    [engine.INNER]: new Map(Object.entries(consumers)),
    async fetch(request: Request, env: object, context: Context): Promise<unknown> {
      const { headers } = request;
      ownUrl = engine.isBuilding ? undefined : request.url;
      // No client can send this header. A tick never goes to `fetch`, whose success would end it.
      const schedule = headers.get("torpor-schedule");
      if (schedule && new URL(request.url).pathname === SCHEDULED_PATH) {
        if (!isClass && !exported.scheduled) {
          return new Response("This service has no scheduled handler.\n", { status: 503 });
        }
        const controller = { cron: crons[schedule] ?? schedule, scheduledTime: Date.parse(headers.get("torpor-tick")!), type: "scheduled", noRetry() {} };
        await finish("scheduled", controller, env, context);
        return new Response(null, { status: 204 });
      }
      setClient(headers);
      const response = await (handlerOf("fetch", env, context) ?? (() => new Response("This service has no fetch handler.\n", { status: 404 })))(request);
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
