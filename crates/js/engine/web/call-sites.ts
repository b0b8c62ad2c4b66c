// `Error.prepareStackTrace` gets call sites. QuickJS's lack most of V8's methods, and packages such as `depd` call those.

import { define } from "./values.js";

const { prepareStackTrace } = Error as any;
Reflect.set(Error, "prepareStackTrace", (_: unknown, sites: object[]) => sites);
const prototype = Object.getPrototypeOf(new Error().stack![0]);
Reflect.set(Error, "prepareStackTrace", prepareStackTrace);

/** What V8 says of a plain call in strict code. */
const ANSWERS = { getEvalOrigin: undefined, getMethodName: null, getPromiseIndex: null, getThis: undefined, getTypeName: null, isAsync: false, isEval: false, isPromiseAll: false, isToplevel: true };

define(prototype, {
  ...Object.fromEntries(Object.entries(ANSWERS).map(([name, answer]) => [name, () => answer])),
  getScriptNameOrSourceURL: prototype.getFileName,
  toString(this: any): string {
    const [name, place] = [this.getFunctionName(), this.isNative() ? "native" : `${this.getFileName()}:${this.getLineNumber()}:${this.getColumnNumber()}`];
    return name ? `${name} (${place})` : place;
  },
});
