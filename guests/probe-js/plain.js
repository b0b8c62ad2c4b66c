// The test guest in JavaScript, with no framework.

import { behave } from "./behave.js";
import { endings } from "./endings.js";
import { objects } from "./objects.js";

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
  const { pathname, search } = new URL(fetched.request.url);
  const ending = endings[pathname.slice(1)] ?? objects[pathname.slice(1)];
  fetched.respondWith(ending ? ending(fetched, search.slice(1)) : answer(fetched.request));
});
