// Usage: node pack.js OUTPUT. Packs the modules that a service can import, for ../src/modules.rs.
//
// A module is ours, or else the one in the library of the Node that runs this. Each of Node's public modules
// also gets its shape: its names and its constants, from which ../web/modules.ts makes stubs for what is missing.

import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { builtinModules, createRequire } from "node:module";
import { transformSync } from "esbuild";

/** What we take from Node. They are plain JavaScript, on the bindings in node/internal/bindings.ts. */
const TAKEN = `_http_common _http_incoming _http_outgoing _http_server assert assert/strict buffer diagnostics_channel events
  path path/posix path/win32 punycode querystring readline readline/promises stream stream/consumers stream/promises
  string_decoder url util util/types zlib`.split(/\s+/);
const TAKEN_INTERNALS = `assert assert/ buffer constants errors events/ fixed_queue freelist http mime net per_context/primordials
  querystring readline/ repl/history streams/ util util/colors util/comparisons util/diff util/inspect util/parse_args/ util/types validators
  webstreams/adapters`.split(/\s+/);
/** Each is a module, a text of it, and what replaces that. @type {[string, string | RegExp, string][]} */
const EDITS = [
  // Its 400 classes would take half a megabyte. Each is now made as it is first asked for.
  [
    "internal/errors",
    "function E(sym, val, def, ...otherClasses) {",
    `function E(sym, ...rest) {
      ObjectDefineProperty(codes, sym, { configurable: true, get: () => (delete codes[sym], makeCode(sym, ...rest), codes[sym]) });
    }
    function makeCode(sym, val, def, ...otherClasses) {`,
  ],
  // The node hides a secret only where it is whole, so a value that is too long to quote is left out.
  ["internal/errors", /\$\{StringPrototypeSlice\((value|inspected), 0, \d+\)\}\.\.\./g, "..."],
  ["internal/assert/assertion_error", /\$\{StringPrototypeSlice\((string|res|other), [^)]+\)\}\.\.\./g, "..."],
  // It reads the header's bytes as UTF-8, for a head that is written as such. Ours has a character for each byte.
  ["_http_outgoing", "isContentDispositionField(key) && self._contentLength", "false"],
  // QuickJS has it only with threads.
  ["internal/per_context/primordials", "'Atomics',", ""],
];
/** They would tell of the machine that builds the engine, or are large. */
const UNSHAPED = ["process", "sqlite", "test", "test/reporters", "sea", "wasi", "trace_events", "repl"];

const library = process.binding("natives");
const require = createRequire(import.meta.url);
const folder = import.meta.dirname;
/** @type {Map<string, string>} */
const sources = new Map();

/** @type {(name: string, source: string, loader: "js" | "ts") => void} */
function add(name, source, loader) {
  const { code } = transformSync(source, { loader, minifyWhitespace: true, minifySyntax: true, legalComments: "none" });
  sources.set(name, `(function(exports,require,module,process,internalBinding,primordials,engine){"use strict";${code}})`);
}

for (const [name, source] of Object.entries(library)) {
  const isInternal = TAKEN_INTERNALS.some((it) => (it.endsWith("/") ? name.startsWith(`internal/${it}`) : name === `internal/${it}`));
  if (isInternal || TAKEN.includes(name)) {
    const edited = EDITS.filter((it) => it[0] === name).reduce((text, [, old, replacement]) => {
      if (text.replace(old, replacement) === text) {
        throw new Error(`${name} no longer has ${old}`);
      }
      return text.replace(old, replacement);
    }, source);
    add(name, edited, "js");
  }
}

for (const file of readdirSync(folder, { recursive: true, encoding: "utf8" }).filter((it) => /\/.*\.ts$/.test(it))) {
  add(file.slice(0, -3).replace("/", ":").replace(/^node:/, ""), readFileSync(`${folder}/${file}`, "utf8"), "ts");
}

/**
 * A function is `null`, and what is neither that nor data is left out.
 * @type {(value: any, depth: number) => unknown}
 */
function shapeOf(value, depth) {
  if (typeof value === "function" && depth) {
    return null;
  }
  if (Object(value) !== value) {
    return typeof value === "symbol" || value === null || value === Infinity ? undefined : value;
  }
  const isPlain = [null, Object.prototype].includes(Object.getPrototypeOf(value));
  return !depth || (isPlain && depth < 4) ? Object.fromEntries(Object.keys(value).map((it) => [it, shapeOf(value[it], depth + 1)])) : undefined;
}

const names = builtinModules.map((it) => it.replace("node:", ""));
for (const name of names) {
  const shape = UNSHAPED.includes(name) || TAKEN.includes(name) ? {} : shapeOf(require(name), 0);
  sources.set(`shape:${name}`, `(${JSON.stringify(shape, (key, value) => (/^_(cache|pathCache)$|^(execArgv|env)$/.test(key) ? undefined : value))})`);
}
const [{ availableLocales }, { defaultContent }] = ["availableLocales", "defaultContent"].map((it) => require(`cldr-core/${it}.json`));
const facts = {
  currencies: Intl.supportedValuesOf("currency"),
  collators: [...availableLocales.full, ...defaultContent].filter((it) => new Intl.Collator(it).resolvedOptions().locale === it).join(" "),
  version: process.versions.node,
  modules: builtinModules,
  methods: require("http").METHODS,
  errors: [...require("util").getSystemErrorMap()],
  constants: { os: require("os").constants, zlib: process.binding("constants").zlib },
};
for (const [name, fact] of Object.entries(facts)) {
  sources.set(`fact:${name}`, `(${JSON.stringify(fact, (_, value) => (value === Infinity ? "Infinity" : value)).replaceAll('"Infinity"', "Infinity")})`);
}

writeFileSync(process.argv[2], [...sources.keys()].sort().map((name) => `\0${name}\0${sources.get(name)}`).join("") + "\0");
