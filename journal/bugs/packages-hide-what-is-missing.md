# Packages hide the error for what a language lacks here

**Found by** a tester of the clients. i18next wrote "2th" and wrong Russian plurals. In Python, `pkgutil.iter_modules`, `glob`, `entry_points`, `dotenv` and Jinja's `ignore missing` find nothing in a call. Each call succeeds, with no line in the log.

**Cause.** The engine had no `Intl.PluralRules`, and a call had no files. Both raised an error, which these packages catch.

**Fix.** Python calls now [have their files](../python-files.md), and JavaScript [has `Intl`](../intl.md). A line in the log at each miss would also come from every package that only probes, and the value would stay wrong.

**Tests.** `guests/web-cases/cases/intl.txt` starts with what such packages ask. For Python, `a_call_has_its_files_and_is_told_of_those_that_were_left_out`.
