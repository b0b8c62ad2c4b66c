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

`generators/locales.js` makes cases over about 60 common locales, or over all 941.

These are the cases that differed from Node 24.16 with no error, of 3,000 for each generator, from seeds that we had not tuned to.

| Generator | Common locales | All locales |
|---|---|---|
| `times` | 0 | Node crashed |
| `timeRanges` | 3 | 1 |
| `zones` | 1 | Not reached |
| `numbers` | 5 | 14 |
| `numberRanges` | 7 | 17 |
| `phrases` | 4 | 13 |
| `names` | 0 | 17 |
| `orders` | 0 | 0 |

We read such differences in earlier runs, and not in this one. Most were Node's own faults, or wording in rare locales.

- The offsets of all 418 zones equal Node's in nine years from 1850 to 2026. Later ones differ in seven zones, where our database is newer.
- Of 1,284 tests of test262's `intl402` that need no Temporal, 1,210 pass. Node fails 41 of the others too, 19 meet an error for missing data, and 14 fail otherwise, mostly on legacy constructors and changed prototypes.
- Of 324 uses of Luxon, Day.js, date-fns, three schedulers, two Temporal polyfills, intl-messageformat and i18next, 312 equal Node's. The other 12 throw: Thai eras and ranges, and the Hebrew and Chinese calendars.

**Our wrong guesses.**

- We took `iso8601` for a calendar that nobody formats. `temporal-polyfill` reads every offset through it, and only running that package showed it.
- We trusted ICU4X's plurals and lists. It finds no plurals for `sr-Latn`, has none for Lingala, and has no lists for Occitan or Swiss German. It reports none of that. Applying CLDR's rules takes about as many lines as calling it did.
- `torpor-bench apps` first showed 48% more disk and a slower cold call. The disk was one more base of 5 MB, spread over 12 copies. The time was the machine's noise, and went once the calls alternated on one node.

## What it costs

The Hono API of `guests/apps`, which does not use `Intl`. One node on one core has 30 copies of each build, and calls alternate between the builds.
Each figure is a median, and all three runs are shown. The load average was near 100. The new build also has other fixes of the engine from the same release.

| | Before | After |
|---|---|---|
| Disk for each further service, kB | 769 | 792 |
| Cold call, ms | 4.66, 4.83, 4.50 | 4.58, 4.92, 4.52 |
| CPU of a repeated call, ms | 3.13, 3.33, 2.88 | 3.23, 3.45, 2.86 |
| Deploy, ms | 64, 66, 69 | 91, 91, 95 |
| Build, s, in two runs | 1.94, 1.98 | 2.41, 2.23 |
| Memory at the start, MB | 6.9 | 12.4 |
| Component, MB | 8.8 | 14.6 |
| `engine.wasm.zst`, MB | 1.5 | 6.2 |

A wake touches only the blocks that differ from the base, so the data costs it nothing but a longer page map to read. The memory stays far below the 40 MiB of a spare file.

**One cost in time is left.** Each call is a fresh instance, so its first date in a locale takes 2.7 ms, and later ones 0.1 to 0.2 ms. The first number takes 0.4 ms.
We did not profile it. The likely cause is that `skeletons.ts` parses all the locale's skeletons, which `cldr/pack.js` could do beforehand.

## What a second reader found

### Values

The generators spread thinly over odd options. Trying every ordinary format in each of about 80 locales, and dates and money in all, found these with no error:

| Difference | Cause | Now |
|---|---|---|
| Every date in Dari (`fa-AF`) had the month first | We took Afghanistan's Gregorian patterns for its Persian calendar | Mended |
| Compact money in Arabic digits showed the whole number | CLDR's package has no such patterns for those digits, and we did not fall back | Mended |
| Days and months in `es-MX`, `en-AU`, `en-ZA` and others | Of two patterns that fit as well, ICU takes a locale's own before its parent's. The packages do not say which are own, so `cldr/locale-tables.js` compares. | Mended |
| Money in `en-DE` and Europe's other English locales, and in `tr-TR` | ICU uses the format of the region's currency for all currencies | Mended, except with names, where Node writes "€12.50 euros" |
| Noon in `ja`, ranges of hours in `zh-TW`, ranges over a new year, zones on the last day of 9999, plurals after compact numbers | One rule each | Mended |

Luxon, Day.js, date-fns, cron-parser and two Temporal polyfills gave Node's times in all of 1,560 cases from 1843 to 2100, some at changes of offset. Those leave out Vancouver and Casablanca, whose rules are newer here.
In 43 locales, no package fell back in silence on an error for Thai or Persian ranges and eras: each passed it on.

We tried the Gregorian and the generic patterns for Thai and Persian ranges. Thai differed in 19% to 71% of the formats, and Persian in a few, so both still throw.

**A wrong guess:** Node's answer for `hourCycle` can depend on earlier calls, since V8 caches formats by a key that lacks it. Ask a fresh process.

### Memory

A service that 0.5.0 built keeps its own engine, and runs as before. Built again, it needs 5.5 MiB more, and a deploy with too low a `limits.memory` is refused with both figures.

**Waiting calls fell off a cliff on small nodes.** Only calls of up to 5.5% of a host's budget were [parked](waiting-calls.md). Of 200 calls that each sleep for 4 s, so many were answered, in one run each:

| Node | Built by 0.5.0 (6.3 MiB) | With `Intl` (11.7 MiB) | With `Intl`, and parking up to an eighth |
|---|---|---|---|
| 512 MiB, 1 core | 12 | 6 | 125 |
| 768 MiB, 1 core | 200 | 13 | 200 |
| 1 GiB, 2 cores | 200 | 20 | 200 |
| 1 GiB, 1 core | 200 | 200 | Not run |

**A busy service's [own file](../docs/shared-code.md#in-a-cell-host) was a whole copy of its base.** It now maps the longest run that its image leaves alone from the base's file. Such a file cannot become a spare.
With 40 busy services of 11.7 MiB on one host, in one run each:

| Node | Before: files, and their memory | After |
|---|---|---|
| 2 GiB | 16, 169 MiB | 41, 182 MiB |
| 4 GiB | 39, 413 MiB | 42, 186 MiB |

**What is left.** The data still counts toward `limits.memory`, and toward the host's budget while a call runs, so fewer calls run at once where memory is short.
A guest may write to any page of its memory, so the host cannot leave those pages out. Making them read-only would crash the host when it writes a result there.
The way out is to keep CLDR's tables outside the memory, as a passive data segment from which `memory.init` copies one table at a time. That would be part of the engine's code, mapped once for each host.
It needs a step in the engine's build that adds the segment and a function to read it, and `torpor-snapshot` and `torpor-split` must accept such a segment. It would remove 4.6 of the 5.5 MB.
