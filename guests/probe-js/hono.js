// The test guest in JavaScript, on the Hono framework.

import { Hono } from "hono";

import { behave } from "./behave.js";

const app = new Hono();
app.onError((error) => {
  throw error;
});
app.all("/:behaviour/:number?", async (context) => {
  const { behaviour, number = "0" } = context.req.param();
  return context.text(await behave(behaviour, Number(number)));
});

addEventListener("fetch", (event) => {
  const fetched = /** @type {FetchEvent} */ (event);
  fetched.respondWith(app.fetch(fetched.request));
});
