// The client of `node:tls`.

const { INNER } = engine;
const { Socket, [INNER]: optionsOf } = require("net");

class TLSSocket extends Socket {
  encrypted = true;
  authorized = false;
  authorizationError = null;
  alpnProtocol = false;

  /** One that a service made itself would say that it is encrypted, and not be. */
  constructor(key: unknown, options: Options) {
    super(key === INNER ? options : engine.stub("new TLSSocket: use tls.connect")());
  }
}

engine.define(TLSSocket.prototype, Object.fromEntries(["getCipher", "getPeerCertificate", "getProtocol"].map((it) => [it, engine.stub(`TLSSocket.${it}`)])));

function connect(...given: any[]): TLSSocket {
  const options = optionsOf(given);
  const plain = options.socket ?? new Socket().connect({ ...options, timeout: 0 });
  const [connection, opened] = plain[INNER]?.() ?? engine.stub("TLS over anything but a socket of node:net")();
  const socket = Object.assign(new TLSSocket(INNER, options) as any, { remotePort: plain.remotePort, servername: options.servername });
  given.filter((it) => typeof it === "function").forEach((listener) => socket.once("secureConnect", listener));
  plain.on("error", (error: Error) => socket.destroy(error)).on("close", () => socket.destroy());
  plain.on("lookup", (...found: unknown[]) => socket.emit("lookup", ...found));
  socket.on("close", () => plain.destroy());
  const secured = opened.then(() => connection.secure(options)).then((fault: string | undefined) => {
    Object.assign(socket, { authorized: !fault, authorizationError: fault ?? null });
    // It may add checks of the certificate, which is not shown here. Packages give one that does nothing, to drop the name's check.
    if (options.checkServerIdentity) {
      const get = engine.stub("the option checkServerIdentity of node:tls");
      Object.defineProperties(socket, { authorized: { get }, authorizationError: { get } });
      if (options.rejectUnauthorized !== false) {
        get();
      }
    }
  });
  socket[INNER](connection, secured, options.socket ? ["secureConnect"] : ["connect", "ready", "secureConnect"]);
  return socket.setTimeout(options.timeout);
}

export = { TLSSocket, connect };
