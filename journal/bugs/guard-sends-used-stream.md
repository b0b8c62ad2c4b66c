# The JavaScript guard still sent some used streams as whole bodies

**Found by** an independent audit of [the guard's last repair](guard-breaks-bodies.md). A stream that had gone through `pipeThrough`, or was read after `new Response`, gave an empty or short 200. The bare engine throws.

**Cause.** The guard's list of ways to touch a stream lacked `pipeThrough` and the readers' constructors. It asked only when the body was made, but takes its reader at the first pull. And `response.constructor` led past it.

**Fix.** It follows those ways too, asks again at the first pull, and is the `constructor` of what it makes.

**Tests.** `javascript::javascript_gives_a_whole_body_or_a_failure` (`gives-a-piped-stream`, `reads-what-it-gives`), and `gives-a-view-by-constructor` in `torpors_engine_has_none_of_the_faults`.
