# A build shipped an old package, or one for another Python

**Found by** testers of the languages and of users' reports.

**How it showed.** After a pull changed only package-lock.json, `deploy --build` shipped the old version. WebOb failed to build with Python 3.11, as it needs `legacy-cgi` only from 3.13 on.

**Cause.** The template compared the age of package.json alone. pip judges markers by the interpreter that runs it.

**Fix.** The template installs whenever the content of the project's JSON files or npm's own record has changed, and watches sources in every folder. Wildcards of `watch` skip `node_modules`. uv installs Python's packages for 3.14, afresh in each build.

**Tried, and wrong guesses.** pip's `--python-version` does not apply to markers, and refuses packages that have no wheel.

**Cost.** A Python build takes a few seconds more, and asks the index each time.

**Test.** `a_build_installs_what_a_changed_lock_file_names`, and `packages_find_what_a_forking_server_gives_them`.
