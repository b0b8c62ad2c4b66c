// `Intl.Collator` and `Intl.Segmenter`.

import { native } from "../native.js";
import { textOf } from "../values.js";
import { choice, flag, type Given, matching, type Options, optionsOf, unnamed, unsupported } from "./options.js";
import { canonicalList, Chosen, DEFAULT_LOCALE, longestStart, readMatcher, split } from "./tags.js";

export const COLLATIONS = ["compat", "dict", "emoji", "eor", "phonebk", "phonetic", "pinyin", "searchjl", "stroke", "trad", "unihan", "zhuyin"];
export const CASES_FIRST = ["upper", "lower", "false"];
/** ICU4X has no orders for searching. Those differ from the ones for sorting in these scripts, and in German. */
const SEARCHED_OTHERWISE = /[\p{sc=Arab}\p{sc=Hang}\p{sc=Hebr}\p{sc=Laoo}\p{sc=Thai}]/u;
/** Only a dictionary can tell where their words end. */
const WITHOUT_SPACES = /[\p{sc=Hani}\p{sc=Hira}\p{sc=Kana}\p{sc=Khmr}\p{sc=Laoo}\p{sc=Mymr}\p{sc=Thai}]/u;
const WORD = /[\p{L}\p{Nd}\p{Nl}]|\p{Pc}{2}/u;

type Compare = (one: unknown, other: unknown) => number;

/** ICU4X would silently use the order of no language for these. Node has their own, or that of the language's usual script. */
function orderLocale(locale: string): string {
  if (/^(bo|haw|kl|ln|se|smn|yi|yue)\b/.test(locale)) {
    unsupported(`the order of text in ${locale}`);
  }
  return /^(az|hi|kk(?=-CN)|kok|pa|sr(?=-ME)|uz)\b/.exec(locale)?.[0] ?? locale;
}

function searched(given: unknown): string {
  const text = textOf(given);
  return SEARCHED_OTHERWISE.test(text) ? unsupported("searching in Arabic, Hebrew, Korean, Lao and Thai") : text;
}

export class Collator {
  #options: Options;
  #compare: Compare;

  constructor(...[locales, given]: Given) {
    const [chosen, options] = [new Chosen(canonicalList(locales)), optionsOf(given, true)];
    const usage = choice(options, "usage", ["sort", "search"]) ?? "sort";
    readMatcher(options);
    const co = chosen.take("co", matching(options, "collation"), (it) => COLLATIONS.includes(it) && native.has_collation(chosen.base, it));
    const kn = chosen.take("kn", flag(options, "numeric")?.toString(), (it) => it === "true" || it === "false");
    const kf = chosen.take("kf", choice(options, "caseFirst", CASES_FIRST), (it) => CASES_FIRST.includes(it));
    const sensitivity = choice(options, "sensitivity", ["base", "accent", "case", "variant"]) ?? "variant";
    const tag = split(orderLocale(chosen.base)).join({ co: usage === "sort" ? co : /^de\b/.test(chosen.base) ? "phonebk" : undefined, kf, kn });
    const [compare, caseFirst, ignorePunctuation] = native.collator(tag, sensitivity, flag(options, "ignorePunctuation"));
    const read = usage === "sort" ? textOf : searched;
    this.#compare = unnamed((one, other) => compare(read(one), read(other)));
    this.#options = { locale: chosen.tag, usage, sensitivity, ignorePunctuation, collation: (usage === "sort" && co) || "default", numeric: kn === "true", caseFirst };
  }

  resolvedOptions(): Options {
    // It names the locale whose order it has.
    const [{ base, keywords }, ordered] = [split(this.#options.locale), native.packed("fact:collators").split(" ")];
    return { ...this.#options, locale: split(longestStart(base, (it) => ordered.includes(it)) ?? DEFAULT_LOCALE).join(keywords) };
  }

  get compare(): Compare {
    return this.#compare;
  }
}

interface Segment {
  segment: string;
  index: number;
  input: string;
  isWordLike?: boolean;
}

class Segments {
  #input: string;
  #ends: number[];
  #hasWords: boolean;

  constructor(input: string, { locale, granularity }: Options) {
    [this.#input, this.#hasWords] = [input, granularity === "word"];
    if (this.#hasWords && WITHOUT_SPACES.test(input)) {
      unsupported("the words of Chinese, Japanese, Thai, Lao, Khmer and Burmese");
    }
    this.#ends = native.boundaries(locale, granularity, input.toWellFormed());
  }

  containing(given: any): Segment | undefined {
    const [ends, index] = [this.#ends, Math.trunc(+given) || 0];
    let [low, high] = [0, ends.length];
    while (low < high) {
      const middle = (low + high) >> 1;
      [low, high] = ends[middle] > index ? [low, middle] : [middle + 1, high];
    }
    return index >= 0 && low < ends.length ? this.#at(low) : undefined;
  }

  [Symbol.iterator](): Iterator<Segment> {
    return this.#ends.keys().map((it) => this.#at(it));
  }

  #at(number: number): Segment {
    const [input, index] = [this.#input, this.#ends[number - 1] ?? 0];
    const segment = input.slice(index, this.#ends[number]);
    return { segment, index, input, ...(this.#hasWords && { isWordLike: WORD.test(segment) }) };
  }
}

export class Segmenter {
  #options: Options;

  constructor(...[locales, given]: Given) {
    const [{ base: locale }, options] = [new Chosen(canonicalList(locales)), optionsOf(given)];
    readMatcher(options);
    this.#options = { locale, granularity: choice(options, "granularity", ["grapheme", "word", "sentence"]) ?? "grapheme" };
  }

  resolvedOptions(): Options {
    return { ...this.#options };
  }

  segment(text: unknown): Segments {
    const options = this.#options;
    return new Segments(`${text}`, options);
  }
}
