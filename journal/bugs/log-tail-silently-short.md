# A page of long log lines was short, and did not say so

**Found by** an independent audit of the console. Of 200 kept lines of 4,000 bytes, `logs -n 200` and the console showed 123.

**Cause.** A node answered a reader with 512 KiB at most, though it keeps 1 MiB of a service. Readers take a short page for the end.

**Fix.** The second bound is gone. What is kept bounds the answer.

**Cost.** One answer can be twice as large.

**Test.** `logs::kept::tests::a_page_of_long_lines_has_all_that_are_kept`.
