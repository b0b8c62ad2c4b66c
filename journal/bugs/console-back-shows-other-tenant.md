# Back showed one tenant's page to the next

**Found by** an independent audit of the console. After a sign-out and another tenant's sign-in in the same tab, Back showed the
first tenant's variables and log.

**Cause.** The browser revives a whole document from its cache, and a part that was refused kept its last content.

**Fix.** A document empties itself when it is left, and is drawn anew when it is revived. A refusal of the token clears the part.
The tests now leave that cache on.

**Cost.** None.

**Tests.** "Back shows nothing of the tenant before", in the browser.
