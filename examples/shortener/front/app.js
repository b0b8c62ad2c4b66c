// The shortener's public side. `POST /` with a URL makes a link, and `GET /CODE` follows one.

const LINKS = "http://links.torpor.internal/links";

/**
 * @param {number} status
 * @param {string} body
 * @returns {Response}
 */
function text(status, body) {
  return new Response(`${body}\n`, {
    status,
    headers: { "content-type": "text/plain; charset=utf-8" },
  });
}

/**
 * @param {Request} request
 * @returns {Promise<Response>}
 */
async function shorten(request) {
  const made = await fetch(LINKS, { method: "POST", body: await request.text() });
  const body = await made.text();
  return text(made.status, made.ok ? new URL(body, request.url).href : body);
}

/**
 * @param {string} code
 * @param {Env} env
 * @returns {Promise<Response>}
 */
async function follow(code, env) {
  const found = await fetch(`${LINKS}/${code}/visits`, { method: "POST" });
  const body = await found.text();
  if (!found.ok) {
    return text(found.status, body);
  }
  const status = Number(env.redirect_status ?? 302);
  return new Response(null, { status, headers: { location: body } });
}

/**
 * @param {Request} request
 * @param {Env} env
 * @returns {Promise<Response>}
 */
async function answer(request, env) {
  const code = new URL(request.url).pathname.slice(1);
  if (code === "") {
    return request.method === "POST" ? shorten(request) : text(200, "POST a URL to shorten it.");
  }
  return /^[0-9a-f]{1,16}$/.test(code) ? follow(code, env) : text(404, "there is no such link");
}

export default { fetch: answer };
