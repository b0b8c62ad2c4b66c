# Routes in brackets and regular expressions deployed, and never matched

**Found by** an independent audit of the clients, with `/api/[id]`, `/api/[...slug]` and `/api/(.+)`.

**Cause.** [The last fix](route-pattern-siblings.md) knew neither way to write a pattern.

**Fix.** A new deploy is refused if a prefix has `[`, `\`, `^`, `|` or `.+`, or a segment that starts with `(` or `...`, or ends with `$`. Paths such as `/Items(1)` and `/$metadata` stay.

**Cost.** A service with such a route needs a corrected manifest for its next deploy.

**Test.** `a_prefix_is_no_pattern` in the model.
