// The monotonic clock that a service sees. As in workerd it counts from 1970, so time passes between top-level code
// and a call, and an image need not hold the time at which it was made.

import { isBuilding } from "./building.js";
import { native } from "./native.js";

const { now: wallMs } = Date;
let callStartMs: number | undefined;

/** A whole number, to which `native.elapsed` adds. Within a call, it follows no step of the wall clock. */
export function startMs(): number {
  return isBuilding ? wallMs() : (callStartMs ??= Math.round(wallMs() - native.elapsed()));
}

export function now(): number {
  return startMs() + native.elapsed();
}
