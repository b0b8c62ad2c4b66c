// The classes of the Streams Standard, and what `node:stream` asks of them.
//
// They do what the standard's algorithms do, in the same order. But they make a promise only where a service
// can see one, so a chunk passes a pipe in two jobs. journal/streams-in-javascript.md has the reasons.

import { INNER } from "../values.js";
import { ReadableStream } from "./readable.js";
import type { Sink } from "./sink.js";
import type { Source } from "./source.js";
import { Outcome } from "./steps.js";
import { WritableStream } from "./writable.js";

export { ReadableByteStreamController, ReadableStreamBYOBRequest } from "./byte-source.js";
export { ByteLengthQueuingStrategy, CountQueuingStrategy } from "./options.js";
export { ReadableStream, ReadableStreamBYOBReader, ReadableStreamDefaultReader } from "./readable.js";
export { ReadableStreamDefaultController } from "./source.js";
export { TransformStream, TransformStreamDefaultController } from "./transform.js";
export { WritableStream, WritableStreamDefaultController, WritableStreamDefaultWriter } from "./writable.js";

function tellNode<Inner extends Sink | Source>(Class: { prototype: { [INNER]: Inner } }, own: Record<string, (inner: Inner) => unknown>): void {
  const facts: typeof own = {
    ...own,
    "stream.errored": (inner) => inner.state === "errored",
    "webstream.controllerErrorFunction": (inner) => (reason: unknown) => inner.error(reason),
    "webstream.isClosedPromise": (inner) => (inner.ended || inner.tell((inner.ended = new Outcome())), inner.ended),
  };
  for (const [name, fact] of Object.entries(facts)) {
    Object.defineProperty(Class.prototype, Symbol.for(`nodejs.${name}`), {
      configurable: true,
      get() {
        return this[INNER] && fact(this[INNER]);
      },
    });
  }
}

tellNode(ReadableStream, { "stream.disturbed": (inner) => inner.isDisturbed, "stream.readable": (inner) => inner.state === "readable" });
tellNode(WritableStream, { "stream.writable": (inner) => inner.state === "writable" });
