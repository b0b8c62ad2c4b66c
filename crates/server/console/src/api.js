// The control API of the node that served the page.
//
// The token lives in this tab's session storage, and leaves it only in an Authorization header.

const TOKEN = "torpor.token";
/** Longer than a node takes to give up on a shard. */
const WAIT_MS = 25_000;

export class Problem extends Error {
  /** @param {{code: string, detail: string, executed: string}} body */
  constructor({ code, detail, executed }) {
    super(`${detail[0].toUpperCase()}${detail.slice(1)}.`);
    this.code = code;
    this.executed = executed;
  }
}

/** Dispatches "change" at signing in and out. */
export const session = new EventTarget();

export const isSignedIn = () => sessionStorage.getItem(TOKEN) !== null;

/** Only chooses what to show: the node judges each request. Undefined for the operator. */
export const ownTenant = (token = sessionStorage.getItem(TOKEN)) =>
  token?.match(/^torpor_([a-z0-9-]+)_/)?.[1];

/** @param {string} token */
export async function signIn(token) {
  const tenant = ownTenant(token);
  await send(tenant ? `v1/tenants/${tenant}/usage?limit=1` : "v1/node", {}, token);
  sessionStorage.setItem(TOKEN, token);
  session.dispatchEvent(new CustomEvent("change"));
}

/** @param {string} [reason] */
export function signOut(reason) {
  sessionStorage.removeItem(TOKEN);
  session.dispatchEvent(new CustomEvent("change", { detail: reason }));
}

/** @typedef {{method?: string, body?: string, headers?: Record<string, string>, signal?: AbortSignal}} Options */

/** @param {string} path @param {Options} options @param {string | null} token */
async function send(path, { signal, ...options }, token) {
  const headers = { ...options.headers, authorization: `Bearer ${token}` };
  const ended = AbortSignal.any([AbortSignal.timeout(WAIT_MS), ...(signal ? [signal] : [])]);
  let answer, body;
  try {
    answer = await fetch(`../${path}`, { ...options, headers, cache: "no-store", signal: ended });
    body = await answer.json();
  } catch {
    // It is handled below, like a proxy's page of errors.
  }
  if (answer?.ok && body) return body;
  const detail = `${location.host} does not answer. Any other node serves the same console`;
  throw new Problem(body?.detail ? body : { code: "unreachable", detail, executed: "maybe" });
}

/** @param {string} path @param {Options} options @returns {Promise<any>} */
export async function request(path, options) {
  const token = sessionStorage.getItem(TOKEN);
  try {
    return await send(path, options, token);
  } catch (error) {
    const revoked = error instanceof Problem && error.code === "unauthorized";
    // Another token may have signed in meanwhile.
    const isCurrent = token !== null && token === sessionStorage.getItem(TOKEN);
    if (revoked && isCurrent) signOut("The cluster no longer takes that token.");
    throw error;
  }
}

/** @param {string} path @param {AbortSignal} signal @param {Record<string, string | number | null>} query */
export function get(path, signal, query = {}) {
  const given = Object.entries(query).flatMap(([name, it]) => (it ? [[name, String(it)]] : []));
  return request(given.length ? `${path}?${new URLSearchParams(given)}` : path, { signal });
}

/** The console's address of a tenant or a service is `#/` and this, and the API's `v1/` and this.
 * @param {string} tenant @param {string} [service] */
export const place = (tenant, service) =>
  `tenants/${tenant}${service ? `/services/${service}` : ""}`;
