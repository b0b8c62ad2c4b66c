// There is no file system. So nothing exists, and all else is a stub.

export = { exists: (_: unknown, done: Callback) => engine.nextTick(done, false), existsSync: () => false, promises: require("fs/promises") };
