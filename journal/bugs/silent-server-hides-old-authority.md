# One silent server hid that the others failed TLS

**Found by** a tester who followed the runbook for a lost machine, as a tenant with the old `ca.pem`.

**How it showed.** `no node answers`, and the advice to run `torpor up`, while two of three nodes answered.

**Cause.** The command kept only the last probe's error, and the silent server's ends last.

**Fix.** It lists each server's cause. After a failed handshake it names a rotation, and gives no advice to start the cluster.

**Test.** The end of the test of the control port's certificates in `crates/cli/tests/e2e/tls.rs`.
