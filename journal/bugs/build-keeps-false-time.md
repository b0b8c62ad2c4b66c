# A build kept a false time, or a random value, in silence

**Found by** a tester of suspected faults, and a reading of the manual.

**How it showed.** A warm-up kept the price of 2001, and every call answered with it. Top-level JavaScript got 1970, and the same `Math.random()` in every tenant's build. Python shared top-level values with no word.

**Cause.** The check compared two clocks, both in a fourth quarter and outside any period around today. Top-level code had no check.

**Fix.** A JavaScript build now gets the true time and a fresh seed. A warm-up that reads the clock is also compared at twelve times ahead. Top-level code that keeps such a value gets a warning with its line, in both languages.

**Tried, and wrong guesses.** Failing the build for top-level values would refuse packages that take a private name as they load, and the values are what a Node process would keep. Other memory at another time is no proof: a date's text of another length moves later blocks. So only other answers fail the build. It remains a test: a short period between two of the twelve times passes.

**Cost.** A warm-up that reads the clock runs 16 times in place of 2. A script that keeps a time or a random number no longer builds to the same bytes twice.

**Test.** `a_warm_up_may_read_the_clock_but_keep_nothing_of_it`, `top_level_code_gets_true_values_and_a_warning_if_it_keeps_them`, and `packages_find_what_a_forking_server_gives_them`.
