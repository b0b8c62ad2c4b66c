// The small `process` that bundlers give browsers.

import { env } from "./environment.js";
import { nextTick } from "./loop.js";
import { ignore } from "./values.js";

export const process = {
  env,
  argv: [],
  browser: true,
  version: "",
  versions: {},
  cwd: () => "/",
  nextTick,
  // No event of a process ever happens.
  on: ignore,
  once: ignore,
  off: ignore,
  removeListener: ignore,
};
