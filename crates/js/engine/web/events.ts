// Events and abort signals. There is no tree of targets, so nothing captures or bubbles.

import { now } from "./clock.js";
import { attempt, DELAY_MS_MAX, setTimeout } from "./loop.js";
import { dictionaryOf, INNER, integerOf } from "./values.js";

type Callback = ((event: any) => unknown) | { handleEvent(event: any): unknown } | null;
type ListenerOptions = { capture?: boolean; once?: boolean; passive?: boolean; signal?: AbortSignal };

interface Listener extends ListenerOptions {
  type: string;
  callback: Callback;
}

const PHASES = { NONE: 0, CAPTURING_PHASE: 1, AT_TARGET: 2, BUBBLING_PHASE: 3 };

class EventState {
  type = "";
  bubbles = false;
  cancelable = false;
  composed = false;
  defaultPrevented = false;
  isTrusted = false;
  target: EventTarget | null = null;
  currentTarget: EventTarget | null = null;
  timeStamp = now();
  stops?: "later" | "at once";
  isPassive?: boolean;
}

export class Event {
  #state = new EventState();

  static {
    for (const name of ["type", "bubbles", "cancelable", "composed", "defaultPrevented", "isTrusted", "target", "currentTarget", "timeStamp"] as const) {
      Object.defineProperty(this.prototype, name, {
        configurable: true,
        enumerable: true,
        get(this: Event) {
          return this.#state[name];
        },
      });
    }
    [this, this.prototype].forEach((it) => Object.assign(it, PHASES));
  }

  constructor(type: unknown, options?: unknown) {
    if (!arguments.length) {
      throw new TypeError("an event needs a type");
    }
    this.#state.type = `${type}`;
    const { bubbles, cancelable, composed } = dictionaryOf(options);
    Object.assign(this.#state, { bubbles: Boolean(bubbles), cancelable: Boolean(cancelable), composed: Boolean(composed) });
  }

  get [INNER](): EventState {
    return this.#state;
  }

  get srcElement(): EventTarget | null {
    return this.#state.target;
  }

  get eventPhase(): number {
    return this.#state.currentTarget ? PHASES.AT_TARGET : PHASES.NONE;
  }

  get cancelBubble(): boolean {
    return this.#state.stops !== undefined;
  }

  set cancelBubble(stops: boolean) {
    this.#state.stops ??= stops ? "later" : undefined;
  }

  get returnValue(): boolean {
    return !this.#state.defaultPrevented;
  }

  set returnValue(goesOn: boolean) {
    if (!goesOn) {
      this.preventDefault();
    }
  }

  composedPath(): EventTarget[] {
    return this.#state.currentTarget ? [this.#state.currentTarget] : [];
  }

  initEvent(type: unknown, bubbles?: unknown, cancelable?: unknown): void {
    if (!this.#state.currentTarget) {
      this.#state = Object.assign(new EventState(), { type: `${type}`, bubbles: Boolean(bubbles), cancelable: Boolean(cancelable) });
    }
  }

  preventDefault(): void {
    this.#state.defaultPrevented ||= this.#state.cancelable && !this.#state.isPassive;
  }

  stopPropagation(): void {
    this.#state.stops ??= "later";
  }

  stopImmediatePropagation(): void {
    this.#state.stops = "at once";
  }
}

export class CustomEvent extends Event {
  #detail: unknown;

  constructor(...given: [type: unknown, options?: unknown]) {
    super(...given);
    this.#detail = dictionaryOf(given[1]).detail ?? null;
  }

  get detail(): unknown {
    return this.#detail;
  }
}

function optionsOf(given: unknown): ListenerOptions {
  return Object(given) === given ? (given as ListenerOptions) : { capture: Boolean(given) };
}

export function requireSignal(signal: unknown): AbortSignal {
  if (!(signal instanceof AbortSignal)) {
    throw new TypeError("expected an AbortSignal");
  }
  return signal;
}

export class EventTarget {
  #listeners: Listener[] = [];

