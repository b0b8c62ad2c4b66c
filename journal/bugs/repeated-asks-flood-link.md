# Repeated asks flooded a link

**Found by** an independent audit of the protocols. Four guests that read 4 MB each made a leader send five times what they got, and another tenant's calls failed.

**Cause.** An ask was sent whole every 400 ms, and the leader answered each copy that came after it had queued an answer. So a lane that was 400 ms behind fell further behind.

**Fix.** The asker sends only a small inquiry, behind the ask on its lane. A leader that does not have the ask says so, behind any answer. Only that makes
the asker send it again. This needs no word of a broken link, and covers each place where a leader drops an ask.

**Cost.** An ask that was lost or dropped is repeated one round trip later.

**Test.** The scenario `narrow-asks`. Without the fix, each outcome crosses its link twice.
