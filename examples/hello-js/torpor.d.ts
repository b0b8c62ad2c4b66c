// What a service on Torpor has beside the web's APIs.

/** The manifest's variables, and the service's secrets. */
type Env = Record<string, string | undefined>;

interface CallContext {
  /** Keeps the call running after its response, until the promise has settled. */
  waitUntil(promise: Promise<unknown>): void;
}

/** The default export of a service. */
interface Service<Attachment = any> {
  fetch(request: Request, env: Env, context: CallContext): Response | Promise<Response>;
  /** Gets the messages of `torpor:jobs`. One that is neither acknowledged nor retried is done, unless this throws. */
  queue?(batch: MessageBatch, env: Env, context: CallContext): void | Promise<void>;
  /** These need `websockets = true` in the manifest. */
  websocket?: {
    /** A response refuses the connection. */
    open?(socket: HeldSocket<Attachment>, request: Request, env: Env, context: CallContext): unknown;
    message?(socket: HeldSocket<Attachment>, data: string | Uint8Array<ArrayBuffer>, env: Env, context: CallContext): unknown;
    close?(socket: HeldSocket<Attachment>, event: { code: number; reason: string }, env: Env, context: CallContext): unknown;
  };
}

/** A client's WebSocket, which the node holds. Its methods take effect once the handlers have returned. */
interface HeldSocket<Attachment> {
  readonly id: string;
  readonly url: string;
  /** Set it in `open` to one of the subprotocols that the client has offered. */
  protocol: string;
  /** Up to 4,000 bytes of JSON, which later calls for this socket get. */
  attachment: Attachment;
  send(data: string | ArrayBuffer | ArrayBufferView): void;
  subscribe(channel: string): void;
  unsubscribe(channel: string): void;
  close(code?: number, reason?: string): void;
}

declare module "torpor:channels" {
  /** Sends a message to a channel of this service, and gives the number of its subscribers. */
  export function publish(channel: string, data: string | ArrayBuffer | ArrayBufferView): Promise<number>;
  /** A response that the node holds open as an event stream. After `start`, each message of these channels is an event. */
  export function subscribe(channels: string | Iterable<string>, start?: string): Response;
}

/** It has one message. */
interface MessageBatch<Body = unknown> {
  queue: string;
  messages: {
    id: string;
    timestamp: Date;
    /** Counts from 1. */
    attempts: number;
    body: Body;
    ack(): void;
    retry(options?: { delaySeconds?: number }): void;
  }[];
  ackAll(): void;
  retryAll(options?: { delaySeconds?: number }): void;
}

declare module "torpor:jobs" {
  interface SendOptions {
    /** The default is `bytes` for binary data, and otherwise `json`. */
    contentType?: "json" | "text" | "bytes";
    delaySeconds?: number;
    /** The same key makes no second job. */
    key?: string | number | null;
  }

  /** Each message becomes a job, whose ID this gives. A batch is not atomic. */
  interface Queue {
    send(body: unknown, options?: SendOptions): Promise<string>;
    sendBatch(messages: Iterable<SendOptions & { body: unknown }>, options?: { delaySeconds?: number }): Promise<string[]>;
  }

  /** Its messages go to the `queue` handler of `service`, or else to the service's own. That service needs `[jobs]`. */
  export function queue(name?: string, service?: string): Queue;
  /** These two are of the queue `default`. */
  export const send: Queue["send"];
  export const sendBatch: Queue["sendBatch"];
}

declare module "torpor:key-value" {
  /** A string is stored in UTF-8. */
  type Value = string | ArrayBuffer | ArrayBufferView;

  /** The forms in which a value can be read. */
  interface Forms {
    text: string;
    json: unknown;
    bytes: Uint8Array<ArrayBuffer>;
  }

  /** With neither, the key lasts. */
  type Expiry = { ttlSeconds?: number; expiresAt?: never } | { expiresAt?: Date; ttlSeconds?: never };

  /** A value of `null` stands for an absent key. */
  type Condition = { key: string; value: Value | null } | { key: string; exists: boolean };

  type Write =
    | ({ op: "set"; key: string; value: Value } & Expiry)
    | { op: "delete"; key: string }
    | ({ op: "increment"; key: string; delta?: number | bigint } & Expiry)
    | ({ op: "expire"; key: string } & Expiry);

  interface BatchResult {
    committed: boolean;
    /** The places of the conditions that do not hold. */
    failed: number[];
    /** The sum of each increment. */
    counters: (number | bigint)[];
  }

  /** The listing is complete once `cursor` is `null`. Any page may be short, or empty. */
  interface Page<Read> {
    entries: { key: string; value: Read; expiresAt: Date | null }[];
    cursor: string | null;
  }

  /** Each method but `keys` is atomic. An absent key reads as `null`. */
  interface Store {
    get<Form extends keyof Forms = "text">(key: string, form?: Form): Promise<Forms[Form] | null>;
    getMany<Form extends keyof Forms = "text">(keys: string[], form?: Form): Promise<(Forms[Form] | null)[]>;
    has(key: string): Promise<boolean>;
    /** It replaces the key's expiry too. */
    set(key: string, value: Value, expiry?: Expiry): Promise<void>;
    setMany(entries: Iterable<[string, Value]>, expiry?: Expiry): Promise<void>;
    delete(key: string): Promise<void>;
    deleteMany(keys: string[]): Promise<void>;
    /** Adds to a counter, which starts at zero, and gives the sum. A sum that a number would round comes as a bigint. Only a new counter gets the expiry. */
    increment(key: string, delta?: number, expiry?: Expiry): Promise<number>;
    increment(key: string, delta: bigint, expiry?: Expiry): Promise<bigint>;
    /** Replaces the key's expiry, and says whether the key exists. */
    expire(key: string, expiry?: Expiry): Promise<boolean>;
    /** Makes all of the writes if all conditions hold, and otherwise none. */
    batch(batch: { conditions?: Condition[]; writes?: Write[] }): Promise<BatchResult>;
    /** Stores what `change` makes of the value. It runs again if another call has changed the value meanwhile. */
    update<Next extends Value, Form extends keyof Forms = "text">(
      key: string,
      change: (current: Forms[Form] | null) => Next | Promise<Next>,
      form?: Form,
    ): Promise<Next>;
    keys(options?: { prefix?: string }): AsyncIterable<string>;
    list<Form extends keyof Forms = "text">(options?: { prefix?: string; cursor?: string | null; limit?: number; form?: Form }): Promise<Page<Forms[Form]>>;
  }

  /** The name must be among the manifest's `key_value_stores`. The default is `default`. */
  export function open(name?: string): Store;
}
