# Python missed some settings, and obeyed one too many

**Found by** testers who compared Python with CPython.

| How it showed | Cause | Fix |
|---|---|---|
| Top-level code ran with a public default in place of a secret | A deep copy of `os.environ` recorded its reads in a copy of the record. | The engine has the one record. |
| A context from top-level code trusted all public authorities, in spite of `SSL_CERT_FILE` | C's environment was empty before a call, and its reads were not recorded. | `getenv` goes through that record too. A call no longer copies its settings into C's environment. `urllib` follows the variable, as httpx did. |
| A pinned certificate was ignored, and the request went with its token | An adapter of `requests` went through the node unless it had one of the options that we knew. | It does so only if its hooks, its manager and its authorities are the library's own. httpx lists the options that it accepts, and refuses `sni_hostname` by name. The stand-ins for pools take no attribute. |
| Key-value writes and jobs went to `HTTP_PROXY` in the clear | The package `torpor` used `urlopen`. | It asks the node directly, and `.torpor.internal` is always in `no_proxy`. |

**Cost.** An adapter that chooses or checks its own connections, and `urllib` with `SSL_CERT_FILE`, now use a socket, which needs a `tcp://` grant.

**Test.** `settings_and_libraries_act_as_on_linux` and `no_client_goes_past_the_apps_own_check_of_a_server`.
