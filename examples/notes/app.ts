// Notes in Markdown. Anybody may read them, and it takes a signed token to write one.

import { McpServer } from "@modelcontextprotocol/sdk/server/mcp.js";
import { WebStandardStreamableHTTPServerTransport } from "@modelcontextprotocol/sdk/server/webStandardStreamableHttp.js";
import { Hono } from "hono";
import { bearerAuth } from "hono/bearer-auth";
import { etag } from "hono/etag";
import { jwtVerify } from "jose";
import { marked } from "marked";
import { open } from "torpor:key-value";
import * as z from "zod";

const notes = open();
const app = new Hono<{ Bindings: Env }>();

const signedIn = bearerAuth<{ Bindings: Env }>({
  verifyToken: (token, context) =>
    jwtVerify(token, JSON.parse(context.env.login_key ?? "null")).then(
      () => true,
      () => false,
    ),
});

app.get("/", (context) => context.html(marked("Write a note with `PUT /notes/NAME`.")));

app.put("/notes/:name", signedIn, async (context) => {
  await notes.set(context.req.param("name"), await context.req.text());
  return context.body(null, 204);
});

app.get("/notes/:name", etag(), async (context) => {
  const note = await notes.get(context.req.param("name"));
  // Markdown may hold scripts.
  context.header("content-security-policy", "sandbox");
  return note === null ? context.notFound() : context.html(marked(note));
});

// Each call has a fresh instance, and so its own copy of this server.
const tools = new McpServer({ name: "notes", version: "1.0.0" });
tools.registerTool("read_note", { description: "Gives a note's Markdown", inputSchema: { name: z.string() } }, async ({ name }) => ({
  content: [{ type: "text", text: (await notes.get(name)) ?? "There is no such note." }],
}));

app.post("/mcp", async (context) => {
  const transport = new WebStandardStreamableHTTPServerTransport();
  await tools.connect(transport);
  return transport.handleRequest(context.req.raw);
});

export default app;
