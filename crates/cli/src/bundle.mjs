// Bundles a service's code with esbuild, for `torpor build`. Its one argument is a file with the JSON of `Bundle` in bundle.rs.

import { execFileSync } from "node:child_process";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { createRequire, isBuiltin, SourceMap } from "node:module";
import { dirname, relative, resolve, sep } from "node:path";

const ESBUILD = "esbuild@0.28.2";
const LOADERS = { ".bin": "binary", ".html": "text", ".sql": "text", ".txt": "text" };
const MESSAGES_MAX = 10;
/** They follow a Worker's own. */
const USUAL_RULES = [
  { type: "Text", globs: ["**/*.txt", "**/*.html", "**/*.sql"] },
  { type: "Data", globs: ["**/*.bin"] },
];
/** Marks a question of the plugin's own. */
const ASKED = { isAsked: true };

/** @type {{ main: string, output: string, worker: any, esbuild: any }} */
const { main, output, worker, esbuild: given } = JSON.parse(readFileSync(process.argv[2], "utf8"));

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

/**
 * Imports run in their order, so the bindings are there before `main` runs.
 * @type {(listens: boolean) => Record<string, string>}
 */
function workerFiles(listens) {
  const settings = JSON.stringify({ ...worker, rules: undefined, listens });
  return {
    entry: `import "torpor-worker:bindings"; import { adapt } from "torpor:worker"; import * as main from ${JSON.stringify(resolve(main))};
    export default adapt(Reflect.get(main, "default"), ${settings});`,
    bindings: `${worker.has_node ? 'import "node:process";' : ""} import { bind } from "torpor:worker"; bind(${settings});`,
  };
}

/** What only a Worker has: its entry, and its rules. */
const workerPlugin = {
  name: "worker",
  /** @param {any} build */
  async setup(build) {
    const { metafile } = await build.esbuild.build({ entryPoints: [resolve(main)], write: false, format: "esm", metafile: true, logLevel: "silent" });
    const files = workerFiles(!Object.values(metafile.outputs).some((it) => it.exports.includes("default")));
    build.onResolve({ filter: /^torpor-worker:/ }, (/** @type {any} */ { path }) => ({ path: path.split(":")[1], namespace: "torpor-worker" }));
    build.onLoad({ filter: /./, namespace: "torpor-worker" }, (/** @type {any} */ { path }) => ({ contents: files[path], resolveDir: "." }));

    // As in wrangler, a glob is for an import as it is written, and its stars match anything.
    for (const { type, globs } of [...worker.rules, ...USUAL_RULES].filter((it) => it.globs.length && !/^(CommonJS|ESModule)$/.test(it.type))) {
      const patterns = globs.map((/** @type {string} */ it) => it.replace(/[$()+.?[\\\]^{|}]/g, "\\$&").replace(/\*+/g, ".*"));
      build.onResolve({ filter: new RegExp(`^(${patterns.join("|")})$`) }, async (/** @type {any} */ { path, kind, resolveDir, pluginData }) => {
        if (pluginData === ASKED) {
          return undefined;
        }
        const found = type === "CompiledWasm" ? { path, errors: [] } : await build.resolve(path.split("?")[0], { kind, resolveDir, pluginData: ASKED });
        return found.errors.length ? { errors: found.errors } : { path: relative(".", found.path), namespace: type };
      });
    }
    build.onLoad({ filter: /./, namespace: "Text" }, (/** @type {any} */ { path }) => ({ contents: readFileSync(path), loader: "text" }));
    build.onLoad({ filter: /./, namespace: "Data" }, (/** @type {any} */ { path }) => ({
      contents: `export default Uint8Array.fromBase64("${readFileSync(path, "base64")}").buffer;`,
    }));
  },
};

const isInPackage = (/** @type {string} */ path) => relative(".", path).split(sep).includes("node_modules");

/** Whether the code imports one of Node's modules, and so looks like Node to its packages. */
let usesNode = false;

