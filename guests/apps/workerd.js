// For `torpor-bench apps --workerd`. It gives each host name an isolate of its own, with the app that the name starts with.

export default {
  /**
   * @param {Request} request
   * @param {Record<string, any>} env
   */
  fetch(request, env) {
    const host = request.headers.get("host") ?? "";
    const worker = () => ({ compatibilityDate: "2026-01-01", mainModule: "app.js", modules: { "app.js": env[host.split("-")[0]] }, globalOutbound: null });
    return env.loader.get(host, worker).getEntrypoint().fetch(request);
  },
};
