// Top-level code and warm-ups run with no host, and what they compute stays in the image. So whatever needs the host is refused.

import { located } from "./lines.js";
import { native } from "./native.js";

const RANDOM: (keyof typeof native)[] = ["curve_generate", "random_bytes", "rsa_generate", "rsa_oaep", "rsa_sign"];
const NEEDS: Record<string, (keyof typeof native)[]> = {
  "send a request": ["send"],
  "open a connection": ["connect", "look_up", "tls"],
  "use key-value data": ["kv_delete", "kv_get", "kv_has", "kv_increment", "kv_keys", "kv_set", "kv_watch"],
  "take random numbers": RANDOM,
};
const WAITS_MAX = 1000;
/** Sums of these are exact. */
const TICK_MS = 1 / 1024;

const real = { ...native };
let refusal: Error | undefined;
let [skippedMs, waits] = [0, 0];
export let isBuilding = true;
export let isWarmingUp = false;

export function refusalOf(deed: string): Error {
  return new Error(`only a real call can ${deed}, and this code runs before the first`);
}

export function refuse(deed: string): never {
  throw (refusal ??= refusalOf(deed));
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

/** A warm-up gets random bytes, as it is dropped if it keeps any. Its timers fire without a wait. */
export function beginWarmUp(): void {
  [isWarmingUp, skippedMs, waits] = [true, 0, 0];
  RANDOM.forEach((name) => Reflect.set(native, name, real[name]));
  native.elapsed = () => real.elapsed() + (skippedMs += TICK_MS);
  native.wait = (_, timeoutMs) => {
    skippedMs += timeoutMs ?? 0;
    return ++waits > WAITS_MAX ? refuse("keep a timer running") : [];
  };
}

export function tracePlace(): void {
  native.print(false, `torpor:place ${located(/(at |\()app\.js:\d+:\d+/.exec(`${new Error().stack}`)?.[0] ?? "app.js").replace(/^(at |\()|(?<=:\d+):\d+$/g, "")}`);
}

export function seal(): void {
  [isBuilding, isWarmingUp, skippedMs, waits] = [false, false, 0, 0];
  // It forgets the last match, which may be in a warm-up's token.
  RegExp.input = "";
  Object.assign(native, real);
}
