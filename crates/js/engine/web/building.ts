// The build has no host, and what a service computes there stays in its image. So whatever needs the host is refused.

import { native } from "./native.js";

const NEEDS: Record<string, (keyof typeof native)[]> = {
  "send a request": ["send"],
  "use key-value data": ["kv_delete", "kv_get", "kv_has", "kv_increment", "kv_keys", "kv_set", "kv_watch"],
  "take random numbers": ["curve_generate", "random_bytes", "rsa_generate", "rsa_oaep", "rsa_sign"],
};

const real = { ...native };
let refusal: Error | undefined;
export let isBuilding = true;

export function refuse(deed: string): never {
  throw (refusal ??= new Error(`only a real call can ${deed}, and this code runs at build time`));
}

/** A service that caught a refusal may have kept a wrong fallback, so the build fails all the same. */
export function rethrowRefusal(): void {
  if (refusal) {
    throw refusal;
  }
}

export function refuseHost(): void {
  for (const [deed, names] of Object.entries(NEEDS)) {
    names.forEach((name) => Reflect.set(native, name, () => refuse(deed)));
  }
}

/** Packages use `Math.random` for private names as they load, so it works until then. */
export function refuseMathRandom(): void {
  native.random = () => refuse("take random numbers");
}

export const refusingEnvironment = new Proxy(
  {},
  {
    get: (_, name) => refuse(`read env.${String(name)}`),
    has: (_, name) => refuse(`read env.${String(name)}`),
    getOwnPropertyDescriptor: (_, name) => refuse(`read env.${String(name)}`),
    ownKeys: () => refuse("read env"),
  },
);

export function tracePlace(): void {
  native.print(false, `torpor:place ${/app\.js:\d+/.exec(`${new Error().stack}`) ?? "app.js"}`);
}

export function seal(): void {
  isBuilding = false;
  // It forgets the last match, which may be in a warm-up's token.
  RegExp.input = "";
  Object.assign(native, real);
}
