# A deploy that lowered `timeout` ended calls of the generation before

**Found by** an independent audit of clocks and timeouts.

**How it showed.** A holder was frozen for 700 ms while a deploy lowered the timeout to 200 ms. Calls that had begun under 30 s got `deadline_exceeded`.

**Cause.** An entry that cannot hear the holder asks another replica for the timeout. That answered for the generation which it had just then.

**Fix.** A replica remembers for 4 s which timeouts were replaced, and answers with the longest. After a snapshot it cannot know, and says nothing for as long.
For the opposite case, a holder that pins a call within 4 s of such a change tells the entry its timeout at once.

**Cost.** One more message for each forwarded call in those 4 s, and one more row read for each change.

**Test.** The first part of the scenario `changed-timeout`.
