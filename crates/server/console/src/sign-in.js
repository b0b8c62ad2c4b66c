// Asks for a token: pasted, or read from a file that stays in the browser.

import { Problem, signIn } from "./api.js";
import { fill, h } from "./dom.js";
import { notice } from "./widgets.js";

const FILE_BYTES_MAX = 1 << 20;

/** @param {string} [reason] Why the last token was given up. */
export function signInPage(reason) {
  const trouble = h("div", { role: "alert" }, reason && notice("warn", reason));

  /** @param {string} text A token, or a file that holds one, such as a cluster file. */
  async function attempt(text) {
    const token = text.match(/\btorpor_(?:[a-z0-9-]+_)?[0-9a-f]{64}\b/)?.[0];
    if (!token && text.includes("torpor-metrics_"))
      return fill(
        trouble,
        notice("bad", "That is the token for metrics. Use the operator's, or a tenant's."),
      );
    if (!token)
      return fill(
        trouble,
        notice(
          "bad",
          "That is no whole token. One starts with torpor_ and ends with 64 hex digits.",
        ),
      );
    try {
      await signIn(token);
    } catch (error) {
      if (!(error instanceof Problem)) throw error;
      fill(trouble, notice("bad", error.message));
    }
  }

  async function chosen() {
    await attempt((await file.files?.[0]?.slice(0, FILE_BYTES_MAX).text()) ?? "");
    file.value = "";
  }

  // It has no name, so not even a form that was sent by the browser would put it in an address.
  const token = h("input", {
    type: "password",
    id: "token",
    placeholder: "torpor_…",
    autocomplete: "current-password",
    required: true,
  });
  const file = h("input", { type: "file", hidden: true, change: chosen });
  const submit = (/** @type {SubmitEvent} */ event) => (
    event.preventDefault(),
    attempt(token.value)
  );
  document.title = "Sign in · Torpor";
  queueMicrotask(() => token.focus());
  return h(
    "main",
    { class: "entrance" },
    h(
      "form",
      { class: "card", submit },
      h("img", { src: "icon.svg", alt: "", width: 44, height: 44 }),
      h("h1", {}, "Sign in to Torpor"),
      h(
        "p",
        { class: "remark" },
        "The operator's token shows the whole cluster, and a tenant's shows that tenant. Only this tab keeps it.",
      ),
      h("label", { for: "token" }, "Token"),
      token,
      trouble,
      h("button", { class: "primary" }, "Sign in"),
      h("button", { type: "button", click: () => file.click() }, "Read it from a file…"),
      file,
      h(
        "p",
        { class: "remark" },
        "After ",
        h("code", {}, "torpor up"),
        " it is in ",
        h("code", {}, ".torpor/operator.token"),
      ),
    ),
  );
}
