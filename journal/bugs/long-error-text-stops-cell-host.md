# A long text in a guest's error code stopped its cell host

**Found by** an independent tester of the cell hosts.

**How it showed.** A guest quoted 105 MiB in `internal-error`. Its host was killed after 5 s.

**Cause.** The whole value was formatted with `{:?}` in one step. More generally, one host function could take arguments as large as the guest's memory.

**Fix.** The code's text is cut before it is formatted. One call of the host takes at most 17 MiB, in both WASIs, and that is checked before any byte is read. A turn can now end after each such call.

**Not taken.** A writer that fails once it is full would not help: `Debug` scans a whole run of printable text before it writes any.

**Left.** By the tester's figures for 120 MiB, one function can still take about 60 ms for 17 MiB. That is charged to its guest.

**Cost.** A guest that passes over 17 MiB at once, as a key-value value for example, now traps where it got an error.

**Test.** `only_the_start_of_a_long_text_is_worked_on`, `no_function_of_the_host_works_through_much_more_than_a_body`.
