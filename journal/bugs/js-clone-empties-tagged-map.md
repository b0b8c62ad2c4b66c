# `structuredClone` empties a subclass of `Map` that has its own tag

**Found by** a tester of the fixes.

**How it showed.** A subclass of `Map`, `Set` or `Date` with its own `Symbol.toStringTag` was cloned as `{}`.

**Cause.** Not traced. Without the tag the clone is right, so it probably goes by that.

**Open.** No fix was tried.
