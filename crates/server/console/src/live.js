// Parts of a page that load, and perhaps keep loading. A hidden tab asks for nothing.

import { Problem } from "./api.js";
import { fill, h } from "./dom.js";
import { notice } from "./widgets.js";

export const REFRESH_MS = 5000;

/** @param {number} ms @param {AbortSignal} signal */
async function rest(ms, signal) {
  await new Promise((resolve) => setTimeout(resolve, ms));
  while (document.hidden && !signal.aborted) {
    await new Promise((resolve) =>
      document.addEventListener("visibilitychange", resolve, { once: true }),
    );
  }
}

/**
 * Shows what `draw` makes of what `load` gives, again every `everyMs` if that is set. After a
 * failure the last good content stays, dimmed and under the reason.
 * @template T
 * @param {AbortSignal} signal @param {() => Promise<T>} load @param {(loaded: T) => Child[]} draw
 * @param {number} [everyMs]
 */
export function live(signal, load, draw, everyMs) {
  const trouble = h("div", { role: "alert" });
  const content = h("div", { class: "stack" }, h("p", { class: "empty loading" }, "Loading…"));
  let shown = "";

  async function refresh() {
    try {
      const loaded = await load();
      // Drawing the same again would take the user's selection away.
      const json = JSON.stringify(loaded);
      if (json !== shown && !signal.aborted) fill(content, ...draw(loaded));
      shown = json;
      trouble.replaceChildren();
      content.classList.remove("stale");
    } catch (error) {
      if (!(error instanceof Problem)) throw error;
      const retry = !everyMs && h("button", { click: refresh }, "Try again");
      const text = shown ? `${error.message} This is what was last known.` : error.message;
      if (retry || trouble.textContent !== text) fill(trouble, notice("bad", text, retry));
      if (shown) content.classList.add("stale");
      else content.replaceChildren();
    }
  }

  (async () => {
    do {
      await refresh();
      if (everyMs) await rest(everyMs, signal);
    } while (everyMs && !signal.aborted);
  })();
  return h("div", { class: "stack" }, trouble, content);
}
