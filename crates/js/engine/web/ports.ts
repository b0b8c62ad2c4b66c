// `MessageChannel`. Both of its ports stay in the one call.

import { structuredClone } from "./clone.js";
import { Event, EventTarget } from "./events.js";
import { setImmediate } from "./loop.js";
import { dictionaryOf, INNER } from "./values.js";

type Handler = ((event: MessageEvent) => unknown) | null;

export class MessageEvent extends Event {
  #options: Record<string, any>;

  static {
    for (const [name, usual] of Object.entries({ data: null, origin: "", lastEventId: "", source: null, ports: Object.freeze([]) })) {
      Object.defineProperty(this.prototype, name, {
        configurable: true,
        enumerable: true,
        get(this: MessageEvent) {
          return this.#options[name] === undefined ? usual : this.#options[name];
        },
      });
    }
  }

  constructor(...given: [type: unknown, options?: unknown]) {
    super(...given);
    this.#options = { ...dictionaryOf(given[1]) };
  }
}

export class MessagePort extends EventTarget {
  #other: MessagePort | undefined;
  /** Messages wait here until the port is started. */
  #held: unknown[] | undefined = [];
  #onmessage: Handler | undefined;

  constructor(token?: symbol, other?: MessagePort) {
    super();
    if (token !== INNER) {
      throw new TypeError("ports come from a MessageChannel");
    }
    if (other) {
      [this.#other, other.#other] = [other, this];
    }
  }

  get onmessage(): Handler {
    return this.#onmessage ?? null;
  }

  set onmessage(handler: Handler) {
    if (this.#onmessage === undefined) {
      this.addEventListener("message", (event) => this.#onmessage?.(event));
    }
    this.#onmessage = handler ?? null;
  }

  /** As in Node, a listener for messages starts the port. */
  addEventListener(...given: Parameters<EventTarget["addEventListener"]>): void {
    super.addEventListener(...given);
    if (given[0] === "message") {
      this.start();
    }
  }

  postMessage(message: unknown, options?: Iterable<unknown> | { transfer?: Iterable<unknown> }): void {
    const data = structuredClone(message, options && Symbol.iterator in options ? { transfer: options } : options);
    if (this.#other) {
      this.#other.#receive(data);
    }
  }

  start(): void {
    const held = this.#held ?? [];
    this.#held = undefined;
    held.forEach((data) => this.#receive(data));
  }

  close(): void {
    for (const port of this.#other ? [this, this.#other] : []) {
      port.#other = undefined;
      setImmediate(() => port.dispatchEvent(new Event("close")));
    }
  }

  ref(): void {}

  unref(): void {}

  #receive(data: unknown): void {
    if (this.#held) {
      this.#held.push(data);
    } else {
      setImmediate(() => this.dispatchEvent(Object.defineProperty(new MessageEvent("message"), "data", { value: data })));
    }
  }
}

export class MessageChannel {
  readonly port1 = new MessagePort(INNER);
  readonly port2 = new MessagePort(INNER, this.port1);
}
