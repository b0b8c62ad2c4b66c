const names = Object.keys(engine.native.packed("shape:stream/web"));

export = Object.fromEntries(names.filter((name) => name in globalThis).map((name) => [name, Reflect.get(globalThis, name)]));