const plugin = {
  name: "torpor",
  /** @param {any} build */
  setup(build) {
    // Each of the engine's modules is imported at the top, however the code asks for it. Else each call would load it anew.
    build.onResolve({ filter: /^[\w:/-]+$/ }, async (/** @type {any} */ { path, kind, namespace, resolveDir, pluginData }) => {
      if ((!isBuiltin(path) && !/^(node|cloudflare|torpor):/.test(path)) || pluginData === ASKED || (namespace === "file" && Object.hasOwn(given.alias ?? {}, path))) {
        return undefined;
      }
      // The project's tsconfig.json may give such a name to a file of its own.
      if (namespace === "file" && !path.includes(":") && !isInPackage(resolveDir)) {
        const own = await build.resolve(path, { kind, resolveDir, pluginData: ASKED });
        if (own.namespace === "file" && !own.external && !isInPackage(own.path)) {
          return { path: own.path };
        }
      }
      usesNode ||= isBuiltin(path);
      const name = path.includes(":") ? path : `node:${path}`;
      const isAtTop = kind === "import-statement" || !(isBuiltin(path) || /^cloudflare:(node|sockets|workers)$/.test(path));
      return isAtTop || namespace.startsWith("engine-") ? { path: name, external: true } : { path: name, namespace: `engine-${kind}` };
    });
    build.onLoad({ filter: /./, namespace: "engine-require-call" }, (/** @type {any} */ { path }) => ({ contents: `import all from "${path}"; module.exports = all;` }));
    build.onLoad({ filter: /./, namespace: "engine-dynamic-import" }, (/** @type {any} */ { path }) => ({ contents: `export * from "${path}"; export { default } from "${path}";` }));

    // Version 0.4 empties these two for browsers, and still calls them wherever `process` is Node's.
    build.onResolve({ filter: /^\.\/(extend-node|streams)$/ }, (/** @type {any} */ { path, resolveDir }) =>
      resolveDir.endsWith(`${sep}iconv-lite${sep}lib`) ? { path: resolve(resolveDir, `${path}.js`) } : undefined,
    );

    // Its build for Node writes to a file's descriptor, and the other one to the console.
    build.onResolve({ filter: /^pino$/ }, async (/** @type {any} */ { kind, resolveDir }) => {
      const found = build.initialOptions.platform === "node" && (await build.resolve("pino/browser.js", { kind, resolveDir }));
      return found && !found.errors.length ? { path: found.path } : undefined;
    });

    build.onResolve({ filter: /\.wasm(\?module)?$/ }, (/** @type {any} */ { path }) => ({ path, namespace: "CompiledWasm" }));
    build.onLoad({ filter: /./, namespace: "CompiledWasm" }, (/** @type {any} */ { path }) => ({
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

/** @type {(esbuild: any, isForNode: boolean) => Promise<any>} */
function bundle(esbuild, isForNode) {
  const places = isForNode && { __dirname: '"/"', __filename: '"/app.js"' };
  return esbuild.build({
    entryPoints: [worker ? "torpor-worker:entry" : resolve(main)],
    outfile: output,
    write: false,
    bundle: true,
    format: "esm",
    target: "es2022",
    platform: isForNode ? "node" : "browser",
    conditions: ["workerd", "worker", "module"],
    keepNames: true,
    sourcemap: "external",
    sourcesContent: false,
    logLevel: "silent",
    plugins: worker ? [workerPlugin, plugin] : [plugin],
    ...given,
    define: { "process.env.NODE_ENV": '"production"', "import.meta.url": '"file:///app.js"', ...places, ...given.define },
    loader: LOADERS,
  });
}

/**
 * A Worker gets its packages' builds for browsers, as under wrangler. So does any other service, unless it looks like Node.
 * @type {(esbuild: any) => Promise<any[]>}
 */
async function bundleForItsPlatform(esbuild) {
  let result = await bundle(esbuild, false).catch((error) => error);
  if (usesNode && !worker) {
    result = await bundle(esbuild, true).catch((error) => error);
  }
  for (const kind of ["warning", "error"]) {
    process.stderr.write((await esbuild.formatMessages(result[`${kind}s`] ?? [], { kind, color: Boolean(process.stderr.isTTY) })).slice(0, MESSAGES_MAX).join(""));
  }
  return result.outputFiles ?? Promise.reject(result);
}

try {
  const outputFiles = await bundleForItsPlatform(findEsbuild());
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
