# Changing the protocol without an outage

## The problem

Every upgrade up to 0.4.0 changed the peer protocol, and so stopped the whole cluster: connections were refused until a quorum was back, and after a change of engine calls waited for compiles.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Each release also speaks the last protocol | Every protocol would need code for old peers, and the simulator every pair of versions. |
| Start a second process, and pass it the sockets | The supervisor must follow a new process ID, and two processes need the node's memory at once. Only one can have the store. |
| **All nodes run the next program together, by `exec`, and keep their sockets** | Chosen, after TigerBeetle. To every protocol a switch is a restart, so no safety rule is new. It costs a pause, and cuts long calls. |

Hints can be added without a new version, as each message has a kind and a length. `wire/samples.txt` pins the bytes of every variant, so that a change is never an accident.

The root keeps one numbered order, which says all that a node needs: what to prepare, which program replaces which, and the format of the store. Orders spread with each status,
and signed in the inquiry that reaches nodes of any protocol.

## Deadlines in the pause

At first a node stopped accepting for the whole pause, and calls lay in the kernel. An audit's history check then found answers that came over a second after their deadlines.

Each row is one run of that check: five nodes and its client on three cores of a busy machine, about 400 calls a second, killed cell hosts and reset links, and a switch every 8 to 10 s.
Long calls were always in flight, so each switch waited its full 1.3 s. The first row is an optimised build and the others are debug builds.

| Build | Switches | Answers over 100 ms late | Work cut with no log line |
|---|---|---|---|
| Calls lie unread | 5 | 211 | 22 |
| A lobby beside the listener, in both programs | 5 | 132 | 0 |
| The lobby on its own thread, from a program's first moment to its last | 7 | 0 | 0 |

In the last run the pause was 1.9 to 2.2 s. With short calls alone, the slowest of about 2,000 took 0.7 s, and 0.9 s with one node killed, wiped, cut off or frozen.

The *lobby* accepts connections and peeks at their requests, which stay in the kernel for whichever program serves them. It gives the peeked bytes to hyper, so there is no second parser.
It refuses a call just before its deadline.

| Not taken | Why |
|---|---|
| Run calls with short deadlines at once, in the old program | Nodes would never be quiet together, and those in flight at the end would fail as `executed: maybe`. A refusal is safe to repeat. |
| Read the requests, and pass them on | Bodies, TLS and HTTP/2 have state in the process. |

Wrong guesses:

- **That the time between two programs is short.** It is about 40 ms with an empty store. Under load, opening the store took up to 0.85 s, and all late answers of the second row came from there.
- **That one look at a connection is enough.** Over HTTP/2, later streams have deadlines of their own. The audit got late answers, and `deadline_exceeded` for calls that still had seconds.
- **That each reader can date the requests anew.** The kernel knows only when a socket's last byte came. So the second lobby gave all streams the date of the last, and refused late.
  The call listener then gave them that of the first, and failed them early or as in doubt. Now a request is dated once, by the lobby that first sees it.
  Its date and deadline pass on with the socket, as does a service's `timeout`, which the new program cannot look up yet.

What remains is the `exec` itself. The last run also had one `deadline_exceeded` 63 ms early, which is within the [doubt about an unread head](unread-time.md).

## What clients saw

Each row is ten switches, five each way, of a debug build. Three nodes, HAProxy and one client shared three cores of a busy machine. The client made about 100 calls a second, over both versions of HTTP, and 30% had keys.
A third used TLS. All but plain HTTP/2 went through HAProxy.

| Build | Case | Calls | Failed | Slowest |
|---|---|---|---|---|
| `3441fed1` | Short calls only | 3,422 | 2 | 0.74 s |
| `3441fed1` | Long calls hold each pause | 4,615 | 0 | 2.0 s |
| `8dcd03bb` | The same, at a load average of 130 on 32 cores | 4,131 | 1 | 3.4 s |
| `3441fed1` | A node is killed in each switch, and started 2 s later | 5,382 | 29 | 0.83 s |

The killed node was ready 0.35 to 0.56 s after its start. In the other rows no connection was refused. Their three failures were HTTP/1.1 requests over TLS whose connection closed with no answer.
They probably crossed the closing of an idle connection, which cannot pass to the next program with its TLS state. That was not traced.

With deadlines of 0.4, 0.9 and 5 s, straight to the nodes and without TLS, none of 4,230 answers of `8dcd03bb` was over 100 ms late or early. With TLS and about 130 calls a second, at a load average near 190, 37 were late.
The build before it had 39 at a load average of 66. The client's own stalls were not measured in those two runs. Refusals for a deadline in doubt fell from 52 to 0.

## Work that is cut

The `exec` killed guests without a word, and took the guests' logs with it. So even a line about an earlier cut was lost. Now the core stops its guests first, with `lease_lost`,
and the logs pass to the next program as JSON, with their numbers. A release that cannot read them starts with none, and readers are told of a gap.

## A signal in the switch

An audit sent SIGTERM at 12 moments of a switch. Twice it was lost: it came after the pause, when the handler still caught it but no runtime was left to notice. The node now looks again just before the `exec`.
A signal between that and the next program's handler kills the process, as in any start.

## A converted store, and no order

Until the operator installs the new program, the supervisor starts the old one, which reads the order from the data folder and gives way. With an old or empty folder it found no order,
but a witness of the new format, and exited. Only a later program [raises a format](one-format.md), so that now counts as the order.

## Formats

A cluster that `14d1862` had made, with a key's outcome, key-value data, a secret, a token and a backup, was upgraded by the changelog's steps, and had all of them. It was then given static files, a domain and a suspended tenant.
`14d1862` refused its store (5 against 4) and its backup (4 against 3), and named both numbers. The charter has not changed.

That release opens the code before the store, so it rewrote the code's index before it refused. The packs were untouched, and 0.4.0 served them again. 0.4.0 checks the store's format first.
