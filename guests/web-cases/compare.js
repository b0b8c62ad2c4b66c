// Usage: node compare.js URL [HOST]   runs the cases on a build of guest.js, and fails if an answer differs from Node's
//        node compare.js --record     writes this Node's answer under each case that has none
//
// README.md describes the files.

import { readdirSync, readFileSync, writeFileSync } from "node:fs";

import { ask, withoutMessage } from "./ask.js";
import { evaluate } from "./evaluate.js";
import { startOrigin } from "./origin.js";

const ANSWER = "  => ";
const origin = await startOrigin(await startOrigin());
const at = (/** @type {string} */ path) => new URL(path, import.meta.url);
const linesOf = (/** @type {URL} */ file) => readFileSync(file, "utf8").trimEnd().split("\n");
const isCase = (/** @type {string} */ line) => /^[^#\s]/.test(line);
const files = readdirSync(at("cases")).map((name) => at(`cases/${name}`));

/** @returns {Promise<void>} */
async function record() {
  for (const file of files) {
    const [lines, written] = [linesOf(file), /** @type {string[]} */ ([])];
    for (const [number, line] of lines.entries()) {
      written.push(line);
      if (isCase(line) && !lines[number + 1]?.startsWith(ANSWER)) {
        written.push(ANSWER + withoutMessage(await evaluate(line, origin)));
      }
    }
    writeFileSync(file, `${written.join("\n")}\n`);
  }
}

/**
 * @param {string} url
 * @param {string} host
 * @returns {Promise<boolean>} Whether all is as recorded.
 */
async function compare(url, host = new URL(url).host) {
  const gaps = new Map(linesOf(at("gaps.txt")).filter(isCase).map((line) => [line.replace(/^\w+ +/, ""), line.split(" ")[0]]));
  const counts = { right: 0, throws: 0, differs: 0, fails: 0 };
  let surprises = 0;
  for (const lines of files.map(linesOf)) {
    for (const [number, code] of lines.entries()) {
      if (!isCase(code)) {
        continue;
      }
      const [expected, got] = [lines[number + 1].slice(ANSWER.length), await ask(url, host, code, origin)];
      const wrong = got.startsWith("throws ") ? "throws" : got.startsWith("status ") ? "fails" : "differs";
      const [verdict, listed] = /** @type {const} */ ([withoutMessage(got) === expected ? "right" : wrong, gaps.get(code) ?? "right"]);
      gaps.delete(code);
      counts[verdict]++;
      if (verdict !== listed) {
        surprises++;
        console.log(`${verdict} ${code}\n  Listed: ${listed}\n  Node:   ${expected}\n  Guest:  ${got}`);
      }
    }
  }
  gaps.forEach((_, code) => console.log(`${code}\n  It is listed as a gap, and is no case.`));
  console.log(counts);
  return surprises + gaps.size === 0;
}

const [url, host] = process.argv.slice(2);
const passed = url === "--record" ? await record().then(() => true) : await compare(url, host);
// The origin still has connections open, so the process must be ended, once a pipe has taken its output.
process.stdout.write("", () => process.exit(passed ? 0 : 1));
