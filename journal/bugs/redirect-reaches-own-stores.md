# A server's redirect reached the guest's own stores, jobs, channels and services

**Found by** a tester of the walls between tenants and outsiders.

**How it showed.** A guest fetched from its one granted server, which answered 302 with `http://stores.self.torpor.internal/default/entries`. The guest's client followed, and got the whole store as the server's answer. A 307 made a write, a job or a publish.

**Cause.** The node follows no redirect, but each language's client does, with a new request that the node cannot tell from the guest's own.

**Fix.** The node fails a request whose outside server answers 3xx with a target under `.torpor.internal` (`http/src/redirects.rs`). That covers every language, and components that are already deployed.
The first idea was to resolve the target as a URL, and compare its host. But clients disagree: for `http://example.com\@billing.torpor.internal/` a browser's parser gives the first name, and Python's the second. `urllib` also follows the header `URI`.
So the name may stand nowhere in the scheme or the authority, once escapes and Unicode's mappings are undone. It may stand in a path or a query.

**Cost.** A guest that wanted to see such a redirect without following it gets an error too.

**Open.** A guest that fetches any URL that its client names can be given those names directly. Only a header that Torpor's own modules send would end that. It would break every deployed component, and the plain HTTP that the manual gives other languages for stores, jobs and channels.

**Tests.** `no_guest_sees_a_servers_redirect_to_an_inner_name` fails on 0.6.0. `no_spelling_of_an_inner_name_passes` has the spellings.
