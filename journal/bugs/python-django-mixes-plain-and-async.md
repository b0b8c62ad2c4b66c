# Django failed wherever plain code waited for async code that called plain code

**What was seen.** Under ASGI, one middleware that is only plain, as WhiteNoise is, made every view a 500. Under WSGI, so did any query of an async view. CPython answered all of them.

**Why.** asgiref keeps a thread waiting at each step from plain to async code. There is one thread here. So `async_to_sync` waited for a loop that stood below it on the same stack, and its executor refused work from its own thread.

| Option | |
|---|---|
| A new loop for each `async_to_sync` | Its end would cancel the tasks that a view leaves, and nothing that belongs to the outer loop could be awaited. Not tried. |
| Turn the outer loop from within the waiting code | Chosen. Plain work starts between tasks, so no task is current then. |

The turn around it has already counted its callbacks, so cancelled ones take the place of those that the inner turns have run.

While the loop turns, a sibling task could start its own plain work, inside the first one's transaction. So an executor with one worker keeps a queue.

## Packages that passed for usable

The build imports a package's top module to learn whether it can do without its native code. Those of cryptography, Pillow, lxml and PyNaCl load none, so the build passed and a call failed. For them it now imports a module that does.
Other packages of that shape still fail only at their import.
