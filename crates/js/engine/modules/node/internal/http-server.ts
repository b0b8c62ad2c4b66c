// A server of `node:http`. It has no socket: `cloudflare:node` gives it the call's request, by its port.

const EventEmitter = require("events");
const { Duplex } = require("stream");
const { IncomingMessage } = require("_http_incoming");
const { ServerResponse } = require("_http_server");

type Request = InstanceType<typeof engine.Request>;
type Body = InstanceType<typeof engine.Body>;
type Response = InstanceType<typeof engine.Response>;

const FIRST_FREE_PORT = 49152;
const BODILESS = [204, 205, 304];
/** Tells a socket that bytes have come. */
const MOVED = Symbol("moved");
/** Stops a socket's timeout, or starts it anew. */
const HOLD = Symbol("hold");
const servers = new Map<number, any>();

/** Packages call it without `new`. */
function Server(this: any, ...given: unknown[]): object {
  const server = this instanceof Server ? (this as any) : Object.create(Server.prototype);
  EventEmitter.call(server);
  server.options = given.find((it) => typeof it === "object") ?? {};
  given.filter((it) => typeof it === "function").forEach((listener) => server.on("request", listener));
  return Object.assign(server, { listening: false, timeout: 0 });
}

Object.assign(Object.setPrototypeOf(Server.prototype, EventEmitter.prototype), {
  listen(this: any, ...given: any[]) {
    let port = Number(given[0]?.port ?? given[0]) || 0;
    if (servers.has(port)) {
      const error = Object.assign(new Error(`listen EADDRINUSE: address already in use :::${port}`), { code: "EADDRINUSE", port });
      engine.nextTick(() => this.emit("error", error));
      return this;
    }
    port ||= Math.max(FIRST_FREE_PORT - 1, ...servers.keys()) + 1;
    servers.set(port, Object.assign(this, { listening: true, port }));
    given.filter((it) => typeof it === "function").forEach((done) => this.once("listening", done));
    engine.nextTick(() => this.emit("listening"));
    return this;
  },
  address(this: any) {
    return this.listening ? { address: "::", family: "IPv6", port: this.port } : null;
  },
  close(this: any, done: Callback = engine.ignore) {
    servers.delete(this.port);
    engine.nextTick(() => this.once("close", done).emit("close"));
    return Object.assign(this, { listening: false });
  },
  closeAllConnections: engine.ignore,
  closeIdleConnections: engine.ignore,
  setTimeout(this: any, timeout: number, listener?: Callback) {
    return Object.assign(listener ? this.on("timeout", listener) : this, { timeout });
  },
  ref: itself,
  unref: itself,
});

function itself(this: unknown): unknown {
  return this;
}

/** What a message takes for its socket. Only the bytes of a body are written to it. It times out when no bytes move either way. */
function socketFor(write: (chunk: Uint8Array, done: Callback) => void): any {
  const socket = new Duplex({ read: engine.ignore, write: (chunk: Uint8Array, _: string, done: Callback) => write(chunk, () => (moved(), done())) });
  let [timer, isHeld] = [0, false];
  const moved = () => {
    engine.clearTimeout(timer);
    timer = socket.timeout && !isHeld ? engine.setTimeout(() => socket.emit("timeout"), socket.timeout) : 0;
  };
  const hold = (is: boolean) => {
    isHeld = is;
    moved();
  };
  const setTimeout = (delay = 0, listener?: Callback) => {
    socket.timeout = delay;
    moved();
    return listener ? socket[delay ? "once" : "removeListener"]("timeout", listener) : socket;
  };
  return Object.assign(socket.on("error", engine.ignore), { [HOLD]: hold, [MOVED]: moved, ref: itself, setKeepAlive: itself, setNoDelay: itself, setTimeout, unref: itself });
}

/** Gives it the headers and the body of a request or a response. */
function fill(message: any, headers: Request["headers"], body: Body | null, more: string[] = []): any {
  const lines = [...headers[engine.INNER].flat(), ...more];
  let reader: { read(): Promise<{ done: boolean; value?: Uint8Array }> } | undefined;
  const moved = message.socket[MOVED];
  const end = () => Object.assign(message, { complete: true }).push(null);
  const abort = (cause: unknown) => message.destroy(Object.assign(new Error("aborted", { cause }), { code: "ECONNRESET" }));
  moved();
  message._addHeaderLines(lines, lines.length);
  message._read = () => {
    if (!message._consuming) {
      [message._consuming, message._readableState.readingMore] = [true, false];
    }
    reader ??= body?.stream.getReader();
    const pass = ({ done, value }: { done: boolean; value?: Uint8Array }) => (moved(), done ? end() : value!.length ? message.push(value) : message._read());
    return reader ? reader.read().then(pass, abort) : end();
  };
  return Object.assign(message, { complete: !body, httpVersion: "1.1", httpVersionMajor: 1, httpVersionMinor: 1 });
}

/** Keeps its head from the socket, and its body in one piece. */
function withoutFraming(outgoing: any): any {
  const { _send: send, _storeHeader: storeHeader } = outgoing;
  return Object.assign(outgoing, {
    _send: (...given: unknown[]) => send.apply(Object.assign(outgoing, { _headerSent: true }), given),
    _storeHeader(...given: unknown[]) {
      storeHeader.apply(outgoing, given);
      outgoing.chunkedEncoding = false;
    },
    sendDate: false,
  });
}

