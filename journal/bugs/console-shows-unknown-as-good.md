# The console showed what was missing or stopped as whole and good

**Found by** a tester in Chromium, on three nodes. Each row has a test in `console/tests/unknowns.test.js`.

| How it showed | Cause | Fix |
|---|---|---|
| Lines were missing from a log with no mark | The mark was trimmed with the oldest rows | It moves on to its node's next line |
| "No call has failed" beside 0% succeeded, or beside failures from over 5 minutes ago | Rankings took only 5xx, and only 5 minutes | They take all that did not succeed, over `failing_seconds`. The filter Failed shows hang-ups. |
| A filter missed lines that nodes had | It saw only what was loaded | It also reads the earlier lines |
| 15 records looked like all | | One more is asked for, and a footer says so |
| A suspended tenant's service was "Current", and an absent tenant had a dashboard | The state came only with a count of all services | `GET T/state` counts nothing, and both pages follow it |
| Two owners' lines were in one log | | The log is cleared when the ownership changes |
| A deleted service's domains looked valid | They were read every 30 s | They follow each generation, and the rollback's dialog warns |
| Another tenant's token got the last one's address | | Signing in leaves another tenant's address |
| The token for metrics was "no whole token", and a missing scope offered "Try again" | | Both name their cause |

**A tester of the fix** found that a crawler's 404s pushed a failing service out of the ranking, and that a search cut matches off. Failures now rank first.