  addEventListener(type: string, callback: Callback, options?: boolean | ListenerOptions): void {
    const { capture, once, passive, signal } = optionsOf(options);
    if (callback && Object(callback) !== callback) {
      throw new TypeError("a listener is a function, or an object with handleEvent");
    }
    if ((signal === undefined || !requireSignal(signal).aborted) && callback && !this.#find(type, callback, capture)) {
      const listener = { type: `${type}`, callback, capture: Boolean(capture), once, passive };
      this.#listeners = [...this.#listeners, listener];
      signal?.addEventListener("abort", () => this.#remove(listener));
    }
  }

  removeEventListener(type: string, callback: Callback, options?: boolean | ListenerOptions): void {
    this.#remove(this.#find(type, callback, optionsOf(options).capture));
  }

  dispatchEvent(event: Event): boolean {
    if (!(event instanceof Event)) {
      throw new TypeError("expected an Event");
    }
    const state = event[INNER];
    if (state.currentTarget) {
      throw new DOMException("the event is being dispatched", "InvalidStateError");
    }
    state.target = state.currentTarget = this;
    for (const listener of this.#listeners) {
      const { type, callback, once, passive } = listener;
      if (type === state.type && state.stops !== "at once" && this.#listeners.includes(listener)) {
        if (once) {
          this.#remove(listener);
        }
        state.isPassive = passive;
        attempt(() => (typeof callback === "function" ? callback.call(this, event) : callback?.handleEvent(event)));
      }
    }
    Object.assign(state, { currentTarget: null, stops: undefined, isPassive: false });
    return !state.defaultPrevented;
  }

  #find(type: string, callback: Callback, capture: unknown): Listener | undefined {
    return this.#listeners.find((it) => it.type === `${type}` && it.callback === callback && it.capture === Boolean(capture));
  }

  #remove(listener: Listener | undefined): void {
    this.#listeners = this.#listeners.filter((it) => it !== listener);
  }
}

export class AbortSignal extends EventTarget {
  #reason: unknown;
  /** A signal from `any` follows only signals that follow none. */
  #sources: AbortSignal[] | undefined;
  #followers: AbortSignal[] = [];
  #onabort: ((event: Event) => unknown) | null | undefined;

  static abort(reason?: unknown): AbortSignal {
    const signal = new AbortSignal();
    signal[INNER](reason);
    return signal;
  }

  static timeout(delay: unknown): AbortSignal {
    const [signal, delayMs] = [new AbortSignal(), integerOf(delay, "a delay", Number.MAX_SAFE_INTEGER)];
    setTimeout(() => signal[INNER](new DOMException("The operation timed out", "TimeoutError")), Math.min(delayMs, DELAY_MS_MAX));
    return signal;
  }

  static any(given: Iterable<unknown>): AbortSignal {
    const signals = [...given].map(requireSignal);
    const aborted = signals.find((it) => it.aborted);
    if (aborted) {
      return AbortSignal.abort(aborted.reason);
    }
    const signal = new AbortSignal();
    signal.#sources = [...new Set(signals.flatMap((it) => it.#sources ?? it))];
    signal.#sources.forEach((it) => it.#followers.push(signal));
    return signal;
  }

  get aborted(): boolean {
    return this.#reason !== undefined;
  }

  get reason(): unknown {
    return this.#reason;
  }

  get onabort(): ((event: Event) => unknown) | null {
    return this.#onabort ?? null;
  }

  set onabort(handler: ((event: Event) => unknown) | null) {
    if (this.#onabort === undefined) {
      this.addEventListener("abort", (event) => this.#onabort?.(event));
    }
    this.#onabort = handler ?? null;
  }

  throwIfAborted(): void {
    if (this.aborted) {
      throw this.#reason;
    }
  }

  /** Aborts it. All that follow it show that before any listener runs. */
  [INNER](reason: unknown = new DOMException("This operation was aborted", "AbortError")): void {
    const signals = [this, ...this.#followers].filter((it) => !it.aborted);
    signals.forEach((it) => (it.#reason = reason));
    for (const signal of signals) {
      const event = new Event("abort");
      event[INNER].isTrusted = true;
      signal.dispatchEvent(event);
    }
  }
}

export class AbortController {
  #signal = new AbortSignal();

  get signal(): AbortSignal {
    return this.#signal;
  }

  abort(reason?: unknown): void {
    this.#signal[INNER](reason);
  }
}
