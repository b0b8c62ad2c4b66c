# A stored CA stopped all ACME orders after the upgrade

**Found by** a tester of the operator's tools.

**Cause.** The stricter reader of PEM was also used on the text that 0.4.0 had stored.

**Fix.** The text is checked as it is set, and read plainly afterwards.

**Test.** `a_ca_that_an_earlier_release_took_still_opens`.
