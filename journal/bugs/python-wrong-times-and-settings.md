# Python gave wrong times, and ignored settings

**Found by** a tester who compared Python with CPython.

**How it showed.** `dateutil` left times in UTC, and `strftime("%l")` was empty. `Event.wait(1)` made no pause. `requests` ignored retries and timeouts, and held back a stream. An unread answer trapped the call. `call_on_close` delayed or failed a response. Large uploads to Bottle and Django failed.

**Cause.** Each library assumed files, glibc, threads or sockets, and hid their lack. Our adapter replaced all of `HTTPAdapter.send`.

**Fix.** `torpor_runtime` keeps each library's zones, fills in `strftime`, and has locks that wait and temporary files in memory. It replaces only urllib3's pool, so `requests` applies its own settings. Open readers keep their handles from the collector. The body is finished before `close`.

**Cost.** A `Host` header that differs from the URL, and a proxy in `urllib`, were dropped and are now a `ValueError`.

**Test.** `packages_find_what_a_forking_server_gives_them`, and `a_wsgi_app_gives_a_whole_body_or_a_failure_and_can_use_urllib`.
