# Packages hide the error for what a language lacks here (open)

**Found by** a tester of the clients. i18next wrote "2th" and wrong Russian plurals. In Python, `pkgutil.iter_modules`, `glob`, `entry_points`, `dotenv` and Jinja's `ignore missing` find nothing in a call. Each call succeeds, with no line in the log.

**Cause.** The engine has no `Intl.PluralRules`, and a call has no files. Both raise an error, which these packages catch.

**Open.** Python calls now [have their files](../python-files.md). Adding the API is a feature. A line in the log at each miss would also come from every package that only probes, and the value would stay wrong.
A polyfill, or reading at the top, gives the right values.

**Tests.** `gaps.txt` lists `Intl.PluralRules`, and fails once that works. For Python, `a_call_has_its_files_and_is_told_of_those_that_were_left_out`.
