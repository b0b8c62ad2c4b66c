# Figures from a frozen node looked live

**Found by** an independent audit of the console. They stayed unmarked for 26 s.

**Cause.** Only a failed request dimmed them, and a request waits 25 s.

**Fix.** A refresh that takes over 3 s dims them and says so.

**Cost.** None.

**Tests.** "figures are marked as old while their node is frozen", in the browser.
