// The Chromium on the PATH, or the one that CHROMIUM names.

import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";

export function launch() {
  const executablePath =
    process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  return chromium.launch({
    executablePath,
    args: ["--disable-gpu", "--disable-quic"],
    // Users' browsers have that cache.
    ignoreDefaultArgs: ["--disable-back-forward-cache"],
  });
}
