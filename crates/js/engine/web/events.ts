// Events and abort signals. There is no tree of targets, so nothing captures or bubbles.

import { attempt, setTimeout } from "./loop.js";
import { native } from "./native.js";
import { INNER } from "./values.js";

type Callback = ((event: any) => unknown) | { handleEvent(event: any): unknown } | null;
type ListenerOptions = { capture?: boolean; once?: boolean; signal?: AbortSignal };
type EventOptions = { bubbles?: boolean; cancelable?: boolean; composed?: boolean; detail?: unknown } | null;

interface Listener {
  type: string;
  callback: Callback;
  capture: boolean;
  once?: boolean;
}

export class Event {
  [INNER] = { isStopped: false };
  type: string;
  bubbles: boolean;
  cancelable: boolean;
  composed: boolean;
  cancelBubble = false;
  defaultPrevented = false;
  isTrusted = false;
  eventPhase = 0;
  target: EventTarget | null = null;
  currentTarget: EventTarget | null = null;
  timeStamp = native.elapsed();

  constructor(type: string, options?: EventOptions) {
    this.type = `${type}`;
    this.bubbles = Boolean(options?.bubbles);
    this.cancelable = Boolean(options?.cancelable);
    this.composed = Boolean(options?.composed);
  }

  composedPath(): EventTarget[] {
    return this.currentTarget ? [this.currentTarget] : [];
  }

  preventDefault(): void {
    this.defaultPrevented = this.cancelable;
  }

  stopPropagation(): void {
    this.cancelBubble = true;
  }

  stopImmediatePropagation(): void {
    this.cancelBubble = this[INNER].isStopped = true;
  }
}

export class CustomEvent extends Event {
  detail: unknown;

  constructor(type: string, options?: EventOptions) {
    super(type, options);
    this.detail = options?.detail ?? null;
  }
}

function optionsOf(given?: boolean | ListenerOptions | null): ListenerOptions {
  return typeof given === "boolean" ? { capture: given } : (given ?? {});
}

export class EventTarget {
  #listeners: Listener[] = [];

  addEventListener(type: string, callback: Callback, options?: boolean | ListenerOptions): void {
    const { capture = false, once, signal } = optionsOf(options);
    if (callback && !signal?.aborted && !this.#find(type, callback, capture)) {
      this.#listeners = [...this.#listeners, { type: `${type}`, callback, capture, once }];
      signal?.addEventListener("abort", () => this.removeEventListener(type, callback, capture));
    }
  }

  removeEventListener(type: string, callback: Callback, options?: boolean | ListenerOptions): void {
    const found = this.#find(type, callback, optionsOf(options).capture ?? false);
    this.#listeners = this.#listeners.filter((it) => it !== found);
  }

  dispatchEvent(event: Event): boolean {
    if (!(event instanceof Event)) {
      throw new TypeError("expected an Event");
    }
    Object.assign(event, { target: this, currentTarget: this, eventPhase: 2 });
    for (const listener of this.#listeners) {
      const { type, callback, capture, once } = listener;
      if (type === event.type && !event[INNER].isStopped && this.#listeners.includes(listener)) {
        if (once) {
          this.removeEventListener(type, callback, capture);
        }
        attempt(() => (typeof callback === "function" ? callback.call(this, event) : callback?.handleEvent(event)));
      }
    }
    Object.assign(event, { currentTarget: null, eventPhase: 0, cancelBubble: false, [INNER]: { isStopped: false } });
    return !event.defaultPrevented;
  }

  #find(type: string, callback: Callback, capture: boolean): Listener | undefined {
    return this.#listeners.find((it) => it.type === `${type}` && it.callback === callback && it.capture === capture);
  }
}

export class AbortSignal extends EventTarget {
  #reason: unknown;
  #followers: AbortSignal[] = [];
  #onabort: ((event: Event) => unknown) | null | undefined;

  static abort(reason?: unknown): AbortSignal {
    const signal = new AbortSignal();
    signal[INNER](reason);
    return signal;
  }

  static timeout(delayMs: number): AbortSignal {
    const signal = new AbortSignal();
    setTimeout(() => signal[INNER](new DOMException("The operation timed out", "TimeoutError")), delayMs);
    return signal;
  }

  static any(given: Iterable<AbortSignal>): AbortSignal {
    const signal = new AbortSignal();
    for (const source of given) {
      if (source.aborted) {
        return AbortSignal.abort(source.reason);
      }
      source.#followers.push(signal);
    }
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
    const mark = (signal: AbortSignal): AbortSignal[] => {
      if (signal.aborted) {
        return [];
      }
      signal.#reason = reason;
      return [signal, ...signal.#followers.flatMap(mark)];
    };
    mark(this).forEach((signal) => signal.dispatchEvent(new Event("abort")));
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
