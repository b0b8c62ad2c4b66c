# Two ticks in one claim barred all the time between them

**Found by** a tester who checked records of real nodes against the promises.

**How it showed.** A clock was 55 minutes ahead for 4 s, and two daily jobs that lay 50 minutes apart fired. After the correction, another tenant's schedule had 3,001 ticks passed over as `clock_set_back`.

**Cause.** A claim spent one stretch from its earliest tick to its latest. So [the rule that keeps a jump open](clock-jump-bars-unfired-time.md) never saw the gap.

**Fix.** A claim's ticks are split at each gap of over a minute, and each part is spent by itself.

**What stays.** A shard keeps 14 such stretches, and closes the gaps of least worth beyond that.

**Cost.** A claim sorts its ticks.

**Test.** `late_ticks_of_one_claim_bar_no_time_between_them`.

**Formats.** Claims, rewinds and resumptions are new kinds of entry in store format 6. Until an upgrade from 0.4.0 is confirmed, leaders log the old kinds, which keep this bug.
