# JavaScript made connections that the app had forbidden

**Found by** a tester of Workers, and a tester of the walls between tenants.

**How it showed.** `https.get` ignored `checkServerIdentity`, `crl` and `minVersion`, and `net.connect` ignored `lookup`, so a pinned key or a barred address stopped nothing.
An outside server could redirect `fetch` to the service's own stores.

**Cause.** Each module had a short list of options that it lacked, and took all others in silence. `fetch` followed any redirect.

**Fix.** One table has every option that Node's clients read, and what is accepted of each. Any other value throws by its name. `lookup`, the event `lookup`, `family`, `defaultPort`, `maxSockets` and the global agent are now honoured.
Looking for more, we found that `fetch` ignored `dispatcher`, that `https.get` with `protocol: "http:"` went out in the clear, that `new TLSSocket()` called a plain connection encrypted, and that a wrong `secureTransport` meant none. Each throws.
`fetch` refuses a redirect from outside to `.torpor.internal`, and `env.ASSETS` follows one only to its own files.

**What we passed over.** Refusing every name that is not accepted. Packages pass their own settings along with Node's, as `follow-redirects` does with `maxRedirects`, and Node ignores those.

**Cost.** A program that gave an option with no effect, such as `family: 4` to `node:https` or `ciphers`, now gets an error.

**Test.** `bodies::node_connections::each_option_is_honoured_or_throws_by_its_name`.

## Requests timed out while they waited for their agent

**Found by** a tester of the fix above. Requests behind `maxSockets` timed out without being sent, since a request's stand-in for a socket had its timer from the start.
The timer is now held while the request waits. The same test has a case of it.
