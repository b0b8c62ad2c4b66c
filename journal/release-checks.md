# Checks of release 0.6.0: old bugs, the upgrade, and dependencies

Somebody who did not write the code made these checks. The machine's 32 cores were shared, at a load average of 100 to 270, so no time here is a figure.

## Dependencies

All 20 `Cargo.lock` files were compared with the RustSec database of 2027-01-01. The npm and PyPI packages of builds and examples were not.

| Crate | Advisory | Result |
|---|---|---|
| ruzstd 0.8.3 | RUSTSEC-2026-0344: one block can expand without bound | Updated to 0.9.1. Torpor unpacks only its own engines and the tests' archives with it. |
| protobuf 2.28 | RUSTSEC-2024-0437: parsing nested unknown fields overflows the stack | Stays, and parses nothing. See below. |
| fxhash, chrono, humantime, instant | Unmaintained, with no known fault | They stay. fxhash comes with raft, chrono with object_store, and instant is only in two test guests. humantime parses stored limits, so another parser needs a check of its own. |

raft 0.7.0 is the latest release, and depends on protobuf 2 with either of its codecs. It calls the parser in one place: a leader parses an entry of a `MsgPropose` whose type is a change of configuration. No such entry can exist:

- Peers' messages and stored logs have Torpor's own encoding (`crates/core/src/wire/raft.rs`). That encoding has no `MsgPropose`, and an entry has no type.
- `Replica::propose` makes the only proposals, and all their entries have the normal type.
- Changes of members reach `apply_conf_change` as values, and never as bytes.

## The scripts of earlier bugs

Each of 338 scripts once showed a bug on real processes, or watches for one. They ran on the release build of `d3b0bae6`. None showed a new loss or a wrong answer. 325 were right at the first run, and these are the other 13:

| Scripts | Cause | Then |
|---|---|---|
| A key that runs twice after a recovery, and three faults of componentize-js | Limits that the manual states | They still show. |
| Two that cut one link, and need a lease or a claim to end by that | Outdated: the nodes now [speak through a third](detours.md) | One was right without that condition, with 0 of 84 calls failed. The other is right if the node is cut off from all. |
| A cut JavaScript stream, and Python's `strptime` | Their set-up failed. In the first, a compile took over two minutes. | Right at the second run |
| Kills on a full disk | The script's own filler ran out of space | Right at the second run |
| A purge of 4.5 million keys | Its client gave up after 60 s while it wrote them, in three runs | Right with 120 s. The writing was not timed against 0.5.0. |
| 30,000 ticks with no fault | The deploys missed the tick's time | Right with a later time: none was dropped |
| 30,000 ticks with a node killed | The same | **Not right.** 476 and 547 ticks never took effect, where the script allows 300. |
| A flood over 256 HTTP/2 connections | Not traced | **Not right.** See below. |

