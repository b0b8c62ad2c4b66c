# A JavaScript build renamed classes and functions

**Found by** a tester of the clients. A class that names itself in its body became `_NotFound`, and one whose name another module has became `Order2`. A service that tests `error.name` answered 500 for 404.

**Cause.** The template ran esbuild without `--keep-names`. Our comparisons with Node evaluate their cases as text, which no bundler sees.

**Fix.** That flag, in the template and in `examples/notes`.

**Cost.** A call at the top level for each named function and class, before the snapshot, and one for each that a request makes.

**A regression,** found by the fix's tester. A function's text then called esbuild's `__name` for each function within it, so a page that sent that text to a browser failed there, as with next-themes.

**Its fix.** `torpor build` parses the bundle, so no project has to change (crates/js/src/names.rs). A call of the helper goes if the language gives the same name. Any other becomes `Object.defineProperty`.
Dropping only the first kind was not enough: esbuild renames each inner function that shares its name with anything at the top level.

| Option | Result |
|---|---|
| tree-sitter 0.24, chosen | Four more crates. It parses with no recursion, and only `torpor build` runs it. Its grammar lacks `using`, so a second try reads that as `const`. |
| tree-sitter 0.26 | It has `using`, and changes a feature of `serde_json` for all macros, Wasmtime's too. It took 2 s of CPU for TypeScript's compiler, a bundle of 11 MB, and left none of its 17,214 lines with a call. |
| oxc | The better parser, and in Rust. It adds 38 crates, downgrades one, and changes the features of `hashbrown` and ICU under Wasmtime and the node. It recurses with no limit. Worth it once the build needs a parser for more. |
| Replacing the text `__name(` | It would change strings that hold code. |

Bundles of 17 popular packages, plain and minified, were all parsed, and their exported functions kept their names. It adds 0.2 to 0.4 s to a build for each megabyte of a plain bundle, on a busy machine.
A bundle that the parser cannot read, or that uses the helper's name in another way, stays as it is, and the build warns with the line. A tester tried 29 groups of rare syntax and 20 packages, and only ``String.raw`C:\users` `` was unreadable, so the second try now hides such escapes too. esbuild also renames parameters, which matters only to code that reads their names from a function's text.

**Test.** `a_new_javascript_project_serves_and_takes_a_package`, which failed without the flag and without the parser, and `a_functions_text_needs_no_helper_of_the_bundle`.
