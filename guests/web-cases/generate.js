// Usage: node generate.js URL HOST COUNT [FIRST] [GENERATOR...]
//
// Runs COUNT cases of each generator, from the seed FIRST on, in this Node and in a build of guest.js. It fails if an answer differs.

import { ask, withoutMessage } from "./ask.js";
import { evaluate } from "./evaluate.js";
import { seed } from "./generators/dice.js";
import * as locales from "./generators/locales.js";
import { parameters } from "./generators/parameters.js";
import { programs } from "./generators/programs.js";
import * as shortcuts from "./generators/shortcuts.js";
import * as texts from "./generators/texts.js";
import * as values from "./generators/values.js";

const ORIGIN = "http://origin.invalid";
const [url, host, count, first = 0, ...wanted] = process.argv.slice(2);
process.env.TZ = "UTC";

for (const [name, generate] of Object.entries({ parameters, programs, ...shortcuts, ...texts, ...values, ...(wanted.length > 0 && locales) }).filter(([it]) => !wanted.length || wanted.includes(it))) {
  const counts = { right: 0, throwsInBoth: 0, differs: 0 };
  for (let number = Number(first); number < Number(first) + Number(count); number++) {
    seed(`${name} ${number}`);
    const code = generate();
    const [got, expected] = await Promise.all([ask(url, host, code, ORIGIN), evaluate(code, ORIGIN)]);
    if (withoutMessage(got) === withoutMessage(expected)) {
      counts[got.startsWith("throws ") ? "throwsInBoth" : "right"]++;
    } else {
      counts.differs++;
      process.exitCode = 1;
      console.log(`${name} ${number}: ${code}\n  Node:  ${expected}\n  Guest: ${got}`);
    }
  }
  console.log(name, counts);
}
