// Uses the key-value store `default`. The path is a behaviour.

import { increment } from "wasi:keyvalue/atomics@0.2.0-draft2";
import { open } from "wasi:keyvalue/store@0.2.0-draft2";

/**
 * @param {unknown} value
 * @returns {Uint8Array<ArrayBuffer> | string | undefined} What was stored, or that it was refused.
 */
function store(value) {
  try {
    open("default").set("key", value);
  } catch {
    return "refused";
  }
  return open("default").get("key");
}

/** @type {Record<string, () => BodyInit | undefined>} */
const behaviours = {
  "/bytes": () => store(new TextEncoder().encode("value")),
  "/text": () => store("value"),
  "/up": () => String(increment(open("default"), "count", 1n)),
  "/down": () => String(increment(open("default"), "count", -1n)),
};

addEventListener("fetch", (event) => {
  const fetched = /** @type {FetchEvent} */ (event);
  fetched.respondWith(new Response(behaviours[new URL(fetched.request.url).pathname]()));
});
