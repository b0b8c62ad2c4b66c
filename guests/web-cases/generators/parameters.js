// Functions whose default values, bodies and `eval`s read and change their parameters.

import { below, either, maybe, pick, several, word } from "./dice.js";

/** @type {(depth: number) => string} */
function use(depth) {
  const plain = () => either(() => `seen.push(String(${word("a b")}).slice(0, 3))`, () => `${word("a b")} ${word("= += ??=")} ${below(99)}`);
  const declared = () => `eval("var ${word("a b")}${maybe(` = ${below(99)}`)}")`;
  return depth ? either(plain, declared, () => `eval(${JSON.stringify(use(depth - 1))})`, () => `(${word("()=> function()")} { ${use(depth - 1)} })()`) : plain();
}

/** @returns {string} */
export function parameters() {
  const list = `${pick(["a", "{ length: a }", "a = 7"])}, ${pick(["b", "[b] = [a]", "b = (a = 8)"])}, later = () => { ${use(2)} }`;
  const step = () => either(() => use(2), () => use(2), () => use(0), () => `later(); ${maybe(pick(["var a", "var b = 3", `{ let a = 4; ${use(1)} }`]), 4)}`);
  const body = `${several(1, 6, step, "; ")}; seen.push(a, b)`;
  const code = `${maybe('"use strict"; ')}(${pick([`(${list}) =>`, `function ${word("a f")}(${list})`])} { ${body} })(${pick(['"x"', '"xy", "z"'])})`;
  return `const seen = []; Function("seen", ${JSON.stringify(code)})(seen); return seen`;
}
