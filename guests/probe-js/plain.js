// The test guest in JavaScript, with no framework.

import { behave } from "./behave.js";

/**
 * @param {Request} request
 * @returns {Promise<Response>}
 */
async function answer(request) {
  const [, , , behaviour = "", number = "0"] = request.url.split("/");
  return new Response(await behave(behaviour, Number(number)));
}

addEventListener("fetch", (event) => {
  const fetched = /** @type {FetchEvent} */ (event);
  fetched.respondWith(answer(fetched.request));
});
