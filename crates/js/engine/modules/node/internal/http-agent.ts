// The agent of `node:http` and `node:https`. The node keeps the connections, so it only holds options and counts requests.

const EventEmitter = require("events");

/** An agent with one of these of its own makes its own connections. */
const HOOKS = ["addRequest", "createConnection", "createSocket"];

type Waiter = { origin: string; start(): void };
/** How many of an agent's requests run, in all and to each origin, and those that wait, in their order. */
type Load = { total: number; running: Map<string, number>; waiting: Set<Waiter> };

const loads = new WeakMap<object, Load>();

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
  const [own, load]: [Waiter, Load] = [{ origin, start }, loads.get(agent) ?? { total: 0, running: new Map(), waiting: new Set() }];
  const count = (to: string, change: number) => ((load.total += change), load.running.set(to, (load.running.get(to) ?? 0) + change));
  const begin = (waiter: Waiter) => {
    const isFull = load.total >= agent.maxTotalSockets || load.running.get(waiter.origin)! >= agent.maxSockets;
    if (!isFull) {
      load.waiting.delete(waiter);
      count(waiter.origin, 1);
      waiter.start();
    }
    return !isFull;
  };
  loads.set(agent, load);
  load.waiting.add(own);
  begin(own);
  return () => {
    if (!load.waiting.delete(own)) {
      count(origin, -1);
      load.waiting.values().some(begin);
    }
  };
}

export = { Agent, admit, checkAgent };
