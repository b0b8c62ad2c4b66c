# JavaScript answered 200 with half a body after a long bad chunk

**Found by** an independent audit of guests. A stream gave a string of 200 KB where bytes belong.

**Cause.** The engine finishes the body, and then prints its warning with the value. We acted at the end of that line. Printing took more than a slice, and the response left when the slice ended.

**Fix.** The warning's first write disowns the response. A slice can also end in the microseconds before that write, so a 0.2 response that is found complete at
the end of a slice stays for two more, unless the guest waits or returns sooner. Only three slices in a row that end within those microseconds get past this.

**Cost.** A 0.2 guest that computes after its response answers up to two slices later.

**Tests.** `javascript::javascript_gives_a_whole_body_or_a_failure` (`gives-long-text`), `answer::a_response_can_be_disowned_after_a_slice_has_ended`.
