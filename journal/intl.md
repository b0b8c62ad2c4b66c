# `Intl`

## The problem

Our `Intl` had 300 lines: dates in en-US, 23 currencies, and an error for the rest. Packages catch that error. So i18next chose wrong plurals, and
`@date-fns/tz` gave `null` for a time in Berlin and the wrong sign for `Etc/GMT+10`, all with status 200. An app on six common packages passed 1 of its 12 checks.

The rule for the new one: a value equals that of Node 24, or the call throws an error that names what is missing.

## Why not all from ICU4X

That was the plan. We read ICU4X 2.3 and 2.4 and their data, and did not build it, for two reasons.

**It cannot give Node's values.** It formats dates by three lengths, and drops CLDR's patterns for single fields. So `{ year: "numeric", month: "short", day: "numeric" }`
would need a guess in each locale. It has no names for bytes, degrees or percent, and no symbols for NaN, exponents or ranges. In languages that CLDR covers only in part, it says "other" for every plural.

**Its names are large,** since they are not compressed, and every byte counts toward `limits.memory`. The sizes are those that ICU4X 2.4 gives for its data:

| Data | ICU4X, MB |
|---|---|
| Names of currencies | 4.0 |
| Names of languages, regions, scripts and variants | 3.6 |
| Names of zones | 3.0 |
| Units, of five kinds only | 1.1 |
| Relative times | 0.7 |
| Gregorian patterns and names | 0.6 |
| Together | 13.0 |
| **The same and more from CLDR, deflated by locale** (chosen) | **4.6** |

| From | Comes |
|---|---|
| ICU4X 2.3 | Tags of locales, order, case, segments, rounding, and the dates and names of other calendars |
| CLDR 48, from Unicode's npm packages as the engine is built | All other patterns, names and plural rules |
| jiff | The offsets of zones |
| `web/intl`, about 2,000 lines | ECMA-402's options, and UTS 35's rules for applying the patterns |

ICU4X 2.4 has CLDR 49, and Node 24 has 48, so we stay with 2.3. A call inflates and parses only the tables that it uses.
We did not try ICU4C, which is what Node has. It is C++, for which the engine has no toolchain, and its data is larger than either row.

## What we left out

| Left out | Why |
|---|---|
| Words in Chinese, Japanese, Thai, Lao, Khmer and Burmese | The dictionaries take 3 MB in every instance. |
| The Chinese, Korean, Hebrew and Japanese calendars, and the others outside English | We could get CLDR 48's packages for only two calendars. With the generic patterns, 3 to 14 of 14 formats differed from Node's in silence. |
| Eras and ranges in Thai's and Persian's own calendars | The same. They are those languages' defaults, so `calendars.ts` lists the few patterns by which Node differs from the Gregorian ones. |
| The orders of eight languages, and those for searching in five scripts | ICU4X's data has none. |
| Node's own faults | It drops the hour of `percent-per-hour`, writes "1 day:2", and reports a `day` for a pattern with the word "de". |

## How we checked

`generators/locales.js` makes cases over 61 common locales, or over all 941.

RESULTS

**Our wrong guesses.**

- We took `iso8601` for a calendar that nobody formats. `temporal-polyfill` reads every offset through it, and only running that package showed it.
- We trusted ICU4X's plurals and lists. It finds no plurals for `sr-Latn`, has none for Lingala, and has no lists for Occitan or Swiss German. It reports none of that. Applying CLDR's rules takes about as many lines as calling it did.
- `torpor-bench apps` first showed 48% more disk and a slower cold call. The disk was one more base of 5 MB, spread over 12 copies. The time was the machine's noise, and went once the calls alternated on one node.

## What it costs

COSTS
