// Parts of a page that load, and perhaps keep loading. A hidden tab asks for nothing.

import { Problem } from "./api.js";
import { fill, h } from "./dom.js";
import { notice } from "./widgets.js";

export const REFRESH_MS = 5000;
/** A node waits a second for a silent peer. What takes longer than this to refresh is marked as old. */
const SLOW_MS = 3000;
/** After these, nothing that was shown is true, or the user's to see. */
const VOIDING = ["unauthorized", "forbidden", "service_not_found", "not_found"];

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
 * failure, or while an answer is late, the last good content stays, dimmed and under the reason.
 * @template T
 * @param {AbortSignal} signal @param {() => Promise<T>} load @param {(loaded: T) => Child[]} draw
 * @param {number} [everyMs]
 */
export function live(signal, load, draw, everyMs) {
  const trouble = h("div", { role: "alert" });
  const content = h("div", { class: "stack" }, h("p", { class: "empty loading" }, "Loading…"));
  let shown = "";

  /** @param {Tone} tone @param {string} reason @param {Child} [retry] */
  function doubt(tone, reason, retry) {
    const text = shown ? `${reason} This is what was last known.` : reason;
    if (retry || trouble.textContent !== text) fill(trouble, notice(tone, text, retry));
    if (shown) content.classList.add("stale");
    else content.replaceChildren();
  }

  async function refresh() {
    const late = () => shown && !trouble.firstChild && doubt("warn", "The answer is late.");
    const timer = setTimeout(late, SLOW_MS);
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
      if (VOIDING.includes(error.code)) shown = "";
      doubt("bad", error.message, !everyMs && h("button", { click: refresh }, "Try again"));
    } finally {
      clearTimeout(timer);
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
