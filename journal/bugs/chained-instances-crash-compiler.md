# A chain of instances passes the bound on nesting (open)

**Found by** a tester of [that bound](inputs-without-a-bound.md).

**How it shows.** In 2 kB, each of 300 instances exports the one before. The validator's assertion ends five compilers, and the upload gets `body_too_large` in place of `invalid_component`. The node is unharmed.
A nested component with 200,000 aliases that is instantiated 900 times also held a compiler for 60 s.

**Cause.** `split/src/nesting.rs` gives no depth to an instance that is made from exports, and counts instantiations without their sizes.

**Next.** Count both. No fix was tried, and there is no test.
