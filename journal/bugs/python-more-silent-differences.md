# Python dropped letters, wrote a log into a socket, and took any locale

**Found by** a tester of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| `unidecode` made "Wei, " of "Weiß, Москва", so all Cyrillic slugs were equal. | It computes the names of its tables, and takes an `ImportError` for "no table". | `imports.py` keeps the modules whose names begin as a text of the importing function does. |
| With `logging.basicConfig(filename=…)`, a call's seventh connection got the log's lines. | The snapshot kept the file's number, and a call numbers its sockets anew. Our own `chdir` had made such a build succeed. | In each call, `files.py` gives those numbers to sockets that are never connected. |
| `setlocale` took any name, and changed nothing. | The C library | `locales.py` raises for all but C. |
| `%Z` emptied `time.strftime` for a plain tuple. | The C library knows no zone for that. | `strftime.py` fills it in. |

Another tester found that `import decimal` inside a view failed. So did some formats of a `Decimal`. Its C code imports `numbers`, and for those formats `_pydecimal`. Both are now kept. `a_wsgi_app_gives_a_whole_body_or_a_failure_and_can_use_urllib` has that case.

**Not taken.** Keeping all of each package that imports by name, which would add most of Django. Raising another error than `ImportError` for a module that was not kept, which would end programs that work.
`%Z` of `time.gmtime()` stays `UTC`, as with musl on Linux.
We first closed the open files before the snapshot. The fix's tester showed that this missed a bare number from `os.open`, and ended readers that had all of their file in a buffer.

That tester also found every service 2 MB larger, as the runtime's own texts counted. `a_new_python_project_serves_and_imports_inside_a_call` now bounds the size.

**Cost.** A service is larger by such modules. A program that sets another locale now fails.

**Test.** Four more checks in `packages_find_what_a_forking_server_gives_them`, each of which failed first.
