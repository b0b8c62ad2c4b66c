async function lookup(name: string, options: any = {}): Promise<unknown> {
  const family = Number(`${typeof options === "object" ? (options?.family ?? 0) : options}`.replace("IPv", ""));
  // Servers ask for this name as they start, in top-level code. In a call, only the node's lookup opens an address.
  const addresses: string[] = engine.isBuilding && name === "localhost" ? ["127.0.0.1", "::1"] : await require("internal/connection").lookUp(name);
  const found = addresses.map((address) => ({ address, family: address.includes(":") ? 6 : 4 })).filter((it) => !family || it.family === family);
  if (!found.length) {
    throw Object.assign(new Error(`getaddrinfo ENOTFOUND ${name}`), { code: "ENOTFOUND" });
  }
  return options?.all ? found : found[0];
}

export = { lookup };
