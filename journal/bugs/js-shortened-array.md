# A sparse array kept elements after `length = 0`

**Found by** a tester who compared JavaScript with Node.

**How it showed.** Half of the entries of a table by ID were still there.

**Cause.** QuickJS removed them while it walked the shape by position, and a removal can compact the shape.

**Fix.** The walk starts again whenever the shape has shrunk.

**Cost.** None.

**Test.** `cases/patches.txt` and the generators of guests/web-cases, in `javascript_answers_as_node_does_or_throws`.
