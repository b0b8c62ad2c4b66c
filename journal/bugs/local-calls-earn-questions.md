# Local calls paid for questions about forwarded ones

**Found by** a review of the simulator's `traffic`, whose flood needed 213 to 215 envelopes for 100 forwarded calls, against a bound of 215.

**Cause.** An entry may ask about one call in 25. It earned that budget with every call, also those that it ran itself. In a flood the gate cuts only the forwarded ones, so the questions grew to fill the way that was already full.

**Fix.** Only a forwarded call earns it.

**Cost.** An entry that forwards few of its calls has fewer questions. Those about a silent holder are still free.

**Test.** `calls_that_an_entry_runs_itself_earn_no_questions_about_the_others`. The flood of `traffic` now needs about 207.
