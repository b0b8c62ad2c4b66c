// One TCP connection, which may go over to TLS. `node:net`, `node:tls` and `cloudflare:sockets` are built on it.

const { bytesOf, close, native, whenReady } = engine;
const { checkTls }: typeof import("./connection-options.js") = require("internal/connection-options");

type Bytes = Uint8Array;

const NONE = new Uint8Array();
/** Node's codes for WASI's. */
const CODES: Record<string, string> = {
  "access-denied": "EACCES",
  "connection-aborted": "ECONNABORTED",
  "connection-refused": "ECONNREFUSED",
  "connection-reset": "ECONNRESET",
  "name-unresolvable": "ENOTFOUND",
  "new-socket-limit": "EMFILE",
  "permanent-resolver-failure": "EACCES",
  "remote-unreachable": "EHOSTUNREACH",
  "temporary-resolver-failure": "EAI_AGAIN",
  timeout: "ETIMEDOUT",
};

function failure(syscall: string, target: string, cause: unknown): Error {
  const code = CODES[(cause as Error).message];
  const advice = code === "EACCES" ? ": add it to allowed_outbound_hosts. The service's log has the line" : "";
  return code ? Object.assign(new Error(`${syscall} ${code} ${target}${advice}`), { code, syscall }) : (cause as Error);
}

async function awaited<T>(handle: number, poll: (handle: number) => T | undefined): Promise<T> {
  for (;;) {
    const result = poll(handle);
    if (result !== undefined) {
      return result;
    }
    await whenReady(handle);
  }
}

async function lookUp(name: string): Promise<string[]> {
  let lookup: number | undefined;
  try {
    return require("internal/net").isIP(name) ? [name] : await awaited((lookup = native.look_up(name)), native.addresses);
  } catch (error) {
    throw failure("getaddrinfo", name, error);
  } finally {
    [lookup].forEach((it) => it !== undefined && close(it));
  }
}

class Connection {
  host = "";
  address: string | undefined;
  /** In the order in which they must be closed: the input, the output and the socket. */
  #handles: number[] = [];
  #isClosed = false;
  #tls: ReturnType<typeof native.tls> | undefined;
  #hasEnded = false;
  /** What came with the end of the handshake. */
  #said: Bytes = NONE;
  /** Unless all that was written has gone to the host. */
  #sending: Promise<void> | undefined;

  /** It tries each address of the host in turn. */
  async open(host: string, port: number, find = lookUp): Promise<void> {
    this.host = host;
    let error: unknown;
    for (const address of await find(host)) {
      try {
        this.#requireOpen();
        this.#handles = [native.connect(address, port)];
        this.#handles.unshift(...(await awaited(this.#handles[0], native.connected)));
        this.address = address;
        return;
      } catch (cause) {
        this.#handles.splice(0).forEach(close);
        error = Object.assign(failure("connect", `${address}:${port}`, cause), { address, port });
      }
    }
    throw error;
  }

  /** It takes the options of `node:tls`. No read may be under way. Gives Node's code for what is wrong with a certificate that it has let pass. */
  async secure(options: Options): Promise<string | undefined> {
    checkTls(options);
    const { ca, servername, host, rejectUnauthorized } = options;
    const trusted = [ca ?? process.env.EXTRA_CA_CERTS ?? ""].flat().map((it) => (typeof it === "string" ? it : engine.exactText(bytesOf(it))));
    const step = native.tls(servername || host || this.host, trusted.join("\n"), !ca, rejectUnauthorized !== false);
    for (let received: Bytes | undefined = NONE; received; received = await this.#receive()) {
      const [sent, said, isReady, hasEnded, fault] = step(received, NONE, false);
      await this.#send(sent);
      if (isReady) {
        [this.#tls, this.#said, this.#hasEnded] = [step, said, hasEnded];
        return fault;
      }
    }
    throw Object.assign(new Error("the server closed the connection during the TLS handshake"), { code: "ECONNRESET" });
  }

  /** Waits until the server has sent something, and takes none of it. */
  async whenReadable(): Promise<void> {
    if (!this.#said.length && !this.#hasEnded && !this.#isClosed) {
      await whenReady(this.#handles[0]);
    }
  }

  /** What has come, which may be nothing. Undefined is the end. */
  take(): Bytes | undefined {
    if (this.#said.length || this.#hasEnded || this.#isClosed) {
      return [this.#said.length ? this.#said : undefined, (this.#said = NONE)][0];
    }
    const received = this.#orReset(() => native.read(this.#handles[0]));
    if (!received || !this.#tls) {
      return received;
    }
    const [sent, said, , hasEnded] = this.#tls(received, NONE, false);
    this.#hasEnded = hasEnded;
    this.#send(sent)?.catch(engine.ignore);
    return said;
  }

  /** As in Node, what fits leaves at once. It gives a promise only if some bytes have to wait, and needs them until then. */
  write(bytes: Bytes): Promise<void> | undefined {
    return this.#send(this.#tls ? this.#tls(NONE, bytes, false)[0] : bytes);
  }

  async end(): Promise<void> {
    await this.#send(this.#tls ? this.#tls(NONE, NONE, true)[0] : NONE);
    if (!this.#isClosed) {
      native.shut_down(this.#handles[2]);
    }
  }

  close(): void {
    this.#isClosed = true;
    this.#handles.splice(0).forEach(close);
  }

  async #receive(): Promise<Bytes | undefined> {
    await this.whenReadable();
    return this.take();
  }

  #send(bytes: Bytes): Promise<void> | undefined {
    let left = bytes;
    const push = (output: number) => {
      for (let room; left.length && (room = this.#orReset(() => native.room(output))); left = left.subarray(room)) {
        this.#orReset(native.write.bind(undefined, output, left.subarray(0, room)));
      }
      return left.length ? undefined : true;
    };
    const wait = async () => {
      await awaited(this.#handles[1], push);
      this.#sending = this.#sending === sending ? undefined : this.#sending;
    };
    let sending: Promise<void>;
    try {
      if (!this.#sending && push(this.#handles[1])) {
        return undefined;
      }
      sending = (this.#sending ?? Promise.resolve()).then(wait);
    } catch (error) {
      sending = Promise.reject(error);
    }
    return (this.#sending = sending);
  }

  #requireOpen(): void {
    if (this.#isClosed) {
      throw Object.assign(new Error("the socket is closed"), { code: "ERR_SOCKET_CLOSED" });
    }
  }

  #orReset<T>(work: () => T): T {
    this.#requireOpen();
    try {
      return work();
    } catch (cause) {
      throw Object.assign(new Error("ECONNRESET", { cause }), { code: "ECONNRESET" });
    }
  }
}

export = { Connection, lookUp };
