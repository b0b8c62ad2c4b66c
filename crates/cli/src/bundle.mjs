// Bundles a service's code with esbuild, for `torpor build`. Its one argument is the JSON of `Bundle` in bundle.rs.

import { execFileSync } from "node:child_process";
import { existsSync, writeFileSync } from "node:fs";
import { createRequire, isBuiltin, SourceMap } from "node:module";
import { dirname, relative, resolve } from "node:path";

const ESBUILD = "esbuild@0.28.2";
const LOADERS = { ".bin": "binary", ".html": "text", ".sql": "text", ".txt": "text" };

/** @type {{ main: string, output: string, worker: any, esbuild: any }} */
const { main, output, worker, esbuild: given } = JSON.parse(process.argv[2]);

/** The project's own if it has one. @returns {any} */
function findEsbuild() {
  const tools = resolve(dirname(output), "tools");
  for (const folder of [".", tools]) {
    try {
      return createRequire(resolve(folder, "any.js"))("esbuild");
    } catch {
      // It is not there.
    }
  }
  execFileSync("npm", ["install", "--prefix", tools, "--silent", "--no-audit", "--no-fund", ESBUILD], { stdio: "inherit" });
  return createRequire(resolve(tools, "any.js"))("esbuild");
}

/** Imports run in their order, so the bindings are there before `main` runs. */
const workerFiles = {
  entry: `import "torpor-worker:bindings"; import { adapt } from "torpor:worker"; import * as main from ${JSON.stringify(resolve(main))};
    export default adapt(Reflect.get(main, "default"), ${JSON.stringify(worker)});`,
  bindings: `${worker?.has_node ? 'import "node:process";' : ""} import { bind } from "torpor:worker"; bind(${JSON.stringify(worker)});`,
};

const plugin = {
  name: "torpor",
  /** @param {any} build */
  setup(build) {
    build.onResolve({ filter: /^torpor-worker:/ }, (/** @type {any} */ { path }) => ({ path: path.split(":")[1], namespace: "torpor-worker" }));
    build.onLoad({ filter: /./, namespace: "torpor-worker" }, (/** @type {any} */ { path }) => ({ contents: Reflect.get(workerFiles, path), resolveDir: "." }));

    // Each of the engine's modules is imported at the top, however the code asks for it. Else each call would load it anew.
    build.onResolve({ filter: /^[\w:/-]+$/ }, (/** @type {any} */ { path, kind, namespace }) => {
      if (!isBuiltin(path) && !/^(node|cloudflare|torpor):/.test(path)) {
        return undefined;
      }
      const name = path.includes(":") ? path : `node:${path}`;
      const isAtTop = kind === "import-statement" || !(isBuiltin(path) || /^cloudflare:(node|sockets|workers)$/.test(path));
      return isAtTop || namespace.startsWith("engine-") ? { path: name, external: true } : { path: name, namespace: `engine-${kind}` };
    });
    build.onLoad({ filter: /./, namespace: "engine-require-call" }, (/** @type {any} */ { path }) => ({ contents: `import all from "${path}"; module.exports = all;` }));
    build.onLoad({ filter: /./, namespace: "engine-dynamic-import" }, (/** @type {any} */ { path }) => ({ contents: `export * from "${path}"; export { default } from "${path}";` }));

    build.onResolve({ filter: /\.wasm(\?module)?$/ }, (/** @type {any} */ { path }) => ({ path, namespace: "wasm" }));
    build.onLoad({ filter: /./, namespace: "wasm" }, (/** @type {any} */ { path }) => ({
      contents: `throw new Error(${JSON.stringify(`Torpor does not have WebAssembly in JavaScript, for ${path}`)}); export default null;`,
    }));
  },
};

/**
 * For each line of the bundle, the file and the line that it came from, as web/lines.ts of the engine reads them.
 * @type {(code: string, map: SourceMap) => string}
 */
function lineTable(code, map) {
  /** @type {[first: number, file: string, steps: string][]} */
  const runs = [];
  let last = 0;
  code.split("\n").forEach((text, at) => {
    const entry = /** @type {any} */ (map.findEntry(at, Math.max(0, text.search(/\S/))));
    const isMapped = entry.generatedLine === at && entry.originalSource;
    const file = isMapped ? relative(".", resolve(dirname(output), entry.originalSource)) : runs.at(-1)?.[1];
    const line = isMapped ? entry.originalLine + 1 : last;
    // A step is one printable character, and a longer one starts a new run.
    if (file && file === runs.at(-1)?.[1] && line - last >= -40 && line - last <= 40) {
      runs[runs.length - 1][2] += String.fromCharCode(80 + line - last);
    } else if (file) {
      runs.push([at + 1, file, `${line} `]);
    }
    last = line;
  });
  return runs.map(([first, file, steps], at) => `${first} ${steps}\t${file === runs[at - 1]?.[1] ? "" : file}`).join("\n");
}

try {
  const { outputFiles } = await findEsbuild().build({
    entryPoints: [worker ? "torpor-worker:entry" : resolve(main)],
    outfile: output,
    write: false,
    bundle: true,
    format: "esm",
    target: "es2022",
    conditions: ["workerd", "worker", "browser", "module"],
    keepNames: true,
    sourcemap: "external",
    sourcesContent: false,
    logLevel: "warning",
    plugins: [plugin],
    ...given,
    define: { "process.env.NODE_ENV": '"production"', "import.meta.url": '"file:///app.js"', ...given.define },
    loader: { ...LOADERS, ...given.loader },
  });
  const [map, code] = [".map", ".js"].map((ending) => outputFiles.find((/** @type {any} */ it) => it.path.endsWith(ending)).text);
  const table = JSON.stringify(lineTable(code, new SourceMap(JSON.parse(map))));
  // On the first line, so that the others keep their numbers.
  writeFileSync(output, `import { setLines as __torporLines } from "torpor:lines"; __torporLines(${table}); ${code.replace(/^#!/, "//")}`);
} catch (error) {
  if (!(/** @type {any} */ (error).errors)) {
    console.error(`${error}`);
  } else if (existsSync("package.json") && !existsSync("node_modules")) {
    console.error("The project's packages are not installed: run `npm install`.");
  }
  process.exit(1);
}
