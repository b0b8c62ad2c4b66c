# A deleted tenant's late log lines stayed for the name's next owner

**Found by** a reader of the code. It was shown by a unit test, and not on real processes.

**How it showed.** `Kept::forget` left lines of the former owner that lay behind one of the next owner, and a reader of the same service's name then got them.

**Cause.** It took the former owner's lines to be the oldest, and stopped at the first newer one. But a line is kept when its node takes it, which for a stalled cell host or a call with a key can be long after it was printed.

**Fix.** It drops every line of those generations. Each read asks for that, so a tenant remembers its lowest generation, and its lines are searched only if one can match.

**Test.** `a_former_owners_lines_are_forgotten_wherever_they_lie`.
