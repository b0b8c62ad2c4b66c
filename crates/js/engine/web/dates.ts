// Outside ISO's format, QuickJS takes the offset in "10:00:00-05:30" for the time. After a space it reads it rightly.

import { define } from "./values.js";

const parse = Date.parse;

function spaced(text: string): string {
  return /\dT\d/.test(text) ? text : text.replace(/(:\d\d(?:[.,]\d+)?| [ap]m)(?=[-+]\d|z$)/i, "$1 ");
}

const constructor = new Proxy(Date, {
  construct: (Own, given, Wanted) => Reflect.construct(Own, given.length === 1 && typeof given[0] === "string" ? [spaced(given[0])] : given, Wanted),
});

define(Date, { parse: (text: unknown) => parse(spaced(`${text}`)) });
define(Date.prototype, { constructor });
define(globalThis, { Date: constructor });
