# JavaScript runs out of memory on a long string in JSON

**Found by** an independent audit of clients and connectors.

**How it showed.** At the default 128 MiB, `JSON.stringify` throws "out of memory" for a string of 2 MB, and `Response.json` from 1 MB. One of 9 MB works.

**Cause.** The engine's, with or without the guard. Its buffer seems to grow in very large steps; we did not confirm that.

**Not fixed.** We tried no fix. The guard would have to replace `JSON.stringify`, and slow every use of it.

**Test.** `javascript::known_issue_a_stock_build_runs_out_of_memory_on_a_long_string_in_json` is expected to fail.
