# One tenant's rule in `_redirects` let two calls abort two nodes of three

**Found by** a tester of the walls between tenants, who also found that long paths stall a node.

**How it showed.** `/go/:a /:a:a:a…` and a path of 60 kB made a head of 36 MB. With a key, its outcome went into a log entry, and the link asserted that no envelope is so large.
Apart from that, a path of 63 kB took 0.8 s of the core's turn beside 1,000 patterns.

**Causes.**

- Filling a template had no bound, and only guests' heads were measured.
- The link took a size that a tenant could reach for an invariant.
- Each pattern decoded the whole path again, and the core matched all patterns again each time it asked whether a call was for files.

**Fix.**

- A fill takes its length off a room, which all rules of an answer share. The files measure each finished head by the rule for guests' heads, and fail the call with `response_too_large`.
- The core believes no host's head that is larger, whichever host it is.
- A link drops an envelope that is too large, logs it, and reports a gap.
- A path is split once. A pattern is compared with the text as it was sent, and undoes escapes as it goes, so it takes time by its own length. The core matches once for each call.

Two more loops were quadratic in the settings: looking up a placeholder's name, and joining headers of one name. Both are maps now, so ruled headers come in the order of their names.
A limit on the length of paths that rules see was the other way. It would have let a long path past a rule.

Placeholders now keep their escapes, which also ends redirects that turned `c%2B%2B` into `c++`.

**Tests.** `a_rule_that_repeats_a_long_path_fails_only_its_call` fails on 0.6.0. `no_rule_grows_a_head_past_its_limit` and `a_path_matches_however_it_is_spelled` have the cases.
