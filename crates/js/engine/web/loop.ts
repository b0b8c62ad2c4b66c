// The event loop. The engine runs all promise jobs, then `turn` runs one task, and so on until the work is done.

import { isBuilding, isWarmingUp, refusalOf, rethrowRefusal } from "./building.js";
import { console, inspect } from "./console.js";
import { located } from "./lines.js";
import { type Handle, native } from "./native.js";

export const DELAY_MS_MAX = 2 ** 31 - 1;
const UNPOLLED_MS_MAX = 2;

interface Timer {
  id: number;
  dueMs: number;
  run: () => void;
}

/** The next one is last. */
const timers: Timer[] = [];
const ticks: (() => void)[] = [];
const immediates = new Map<number, () => void>();
/** Later ones wait for the next poll. */
let lastDueImmediate = 0;
/** Those that the work leaves still run. Express logs its errors in one. */
let lastOwedImmediate = 0;
/** Top-level code may set a timer as a guard, if it clears that again. Each has the error for if it does not. */
const guards = new Map<number, Error>();
const waiters = new Map<Handle, () => void>();
const rejections = new Map<Promise<unknown>, unknown>();
let ready: Handle[] = [];
let polledMs = -1;
let lastTimerId = 0;
let pauses = 0;
let uploads = 0;
let work: "runs" | "done" | { error: unknown } = "done";

/** The target of a new `WeakRef` must live until the end of the turn. QuickJS would free it at once. */
const weaklyHeld: unknown[] = [];

export const WeakRef = new Proxy(globalThis.WeakRef, {
  construct(Own, given, Wanted) {
    weaklyHeld.push(given[0]);
    return Reflect.construct(Own, given, Wanted);
  },
});
WeakRef.prototype.constructor = WeakRef;

/** The loop ends with this promise, whatever timers and unanswered requests are left. */
export function runUntil(promise: Promise<unknown>): void {
  work = "runs";
  promise.then(
    () => ((work = "done"), (lastOwedImmediate = lastTimerId)),
    (error) => (work = { error }),
  );
}

/** The loop also goes on for an upload that its server has accepted, while anything could still end that. */
export function finishUpload(upload: Promise<unknown>): void {
  uploads++;
  void upload.finally(() => uploads--);
}

/** Gives whether to go on, or throws the text of the work's failure. */
export function turn(): boolean {
  if (typeof work === "object") {
    throw located(inspect(work.error)).toWellFormed();
  }
  if (ticks.length) {
    runTicks();
    return true;
  }
  rejections.forEach((reason) => report(reason));
  rejections.clear();
  weaklyHeld.length = 0;
  const timer = timers.at(-1);
  const canWait = timer || waiters.size;
  const immediate = immediates.size && immediates.keys().next().value;
  if (guards.size && !immediate) {
    throw located(inspect(guards.values().next().value));
  }
  // A warm-up runs all its timers, or calls would wait for one that its globals remember.
  if (work === "done" && !pauses && !((uploads || isWarmingUp) && canWait) && !(immediate && (isBuilding || immediate <= lastOwedImmediate))) {
    polledMs = -1;
    rethrowRefusal();
    return false;
  }
  if (ready.length) {
    wake(ready.shift()!);
  } else if (timer && timer.dueMs <= polledMs) {
    timers.pop();
    runTask(timer.run);
  } else if (immediate && (immediate <= lastDueImmediate || !canWait)) {
    const run = immediates.get(immediate)!;
    immediates.delete(immediate);
    runTask(run);
  } else if (canWait) {
    ready = native.wait([...waiters.keys()], immediate ? 0 : timer && Math.max(0, timer.dueMs - native.elapsed()));
    [polledMs, lastDueImmediate] = [native.elapsed(), lastTimerId];
  } else {
    throw "The service awaits a promise that nothing can settle.";
  }
  return true;
}

/** As in Node, its ticks come before its promises' jobs. */
function runTask(run: () => void): void {
  attempt(run);
  runTicks();
}

function runTicks(): void {
  while (ticks.length) {
    ticks.splice(0).forEach(attempt);
  }
}

/** It will run in the present context of `AsyncLocalStorage`. */
function bound(callback: unknown, given: unknown[]): () => void {
  if (typeof callback !== "function") {
    throw new TypeError("a callback must be a function");
  }
  const context = native.async_context();
  return () => {
    const outer = native.async_context();
    native.set_async_context(context);
    try {
      callback(...given);
    } finally {
      native.set_async_context(outer);
    }
  };
}

export function nextTick(callback: unknown, ...given: unknown[]): void {
  ticks.push(bound(callback, given));
}

export function setImmediate(callback: unknown, ...given: unknown[]): number {
  immediates.set(++lastTimerId, bound(callback, given));
  return lastTimerId;
}

export function report(error: unknown): void {
  console.error("Uncaught", error);
}

/** Runs a callback that has nobody to throw to. */
export function attempt(callback: () => void): void {
  try {
    callback();
  } catch (error) {
    report(error);
  }
}

export function trackRejection(promise: Promise<unknown>, reason: unknown, isHandled: boolean): void {
  if (isHandled) {
    rejections.delete(promise);
  } else {
    rejections.set(promise, reason);
  }
}

/**
 * Follows whatever the host has done at once. A loop of such steps would otherwise never run out of jobs,
 * so no timer would fire and no request would end.
 */
export function fairly<T>(result: T): T | Promise<T> {
  if (!(timers.length || waiters.size) || native.elapsed() < polledMs + UNPOLLED_MS_MAX) {
    return result;
  }
  pauses++;
  return new Promise((resolve) =>
    schedule(NaN, 0, () => {
      pauses--;
      resolve(result);
    }),
  );
}

export function whenReady(handle: Handle): Promise<void> {
  return new Promise((resolve) => waiters.set(handle, resolve));
}

function wake(handle: Handle): void {
  waiters.get(handle)?.();
  waiters.delete(handle);
}

/** Whoever waits for it goes on, and finds it closed. */
export function close(handle: Handle): void {
  native.close(handle);
  wake(handle);
}

function schedule(id: number, delayMs: number, run: () => void): void {
  const dueMs = native.elapsed() + delayMs;
  const next = timers.findIndex((it) => it.dueMs <= dueMs);
  timers.splice(next < 0 ? timers.length : next, 0, { id, dueMs, run });
}

function startTimer(repeats: boolean, callback: unknown, delay: unknown, given: unknown[]): number {
  const call = bound(callback, given);
  if (isBuilding && !isWarmingUp) {
    guards.set(++lastTimerId, refusalOf("set a timer"));
    return lastTimerId;
  }
  const [id, asked] = [++lastTimerId, Number(delay)];
  const delayMs = asked > 0 && asked <= DELAY_MS_MAX ? Math.trunc(asked) : 0;
  schedule(id, delayMs, function run() {
    if (repeats) {
      schedule(id, delayMs, run);
    }
    call();
  });
  return id;
}

export function setTimeout(callback: unknown, delay?: unknown, ...given: unknown[]): number {
  return startTimer(false, callback, delay, given);
}

export function setInterval(callback: unknown, delay?: unknown, ...given: unknown[]): number {
  return startTimer(true, callback, delay, given);
}

export function clearTimeout(id: unknown): void {
  const at = timers.findIndex((it) => it.id === Number(id));
  immediates.delete(Number(id));
  guards.delete(Number(id));
  if (at >= 0) {
    timers.splice(at, 1);
  }
}
