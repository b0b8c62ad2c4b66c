// Reads a date as Node does. The standard defines only ISO's format, and programs rely on what Node takes and refuses beyond it.

const MONTHS = ["jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec"];
const ZONES = new Map(Object.entries({ z: 0, ut: 0, utc: 0, gmt: 0, edt: 4, est: 5, cdt: 5, cst: 6, mdt: 6, mst: 7, pdt: 7, pst: 8 }));

const ISO_DAY = /^([-+]\d{6}|\d{4})(?!\d)(?:-(?:(0[1-9]|1[0-2])(?!\d)(?:-(?:(0[1-9]|[12]\d|3[01])(?!\d))?)?)?)?/;
const ISO_TIME = /^t(\d\d):(\d\d)(?::(\d\d)(?:\.(\d+))?)?(?:z|([-+])([01]\d|2[0-3]):?([0-5]\d))?$/i;
const TOKEN = /\d+|(?:(?!\s)[A-\uffff])+|[^]/g;

const isNumber = (token = "") => /^\d/.test(token);
const isSign = (token = "") => token === "+" || token === "-";
const isDay = (number: number) => number >= 1 && number <= 31;
const milliseconds = (digits: string) => Number(digits.padEnd(3, "0").slice(0, 3));

/** Numbers, words in lower case, and single marks. A comment in brackets leaves only its first. */
function tokensOf(text: string): string[] {
  let depth = 0;
  return (text.toLowerCase().match(TOKEN) ?? []).filter((token) => {
    const isOutside = depth === 0;
    depth = Math.max(0, depth + Number(token === "(") - Number(token === ")"));
    return isOutside;
  });
}

class Reading {
  /** The numbers of the year, month and day, in the text's order. */
  day: number[] = [];
  namedMonth = 0;
  time: number[] = [];
  half?: string;
  zone: { sign?: string; hours?: number; minutes?: number } = {};
  isIso = false;
  hasNumber = false;
  tokens: string[] = [];

  read(text: string): boolean {
    const [start = "", ...day] = ISO_DAY.exec(text) ?? [];
    const rest = text.slice(start.length);
    this.day = day.filter(Boolean).map(Number);
    this.hasNumber = start !== "";
    this.tokens = tokensOf(rest).reverse();
    this.isIso = /\d$/.test(start) && (this.next ?? "t") === "t";
    if (Object.is(this.day[0], -0)) {
      return false;
    }
    if (this.isIso) {
      return !rest || this.readIsoTime(rest);
    }
    while (this.next) {
      if (!this.readToken(this.tokens.pop()!)) {
        return false;
      }
    }
    return this.day.length > 0;
  }

  get next(): string | undefined {
    return this.tokens.at(-1);
  }

  skip(mark: string): boolean {
    return this.next === mark && Boolean(this.tokens.pop());
  }

  readIsoTime(text: string): boolean {
    const [whole, hour, minute, second = "0", fraction = "", sign, hours = "0", minutes = "0"] = ISO_TIME.exec(text) ?? [];
    this.time = [Number(hour), Number(minute), Number(second), milliseconds(fraction)];
    this.zone = { sign, hours: Number(hours), minutes: Number(minutes) };
    return Boolean(whole) && !(hour === "24" && Number(fraction));
  }

  readToken(token: string): boolean {
    if (isNumber(token)) {
      this.hasNumber = true;
      return this.readNumber(Number(token));
    }
    if (token >= "A" && token.trim()) {
      return this.readWord(token);
    }
    if (isSign(token) && (this.time.length || (this.zone.hours === 0 && this.zone.minutes === 0))) {
      return this.readOffset(token);
    }
    return !(this.hasNumber && (isSign(token) || token === ")"));
  }

  readNumber(number: number): boolean {
    const { time, zone } = this;
    if (this.skip(":")) {
      if (this.skip(":")) {
        return time.push(number, 0) === 2;
      }
      this.skip(".");
      return time.push(number) <= 4;
    }
    const continuesTime = number < [0, 60, 60, 1000, 0][time.length];
    if (this.skip(".") && continuesTime) {
      const fraction = this.tokens.pop() ?? "";
      this.time = [...time, number, milliseconds(fraction), 0].slice(0, 4);
      return isNumber(fraction);
    }
    if (zone.sign && zone.minutes === undefined && number < 60) {
      zone.minutes = number;
      return true;
    }
    if (continuesTime) {
      this.time = [...time, number, 0, 0].slice(0, 4);
      return /^[-+z\s]?$/.test(this.next ?? "");
    }
    this.skip("-");
    return this.day.push(number) <= 3;
  }

  readWord(word: string): boolean {
    const month = MONTHS.indexOf(word.slice(0, 3)) + 1;
    if ((word === "am" || word === "pm") && this.time.length) {
      this.half = word;
    } else if (month) {
      this.namedMonth = month;
      this.skip("-");
    } else if (ZONES.has(word) && this.hasNumber) {
      this.zone = { sign: "-", hours: ZONES.get(word), minutes: 0 };
    } else {
      // Other words, such as a weekday, may only come first.
      return !this.hasNumber && !isNumber(this.next);
    }
    return true;
  }

  readOffset(sign: string): boolean {
    const digits = isNumber(this.next) ? this.tokens.pop()! : "";
    if (this.next === ":") {
      this.zone = { sign, hours: Number(digits) };
      return true;
    }
    const both = digits.length > 2 ? digits : `${digits}00`;
    this.zone = { sign, hours: Number(both.slice(0, -2)), minutes: Number(both.slice(-2)) };
    return digits.length >= 1 && digits.length <= 4;
  }

  /** The day's start, or `NaN`. */
  dayMs(): number {
    const [first, second = 1, third = 1] = this.day;
    const isYearFirst = this.isIso || !isDay(first);
    const [year, month, day] = this.namedMonth
      ? [isYearFirst ? first : second, this.namedMonth, isYearFirst ? second : first]
      : isYearFirst
        ? [first, second, third]
        : [third, first, second];
    const fullYear = this.isIso || year < 0 || year > 99 ? year : year + (year < 50 ? 2000 : 1900);
    // The calendar repeats after 400 years. `Date.UTC` moves the first century, and ends before an offset is applied.
    const cycles = Math.floor(fullYear / 400) - 5;
    return month >= 1 && month <= 12 && isDay(day) ? Date.UTC(fullYear - cycles * 400, month - 1, day) + cycles * 146_097 * 86_400_000 : NaN;
  }

  /** The time since then in UTC, or `NaN`. */
  timeMs(): number {
    const [given = 0, minute = 0, second = 0, ms = 0] = this.time;
    const { sign, hours = 0, minutes = 0 } = this.zone;
    const hour = this.half ? (given % 12) + (this.half === "pm" ? 12 : 0) : given;
    const local = ((hour * 60 + minute) * 60 + second) * 1000 + ms;
    const isValid = !(this.half && given > 12) && minute < 60 && second < 60 && ms < 1000 && local <= 86_400_000;
    return isValid ? local + (sign === "-" ? 60_000 : -60_000) * (hours * 60 + minutes) : NaN;
  }
}

/** Milliseconds since 1970, or `NaN`. */
export function readDate(text: string): number {
  const reading = new Reading();
  const ms = reading.read(text.split("\0", 1)[0]) ? reading.dayMs() + reading.timeMs() : NaN;
  return Math.abs(ms) <= 8.64e15 ? ms : NaN;
}
