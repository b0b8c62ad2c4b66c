# A call has a kind

## The problem

A firing, an attempt, a socket's event and a request for own files were ordinary requests with a header that no client can set. About twenty places searched for those headers, and each drew its own conclusion.
The holder chose a revision before it knew what it was choosing for. That [lost jobs](bugs/job-ends-without-its-work.md), and [let a client send private ones](bugs/client-sends-private-job.md).

## The design

`Call` has a `Kind`, which the node that makes the call sets. `bind` takes the call and the release, and gives the revision, the component, and whether the call becomes a job. It has no I/O, so its rules have unit tests.
`Binding::present` then renders the headers, which are now only for the guest. It is a step of its own because a holder may yet send a call back, which must be as it came.

A firing and an attempt end in [one `Verdict`](bugs/firing-is-a-poorer-attempt.md).

| Option | Verdict |
|---|---|
| Put the kind into `Request`, which most code builds with a default | Rejected. A cell host makes requests too, and must not be able to say what kind they are. |
| Keep the headers, and read them in one place | Rejected. Each new reader could still search for them. |

## What is still a header

A caller's name, its depth, its owner and its claims. And a tick that has become a job is known by its stored `Torpor-Schedule`, as a job's row has nothing else.
