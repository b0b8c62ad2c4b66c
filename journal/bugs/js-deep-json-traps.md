# Deeply nested JSON trapped a JavaScript guest

**Found by** a reading of the manual, which stated it as a limit.

**How it showed.** Any client could fail a call with `guest_trapped`, and no `catch` helped. So could deep arrays in `flat`, and deep source.

**Cause.** QuickJS measures the stack in linear memory. Its parsers keep nearly all their state in WebAssembly's locals, so the host's stack ended first.

**Fix.** Eleven recursive functions reserve some linear stack. The sizes come from the depth at which each of 58 kinds of recursion ended.

**Cost.** `JSON.stringify` reaches a depth of 1,685, where it trapped at 2,157. Source may nest 186 brackets, where it trapped at 259.

**Test.** `cases/patches.txt` and the generators of guests/web-cases, in `javascript_answers_as_node_does_or_throws`.
