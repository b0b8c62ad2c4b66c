// Gives requests to a server of `node:http`.

engine.builtin("node:http");
const { serve } = require("internal/http-server");

/** It takes a port, an object with one, or a server, which need not listen yet. */
function portOf(given: any): number {
  return given?.listen ? (given.listening ? given : given.listen()).address().port : Number(given?.port ?? given);
}

const handleAsNodeRequest = (server: unknown, request: unknown): Promise<unknown> => serve(portOf(server), request);

function httpServerHandler(server: unknown, handlers: object = {}): object {
  const port = portOf(server);
  return { ...handlers, fetch: (request: unknown) => serve(port, request) };
}

export = { handleAsNodeRequest, httpServerHandler };
