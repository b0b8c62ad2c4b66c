# Routes that were written as patterns deployed, and never matched

**Found by** an independent audit of the clients. With `/api/:id/...` or `/api/*`, calls went to the component of `/`.

**Cause.** A prefix could be any printable path.

**Fix.** A new deploy is refused if a segment is `...`, `*` or `**`, or starts with a colon. Stored generations run and roll back as before.

**Cost.** A service with such a route needs a corrected manifest for its next deploy.

**Test.** `a_prefix_is_no_pattern` in the model.
