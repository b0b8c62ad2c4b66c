const builtinModules: string[] = engine.native.packed("fact:modules");

function requireBuiltin(name: string): unknown {
  const found = engine.builtin(name);
  if (!found) {
    throw Object.assign(new Error(`Cannot find module '${name}': only what the build has bundled is there`), { code: "MODULE_NOT_FOUND" });
  }
  return found;
}

export = {
  builtinModules,
  createRequire: () => Object.assign(requireBuiltin, { cache: {}, resolve: engine.stub("require.resolve") }),
  isBuiltin: (name: string) => builtinModules.includes(name) || builtinModules.includes(name.replace(/^node:/, "")),
};
