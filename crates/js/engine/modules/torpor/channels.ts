// The module `torpor:channels`, and a service's `websocket` handlers, on top of the protocols that its node speaks.
// The template's torpor.d.ts describes both.

const { Response, bytesOf, fetch, ignore, isBinary, joined, native, report, utf8 } = engine;

type Request = InstanceType<typeof engine.Request>;
type Response = InstanceType<typeof Response>;

const EVENTS = "application/websocket-events";
const ATTACHMENT_BYTES_MAX = 4000;
const CR = 13;

interface SocketHandlers {
  open?(socket: Socket, request: Request, env: object, context: object): unknown;
  message?(socket: Socket, data: string | Uint8Array, env: object, context: object): unknown;
  close?(socket: Socket, event: { code: number; reason: string }, env: object, context: object): unknown;
}

function channelOf(name: unknown): string {
  // oxlint-disable-next-line no-control-regex
  if (typeof name !== "string" || !name.isWellFormed() || !/^[^\0-\x1f\x7f-\x9f]+$/.test(name) || utf8(name).length > 255) {
    throw new TypeError("a channel's name is one line of 1 to 255 bytes");
  }
  return name;
}

function messageOf(data: unknown): string | Uint8Array {
  if (typeof data !== "string" && !isBinary(data)) {
    throw new TypeError("a message is a string or bytes");
  }
  return typeof data === "string" ? data : bytesOf(data).slice();
}

/** Each of a call's publishes waits for the one before, so they keep their order whether or not they are awaited. */
let lastPublish: Promise<unknown> | undefined;

function publish(channel: unknown, data: unknown): Promise<number> {
  const body = messageOf(data);
  const url = `http://channels.self.torpor.internal/channels/${encodeURIComponent(channelOf(channel))}`;
  const headers = { "content-type": typeof body === "string" ? "text/plain" : "application/octet-stream" };
  const send = async () => {
    const response = await fetch(url, { method: "POST", headers, body });
    const { subscribers, code, detail } = (await response.json()) as Record<string, any>;
    if (!response.ok) {
      throw Object.assign(new Error(detail), { code });
    }
    return subscribers;
  };
  const sent = lastPublish ? lastPublish.then(send) : send();
  lastPublish = sent.catch(ignore);
  // So the failure of one that nobody awaits is still reported.
  return sent.then();
}

/** Settles once the call's publishes have. */
async function published(): Promise<void> {
  for (let awaited; awaited !== lastPublish; await awaited) {
    awaited = lastPublish;
  }
}

function subscribe(channels: unknown, start: unknown = ""): Response {
  const names = typeof channels === "string" ? [channels] : [...(channels as Iterable<unknown>)];
  const headers = [
    ["content-type", "text/event-stream"],
    ["cache-control", "no-store"],
    ["grip-hold", "stream"],
    // A header's value has one byte for each character.
    ...names.map((name) => ["grip-channel", String.fromCharCode(...utf8(plainChannelOf(name)))]),
  ];
  return new Response(messageOf(start), { headers });
}

function plainChannelOf(name: unknown): string {
  if (/[,;"]|^\s|\s$/.test(channelOf(name))) {
    throw new TypeError("a stream's channel has no comma, semicolon or quote in its name, and no space at its ends");
  }
  return name as string;
}

class Socket {
  readonly id: string;
  readonly url: string;
  /** Set it in `open` to one of those that the client has offered. */
  protocol = "";
  attachment: unknown;
  state = { events: [] as Uint8Array[], isClosed: false };

  constructor({ url, headers }: Request) {
    this.id = headers.get("connection-id")!;
    this.url = url;
    const attached = headers.get("meta-attachment");
    this.attachment = attached === null ? undefined : JSON.parse(attached);
  }

  #put(kind: string, ...parts: Uint8Array[]): void {
    const { events, isClosed } = this.state;
    const length = parts.reduce((sum, part) => sum + part.length, 0);
    if (!isClosed) {
      events.push(utf8(`${kind} ${length.toString(16)}\r\n`), ...parts, utf8("\r\n"));
    }
  }

  send(data: unknown): void {
    const message = messageOf(data);
    if (typeof message === "string") {
      this.#put("TEXT", utf8(`m:${message}`));
    } else {
      this.#put("BINARY", utf8("m:"), message);
    }
  }

  subscribe(channel: unknown): void {
    this.#put("TEXT", utf8(`c:${JSON.stringify({ type: "subscribe", channel: channelOf(channel) })}`));
  }

  unsubscribe(channel: unknown): void {
    this.#put("TEXT", utf8(`c:${JSON.stringify({ type: "unsubscribe", channel: channelOf(channel) })}`));
  }

  close(code = 1000, reason = ""): void {
    const within = (low: number, high: number) => Number.isInteger(code) && low <= code && code <= high;
    if (!within(1000, 1003) && !within(1007, 1014) && !within(3000, 4999)) {
      throw new RangeError(`no WebSocket may be closed with the code ${code}`);
    }
    this.#put("CLOSE", Uint8Array.of(code >> 8, code & 255), utf8(reason));
    this.state.isClosed = true;
  }
}

/** As JSON in ASCII, which a header can carry. It is empty if there is none. */
function attachmentOf({ attachment }: Socket): string {
  const escape = (it: string) => `\\u${it.charCodeAt(0).toString(16).padStart(4, "0")}`;
  const json = JSON.stringify(attachment)?.replace(/[^ -~]/g, escape) ?? "";
  if (json.length > ATTACHMENT_BYTES_MAX) {
    throw new RangeError(`a socket's attachment may have ${ATTACHMENT_BYTES_MAX} bytes as JSON, not ${json.length}`);
  }
  return json;
}

function* eventsOf(body: Uint8Array): Generator<[string, Uint8Array]> {
  for (let at = 0; at < body.length; ) {
    const end = body.indexOf(CR, at);
    const [kind, length] = native.decode(body.subarray(at, end)).split(" ");
    const content = body.subarray(end + 2, end + 2 + parseInt(length ?? "0", 16));
    at = end + 2 + (length ? content.length + 2 : 0);
    yield [kind!, content];
  }
}

async function converse(handlers: SocketHandlers, request: Request, env: object, context: object): Promise<Response> {
  const socket = new Socket(request);
  const state = socket.state;
  const headers: Record<string, string> = { "content-type": EVENTS };
  for (const [kind, content] of eventsOf(await request.bytes())) {
    if (kind === "OPEN") {
      state.events.push(utf8("OPEN\r\n"));
      const refusal = await handlers.open?.(socket, request, env, context);
      if (refusal instanceof Response) {
        return refusal;
      }
      headers["sec-websocket-extensions"] = "grip";
      Object.assign(headers, socket.protocol && { "sec-websocket-protocol": socket.protocol });
    } else if (kind === "CLOSE" || kind === "DISCONNECT") {
      const code = content.length ? (content[0]! << 8) | content[1]! : 1006;
      state.isClosed = true;
      await handlers.close?.(socket, { code, reason: engine.exactText(content.subarray(2)) }, env, context);
    } else if (!state.isClosed) {
      try {
        await handlers.message?.(socket, kind === "TEXT" ? engine.exactText(content) : content.slice(), env, context);
      } catch (error) {
        // The answers to earlier messages are still sent.
        report(error);
        socket.close(1011, "the service failed");
      }
    }
  }
  // So the connection's next messages publish after these.
  await published();
  headers["set-meta-attachment"] = attachmentOf(socket);
  return new Response(joined(state.events), { headers });
}

export = { converse, publish, subscribe };
