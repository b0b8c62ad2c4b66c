# A JavaScript build renamed classes and functions

**Found by** a tester of the clients. A class that names itself in its body became `_NotFound`, and one whose name another module has became `Order2`. A service that tests `error.name` answered 500 for 404.

**Cause.** The template ran esbuild without `--keep-names`. Our comparisons with Node evaluate their cases as text, which no bundler sees.

**Fix.** That flag, in the template and in `examples/notes`.

**Cost.** A call at the top level for each named function and class, before the snapshot, and one for each that a request makes.

**Test.** `a_new_javascript_project_serves_and_takes_a_package`, which failed without the flag.
