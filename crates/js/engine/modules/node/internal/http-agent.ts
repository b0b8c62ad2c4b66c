// The agent of `node:http` and `node:https`. The node keeps the connections, so it only holds options and counts requests.

const EventEmitter = require("events");

/** An agent with one of these of its own makes its own connections. */
const HOOKS = ["addRequest", "createConnection", "createSocket"];

type Place = { origin: string; start?: () => void };

/** Of each agent, the requests in their order. Those that wait have a `start`. */
const places = new WeakMap<object, Place[]>();

function Agent(this: any, options: Options = {}): object {
  const agent = this instanceof Agent ? (this as any) : Object.create(Agent.prototype);
  const { defaultPort, keepAlive, maxSockets, maxTotalSockets } = options;
  EventEmitter.call(agent);
  const limits = { maxSockets: maxSockets || Infinity, maxTotalSockets: maxTotalSockets || Infinity };
  return Object.assign(agent, { options, keepAlive: Boolean(keepAlive), ...limits, requests: {}, sockets: {}, freeSockets: {} }, defaultPort && { defaultPort });
}

Object.assign(Object.setPrototypeOf(Agent.prototype, EventEmitter.prototype), { destroy: engine.ignore });

function checkAgent(agent: Options): void {
  HOOKS.forEach((name) => agent[name] && engine.stub(`an agent of node:http with its own ${name}`)());
}

/** Calls `start` once the agent's limits allow another request. Gives a function that ends the request, or its wait. */
function admit(agent: Options, origin: string, start: () => void): () => void {
  const [own, all] = [{ origin, start }, places.get(agent) ?? []];
  const startNext = () => {
    const running = all.filter((it) => !it.start);
    const hasRoom = (place: Place) => !(running.length >= agent.maxTotalSockets || running.filter((it) => it.origin === place.origin).length >= agent.maxSockets);
    const next = all.find((it) => it.start && hasRoom(it));
    const begin = next?.start;
    delete next?.start;
    begin?.();
  };
  places.set(agent, all);
  all.push(own);
  startNext();
  return () => {
    all.splice(all.indexOf(own), 1);
    startNext();
  };
}

export = { Agent, admit, checkAgent };
