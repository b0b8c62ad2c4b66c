// The calendars, and the locales that have patterns for each.

import { unsupported } from "./options.js";
import { cached, shared, type Table, tableOf } from "./tables.js";
import { regionOf } from "./tags.js";

/** CLDR's generic patterns are the ones that English has for these. */
const GENERIC = ["buddhist", "coptic", "ethioaa", "ethiopic", "indian", "islamic-civil", "islamic-tbla", "islamic-umalqura", "persian", "roc"];
export const CALENDARS = [...GENERIC, "chinese", "dangi", "gregory", "hebrew", "islamic", "islamic-rgsa", "iso8601", "japanese"];

/** Thai and Persian have calendars of their own. Their patterns are the Gregorian ones, but for these. */
const OWN: Record<string, Table> = {
  "th buddhist": { lacks: /[Gv]/, dates: { 1: "d MMMM y" }, skeletons: { y: "G y", Hm: "HH:mm", EHm: "E HH:mm" } },
  "fa persian": { lacks: /[Gv]|^E(EEEE)?yyMMM(MM)?d|[hK][zO]/, dates: { 0: "y MMMM d, EEEE" }, skeletons: { Ed: "E dم", yMMMM: "y MMMM", yMMMEd: "y MMM d, E", yMMMMEEEEd: "y MMMM d, EEEE" } },
};
/** Temporal's polyfills read offsets in this calendar. It has digits in any locale, and no names. */
const ISO = { lacks: /MMM|E/, dates: ["", "", "", "y-MM-dd"], skeletons: { y: "y", yM: "y-MM", Md: "MM-dd", yMd: "y-MM-dd", GyMd: "G y-MM-dd" } };

export function calendarsOf(tag: string): string[] {
  return shared("calendars")[regionOf(tag)] ?? ["gregory"];
}

const changedPatterns = cached((key: string): Table => {
  const [locale, calendar] = key.split(" ");
  // Afghanistan has other patterns than Iran only for the Gregorian calendar.
  const [own, usual] = [changesFor(locale, calendar)!, tableOf(calendar === "persian" ? "fa" : locale, "gregorianPatterns")];
  // Only the Gregorian calendar has patterns for a time with its zone.
  const kept = Object.entries(usual.skeletons).filter(([skeleton]) => !(calendar === "iso8601" ? /[vGyMd]/ : /v/).test(skeleton));
  return { __proto__: usual, dates: Object.assign([...usual.dates], own.dates), skeletons: { ...Object.fromEntries(kept), ...own.skeletons } };
});

function changesFor(locale: string, calendar: string): Table | undefined {
  return calendar === "iso8601" ? ISO : OWN[`${locale.split("-")[0]} ${calendar}`];
}

export function patternsOf(locale: string, calendar: string, skeleton = ""): Table {
  if (calendar === "gregory" || (/^en\b/.test(locale) && GENERIC.includes(calendar))) {
    return tableOf(locale, calendar === "gregory" ? "gregorianPatterns" : "genericPatterns");
  }
  const { lacks } = changesFor(locale, calendar) ?? unsupported(`the ${calendar} calendar in ${locale}`);
  return lacks.test(skeleton) ? unsupported(`the fields ${skeleton} of the ${calendar} calendar in ${locale}`) : changedPatterns(`${locale} ${calendar}`);
}

export function rangesOf(locale: string, calendar: string): Table {
  return calendar === "gregory" ? tableOf(locale, "gregorianRanges") : unsupported(`ranges in the ${calendar} calendar`);
}
