// The dialog that confirms a rollback.
//
// It names the generation that the user saw, so that it cannot undo a change made since. All its
// attempts share one key, so that trying again after a lost answer makes no second generation.

import { Problem, request } from "./api.js";
import { fill, h } from "./dom.js";
import { differences, settingsOf } from "./release.js";
import { facts, notice, showDialog } from "./widgets.js";

/** The refusals after which the same request can succeed. */
const PASSING = [
  "overloaded",
  "preparing",
  "quota_exceeded",
  "route_unavailable",
  "shard_unavailable",
];

/** `inDoubt` is whether this attempt or an earlier one may have taken effect.
 * @param {Problem} problem @param {number} seen @param {boolean} inDoubt */
function explain(problem, seen, inDoubt) {
  if (problem.code === "generation_mismatch") {
    const fate = inDoubt ? "perhaps by an earlier attempt" : "so nothing was rolled back";
    return `The service has changed since generation ${seen}, ${fate}. Close this and look again.`;
  }
  const fate = inDoubt
    ? "The rollback may have been made. Trying again is safe: it happens once at most."
    : "This attempt changed nothing.";
  return `${problem.message} ${fate}`;
}

/** @param {Release | null} release */
const secretsOf = (release) => [
  ...new Set([...(release?.stable.secrets ?? []), ...(release?.canary?.revision.secrets ?? [])]),
];

/**
 * The secrets of `present` that a rollback removes. Without `old`, those of its stable revision stay.
 * @param {Release | null} present @param {Release | null} old The release whose secrets come back.
 */
function removedSecrets(present, old) {
  const stable = present?.stable.secrets ?? [];
  // A secret that only a canary has is of no use to the other calls.
  const staying = (/** @type {string} */ name) =>
    stable.includes(name) ? (old?.stable.secrets ?? stable) : secretsOf(old);
  return secretsOf(present).filter((name) => !staying(name).includes(name));
}

/**
 * `present` has the service's secrets, also if it is deleted. `closed` is given the acknowledgment, if there was one.
 * @param {string} path @param {AbortSignal} signal
 * @param {{current: Generation, present: Release | null}} standing @param {Generation} target
 * @param {(made?: Acknowledgment) => void} closed
 */
export function confirmRollback(path, signal, { current, present }, target, closed) {
  const headers = {
    "if-match": `"${current.generation}"`,
    "idempotency-key": `console-${crypto.getRandomValues(new BigUint64Array(2)).join("-")}`,
  };
  /** @type {Acknowledgment | undefined} */
  let made;
  let inDoubt = false;

  async function send() {
    // Another choice of secrets would be another change, under the same key.
    confirm.disabled = cancel.disabled = old.disabled = true;
    try {
      const body = JSON.stringify({ rollback_to: target.generation, with_secrets: old.checked });
      made = await request(`${path}/generations`, { method: "POST", headers, body });
      dialog.close();
    } catch (error) {
      if (!(error instanceof Problem)) throw error;
      inDoubt ||= error.executed !== "no";
      fill(trouble, notice("bad", explain(error, current.generation, inDoubt)));
      [confirm.textContent, cancel.textContent] = ["Try again", "Close"];
      confirm.hidden = error.executed === "no" && !PASSING.includes(error.code);
      confirm.disabled = cancel.disabled = false;
      cancel.focus();
    }
  }

  const changed = differences(settingsOf(current.release), settingsOf(target.release)).filter(
    ({ name }) => !/^(Canary · )?Secrets$/.test(name),
  );
  const canary = target.release?.canary;
  const secrets = secretsOf(target.release);
  const loss = h("div", { role: "status" });
  function warn() {
    const names = removedSecrets(present, old.checked ? target.release : null).join(", ");
    const which = old.checked ? "that it did not have" : "that only the canary has";
    fill(loss, names && notice("warn", `This removes the secrets ${which}: ${names}.`));
  }
  const old = h("input", { type: "checkbox", change: warn });
  warn();
  const trouble = h("div", { role: "alert" });
  const confirm = h("button", { class: "primary", click: send }, "Roll back");
  const cancel = h("button", { autofocus: true, click: () => dialog.close() }, "Cancel");
  /** Escape must not hide the answer to such a request. */
  const isUnderWay = () => cancel.disabled && !made && !signal.aborted;
  const dialog = h(
    "dialog",
    {
      "aria-labelledby": "rollback-title",
      cancel: (/** @type {Event} */ event) => isUnderWay() && event.preventDefault(),
      // A browser lets a page prevent only one Escape in a row.
      close: () => (isUnderWay() ? dialog.showModal() : (dialog.remove(), closed(made))),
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
    !current.release &&
      notice("warn", "A deleted service's custom domains do not come back. Add them again."),
    canary &&
      notice("warn", `Its canary comes back too, and takes ${canary.percent}% of the calls.`),
    secrets.length > 0 &&
      h(
        "label",
        { class: "row" },
        old,
        `Also bring back its old secrets (${secrets.join(", ")}), in place of the present ones`,
      ),
    loss,
    trouble,
    h("footer", {}, cancel, confirm),
  );
  showDialog(dialog, signal);
}
