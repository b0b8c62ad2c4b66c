# A publish of 108 kB was refused if its lines were short

**Found by** a tester.

**Cause.** A plain publish carried its text twice, once with `data: ` before each line, and that copy was allowed twice the limit. It can be seven times as long.

**Fix.** The text travels as `Action::Event`, and the entry adds the prefixes, only if it has a stream to give them to. That is a new variant between nodes.

**Test.** `a_publish_of_short_lines_may_be_as_large_as_any` fails on 0.6.0.
