// The generators' random choices. A seed decides them all.

import { createHash } from "node:crypto";

/** @type {Buffer} */
let block = Buffer.alloc(0);
let used = 0;

/** @param {string | Buffer} text */
export function seed(text) {
  [block, used] = [createHash("sha512").update(text).digest(), 0];
}

/** @param {number} count */
export function below(count) {
  if (used === block.length) {
    seed(block);
  }
  used += 4;
  return block.readUInt32LE(used - 4) % count;
}

/** @type {<T>(choices: ArrayLike<T>) => T} */
export const pick = (choices) => choices[below(choices.length)];

/** One of the words of a text. */
export const word = (/** @type {string} */ words) => pick(words.trim().split(/\s+/));

/** Runs one of them. */
export const either = (/** @type {(() => string)[]} */ ...makers) => pick(makers)();

/** The text, once in `count` times. */
export const maybe = (/** @type {string} */ text, count = 2) => (below(count) ? "" : text);

/** @type {(least: number, most: number, make: () => string, between?: string) => string} */
export const several = (least, most, make, between = ", ") => Array.from({ length: least + below(most - least + 1) }, () => make()).join(between);
