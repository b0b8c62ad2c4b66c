# A secret showed in a Python error, and in a job's record

**Found by** testers of images and of the walls.

**How it showed.** `open(secret)` put a service account's whole JSON into the answer to `secret set`. `job list` showed a webhook's secret path, and a failure that quoted a database's URL.

**Cause.** The mask knew a value as it is and as Rust quotes it, and Python's `repr` quotes otherwise. Nothing masked a job's record.

**Fix.** The mask has `repr`'s two forms too, and each line of 16 bytes or more that a value has once `\n` is read as a line break. The control API passes each job's path and failure through the mask of calls' records, which also knows where a text was cut. That covers the jobs that 0.6.0 stored.

A tester then found that pydantic shows both ends of a long value. So any start of 24 bytes is hidden wherever it stands, and so is the end after three dots.

**Cost.** Each read of jobs also reads the service's history. If the secrets cannot be read, a path shows as `[unknown]`.

`job show` still gives a waiting or dead job's request as it was sent. That is the job's data, which the scope `data` may read.

**Tests.** `a_jobs_path_hides_a_secret_whole_or_cut` fails on 0.6.0. `a_secret_is_found_as_python_quotes_it_and_once_its_json_is_parsed` has the forms.
