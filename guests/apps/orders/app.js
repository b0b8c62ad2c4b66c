// A JSON API on Hono. Every route checks an HS256 token, and zod validates what is posted.

import { Hono } from "hono";
import { jwt } from "hono/jwt";
import * as z from "zod";

const Line = z.object({ sku: z.string().regex(/^[A-Z]{3}-\d{4}$/), quantity: z.int().min(1), cents: z.int().min(0) });
const Buyer = z.object({ id: z.uuid(), name: z.string().min(1).max(80), email: z.email() });
const Order = z.object({ buyer: Buyer, currency: z.enum(["EUR", "USD"]), lines: z.array(Line).min(1), note: z.string().optional() });

/** @type {Hono<{ Variables: { jwtPayload: { sub: string } } }>} */
const root = new Hono();
const app = root.basePath("/v1");
app.use(jwt({ secret: "known to all, as this is a benchmark", alg: "HS256" }));

app.post("/shops/:shop/orders", async (context) => {
  const { data, error } = Order.safeParse(await context.req.json());
  if (error) {
    return context.json({ invalid: error.issues.map((issue) => issue.path.join(".")) }, 422);
  }
  const total = data.lines.reduce((sum, line) => sum + line.quantity * line.cents, 0);
  return context.json({ shop: context.req.param("shop"), clerk: context.get("jwtPayload").sub, total, ...data }, 201);
});

for (const table of ["buyers", "products", "invoices", "refunds"]) {
  app.get(`/${table}`, (context) => {
    const first = 10 * Number(context.req.query("page") ?? 0);
    return context.json(Array.from({ length: 10 }, (_, at) => ({ table, id: first + at })));
  });
  app.get(`/${table}/:id`, (context) => context.json({ table, id: context.req.param("id") }));
  app.delete(`/${table}/:id`, (context) => context.body(null, 204));
}

export default app;
