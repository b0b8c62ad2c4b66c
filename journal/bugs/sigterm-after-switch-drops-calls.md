# A SIGTERM just after a switch killed the node

**Found by** our own audit. An independent tester showed that it drops calls.

**How it showed.** The node died by the signal, and the calls that had waited got no answer.

**Cause.** `exec` resets handlers, and the next program set its own only after it had opened its store.

**Fix.** A node has no handler any more. All its threads hold both signals back, and it reads them from a `signalfd`. An unread one survives the `exec`, so the two checks before it are gone. In a plain start, one thread lets them through until the node listens.

**Nearly missed.** 0.4.0 would inherit the mask on the way back, and never see a signal again. So the signals are let through before its `exec`. A new tester showed that a signal from the pause then killed the node. Such a node now hands over to its own program, which answers and stops. Only the tester's script covers that, as it needs the real 0.4.0. The switch from 0.4.0 keeps the gap, up to the new program's first instructions.

**Cost.** None.

**Test.** `a_signal_as_the_next_program_starts_stops_the_node_once_waiting_calls_are_answered`.
