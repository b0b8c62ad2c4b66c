// For `torpor-bench apps --workerd`. It gives each host name an isolate of its own, with the app that the name starts with.
// workerd never frees an isolate that has a name. So after a request to the host "full", each call to a further host gets a new one with no name.

/** @type {Set<string>} */
const kept = new Set();
let isFull = false;

export default {
  /**
   * @param {Request} request
   * @param {Record<string, any>} env
   */
  fetch(request, env) {
    const host = request.headers.get("host") ?? "";
    if (host === "full") {
      isFull = true;
      return new Response();
    }
    if (!isFull) kept.add(host);
    const app = host.split(".")[0].replace(/-\d+$/, "");
    const worker = () => ({ compatibilityDate: "2026-01-01", compatibilityFlags: env[`${app}-flags`] ?? [], mainModule: "app.js", modules: { "app.js": env[app] }, globalOutbound: null });
    return env.loader.get(kept.has(host) ? host : null, worker).getEntrypoint().fetch(request);
  },
};
