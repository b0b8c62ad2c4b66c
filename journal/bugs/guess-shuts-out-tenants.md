# One sleeping call got every other tenant refused on an empty host

**Found by** an independent audit of the host's admission by memory, before that was released. 220 calls grew by 2 MiB, waited, and grew by 48 MiB. Then one empty call of that service slept, and all calls of another tenant were refused meanwhile.

**Cause.** The guess of a service's growth is a moving mean. It decayed only at a call's first growth, and each later growth added an eighth. So many calls that had all begun to grow added up to 1.3 GiB. A lone call was let in with that guess, and kept it, reserve and all.

**Fix.** A growth raises the guess no higher than that call has itself grown. And a guess takes no call into the reserve, however large it is.

**Cost.** Two comparisons.

**Tests.** `memory::tests::calls_that_grow_in_two_steps_raise_the_guess_no_higher_than_their_growth` and `a_guess_does_not_take_the_reserve`.
