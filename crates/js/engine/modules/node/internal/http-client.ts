// The client of `node:http` and `node:https`. The node sends its requests.

const { IncomingMessage } = require("_http_incoming");
const { OutgoingMessage } = require("_http_outgoing");
const { checkHttp }: typeof import("./connection-options.js") = require("internal/connection-options");
const { Agent, admit, checkAgent }: typeof import("./http-agent.js") = require("internal/http-agent");
const { HOLD, bodyPipe, fill, headersOf, withoutFraming } = require("internal/http-server");
const { isURL, urlToHttpOptions } = require("internal/url");

class ClientRequest extends OutgoingMessage {
  #abort = new engine.AbortController();
  #isTimed = false;
  /** Gives up its place with its agent. */
  #leave: (() => void) | undefined;

  constructor(usualProtocol: string, ...given: any[]) {
    super();
    const parts = given.map((it) => (typeof it === "string" || isURL(it) ? urlToHttpOptions(new engine.URL(it)) : typeof it === "object" ? it : {}));
    const options = Object.assign({}, ...parts);
    const agent = options.agent === false ? Agent() : (options.agent ?? require(usualProtocol.slice(0, -1)).globalAgent);
    const [protocol, name] = [options.protocol ?? usualProtocol, options.hostname ?? options.host ?? "localhost"];
    const port = options.port || options.defaultPort || agent.defaultPort;
    const server = new engine.URL(`${protocol}//${name.includes(":") ? `[${name}]` : name}${port ? `:${port}` : ""}`);
    // As in Node, a request of `https` is never sent in the clear.
    if (usualProtocol === "https:" && protocol !== usualProtocol) {
      throw new (require("internal/errors").codes.ERR_INVALID_PROTOCOL)(protocol, usualProtocol);
    }
    checkAgent(agent);
    checkHttp({ ...options, ...agent.options }, server);
    Object.assign(withoutFraming(this), { agent, joinDuplicateHeaders: options.joinDuplicateHeaders, protocol, host: name, method: (options.method ?? "GET").toUpperCase(), path: options.path || "/" });
    if (!/^\/[!-\xff]*$/.test(this.path)) {
      throw new (require("internal/errors").codes.ERR_UNESCAPED_CHARACTERS)("Request path");
    }
    if (/[#\x7f-\xff]/.test(this.path)) {
      engine.stub("a path of node:http with # or beyond ASCII")();
    }
    const { headers = {}, auth, signal, timeout = agent.options?.timeout } = options;
    if (Array.isArray(headers)) {
      headers.flat().forEach((it, at, all) => at % 2 || this.appendHeader(it, all[at + 1]));
    } else {
      Object.entries(headers).forEach((pair) => this.setHeader(...pair));
    }
    if (!this.hasHeader("host")) {
      this.setHeader("Host", server.host);
    }
    if (auth && !this.hasHeader("authorization")) {
      this.setHeader("authorization", `Basic ${engine.utf8(auth).toBase64()}`);
    }
    given.filter((it) => typeof it === "function").forEach((listener) => this.once("response", listener));
    this.socket = bodyPipe(() => this, (body: unknown) => this.#queue(server, body), (error: Error) => this.destroy(error));
    this.socket._httpMessage = this;
    this.socket.on("drain", () => this.emit("drain"));
    this.socket.on("timeout", () => this.res?.emit("timeout"));
    // A server that wants no more of the body may still answer.
    this.socket.on("close", () => this.socket.isUnwanted || this.destroy((!this.res && this.socket.errored) || undefined));
    engine.nextTick(() => this.emit("socket", this.socket));
    // The node passes on no interim response, and a client may send its body without one.
    if (/100-continue/i.test(this.getHeader("expect"))) {
      engine.nextTick(() => this.destroyed || this.emit("continue"));
    }
    const abort = () => this.destroy(new (require("internal/errors").AbortError)(undefined, { cause: signal.reason }));
    signal?.addEventListener("abort", abort);
    if (signal?.aborted) {
      abort();
    }
    if (timeout !== undefined) {
      this.setTimeout(timeout);
    }
  }

  _implicitHeader(): void {
    this._storeHeader("\r\n", this[require("internal/http").kOutHeaders]);
  }

  /** The request hears only of its socket's first timeout. */
  setTimeout(delay: number, listener?: Callback): this {
    if (!this.#isTimed) {
      this.#isTimed = true;
      this.socket.prependOnceListener("timeout", () => this.emit("timeout"));
    }
    this.socket.setTimeout(this.destroyed ? 0 : delay);
    return listener ? this.once("timeout", listener) : this;
  }

  setNoDelay(): void {}

  setSocketKeepAlive(): void {}

  abort(): void {
    this.aborted = true;
    engine.nextTick(() => this.emit("abort"));
    this.destroy();
  }

  destroy(error?: Error): this {
    if (!this.destroyed) {
      this.destroyed = true;
      this.socket.setTimeout(0);
      this.#abort.abort();
      engine.nextTick(() => this.#leave?.());
      const reason = error ?? (this.res ? undefined : Object.assign(new Error("socket hang up"), { code: "ECONNRESET" }));
      engine.nextTick(() => (reason && this.emit("error", reason), this.emit("close")));
    }
    return this;
  }

  #queue(server: InstanceType<typeof engine.URL>, body: unknown): void {
    // In Node it has no socket while it waits, and so cannot time out.
    this.socket[HOLD](true);
    const start = () => {
      this.socket[HOLD](false);
      try {
        this.#send(server, body);
      } catch (error) {
        this.destroy(error as Error);
      }
    };
    this.#leave = this.destroyed ? undefined : admit(this.agent, server.origin, start);
  }

  #send(server: InstanceType<typeof engine.URL>, body: unknown): void {
    const headers = engine.byteHeaders(headersOf(this));
    // A grant is for a name, and another one here would reach another site on the same machine.
    if (engine.URL.parse(`${server.protocol}//${headers.get("host") ?? server.host}`)?.href !== server.href) {
      engine.stub("a Host header of node:http that names another server")();
    }
    const content = engine.Body.of(body).take() as Exclude<Parameters<typeof engine.exchange>[0]["content"], string>;
    const sent = engine.exchange({ method: this.method, url: server, headers: headers[engine.INNER], content }, this.#abort.signal, this.path);
    const receive = (parts: Awaited<typeof sent>) => {
      const response = new engine.Response(engine.INNER, parts);
      this.res = Object.assign(fill(Object.assign(new IncomingMessage(this.socket), { joinDuplicateHeaders: this.joinDuplicateHeaders }), response.headers, parts.body), { req: this, statusCode: response.status, statusMessage: response.statusText });
      this.res.on("close", () => this.destroy());
      if (!this.emit("response", this.res)) {
        this.res.resume();
      }
    };
    void sent.then((parts) => engine.nextTick(receive, parts), (error) => this.destroy(error.cause ?? error));
  }
}

/** The names that both modules have. */
function clientFor(protocol: string): object {
  const request = (...given: unknown[]) => new ClientRequest(protocol, ...given);
  return { Agent, get: (...given: unknown[]) => request(...given).end(), globalAgent: Object.assign(Agent(), { protocol }), request };
}

export = { ClientRequest, clientFor };
