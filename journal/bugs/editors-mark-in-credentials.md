# A byte order mark made the cluster's files unreadable

**Found by** an independent audit of the operator's tools. `cluster.json`, a node's `ca.pem` and `ca.key` were refused once an editor had
put a mark before them, with errors such as "expected value at line 1 column 1". `node invite` failed only after it had admitted the member.

**Cause.** Each reader dropped the mark by itself, and most did not.

**Fix.** `model/src/text_file.rs` decodes manifests, nodes' files, `cluster.json`, contexts, `backup.json`, and all credentials, secrets and
certificates. It names UTF-16 as the fault. In PEM it drops marks anywhere, as joined files have them in the middle.

**Cost.** None.

**Test.** `founding::files_that_an_editor_has_saved_still_work_or_name_their_fault`.
