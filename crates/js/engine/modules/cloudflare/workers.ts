const LACKING = ["DurableObject", "RpcPromise", "RpcProperty", "RpcStub", "ServiceStub", "WorkflowEntrypoint", "withEnv", "withEnvAndExports", "withExports"];

class WorkerEntrypoint {
  constructor(
    public ctx: unknown,
    public env: unknown,
  ) {}
}

/** It only marks a class. */
class RpcTarget {}

export = {
  ...Object.fromEntries(LACKING.map((name) => [name, engine.stub(`cloudflare:workers.${name}`)])),
  RpcTarget,
  WorkerEntrypoint,
  env: engine.bindings,
  exports: new Proxy({}, { get: (_, name) => engine.stub(`cloudflare:workers.exports.${String(name)}`)() }),
  waitUntil: engine.waitUntil,
};
