# `0 9 */1 * MON` fired every day

**Found by** an independent audit that compared Torpor with the tools around it.

**Cause.** Where a day and a weekday are both given, a date may match either. In Vixie's cron a field counts as given unless it begins with `*`. In our parser it counts unless it is a bare `*`.

**Options.** To follow the crontab would change when deployed schedules fire, silently, and the stored sets cannot say "both". It would also surprise those who come from parsers that read it as ours does.
A refusal surprises nobody. It cannot be a rule of the replicated state, as stored deploys must apply again, nor of a revision's validation, which would stop the next deploy of a service that has one.

**Fix.** The control listener refuses a deploy with such a schedule, unless a live revision has it, and says how to write each meaning. `torpor check` knows no cluster, so it warns.

**Cost.** One more read for a deploy with such a schedule. "Odd days that are Mondays" needs a test in the service.

**Tests.** `exactly_what_a_crontab_reads_otherwise_is_ambiguous_and_the_advice_is_right` compares 90 expressions over 28 years. `only_an_ambiguous_schedule_that_no_live_revision_has_is_refused`, and
`schedules::a_new_schedule_that_a_crontab_reads_otherwise_is_refused_with_both_spellings`.

**A sibling.** The weekday `1/2` was taken, and had no ticks on Sundays. Our parser ends such a step at 6, and some others at 7, which the manual gives as a Sunday too. Taking Sunday in would give one text two meanings in one cluster, as stored
schedules must fire as they did. So it is refused in the same way, but only where the two readings differ: `2/2` and `0/2` are still taken. The test is `an_open_step_of_weekdays_is_ambiguous_exactly_if_it_would_reach_sunday`.
