// QuickJS reads only the usual forms of ISO's format as Node does. Of other texts it makes wrong dates.

import { readDate } from "./date-text.js";
import { define, primitiveOf } from "./values.js";

const USUAL = /^\d{4}-(?:0[1-9]|1[0-2])-(?:0[1-9]|[12]\d|3[01])(?:T\d\d:\d\d:\d\d(?:\.\d{3})?(?:Z|[-+]\d\d:\d\d)?)?$/;
const { parse: parseUsual, prototype } = Date;

function parse(given: unknown): number {
  const text = `${given}`;
  return USUAL.test(text) ? parseUsual(text) : readDate(text);
}

const constructor = new Proxy(Date, {
  construct(Own, given, Wanted) {
    if (given.length !== 1 || given[0] instanceof Own) {
      return Reflect.construct(Own, given, Wanted);
    }
    const value = primitiveOf(given[0], "default");
    return Reflect.construct(Own, [typeof value === "string" ? parse(value) : value], Wanted);
  },
});

define(Date, { parse });
define(prototype, { constructor });
define(globalThis, { Date: constructor });
