# A late refusal signed the next user out

**Found by** an independent audit of the console. A 401 for one token arrived after another had signed in.

**Cause.** Any 401 signed the tab out.

**Fix.** Only one for the present token does.

**Cost.** None.

**Tests.** "a late refusal of one token does not sign out the next", in the browser.
