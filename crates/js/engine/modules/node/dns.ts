const promises = require("dns/promises");

function lookup(name: string, ...rest: any[]): void {
  const done = rest.pop();
  const pass = (found: any) => engine.nextTick(done, null, ...(Array.isArray(found) ? [found] : [found.address, found.family]));
  promises.lookup(name, rest[0]).then(pass, (error: Error) => engine.nextTick(done, error));
}

export = { lookup, promises };
