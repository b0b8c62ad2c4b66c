# A guest's error text took a secret to the client and the store

**Found by** an independent audit of guests. A guest failed with an `internal-error` that quoted its API key. The 502, the key's outcome and the store's file all had it.

**Cause.** The problem's detail was the error's whole text, and only log lines were masked. Those were masked after they had been escaped and cut, which hid secrets with quotes.

**Fix.** The client gets the code's name, and the log gets its text. Every other trap's text is masked before it is cut. The mask knows the escaped form of
each secret, and the start of one before the mark of a cut quotation.

**Tests.** `logs::the_text_of_a_guests_error_goes_only_to_its_log_and_is_masked_there`, `mask::a_secret_is_found_where_it_is_escaped_or_cut`.
Two tests read an error's payload from the detail. They now read it from the log.
