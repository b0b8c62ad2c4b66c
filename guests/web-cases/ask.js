// Has a build of guest.js run a case.

import { request } from "node:http";
import { text } from "node:stream/consumers";

/** The words of an error differ between engines. */
export const withoutMessage = (/** @type {string} */ answer) => answer.replace(/^(throws \w+):.*/s, "$1");

/**
 * @param {string} url
 * @param {string} host
 * @param {string} code
 * @param {string} origin
 * @returns {Promise<string>}
 */
export function ask(url, host, code, origin) {
  return new Promise((resolve, reject) => {
    const call = request(url, { method: "POST", headers: { host } }, (response) => {
      text(response).then((body) => resolve(response.statusCode === 200 ? body : `status ${response.statusCode}: ${body}`), reject);
    });
    call.on("error", reject).end(JSON.stringify({ code, origin }));
  });
}
