// The box that goes to a tenant or a service by name, and suggests those that start with its text.

import { get, ownTenant, place } from "./api.js";
import { fill, h } from "./dom.js";

export const NAME = "[a-z0-9](?:[a-z0-9-]{0,61}[a-z0-9])?";
const ALPHABET = "-0123456789abcdefghijklmnopqrstuvwxyz";
const SUGGESTIONS = 8;
const PAUSE_MS = 150;

/** The last name before all that start with `prefix`, as a list's cursor. @param {string} prefix */
function nameBefore(prefix) {
  const lower = ALPHABET[ALPHABET.indexOf(prefix.slice(-1)) - 1];
  const name = lower ? (prefix.slice(0, -1) + lower).padEnd(63, "z") : prefix;
  return name.replace(/^-.*|-+$/, "");
}

/** A tenant needs to type only a service. @param {string} text */
function parse(text) {
  const names = text.trim().toLowerCase().split("/");
  const tenant = ownTenant();
  return tenant && names.length === 1 ? [tenant, ...names] : names;
}

/** @param {string} text @param {AbortSignal} signal */
async function suggest(text, signal) {
  const [tenant, service] = parse(text);
  const prefix = service ?? tenant;
  const path =
    service === undefined ? "v1/tenants" : `v1/${place(encodeURIComponent(tenant))}/services`;
  /** @type {Page<{name?: string, tenant: string}>} */
  const page = await get(path, signal, { after: nameBefore(prefix), limit: SUGGESTIONS });
  const names = page.items.map((it) => it.name ?? it.tenant).filter((it) => it.startsWith(prefix));
  return names.map((name) => (text.includes("/") ? `${tenant}/${name}` : name));
}

export function jumpBox() {
  const hint = ownTenant() ? "Jump to a service" : "Jump to tenant or tenant/service";
  const options = h("datalist", { id: "suggestions" });
  let asking = new AbortController();

  /** @param {InputEvent} event */
  function typed(event) {
    input.setCustomValidity("");
    asking.abort();
    // Only the choice of a suggestion comes with no type, or this one.
    if ([undefined, "insertReplacementText"].includes(event.inputType)) return form.requestSubmit();
    const { signal } = (asking = new AbortController());
    const offer = (/** @type {string[]} */ names) =>
      signal.aborted || fill(options, ...names.map((value) => h("option", { value })));
    setTimeout(
      () => signal.aborted || suggest(input.value, signal).then(offer, () => offer([])),
      PAUSE_MS,
    );
  }

  /** @param {SubmitEvent} event */
  function go(event) {
    event.preventDefault();
    const names = parse(input.value.replace(/\/\s*$/, ""));
    if (names.length > 2 || !names.every((it) => new RegExp(`^${NAME}$`).test(it))) {
      input.setCustomValidity("A name has up to 63 letters, digits and inner hyphens.");
      return input.reportValidity();
    }
    location.hash = `#/${place(names[0], names[1])}`;
    asking.abort();
    form.reset();
  }

  const input = h("input", {
    id: "jump",
    list: options.id,
    placeholder: hint,
    "aria-label": hint,
    autocomplete: "off",
    autocapitalize: "none",
    spellcheck: "false",
    input: typed,
  });
  const form = h(
    "form",
    { class: "jump", role: "search", submit: go },
    input,
    h("kbd", { "aria-hidden": "true" }, "/"),
    options,
  );
  return form;
}
