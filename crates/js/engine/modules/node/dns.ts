const promises = require("dns/promises");

function lookup(name: string, ...rest: any[]): void {
  const done = rest.pop();
  const pass = (found: any) => engine.nextTick(done, null, ...(Array.isArray(found) ? [found] : [found.address, found.family]));
  promises.lookup(name, rest[0]).then(pass, (error: Error) => engine.nextTick(done, error));
}

/** Its queries fail as the module's own do, and packages then turn to `lookup`. */
function Resolver(): object {
  const queries = Object.entries(require("dns")).filter(([name]) => /^(resolve|reverse|[gs]etServers)/.test(name));
  return { ...Object.fromEntries(queries), cancel: engine.ignore };
}

export = { Resolver, lookup, promises };
