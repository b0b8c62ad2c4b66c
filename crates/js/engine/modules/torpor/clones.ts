// What `structuredClone` keeps, as text, for a message with the content type `v8`.
//
// Waiting messages outlast builds, so the form must stay readable: it is a list in JSON with a node for each value, of
// which the first is the message. A node has a kind, and then its content, in which a number stands for another node.

const { structuredClone }: Options = globalThis;

type Node = [kind: string, ...content: any[]];

const TYPE = "application/vnd.torpor.clone+json";
const PRIMITIVES: Record<string, (text: string) => unknown> = { bigint: BigInt, boolean: (it) => it === "true", null: () => null, number: Number, string: String, undefined: engine.ignore };
const BOXES = ["BigInt", "Boolean", "Date", "Number", "String"];

const kindOf = (value: object) => Object.prototype.toString.call(value).slice(8, -1);

function write(message: unknown): string {
  const [nodes, places] = [[] as Node[], new Map<unknown, number>()];
  const place = (value: unknown): number => {
    if (!places.has(value) || Object(value) !== value) {
      places.set(value, nodes.push([""]) - 1);
      const at = nodes.length - 1;
      nodes[at] = nodeOf(value);
      return at;
    }
    return places.get(value)!;
  };
  const nodeOf = (value: any): Node => {
    if (Object(value) !== value) {
      return [value === null ? "null" : typeof value, Object.is(value, -0) ? "-0" : `${value}`];
    }
    const kind = kindOf(value);
    if (ArrayBuffer.isView(value)) {
      return ["view", kind, place(value.buffer), value.byteOffset, Reflect.get(value, "length") ?? value.byteLength];
    }
    switch (kind) {
      case "ArrayBuffer":
        return [kind, new Uint8Array(value).toBase64()];
      case "Array":
      case "Object":
        return [kind, Object.keys(value).map((key) => [key, place(value[key])]), kind === "Array" ? value.length : 0];
      case "Map":
      case "Set":
        return [kind, Array.from(value.entries(), (pair: unknown[]) => pair.map(place))];
      case "RegExp":
        return [kind, value.source, value.flags];
      case "Error":
        return [kind, value.name, value.message, value.stack, ...("cause" in value ? [place(value.cause)] : [])];
    }
    return BOXES.includes(kind) ? [kind, place(value.valueOf())] : engine.stub(`a ${kind} in a message`)();
  };
  place(structuredClone(message));
  return JSON.stringify(nodes);
}

function read(text: string): unknown {
  const [nodes, values] = [JSON.parse(text) as Node[], new Map<number, any>()];
  const valueAt = (at: number): any => {
    if (values.has(at)) {
      return values.get(at);
    }
    const [kind, first, ...rest] = nodes[at];
    const value = values.set(at, made(kind, first, rest)).get(at);
    if (kind === "Error" && rest.length > 2) {
      Object.defineProperty(value, "cause", { value: valueAt(rest[2]), writable: true, configurable: true });
    }
    // A container is known before its members, which may hold it.
    for (const [key, member] of Array.isArray(first) ? first : []) {
      if (kind === "Map" || kind === "Set") {
        value[kind === "Map" ? "set" : "add"](valueAt(key), valueAt(member));
      } else {
        Object.defineProperty(value, key, { value: valueAt(member), writable: true, enumerable: true, configurable: true });
      }
    }
    return value;
  };
  const made = (kind: string, first: any, rest: any[]): unknown => {
    switch (kind) {
      case "view":
        return new (builtin(first, /^((Big)?(Int|Uint|Float)\d+(Clamped)?Array|DataView)$/))(valueAt(rest[0]), rest[1], rest[2]);
      case "ArrayBuffer":
        return Uint8Array.fromBase64(first).buffer;
      case "Array":
        return Object.assign([], { length: rest[0] });
      case "Map":
      case "Object":
      case "Set":
        return new (builtin(kind))();
      case "RegExp":
        return new RegExp(first, rest[0]);
      case "Error":
        return Object.defineProperty(new (builtin(first, /^(Eval|Range|Reference|Syntax|Type|URI)?Error$/))(rest[0]), "stack", { value: rest[1] });
      case "Date":
        return new Date(valueAt(first));
    }
    return BOXES.includes(kind) ? Object(valueAt(first)) : Object.hasOwn(PRIMITIVES, kind) ? PRIMITIVES[kind](first) : builtin(kind, /^$/);
  };
  return valueAt(0);
}

/** Any client may have written a public queue's message. */
function builtin(name: string, allowed = /./): any {
  if (!allowed.test(name)) {
    throw new TypeError(`a message holds a ${name}`);
  }
  return Reflect.get(globalThis, name);
}

/** The type and the text of a message. That is plain JSON where it will do, which builds without this module read too. */
function cloneOf(message: unknown): [type: string, text: string] {
  const text = write(message);
  try {
    const json = JSON.stringify(message);
    return write(JSON.parse(json)) === text ? ["application/json", json] : [TYPE, text];
  } catch {
    return [TYPE, text];
  }
}

export = { TYPE, cloneOf, read };
