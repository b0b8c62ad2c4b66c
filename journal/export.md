# Export by OTLP

## The problem

[Records](call-records.md) last an hour and logs until a restart, and a hosting company keeps both for weeks, in a system that it already has. Export must cost nothing while it is off,
and a receiver that is slow or gone must delay no call and fill no memory.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Library | OpenTelemetry's SDK | Its resource belongs to a provider, and here each of millions of services is one. Its queue knows no tenants. |
| | **Its generated messages, on the HTTP client that ACME uses** | Two new direct dependencies, and no gRPC stack |
| Source | A read of the history every few seconds | The history keeps only the latest 128 of a class, so a busy service would lose most calls. |
| | **The batches, as the history's thread collects them** | A call does what it did before. With export on, a batch keeps every record. |
| Setting | A row of cluster data, as for ACME | A node that lacks the setting loses only its own telemetry, and collectors usually run on each machine. |
| | **The node's file** | |
| Queue | One for all | A flood of quick calls or of lines would push out the failure that somebody looks for. |
| | **Three, each shared by tenants** | Items stay unencoded, so a retry holds one body at most. |

A span's ID is its call's ID. A line and its span may leave from different nodes, and so meet at the receiver with no message between those.

The tests use [Rotel](https://pypi.org/project/rotel/), a collector that prints what it has decoded. Debian has none. Receivers that are silent, busy or behind TLS are played by the tests themselves.

## Figures

One one-core node of a development build, Rotel and a client shared three cores of a busy machine. Runs of 5,000 calls, one at a time, took turns. The guest printed nothing.

| CPU for a call, µs | Off | On |
|---|---|---|
| The export's thread | None | 9.7, 10.4, 10.0 |
| The history's thread | 0.1, 0.2, 0.1 | 1.0, 0.9, 0.9 |
| The whole front, which mostly shows the machine's load | 217, 506, 167 | 529, 180, 165 |

Rotel took every span, at up to 2,400 calls a second. Higher rates were not tried.

## What a span costs

A call's export takes about 11 µs of CPU. To hide secrets in a path, a node reads a service's history from its shard, once for each generation. Finding former secrets can take milliseconds, so each tenant has 250 ms of CPU for that in a request of about 1,000 spans. In the queues, calls that had no generation have one share between them.