/** Without those of the connection. */
function headersOf(outgoing: any): [string, string][] {
  const lines: string[] = outgoing._header.split("\r\n").slice(1, -2);
  const pairs = lines.map((line): [string, string] => [line.slice(0, line.indexOf(":")), line.slice(line.indexOf(":") + 2)]);
  return pairs.filter(([name]) => !/^(connection|keep-alive|transfer-encoding)$/i.test(name));
}

/** None for a message that states none, or whose body is not sent. */
function statedLength(outgoing: any): number | undefined {
  const stated = outgoing._hasBody && headersOf(outgoing).find(([name]) => name.toLowerCase() === "content-length");
  return stated ? Number(stated[1]) : undefined;
}

/**
 * The body of a message that is being written. `begin` gets it whole if it ends in the turn of its first write.
 * One that ends before its stated length fails, or its receiver would take it for whole.
 */
function bodyPipe(outgoing: () => any, begin: (body: unknown) => void, fail: Callback): any {
  const first: Uint8Array[] = [];
  let controller: any, resume: Callback | undefined, stated: number | undefined;
  let written = 0;
  const mismatch = () => Object.assign(new Error(`a body of ${written} bytes has a Content-Length of ${stated}`), { code: "ERR_HTTP_CONTENT_LENGTH_MISMATCH" });
  const start = () => {
    stated = statedLength(outgoing());
    if (outgoing().writableEnded && !socket.writableLength) {
      return written < stated! ? fail(mismatch()) : begin(engine.joined(first));
    }
    const pull = () => ([resume, resume = undefined][0] as Callback | undefined)?.();
    const stream = new engine.ReadableStream({ start: (it) => void (controller = it), pull, cancel: () => void Object.assign(socket, { isUnwanted: true }).destroy() });
    if (stated !== undefined) {
      engine.lengths.set(stream, stated);
    }
    begin(stream);
    first.forEach((chunk) => chunk.length && controller.enqueue(chunk));
    outgoing().prependOnceListener("finish", () => socket.destroyed || (written === (stated ?? written) ? controller.close() : controller.error(mismatch())));
  };
  const socket = socketFor((chunk, done) => {
    // Its writer may use it again, once it is done.
    const copy = new Uint8Array(chunk);
    written += copy.length;
    if (!controller) {
      if (first.push(copy) === 1) {
        engine.nextTick(() => {
          try {
            start();
          } catch (error) {
            fail(error);
          }
        });
      }
      return done();
    }
    if (copy.length) {
      controller.enqueue(copy);
    }
    return controller.desiredSize > 0 ? done() : (resume = done);
  });
  return socket.on("close", () => {
    const error = socket.errored ?? Object.assign(new Error("socket hang up"), { code: "ECONNRESET" });
    return outgoing().writableFinished && first.length ? undefined : controller ? controller.error(error) : fail(error);
  });
}

function serve(port: number, request: Request): Promise<Response> {
  return new Promise((resolve, reject) => {
    const server = servers.get(port);
    if (!server) {
      throw new Error(`no server of node:http listens on port ${port}`);
    }
    const answer = (body: unknown) => {
      const { statusCode: status, statusMessage: statusText } = response;
      resolve(new engine.Response(BODILESS.includes(status) || request.method === "HEAD" ? null : body, { status, statusText, headers: engine.byteHeaders(headersOf(response)), encodeBody: "manual" }));
    };
    const socket = bodyPipe(() => response, answer, reject);
    const { protocol, pathname, search } = new engine.URL(request.url);
    const remoteAddress = request.headers.get("x-forwarded-for")?.split(",").at(-1)!.trim();
    Object.assign(socket, { encrypted: protocol === "https:" || undefined, localPort: port, remoteAddress, server, address: () => server.address() });
    const { sent, body: own } = request[engine.INNER];
    const given = own ?? sent?.body;
    const body = given && !given.isEmpty ? given : null;
    // Parsers tell by these two headers that there is a body.
    const framing = body && !request.headers.has("content-length") ? ["transfer-encoding", "chunked"] : [];
    const incoming = fill(new (server.options.IncomingMessage ?? IncomingMessage)(socket), request.headers, body, framing);
    // The path stays the one that any check before this has seen.
    Object.assign(incoming, { method: request.method, upgrade: false, url: pathname + (sent?.target.replace(/^[^?]*/, "") ?? search) });
    const response = withoutFraming(new (server.options.ServerResponse ?? ServerResponse)(incoming));
    // Interim responses go no further.
    Object.assign(response, { writeContinue: engine.ignore, writeEarlyHints: (_: unknown, done?: Callback) => done?.(), writeProcessing: engine.ignore });
    response.assignSocket(socket);
    socket.on("drain", () => response.writableNeedDrain && ((response[require("internal/http").kNeedDrain] = false), response.emit("drain")));
    socket.setTimeout(server.timeout).on("timeout", () => {
      const listeners = [...(incoming.complete ? [] : [incoming]), response, server];
      return listeners.filter((it) => it.emit("timeout", socket)).length || socket.destroy();
    });
    response.on("finish", () => {
      response.detachSocket(socket.setTimeout(0));
      engine.nextTick(() => Object.assign(response, { _closed: true, destroyed: true }).emit("close"));
    });
    server.emit("request", incoming, response);
  });
}

export = { HOLD, Server, bodyPipe, fill, headersOf, serve, withoutFraming };
