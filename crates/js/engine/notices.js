// Usage: node notices.js NODE_PREFIX. Prints the licence notices of the libraries in the engine. Where one offers a choice, that is MIT.

import { execFileSync, execSync } from "node:child_process";
import { readdirSync, readFileSync } from "node:fs";
import { dirname } from "node:path";

const cargo = (/** @type {string} */ words) => execSync(`cargo ${words} --locked`, { encoding: "utf8", maxBuffer: 1 << 26 });
const linked = cargo("tree --target wasm32-wasip2 --edges normal,no-proc-macro --prefix none");
/** @type {{ name: string, version: string, manifest_path: string, license: string }[]} */
const crates = JSON.parse(cargo("metadata --format-version 1")).packages;
const libraries = crates
  .filter(({ name, version }) => linked.includes(`\n${name} v${version}`) && name !== "getrandom")
  .map(({ name, manifest_path, license }) => ({ name, folder: dirname(manifest_path), license }));
const sys = libraries.find((it) => it.name === "rquickjs-sys")?.folder;
libraries.push({ name: "QuickJS", folder: `${sys}/quickjs`, license: "MIT" }, { name: "wasi-libc", folder: `${sys}/vendor/wasi-libc`, license: "MIT" });
for (const name of Object.keys(JSON.parse(readFileSync("package.json", "utf8")).dependencies)) {
  libraries.push({ name, folder: `node_modules/${name}`, license: "MIT" });
}

// Node's packages have no file with its licence, which heads its oldest modules.
const ofNode = execFileSync(`${process.argv[2]}/bin/node`, ["--no-warnings", "--print", "process.binding('natives').events"], { encoding: "utf8" });

/** @type {Map<string, string[]>} */
const namesByText = new Map([[ofNode.split("\n\n")[0].replace(/^\/\/ ?/gm, ""), ["Node.js"]]]);
for (const { name, folder, license } of libraries) {
  const files = readdirSync(folder).filter((it) => /^(licen[cs]e|copying|notice)/i.test(it));
  const chosen = files.filter((it) => !/apache/i.test(it) || !files.some((other) => /mit/i.test(other)));
  const text = chosen.map((it) => readFileSync(`${folder}/${it}`, "utf8").trim()).join("\n\n") || `Licensed under ${license}.`;
  namesByText.set(text, [...(namesByText.get(text) ?? []), name]);
}

console.log("The JavaScript engine, which is in torpor and in each component that it builds from a script, holds these libraries.");
namesByText.forEach((names, text) => console.log(`\n==== ${names.join(", ")}\n\n${text}`));
