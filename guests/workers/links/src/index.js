import { env as atTop, waitUntil } from "cloudflare:workers";

const greeting = `${atTop.GREETING} and ${process.env.GREETING}`;

/** @type {Record<string, (url: URL, request: Request, env: any) => unknown>} */
const routes = {
  settings: (_, request, env) => [greeting, env.LIMITS, request.headers.get("cf-connecting-ip")],
  async put({ searchParams }, request, env) {
    await env.LINKS.put(searchParams.get("key"), request.body, JSON.parse(searchParams.get("options") ?? "{}"));
  },
  get: ({ searchParams }, _, env) => env.LINKS.getWithMetadata(searchParams.get("key")),
  list: ({ searchParams }, _, env) => env.LINKS.list(Object.fromEntries(searchParams)),
  later: (_, __, env) => waitUntil(new Promise((done) => setTimeout(done, 20)).then(() => env.LINKS.put("later", "done"))),
  self: async (_, __, env) => (await env.SELF.fetch("https://any.test/settings")).status,
  async slow({ searchParams }, _, env) {
    await env.LINKS.put("began", "yes");
    while (!(await env.LINKS.get("may end"))) {
      await new Promise((done) => setTimeout(done, 20));
    }
    return (await env.ASSETS.fetch(`https://any.test${searchParams.get("path")}`)).text();
  },
  fail() {
    throw new Error("as asked");
  },
  check: async (_, __, env) => void (await env.CHECKS.send({ link: "a" })),
};

export default {
  /** @type {(request: Request, env: any) => Promise<Response>} */
  async fetch(request, env) {
    const url = new URL(request.url);
    if (url.pathname.startsWith("/private/")) {
      return request.headers.has("authorization") ? env.ASSETS.fetch(request) : new Response("Log in.", { status: 401 });
    }
    const route = routes[url.pathname.slice(1)];
    return route ? Response.json((await route(url, request, env)) ?? null) : new Response(`${request.method} has no page`, { status: 404 });
  },
  /** @type {(batch: any, env: any) => Promise<void>} */
  async queue({ queue, messages: [message] }, env) {
    return message.attempts < 2 ? message.retry() : env.LINKS.put("checked", `${queue} ${message.body.link}`);
  },
  /** @type {(controller: { cron: string }, env: any) => Promise<void>} */
  scheduled: ({ cron }, env) => env.LINKS.put("tick", cron),
};
