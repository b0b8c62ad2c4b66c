// The client of `node:net`. A service cannot listen.

const { Duplex } = require("stream");
const { isIP, isIPv4, isIPv6 } = require("internal/net");
const { Connection, lookUp }: typeof import("./internal/connection.js") = require("internal/connection");
const { checkNet }: typeof import("./internal/connection-options.js") = require("internal/connection-options");
const { INNER } = engine;

/** `connect` takes options, or a port and a host, and then a listener. */
function optionsOf(given: any[]): Options {
  const [port, host] = given.filter((it) => typeof it !== "object" && typeof it !== "function");
  return Object.assign({}, ...given.filter((it) => typeof it === "object"), port !== undefined && { port }, host && { host });
}

class Socket extends Duplex {
  connecting = false;
  bytesRead = 0;
  bytesWritten = 0;
  #connection: InstanceType<typeof Connection> | undefined;
  /** It gives the connection, once that is ready for use. */
  #opened = Promise.withResolvers<InstanceType<typeof Connection>>();
  /** The write that waits for that. */
  #firstWrite: (() => void) | undefined;
  #timer = 0;

  constructor(options: Options = {}) {
    checkNet(options);
    super({ allowHalfOpen: false, ...options });
  }

  get pending(): boolean {
    return !this.#connection || this.connecting;
  }

  get readyState(): string {
    return this.connecting ? "opening" : this.readable ? (this.writable ? "open" : "readOnly") : this.writable ? "writeOnly" : "closed";
  }

  connect(...given: any[]): this {
    const options = optionsOf(given);
    const { host, port, path, timeout } = options;
    checkNet(options);
    if (path || !/^\d+$/.test(port)) {
      engine.stub("connections without a port")();
    }
    if (this.destroyed) {
      this._undestroy();
      this.#opened = Promise.withResolvers();
    }
    given.filter((it) => typeof it === "function").forEach((listener) => this.once("connect", listener));
    const connection = new Connection();
    this.remotePort = Number(port);
    this[INNER](connection, connection.open(host || "localhost", Number(port), (name) => this.#find(name, options)), ["connect", "ready"]);
    return this.setTimeout(timeout ?? this.timeout);
  }

  /** Takes the connection into use once `opening` is done. With no arguments, it gives its connection away. */
  [INNER](connection?: InstanceType<typeof Connection>, opening?: Promise<unknown>, events: string[] = []): unknown {
    const own = this.#connection;
    this.#connection = connection;
    if (!opening) {
      return own && [own, this.#opened.promise];
    }
    this.connecting = true;
    const begin = () => {
      Object.assign(this, { connecting: false, remoteAddress: connection!.address, remoteFamily: `IPv${isIP(connection!.address)}` });
      this.#opened.resolve(connection!);
      [this.#firstWrite, (this.#firstWrite = undefined)][0]?.();
      events.forEach((name) => this.emit(name));
      this.read(0);
    };
    return opening.then(() => engine.nextTick(() => this.destroyed || begin()), (error) => this.destroy(error));
  }

  setTimeout(delay = 0, listener?: Callback): this {
    this.timeout = delay;
    this.#moved();
    return listener ? this[delay ? "once" : "removeListener"]("timeout", listener) : this;
  }

  /** `close` says whether an error caused it. */
  emit(name: string, ...given: unknown[]): boolean {
    return name === "close" ? super.emit(name, Boolean(this.errored)) : super.emit(name, ...given);
  }

  destroySoon(): void {
    this.end(() => this.destroy());
  }

  _read(): void {
    const read = async (connection: InstanceType<typeof Connection>) => {
      while (this.#connection === connection) {
        await connection.whenReadable();
        const bytes = this.#connection === connection && connection.take();
        if (bytes === undefined || (bytes && bytes.length)) {
          this.bytesRead += bytes?.length ?? 0;
          this.#moved();
          // The end must be noticed even if nobody reads.
          return engine.nextTick(() => (bytes ? this.push(bytes) : (this.push(null), this.read(0))));
        }
      }
    };
    this.#opened.promise.then(read).catch((error) => this.destroy(error));
  }

  _writev(chunks: { chunk: Uint8Array }[], done: Callback): void {
    const bytes = engine.joined(chunks.map((it) => it.chunk));
    this.bytesWritten += bytes.length;
    this.#moved();
    const write = () => {
      const waiting = this.#connection!.write(bytes);
      void (waiting ? waiting.then(() => done(), done) : done());
    };
    if (this.pending) {
      this.#firstWrite = write;
    } else {
      write();
    }
  }

  _final(done: Callback): void {
    void (this.#connection ? this.#opened.promise.then((it) => it.end()) : Promise.resolve()).then(() => done(), done);
  }

  _destroy(error: Error | null, done: Callback): void {
    this.#connection?.close();
    [this.#connection, this.#firstWrite, this.connecting] = [undefined, undefined, false];
    engine.clearTimeout(this.#timer);
    done(error);
  }

  /** A listener of `lookup` may destroy the socket, to bar an address. */
  async #find(host: string, { family: wanted, hints = 0, lookup }: Options): Promise<string[]> {
    if (isIP(host)) {
      return [host];
    }
    const family = Number(`${wanted ?? 0}`.replace("IPv", ""));
    const byOwn = (resolve: (found: string[]) => void, reject: Callback) =>
      lookup(host, { family, hints, all: true }, (error: unknown, found: string | Options[]) => (error ? reject(error) : resolve(Array.isArray(found) ? found.map((it) => it.address) : [found])));
    const found = (await (lookup ? new Promise(byOwn) : lookUp(host))).filter((it) => isIP(it) && (!family || isIP(it) === family));
    if (!found.length) {
      throw Object.assign(new Error(`getaddrinfo ENOTFOUND ${host}`), { code: "ENOTFOUND", syscall: "getaddrinfo" });
    }
    found.forEach((address) => this.emit("lookup", null, address, isIP(address), host));
    return found;
  }

  #moved(): void {
    engine.clearTimeout(this.#timer);
    this.#timer = this.timeout && engine.setTimeout(() => this.emit("timeout"), this.timeout);
  }
}

// The node holds the real socket, and only the call keeps it open.
for (const name of ["ref", "setKeepAlive", "setNoDelay", "unref"]) {
  Socket.prototype[name] = function () {
    return this;
  };
}

const connect = (...given: any[]) => new Socket(optionsOf(given)).connect(...given);

export = { Socket, Stream: Socket, connect, createConnection: connect, isIP, isIPv4, isIPv6, [INNER]: optionsOf };
