# `structuredClone` emptied a subclass of `Map` that had its own tag

**Found by** a tester of the fixes.

**How it showed.** A subclass of `Map`, `Set` or `Date` with its own `Symbol.toStringTag` was cloned as `{}`. 0.4.0 threw.

**Cause.** The fix that let a service's own tagged classes be cloned took every unknown tag for a plain object.

**Fix.** `shellOf` asks what the value is an instance of, and only then reads its tag.

**Tests.** A case in `guests/web-cases/cases/patches.txt`, which failed before the fix.
