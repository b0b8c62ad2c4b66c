// Builds elements. A string only ever becomes a text node or an attribute's value, never markup.

/** @typedef {Record<string, string | number | boolean | undefined | ((event: any) => void)>} Props */

/**
 * A function listens to the event of its name, and `--name` sets a CSS variable.
 * @template {HTMLElement | SVGElement} E
 * @param {E} element @param {Props} props @param {Child[]} children
 */
function dress(element, props, children) {
  for (const [name, value] of Object.entries(props)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else if (name.startsWith("--")) element.style.setProperty(name, String(value));
    else if (value === true) element.setAttribute(name, "");
    else if (value !== false && value !== undefined) element.setAttribute(name, String(value));
  }
  element.append(...present(children));
  return element;
}

/** @param {Child[]} children */
const present = (children) => /** @type {(Node | string)[]} */ (children.filter(Boolean));

/**
 * @template {keyof HTMLElementTagNameMap} T
 * @param {T} tag @param {Props} props @param {Child[]} children
 */
export const h = (tag, props = {}, ...children) =>
  dress(document.createElement(tag), props, children);

/** @param {string} tag @param {Props} props @param {Child[]} children */
export const svg = (tag, props, ...children) =>
  dress(document.createElementNS("http://www.w3.org/2000/svg", tag), props, children);

/**
 * Replaces an element's children, and keeps the user's place: the focus and the scrolling.
 * @param {Element} parent @param {Child[]} children
 */
export function fill(parent, ...children) {
  const nodes = present(children);
  if (
    nodes.length === parent.childNodes.length &&
    nodes.every((it, at) => it === parent.childNodes[at])
  )
    return;
  const name = (/** @type {Element} */ it) => it.getAttribute("aria-label") ?? it.textContent;
  const active = document.activeElement;
  const focused = active && parent.contains(active) ? name(active) : null;
  const scrolled = [...parent.querySelectorAll(".scroll")].map((it) => it.scrollLeft);
  parent.replaceChildren(...nodes);
  parent.querySelectorAll(".scroll").forEach((it, at) => (it.scrollLeft = scrolled[at] ?? 0));
  const again =
    focused && [...parent.querySelectorAll("a, button")].find((it) => name(it) === focused);
  if (again instanceof HTMLElement) again.focus({ preventScroll: true });
}
