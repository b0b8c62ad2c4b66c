# The scenario `late-peers` failed in one fresh seed of ten

**Found by** a sweep of seeds that CI does not run.

**Cause.** The scenario was wrong. It compares the envelopes of two late seconds with those of two calm ones, and allows 5% more. But the two had different work.
Only the late ones had sleepers, whose holders ask for their tenants' quotas. And operators came at random, where each list asks every shard and adds 2%.

**Wrong guess.** That the sleepers alone explained it. With sleepers in both, three of the four seeds still failed.

**Fix.** Both now have the same sleepers and no operator. The bound is the same, on a smaller base. A second late spell follows with operators, in which nothing may be refused, as before.

**Test.** `late-peers`, which held in seeds 100 to 199.

**Review.** An independent audit found the old test wrong, and the bounds the same. The late spell with operators had no sleepers, which it now has again. Operators' envelopes are no longer counted.
