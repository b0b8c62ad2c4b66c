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
  #written: Promise<unknown>;

  constructor(connection: Open, opening: Promise<unknown>, options: Options) {
    [this.#connection, this.#options, this.#written, this.secureTransport] = [connection, options, opening, options.secureTransport ?? "off"];
    const fail = (error: unknown) => (connection.close(), this.#closing.reject(error), Promise.reject(error));
    [this.opened, this.closed] = [opening.then(() => ({ remoteAddress: connection.address }), fail), this.#closing.promise];
    [this.opened, this.closed].forEach((it) => it.catch(engine.ignore));
    const pull = async (controller: { close(): void; enqueue(bytes: Uint8Array): void }) => {
      for (await opening; ; ) {
        await this.#connection?.whenReadable();
        const bytes = this.#connection?.take();
        if (!bytes) {
          controller.close();
          return options.allowHalfOpen ? undefined : this.close();
        }
        if (bytes.length) {
          return controller.enqueue(bytes);
        }
      }
    };
    const send = (work: () => Promise<unknown>) => (this.#written = opening.then(work)).then(engine.ignore, fail);
    this.readable = new engine.ReadableStream({ pull: (it) => pull(it).catch(fail), cancel: () => this.close() }, { highWaterMark: 0 });
    this.writable = new engine.WritableStream({
      write: (chunk) => send(() => connection.write(engine.bytesOf(chunk))),
      close: () => send(() => connection.end()),
      abort: () => this.close(),
    });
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
    this.#connection = undefined;
    this.#closing.resolve();
    const secured = this.#written.then(() => connection.secure({ servername: options?.expectedServerHostname, ...options }));
    return new Socket(connection, secured, { ...this.#options, secureTransport: "on" });
  }
}

function connect(address: string | Options, options: Options = {}): Socket {
  const [, host, port] = /^\[?(.+?)]?:(\d+)$/.exec(typeof address === "string" ? address : `${address.hostname}:${address.port}`) ?? [];
  if (!port || Number(port) > 65535) {
    throw new TypeError("an address is a host and a port");
  }
  const connection = new Connection();
  const opening = connection.open(host, Number(port));
  return new Socket(connection, options.secureTransport === "on" ? opening.then(() => connection.secure({})) : opening, options);
}

export = { connect };
