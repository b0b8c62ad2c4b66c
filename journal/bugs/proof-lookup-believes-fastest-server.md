# A domain's proof failed if another DNS server said no sooner

**Found by** a tester who tried other projects' bug reports.

**How it showed.** With the record at the first server in `resolv.conf`, the domain was unproven. An odd `search` line failed every lookup.

**Cause.** The library asks two servers at once, and parses the whole file strictly.

**Fix.** Only the `nameserver` lines are read. Those are asked in turn, until one gives an answer.

**Test.** `the_first_server_that_gives_an_answer_decides` and `only_the_servers_in_the_file_matter`.

**A tester of the fix** found that each of three servers then had only 1.3 s. All are now asked at once, and their answers are taken in order.
