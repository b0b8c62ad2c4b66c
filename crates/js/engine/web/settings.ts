// A request's settings beside its method, headers and body, and the headers that they stand for.

import { find } from "./headers.js";
import type { Pair } from "./native.js";
import { URL } from "./urls.js";
import { oneOf, textOf } from "./values.js";

const CONDITIONS = ["if-match", "if-modified-since", "if-none-match", "if-range", "if-unmodified-since"];
const REFERRER_LENGTH_MAX = 4096;
/** What each policy tells of the referrer: to its own origin, to another, and to one that is less secure. */
const POLICIES: Record<string, ("all" | "origin" | "none")[]> = {
  "": ["all", "origin", "none"],
  "no-referrer": ["none", "none", "none"],
  "no-referrer-when-downgrade": ["all", "all", "none"],
  origin: ["origin", "origin", "origin"],
  "origin-when-cross-origin": ["all", "origin", "origin"],
  "same-origin": ["all", "none", "none"],
  "strict-origin": ["origin", "origin", "none"],
  "strict-origin-when-cross-origin": ["all", "origin", "none"],
  "unsafe-url": ["all", "all", "all"],
};

/** With their defaults. Only browsers act on `credentials`, `keepalive` and `mode`. */
export const SETTINGS = {
  cache: "default",
  credentials: "same-origin",
  destination: "",
  duplex: "half",
  integrity: "",
  isHistoryNavigation: false,
  isReloadNavigation: false,
  keepalive: false,
  mode: "cors",
  redirect: "follow",
  referrer: "about:client",
  referrerPolicy: "",
};

export type Settings = Partial<typeof SETTINGS>;

function choice(...allowed: string[]): (given: unknown) => string {
  return (given) => oneOf(given, allowed);
}

const CONVERSIONS = Object.entries({
  cache: choice("default", "no-store", "reload", "no-cache", "force-cache", "only-if-cached"),
  credentials: choice("omit", "same-origin", "include"),
  duplex: choice("half"),
  integrity: textOf,
  keepalive: Boolean,
  mode: choice("same-origin", "no-cors", "cors"),
  priority: choice("high", "low", "auto"),
  redirect: choice("follow", "manual", "error"),
  referrer: (given: unknown) => textOf(given) && new URL(given).href,
  referrerPolicy: choice(...Object.keys(POLICIES)),
});

/** A copy of a request that has any option of its own does not keep the referrer. */
export function settingsOf(base: Settings | undefined, options: Record<string, unknown>): Settings {
  const settings: Record<string, unknown> = { ...base };
  if (settings.referrer !== undefined && Object.values(options).some((it) => it !== undefined)) {
    settings.referrer = settings.referrerPolicy = undefined;
  }
  for (let at = 0; at < CONVERSIONS.length; at++) {
    const name = CONVERSIONS[at][0];
    const given = options[name];
    if (given !== undefined && given !== null) {
      settings[name] = CONVERSIONS[at][1](given);
    }
  }
  if (settings.cache === "only-if-cached" && settings.mode !== "same-origin") {
    throw new TypeError("only-if-cached needs the mode same-origin");
  }
  return settings;
}

/** The service's own headers count, where it has set them. */
export function withSettings(headers: Pair[], url: URL, { cache = "default", referrer, referrerPolicy = "" }: Settings): Pair[] {
  const isConditional = cache === "default" && headers.some((pair) => CONDITIONS.includes(pair[0]));
  const bypasses = isConditional || cache === "no-store" || cache === "reload";
  const added: Pair[] = [
    ["cache-control", bypasses ? "no-cache" : cache === "no-cache" ? "max-age=0" : ""],
    ["pragma", bypasses ? "no-cache" : ""],
    ["referer", referrer?.startsWith("http") ? refererFor(new URL(referrer), url, referrerPolicy) : ""],
  ];
  return [...headers, ...added.filter((pair) => pair[1] && find(headers, pair[0]) === null)];
}

/** A redirect may name another policy for the rest of the way. */
export function afterRedirect(settings: Settings, policies: string | null): Settings {
  const named = policies?.split(/\s*,\s*/).findLast((it) => it && Object.hasOwn(POLICIES, it));
  return named ? { ...settings, referrerPolicy: named } : settings;
}

function isSecure({ protocol, host }: URL): boolean {
  return protocol === "https:" || /^(127(\.\d+){3}|\[::1\]|(.+\.)?localhost\.?)(:\d+)?$/.test(host);
}

function refererFor(referrer: URL, target: URL, policy: string): string {
  const told = POLICIES[policy][referrer.origin === target.origin ? 0 : isSecure(referrer) && !isSecure(target) ? 2 : 1];
  const all = referrer.origin + referrer.pathname + referrer.search;
  return told === "none" ? "" : told === "all" && all.length <= REFERRER_LENGTH_MAX ? all : `${referrer.origin}/`;
}
