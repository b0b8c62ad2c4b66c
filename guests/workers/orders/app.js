import { httpServerHandler } from "cloudflare:node";
import { AsyncLocalStorage } from "node:async_hooks";
import { generateKeyPairSync } from "node:crypto";
import { once } from "node:events";
import net from "node:net";
import { Readable } from "node:stream";
import tls from "node:tls";
import compression from "compression";
import express from "express";
import jwt from "jsonwebtoken";
import pg from "pg";
import postgres from "postgres";

const QUERY = "SELECT ssl, repeat('é', 100000) AS text FROM pg_stat_ssl WHERE pid = pg_backend_pid()";
const user = new AsyncLocalStorage();
const app = express();

app.use((request, _, next) => user.run(request.get("user"), next), express.json({ limit: "2mb" }));
app.post("/orders", (request, response) => response.status(201).cookie("a", "1").cookie("b", "2").json({ user: user.getStore(), items: request.body.length }));
app.get("/old", (_, response) => response.status(301).location("/orders").end());
app.get("/lines", compression(), (_, response) => Readable.from(Array.from({ length: 2000 }, (__, at) => `${at}\n`.repeat(100))).pipe(response.type("text")));
app.get("/broken", (_, response) => response.write("half", () => setTimeout(() => response.destroy(), 10)));

app.get("/token", (_, response) => {
  const { privateKey, publicKey } = generateKeyPairSync("ec", { namedCurve: "P-256" });
  response.json(jwt.verify(jwt.sign({ sub: "1", iat: 1 }, privateKey, { algorithm: "ES256" }), publicKey.export({ type: "spki", format: "pem" })));
});

app.get("/pg", async (request, response) => {
  const client = new pg.Client({ connectionString: process.env.DATABASE_URL, ssl: "tls" in request.query });
  await client.connect();
  const [{ ssl, text }] = (await client.query(QUERY)).rows;
  await client.end();
  response.json([ssl, text.length]);
});

app.get("/postgres", async (request, response) => {
  const sql = postgres(`${process.env.DATABASE_URL}`, { ssl: "tls" in request.query && "verify-full", fetch_types: false });
  const [{ ssl, text }] = await sql.unsafe(QUERY);
  await sql.end();
  response.json([ssl, text.length]);
});

// Both drivers use `cloudflare:sockets`. This asks PostgreSQL for TLS by hand, with the query as the options.
app.get("/tls", async (request, response) => {
  const socket = net.connect(Number(new URL(`${process.env.DATABASE_URL}`).port), "localhost");
  socket.write("0000000804d2162f", "hex");
  await once(socket, "data");
  const secured = tls.connect({ socket, ...request.query, rejectUnauthorized: !("lax" in request.query) });
  response.json(await once(secured, "secureConnect").then(() => secured.authorized || secured.authorizationError, (error) => error.message));
});

app.listen(3000);

export default httpServerHandler({ port: 3000 });