No tick's record disagreed with its effect, and in the run that was read all lost ticks were `lease_lost`. [The manual](../docs/schedules.md) allows that for firings under way, and starved nodes have more of those.
That they were all under way was not shown. [On a calmer machine](large-ticks.md#results) it was 108 and 130, and 0.5.0 lost over 5,000.

The flood has a deadline of 1 s, and only rates that the node keeps up with count. These are its late answers, with the last two runs of each program in turn:

| Program | Late answers |
|---|---|
| 0.6.0 | 175 of 1.7 million; 2,764 of 2.5 million; 2,051 of 8.6 million; 134 of 7.8 million |
| 0.5.0 | 64 of 12.4 million; 0 of 9.1 million |

So **0.6.0 may be worse**, and that needs a quiet machine to tell. The slowest answer took 1.4 s. At three times the node's capacity, none was late.

The 34 scripts for the losses and wrong answers of 0.5.0 also ran without their triggers, and all were right, the two of ticks with the later time.
Seven such bugs have no script. The tests of six were run and passed, and the console's were not run.

## A real cluster of 0.5.0

The program of `994fd73c` founded four nodes and filled them:

| Kind | What it had |
|---|---|
| Tenants | Active, suspended, deleted, and one whose name had a second owner, with quotas, usage and audit trails |
| Tokens | Plain, scoped, expired, revoked, a former owner's, and the one for metrics |
| Code | Rust for WASI 0.2 and 0.3, JavaScript, TypeScript with Hono, and four Python apps, all built by 0.5.0 but for the examples' Rust |
| Services | Secrets, a canary, a rollback, a deleted and a purged service, static files, two schedules, two custom domains and two certificates |
| Data | 3,000 keys in two stores, with values from empty to 400 KB |
| Outcomes | Successes, a failure, 900 KB, one with credentials, one at a custom domain, and one with a callee |

The cluster switched by the changelog's steps, while 15 clients called it, directly and through the HAProxy configuration of 0.5.0. They counted with and without keys, and changed a secret.
Before and after, a script read 621 views: what the API shows of all this, each replay, each certificate, and each service's answer at every node.

| Step | Result |
|---|---|
| The switch | Only what the clients and the schedule had changed differs. No usage fell. |
| The calls meanwhile | Every acknowledged count is there once, every decided key replays its answer, and no tick is missing or doubled. |
| All nodes killed, and one disk emptied | The same views |
| The backup of 0.5.0, restored on three nodes by 0.6.0, and by 0.5.0 | The same views, but for the token for metrics, which is new as the manual says |
| A backup of the upgraded cluster, restored | Likewise |
| The projects, after the changelog's steps | All build and deploy, and answer as before. The site's `_headers`, `_redirects` and `_worker.js` change as the changelog says. |

The switch was made twice, to `d3b0bae6` and to `0164a90e`, with calls of 2.5 s always in flight. Each time those two calls were cut, and got a closed connection and not `lease_lost`.

| Cores for the four nodes and the clients | Pause | Other failed calls |
|---|---|---|
| 3, shared | 3.1 s | HAProxy took all nodes out, as it does after 3 s, and answered 503 until they had passed its checks again |
| 6, shared | 2.5 s | None of 4,400 |

The projects, and the restore by 0.5.0, were checked only the first time.

The check found two faults, which are fixed:

- **`tenant restore` stopped for good at a schedule such as `0 3 * * 1/2`.** 0.5.0 took that schedule, and 0.6.0 refuses it as new. The command restored by deploying, so it also never reached the tenant's later services.
  It now has its own request, `POST S/restore`, which makes no such check. The test is `a_schedule_that_only_an_earlier_release_could_deploy_is_restored`.
- **The warning about an old Python component could not be followed.** It said to copy `entry.py` from a new project, which has none.

The changelog also said that building a Python service again gives its top-level code the secrets. That needs the project to be moved: as it is, it builds with its own copy of the old runtime.

## The 502 in the switch's test

`the_protocol_changes_and_changes_back_under_load_with_no_failed_call` once got a 502 on a busy machine. Its log is lost.

| Injected in the switch | Runs that got a 502 |
|---|---|
| The test and all its processes stop together, for up to 1.5 s and then in bursts | 0 of 9 |
| One node stops for 1.9 s | 3 of 4 |

A call that waits on the stopped node outlasts the 1.3 s for which the others wait. It is cut, and its connection closes, as [the manual](../docs/upgrading.md) says. HAProxy turns that into a 502.
So the test was wrong: it counted the close at a direct client as a failed round, which only a measured stall excuses, but panicked at the same close behind HAProxy. Now both fail the round.
It then passed 5 of 5 runs with the stopped node and a stall of its own, and 20 of 20 with nothing injected.

## Installing

`cargo install --locked --git` with a `file://` URL built `0164a90e`, with Cargo's registry already cached. With that program, the README's first commands gave generations 1, 2 and 3, and the cluster reopened.
`torpor new hello` and `torpor dev --watch` served their greeting.

One attempt failed to compile, because it shared a `--target-dir` with an install of an earlier commit: Cargo reused that commit's `torpor-model`. The manual's command has no such folder.
