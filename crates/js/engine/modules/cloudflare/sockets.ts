const { Connection }: typeof import("../node/internal/connection.js") = require("internal/connection");

type Open = InstanceType<typeof Connection>;

class Socket {
  opened: Promise<object>;
  closed: Promise<void>;
  readable: object;
  writable: object;
  secureTransport: string;
  /** Until `startTls` gives it to another socket. */
  #connection: Open | undefined;
  #options: Options;
  #closing = Promise.withResolvers<void>();
  /** Settles once all that the writer was given has left. */
  #written: Promise<unknown>;

  constructor(connection: Open, opening: Promise<unknown>, options: Options) {
    [this.#connection, this.#options, this.#written, this.secureTransport] = [connection, options, opening, options.secureTransport ?? "off"];
    const fail = (error: unknown) => (connection.close(), this.#closing.reject(error), Promise.reject(error));
    [this.opened, this.closed] = [opening.then(() => ({ remoteAddress: options.address, localAddress: null }), fail), this.#closing.promise];
    [this.opened, this.closed].forEach((it) => it.catch(engine.ignore));
    const pull = async (controller: any) => {
      for (await opening; ; ) {
        await this.#connection?.whenReadable();
        const bytes = this.#connection?.take();
        if (!bytes) {
          controller.close();
          controller.byobRequest?.respond(0);
          return options.allowHalfOpen ? undefined : this.close();
        }
        if (bytes.length) {
          return controller.enqueue(bytes);
        }
      }
    };
    const send = (work: () => unknown) => (this.#written = this.#written.then(work).then(engine.fairly)).then(engine.ignore, fail);
    const writes: Promise<void>[] = [];
    // Only `size` sees a chunk as it is written. The writer may then use its buffer again, or close the socket.
    const size = (chunk: unknown) => {
      const bytes = typeof chunk === "string" ? engine.utf8(chunk) : engine.bytesOf(chunk).slice();
      const sink = writable[engine.INNER];
      if (sink.state === "writable" && !sink.closing) {
        writes.push(send(() => connection.write(bytes)));
        writes.at(-1)!.catch(engine.ignore);
      }
      return 1;
    };
    const writable = new engine.WritableStream({ write: () => writes.shift(), close: () => send(() => connection.end()), abort: () => this.close() }, { size });
    this.readable = new engine.ReadableStream({ type: "bytes", pull: (it) => pull(it).catch(fail), cancel: () => this.close() });
    this.writable = writable;
  }

  async close(): Promise<void> {
    await this.#written.catch(engine.ignore);
    this.#connection?.close();
    this.#closing.resolve();
  }

  /** It also takes the options of `node:tls`, as drivers pass those on. */
  startTls(options?: Options): Socket {
    const connection = this.#connection;
    if (!connection || this.secureTransport !== "starttls") {
      throw new TypeError('startTls needs secureTransport: "starttls", and works once');
    }
    if (options?.checkServerIdentity && options.rejectUnauthorized !== false) {
      engine.stub("the option checkServerIdentity of startTls")();
    }
    this.#connection = undefined;
    const secured = this.#written.then(() => connection.secure({ servername: options?.expectedServerHostname, ...options }));
    // Drivers take an earlier end for a lost connection.
    secured.then(() => this.#closing.resolve(), this.#closing.reject);
    return new Socket(connection, secured, { ...this.#options, secureTransport: "on" });
  }
}

function connect(address: string | Options, options: Options = {}): Socket {
  const [, host, port] = /^\[?(.+?)]?:(\d+)$/.exec(typeof address === "string" ? address : `${address.hostname}:${address.port}`) ?? [];
  if (!port || Number(port) > 65535) {
    throw new TypeError("an address is a host and a port");
  }
  if (!["off", "on", "starttls"].includes(options.secureTransport ?? "off")) {
    throw new TypeError(`secureTransport is off, on or starttls, and not ${options.secureTransport}`);
  }
  const connection = new Connection();
  const opening = connection.open(host, Number(port));
  return new Socket(connection, options.secureTransport === "on" ? opening.then(() => connection.secure({})) : opening, { ...options, address: `${host.includes(":") ? `[${host}]` : host}:${port}` });
}

export = { connect };
