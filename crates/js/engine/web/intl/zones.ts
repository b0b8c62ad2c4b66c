// Time zones, and their names in a locale.

import { native } from "../native.js";
import { inSystem } from "./number-parts.js";
import { fillText } from "./parts.js";
import { cached, find, shared, type Table, tableOf } from "./tables.js";
import { regionOf } from "./tags.js";

const HALF_YEAR_MS = 184 * 86_400_000;
/** As in Node, a zone has no name but its own after this. */
const METAZONES_END_MS = Date.UTC(9999, 11, 31, 23, 59);
const [STANDARD, DAYLIGHT, GENERIC] = [0, 1, 2];

export interface Zone {
  /** As `resolvedOptions` gives it. */
  id: string;
  /** What CLDR knows of it. A fixed offset has only a name. */
  facts: Table;
  at: (unixMs: number) => [offsetSeconds: number, isDaylight: boolean];
}

export const zoneOf = cached((given: string): Zone => {
  const [, sign, hours, minutes = "00"] = /^([-+])([01]\d|2[0-3])(?::?([0-5]\d))?$/.exec(given) ?? [];
  if (sign) {
    const seconds = Number(`${sign}60`) * (60 * Number(hours) + Number(minutes));
    return { id: `${seconds < 0 ? "-" : "+"}${hours}:${minutes}`, facts: { metazones: [] }, at: () => [seconds, false] };
  }
  const facts = /^[-+/\w]+$/.test(given) && find(`zone:${given.toLowerCase()}`);
  if (!facts) {
    throw new RangeError(`${given} is not a valid time zone`);
  }
  return /^Etc\/(UTC|GMT)$/.test(facts.name) ? { id: "UTC", facts: find("zone:utc") as Table, at: () => [0, false] } : { id: facts.name, facts, at: native.zone_rules(facts.name) };
});

function offsetName(locale: string, system: string, offset: number, isLong: boolean): string {
  const { hourFormat, gmtFormat } = tableOf(locale, "zoneFormats");
  const [, before, between, after] = /^(.*?)H+(.*)mm(.*)$/.exec(hourFormat.split(";")[offset < 0 ? 1 : 0])!;
  const [hours, minutes, seconds] = [Math.abs(offset) / 3600, (Math.abs(offset) / 60) % 60, Math.abs(offset) % 60].map(Math.floor);
  const shown = [hours, minutes, seconds].slice(0, seconds ? 3 : minutes || isLong ? 2 : 1);
  const digits = shown.map((it, at) => inSystem(system, `${it}`.padStart(at || isLong ? 2 : 1, "0")));
  return fillText(gmtFormat, before + digits.join(between) + (shown.length > 1 ? after : ""));
}

function placeName(locale: string, { name, region }: Table, isByRegion: boolean): string {
  return isByRegion ? (tableOf(locale, "regions")[region] ?? region) : (tableOf(locale, "cities")[name] ?? name.replace(/.*\//, "").replaceAll("_", " "));
}

/** The name that holds all year, such as "Pacific Time". */
function genericName(locale: string, zone: Zone, unixMs: number, metazone: string | undefined, nameOf: (key: string | undefined, kind: number) => string | undefined): string | undefined {
  const [{ facts }, formats, [offset]] = [zone, tableOf(locale, "zoneFormats"), zone.at(unixMs)];
  const [own, common] = [nameOf(facts.name, GENERIC), nameOf(metazone, GENERIC)];
  const hasDaylight = [-1, -0.75, -0.5, -0.25, 0, 0.25, 0.5, 0.75, 1].some((it) => zone.at(unixMs + it * HALF_YEAR_MS)[1]);
  const standard = metazone && !hasDaylight && (nameOf(facts.name, STANDARD) ?? nameOf(metazone, STANDARD));
  if (own || (standard && standard !== common)) {
    return own || (standard as string);
  }
  if (!common) {
    return facts.region && fillText(formats.regionFormat, placeName(locale, facts, facts.isPrimary));
  }
  const goldenIn = (region: string) => shared("goldenZones")[`${metazone} ${region}`] ?? shared("goldenZones")[`${metazone} 001`];
  const isTypical = zoneOf(goldenIn(regionOf(locale))).at(unixMs)[0] === offset;
  return isTypical ? common : fillText(formats.fallbackFormat, placeName(locale, facts, facts.region && goldenIn(facts.region) === facts.name), common);
}

/** `run` is a field of a pattern, such as `zzzz`. */
export function zoneName(locale: string, system: string, zone: Zone, unixMs: number, run: string): string {
  const [[offset, isDaylight], isLong] = [zone.at(unixMs), run.length === 4];
  const period = zone.facts.metazones.find((it: Table) => unixMs >= (it.from ?? 0) && unixMs < (it.to ?? METAZONES_END_MS));
  const nameOf = (key: string | undefined, kind: number) => (key && tableOf(locale, isLong ? "longZones" : "shortZones")[key]?.split("|")[kind]) || undefined;
  const kind = (period?.daylightOffset === undefined ? isDaylight : period.daylightOffset === offset) ? DAYLIGHT : STANDARD;
  const name = run[0] === "z" ? (nameOf(zone.facts.name, kind) ?? nameOf(period?.name, kind)) : run[0] === "v" ? genericName(locale, zone, unixMs, period?.name, nameOf) : undefined;
  return name ?? offsetName(locale, system, offset, isLong);
}
