# In a Worker, `node:http` encoded a header's UTF-8 again

**Found by** a tester of Workers, before any release had it.

**How it showed.** `Zoë` became `ZoÃ«` in a header that a server or a client of `node:http` passed on.

**Cause.** A Worker's `Headers` had begun to take text, as in workerd. `node:http` read the bytes beneath it, but wrote through it.

**Fix.** `node:http` writes bytes too, as in Node. Node's library also decodes `Content-Disposition` as UTF-8 once it knows the body's length, which garbled that header outside Workers too. The engine's copy leaves that step out.

**Cost.** None.

**Test.** `workers::bundles::the_headers_of_node_http_are_bytes_even_in_a_worker`.
