# A JavaScript service named `xn--a` trapped on every call

**Found by** an independent audit of the clients.

**Cause.** In a URL, a label that starts with `xn--` must be Punycode. The engine parses the request's URL before any of the service's code runs. Browsers cannot call such a host either.

**Fix.** A deploy is refused if its service or its tenant has such a name, as the `url` crate judges it. What is deployed keeps running, and can be rolled back or deleted.

**Cost.** Such a service in another language needs another name for its next deploy.

**Test.** `bad_input::bad_names_and_manifests`.
