// The dialog that confirms a rollback.
//
// It names the generation that the user saw, so that it cannot undo a change made since. All its
// attempts share one key, so that trying again after a lost answer makes no second generation.

import { Problem, request } from "./api.js";
import { fill, h } from "./dom.js";
import { differences, settingsOf } from "./release.js";
import { facts, notice } from "./widgets.js";

/** @param {Problem} problem @param {number} seen */
function explain(problem, seen) {
  if (problem.code === "generation_mismatch") {
    return `The service has changed since generation ${seen}, so nothing was rolled back. Close this and look again.`;
  }
  const fate =
    problem.executed === "no"
      ? "This attempt changed nothing."
      : "The rollback may have been made. Trying again is safe: it happens once at most.";
  return `${problem.message} ${fate}`;
}

/**
 * `closed` is given the acknowledgment, if there was one.
 * @param {string} path @param {AbortSignal} signal @param {Generation} current @param {Generation} target
 * @param {(made?: Acknowledgment) => void} closed
 */
export function confirmRollback(path, signal, current, target, closed) {
  const headers = {
    "if-match": `"${current.generation}"`,
    "idempotency-key": `console-${crypto.getRandomValues(new BigUint64Array(2)).join("-")}`,
  };
  /** @type {Acknowledgment | undefined} */
  let made;

  async function send() {
    // Another choice of secrets would be another change, under the same key.
    confirm.disabled = cancel.disabled = old.disabled = true;
    try {
      const body = JSON.stringify({ rollback_to: target.generation, with_secrets: old.checked });
      made = await request(`${path}/generations`, { method: "POST", headers, body });
      dialog.close();
    } catch (error) {
      if (!(error instanceof Problem)) throw error;
      fill(trouble, notice("bad", explain(error, current.generation)));
      [confirm.textContent, cancel.textContent] = ["Try again", "Close"];
      confirm.hidden = error.code === "generation_mismatch";
      confirm.disabled = cancel.disabled = false;
      cancel.focus();
    }
  }

  const changed = differences(settingsOf(current.release), settingsOf(target.release)).filter(
    ({ name }) => !/^(Canary · )?Secrets$/.test(name),
  );
  const canary = target.release?.canary;
  const secrets = (canary?.revision ?? target.release?.stable)?.secrets ?? [];
  const old = h("input", { type: "checkbox" });
  const trouble = h("div", { role: "alert" });
  const confirm = h("button", { class: "primary", click: send }, "Roll back");
  const cancel = h("button", { autofocus: true, click: () => dialog.close() }, "Cancel");
  const dialog = h(
    "dialog",
    {
      "aria-labelledby": "rollback-title",
      // Escape must not hide the answer to a request that is under way.
      cancel: (/** @type {Event} */ event) => cancel.disabled && event.preventDefault(),
      close: () => (dialog.remove(), closed(made)),
    },
    h("h2", { id: "rollback-title" }, `Roll back to generation ${target.generation}?`),
    h(
      "p",
      {},
      `Generation ${current.generation} is replaced by a new one with the content of ${target.generation}. `,
      changed.length ? "This changes:" : "Their code and settings look the same.",
    ),
    changed.length > 0 &&
      facts(
        changed.map(({ name, was, is }) => [
          name,
          h("code", {}, was && h("del", {}, was), is && h("ins", {}, is)),
        ]),
      ),
    canary &&
      notice("warn", `Its canary comes back too, and takes ${canary.percent}% of the calls.`),
    secrets.length > 0 &&
      h(
        "label",
        { class: "row" },
        old,
        `Also bring back its old secrets (${secrets.join(", ")}), in place of the present ones`,
      ),
    trouble,
    h("footer", {}, cancel, confirm),
  );
  signal.addEventListener("abort", () => dialog.close());
  document.body.append(dialog);
  dialog.showModal();
}
