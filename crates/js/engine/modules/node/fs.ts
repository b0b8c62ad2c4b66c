// There is no file system. So nothing exists, and all else is a stub.

export = { existsSync: () => false, promises: require("fs/promises") };
