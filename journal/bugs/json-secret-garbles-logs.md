# A JSON secret masked every brace in the log

**Found by** an independent audit of clients and connectors. Also, `connected to postgres` became `connected to [secret]` beside a secret URL, which tells its start.

**Cause.** Every line of a secret was masked by itself, even `{`. The start of a secret was masked at the end of every line, though only a cut line can end in one.

**Fix.** Of a secret of several lines, those with no letter or digit are skipped. A start is masked only at the end of an unfinished line. A line that is too long is searched before it is cut.

**Test.** `mask::text_that_only_resembles_a_secret_stays`.
