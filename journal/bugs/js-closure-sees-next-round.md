# A closure saw the variables of a loop's next round

**Found by** a tester who compared JavaScript with Node.

**How it showed.** After a caught exception, or after `continue` in `for (let …;;)`, a kept callback acted on the next item. The call answered 200.

**Cause.** QuickJS gives a scope new variables at its end. An exception skips that end, and so did `continue`.

**Fix.** A scope now gets new variables when it is entered, however it was left. `continue` jumps to before the step that copies the loop's variables.

**Tried, and wrong guesses.** Closing the inner scopes at each `catch` would have left `finally`, `using` and iterators to be mended one by one. Entering was not enough at first: the instruction that enters a `catch` scope lay in dead code, and `for…of` never entered its scope again.

**Cost.** One more instruction for each captured variable when a block is entered. It was not timed.

**Test.** `cases/patches.txt` and the generators of guests/web-cases, in `javascript_answers_as_node_does_or_throws`.
