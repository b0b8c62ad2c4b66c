// Runs one case. Node and the guest both use this file, so their answers can be compared as text.

const AsyncFunction = /** @type {FunctionConstructor} */ ((async () => {}).constructor);

/**
 * A text that tells apart any two values that a case may give. An error shows only its name.
 * @param {any} value
 * @returns {string}
 */
function show(value, depth = 4) {
  if (Object(value) !== value) {
    return typeof value === "string" ? JSON.stringify(value) : Object.is(value, -0) ? "-0" : String(value) + (typeof value === "bigint" ? "n" : "");
  }
  const kind = Object.prototype.toString.call(value).slice(8, -1);
  if (value instanceof Error || typeof value === "function" || !depth) {
    return value instanceof Error ? value.name : kind;
  }
  const inner = (/** @type {unknown} */ it) => show(it, depth - 1);
  const items = /Map|Set|Iterator/.test(kind) ? value : /Buffer|View/.test(kind) ? new Uint8Array(value.buffer ?? value) : /^(Date|Number|BigInt|Boolean)$/.test(kind) ? [value.valueOf()] : [];
  const fields = Reflect.ownKeys(value).map((key) => `${String(key)}:${inner(Object.getOwnPropertyDescriptor(value, key)?.value)}`);
  return `${kind}{${[...Array.from(items, inner), ...fields]}}`;
}

/** The names that a case may use beside the globals and `origin`. */
const helpers = {
  show: (/** @type {unknown} */ value) => show(value),
  /** Shows what it gives or throws. */
  tried(/** @type {() => unknown} */ run) {
    try {
      return show(run());
    } catch (error) {
      return `throws ${show(error)}`;
    }
  },
  node: async (/** @type {string} */ name) => (await import(`node:${name}`.toString())).default,
  /** The same numbers below a bound in every run. */
  dice(seed = 1) {
    return (/** @type {number} */ bound) => (seed = (seed * 48271) % 2147483647) % bound;
  },
  bytes: (/** @type {string} */ text) => new TextEncoder().encode(text),
  hex: (/** @type {ArrayBuffer} */ buffer) => Array.from(new Uint8Array(buffer), (it) => it.toString(16).padStart(2, "0")).join(""),
  sleep: (/** @type {number} */ ms) => new Promise((resolve) => setTimeout(resolve, ms)),
  /** Computes for that long, so that no timer fires. */
  spin(/** @type {number} */ ms) {
    for (const end = Date.now() + ms; Date.now() <= end; );
  },
  stream: (/** @type {unknown[]} */ ...chunks) =>
    new ReadableStream({
      start(controller) {
        chunks.forEach((it) => controller.enqueue(it));
        controller.close();
      },
    }),
  async chunks(/** @type {ReadableStream} */ stream) {
    const [reader, all] = [stream.getReader(), /** @type {unknown[]} */ ([])];
    for (let read = await reader.read(); !read.done; read = await reader.read()) {
      all.push(read.value);
    }
    return all;
  },
  post: (/** @type {BodyInit} */ body, /** @type {RequestInit} */ more) =>
    new Request("http://a.test/", /** @type {RequestInit} */ ({ method: "POST", body, duplex: "half", ...more })),
};

/**
 * Shows what JSON would lose.
 * @param {string} _
 * @param {unknown} value
 * @returns {unknown}
 */
function shown(_, value) {
  if (value === undefined || typeof value === "bigint" || (typeof value === "number" && !Number.isFinite(value))) {
    return `<${value}>`;
  }
  return value instanceof Uint8Array ? [...value] : value;
}

/**
 * @param {string} code An expression, or else the body of a function.
 * @param {string} origin The URL of origin.js.
 * @returns {Promise<string>} JSON, or `throws NAME: MESSAGE`.
 */
export async function evaluate(code, origin) {
  const compile = (/** @type {string} */ body) => new AsyncFunction("origin", ...Object.keys(helpers), `"use strict"; ${body}`);
  try {
    const run = compile(/^(const|let|try) /.test(code) ? code : `return ${code}`);
    const json = JSON.stringify(await run(origin, ...Object.values(helpers)), shown);
    return json.replace(/[^ -~]/g, (it) => `\\u${it.charCodeAt(0).toString(16).padStart(4, "0")}`).replaceAll(origin, "ORIGIN");
  } catch (error) {
    return error instanceof Error ? `throws ${error.name}: ${error.message}` : `throws ${error}`;
  }
}
