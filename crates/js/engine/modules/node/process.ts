// Makes `process` and the global timers those of Node. A service that imports none of Node's modules keeps a browser's,
// so that its packages do not take their paths for Node.

const { builtin, define, native, stub } = engine;
const EventEmitter = require("events");
const node = native.packed("fact:version");
const LACKING = "abort binding chdir cpuUsage dlopen exit getActiveResourcesInfo kill loadEnvFile memoryUsage resourceUsage umask".split(" ");

const SECOND = 1_000_000_000n;
const nanos = () => BigInt(engine.startMs()) * 1_000_000n + BigInt(Math.round(native.elapsed() * 1e6));

function hrtime(since = [0, 0]): [number, number] {
  const passed = nanos() - BigInt(since[0]) * SECOND - BigInt(since[1]);
  return [Number(passed / SECOND), Number(passed % SECOND)];
}

/** Each write is a line of the log. */
function output(fd: number): object {
  function write(chunk: string | Uint8Array, ...rest: unknown[]): boolean {
    native.print(fd === 2, (typeof chunk === "string" ? chunk.toWellFormed() : engine.exactText(engine.bytesOf(chunk))).replace(/\n$/, ""));
    rest.filter((it) => typeof it === "function").forEach((done) => engine.nextTick(done));
    return true;
  }
  return Object.assign(new EventEmitter(), { fd, writable: true, write });
}

function emitWarning(warning: string | Error, type?: string | Options): void {
  const name = (typeof type === "string" ? type : type?.type) ?? "Warning";
  const error = typeof warning === "string" ? Object.assign(new Error(warning), { name }) : warning;
  engine.console.error(`${error.name}: ${error.message}`);
  engine.nextTick(() => process.emit("warning", error));
}

["browser", "on", "once", "off", "removeListener"].forEach((name) => delete process[name]);
EventEmitter.call(Object.setPrototypeOf(process, Object.create(EventEmitter.prototype, { [Symbol.toStringTag]: { value: "process" } })));
Object.assign(process, Object.fromEntries(LACKING.map((name) => [name, stub(`process.${name}`)])), {
  arch: "x64",
  argv: ["torpor"],
  argv0: "torpor",
  emitWarning,
  execArgv: [],
  execPath: "",
  features: {},
  getBuiltinModule: builtin,
  hrtime: Object.assign(hrtime, { bigint: nanos }),
  pid: 1,
  platform: "linux",
  ppid: 0,
  release: { name: "node" },
  stderr: output(2),
  stdout: output(1),
  title: "torpor",
  uptime: () => engine.now() / 1000,
  version: `v${node}`,
  versions: { node },
});

const { clearImmediate, clearInterval, clearTimeout, setImmediate, setInterval, setTimeout } = require("timers");
define(globalThis, { clearImmediate, clearInterval, clearTimeout, global: globalThis, setImmediate, setInterval, setTimeout });

export = process;
