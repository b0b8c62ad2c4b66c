const { MessageChannel, MessagePort }: Options = globalThis;

export = { MessageChannel, MessagePort, parentPort: null, workerData: null };
