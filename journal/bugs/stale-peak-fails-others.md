# One large call failed another tenant's on an almost empty host

**Found by** an independent audit of [the admission by memory](admitted-guest-gets-memory-exceeded.md), before it was released. After one call of 12 MiB, 14 of its service's 20 empty calls were refused, and another tenant's call got `memory_exceeded` within its limit.

**Cause.** Each start set aside its service's recent peak, and those guesses counted against the real growth of other calls too.

**Fix.** The guess is a moving mean, and decides only whether a call starts. Growth is judged by what calls have really taken.

**Cost.** A rare large call is no longer foreseen.

**Test.** `one_large_call_keeps_out_neither_small_ones_nor_anothers_growth`.
