# A JavaScript build renamed classes and functions

**Found by** a tester of the clients. A class that names itself in its body became `_NotFound`, and one whose name another module has became `Order2`. A service that tests `error.name` answered 500 for 404.

**Cause.** The template ran esbuild without `--keep-names`. Our comparisons with Node evaluate their cases as text, which no bundler sees.

**Fix.** That flag, in the template and in `examples/notes`.

**Cost.** A call at the top level for each named function and class, before the snapshot, and one for each that a request makes.

**Open: a regression,** found by the fix's tester. A function's text now calls esbuild's `__name` for each function within it, so a page that sends that text to a browser fails there, as with next-themes.
The flag stays, as the old bug gave wrong answers with no error in plainer code. A project that needs such texts can drop it. Taking the calls out of the bundle needs a parser, or another bundler.
esbuild also renames parameters, which matters only to code that reads their names from a function's text.

**Test.** `a_new_javascript_project_serves_and_takes_a_package`, which failed without the flag. It expects the failure for a function's text.
