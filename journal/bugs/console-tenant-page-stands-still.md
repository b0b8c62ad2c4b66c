# A tenant's page never refreshed

**Found by** an independent audit of the console. Services, usage and changes stayed as they were when the page was opened.

**Cause.** Those parts were loaded once.

**Fix.** They refresh like the rest. A large tenant's count, which is made only on request, shows its time.

**Cost.** An open page asks each shard three times in 5 s.

**Tests.** "a tenant's page follows what others do", in the browser.
