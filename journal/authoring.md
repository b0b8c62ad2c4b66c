# From nothing to a service

**The problem.** A new tenant had to copy an example. For JavaScript and Python the recipe lived in the repository's test
scripts, so an installed `torpor` could not make a service in either. A bad component showed only at a deploy.

**Builds are commands in the manifest**, with Spin's keys. Teaching `torpor` each toolchain would tie its releases to
theirs, and the pins are delicate: the JavaScript engine needs its world rewritten to WASI 0.2.10. A plain `deploy` runs
no commands, so deploying somebody's folder is not running their code.

**Templates are the examples**, embedded, so the examples' linters cover them. Python was the hard one: `componentize-py`
ships no WASI definitions, and the examples take them from a Rust crate, which a Python user does not have. The template
takes them from the `spin-sdk` wheel. The first try left that wheel unpacked in the project, and the build failed with
`wasi:io@0.2.6` defined twice. Removing all but the definitions fixed it.

| `torpor dev --watch` on a new project | To the first answer, with installs | From an edit to its answer |
|---|---|---|
| Rust | 7 s | 1 s |
| Python | 31 s | 9 s |
| JavaScript | 45 s | 12 s |

These are one run each, all three at once, with a debug `torpor`, quick downloads, and a load average of 80 on 32 cores.

**`check` starts the real compiler process.** A validator of its own would be quicker, but would drift, and could not see
a compile that passes its limits. One rule is repeated, that initial memory fits `limits.memory`, because a cluster
applies it in the catalog. A test gives the same bad inputs to `check` and `deploy`.

**`dev` has its own node**, and ignores the settings. A watcher that deploys each save to whichever cluster the
environment names is an accident waiting. For the same reason no context is ever current. The cost: `dev` leaves a
`.torpor` in the project, which hides a cluster further up.

**Watching polls** every 200 ms, and waits for two equal readings. That needs no watch limits, and works on mounted
folders. Inputs are stamped before a build and sources after it: the first keeps an edit made during the build, and the
second keeps a build from starting the next.

**The client pulls from registries**, not the nodes, which then need no outbound access and no credentials. It has been
tested only against a mock.

**A login names its hosts.** One password for all registries went to whichever was pulled from. Container tools send a registry's password to any token service
that it names. We send it only to hosts on its own line, which costs Docker Hub's users one more host, and the error names it. Looking the login up by the token
service's host would be worse: any registry could name that service, and be handed the token.

**Guessed wrong: CRLF.** A test said that line endings change nothing, but its manifest had no string of several lines.
The TOML parser keeps the CR in those, so a variable differed by where the manifest was saved, and a build command
broke. The manifest is now read with LF throughout.

**Timelines parse the trace's text**, so they work on a trace that somebody sent, without its build. The cost is that
they depend on the events' debug notation. A test follows a forwarded call step by step, and fails if that drifts.
