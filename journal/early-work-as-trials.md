# Early work is a trial

**The problem.** A build does work that only makes calls cheaper: it loads Django's routes, compiles templates, and sends warm-ups. Whatever that work left became the image, even after an error.
Testers found [six bugs](bugs/python-early-work-lives-on.md) of that one cause. Each `except` in the setup had been a guess that nothing was left behind.

**The rule.** The host keeps a piece's memory only if the piece raised nothing, met no refusal, and left no timer or task. Otherwise it goes back to the memory from before, and warns.

## The setup

| Option | Why not, or why |
|---|---|
| Undo a failed import in Python | `sys.modules` can be restored, but not what the module has done to others. |
| One trial for the whole setup | One faulty template would cost each call Django's routes. |
| A copy of the memory before each step | 100 templates would copy some 4 GB. |
| **Steps with no copy. After a drop, go back and replay the kept ones.** | A run depends only on its inputs, so no step runs more than twice. |

Each step gets a seed of its own. With the one seed of top-level code, `views.py` would have drawn the very bytes that `settings.py` had.
The names that a dropped step has looked for still count. So routes that fail for want of a secret are loaded by the node.

urllib3 makes a socket as it is imported, to see whether there is IPv6. Counted as a refusal, that would drop the routes of every project whose views import `requests`. So a bare socket in a package's own top-level code does not count.

## The lifespan

| Option | Why not, or why |
|---|---|
| Run it in the warm-up, as before | Calls start from an app that was shut down. |
| Run only its startup | Each call runs it again, on top. |
| Run none, and ask nothing | A route could cache what it computes from a table that the lifespan fills. A route that fails without it would fail builds that pass today. |
| Drop the warm-ups of any app with a lifespan | Only the framework knows whether the app has one. |
| **Run none, after a rehearsal** | The same request runs first on memory that is thrown away, with the lifespan and the exit hooks. The warm-up is kept if those needed no network, both gave the same status and body, and not both the startup and the request ran the project's functions. |

The rehearsal also finds a request that leaves made-up data in a buffer, which a hook of `atexit` would write out in every call.

An engine says `torpor:dropped` in the last line of a failure, and not by a new result. So a node of 0.6.0 refuses such a warm-up, where it would have taken any other result for success.
Components of 0.6.0 lack the two new exports, and are prepared as they were.

## What it costs

Small apps with a warm-up of the route that is called, built by 0.6.0 and by this code, on one node of a development build. Their calls alternated.
Each figure is the median `guest_us` of 200 calls, in three runs. The machine's load average was about 90, so only the pairs compare.

| | 0.6.0 | Now | More |
|---|---|---|---|
| Plain WSGI | 319, 318, 826 | 330, 322, 842 | 2% |
| Flask | 628, 603, 1667 | 673, 652, 1816 | 8% |
| Django, WSGI | 1699, 466, 452 | 1858, 512, 492 | 9% |
| Django, ASGI | 1264, 1271, 1238 | 1350, 1359, 1316 | 7% |
| FastAPI with a lifespan, an async view | 790, 853, 1277 | 926, 961, 1394 | 13% |
| The same, a plain view | 2966, 1183, 2852 | 3373, 1353, 3257 | 14% |
| **A view that needs the lifespan, whose warm-up is now dropped** | 2933, 2932, 2928 | 4578, 4587, 4494 | **55%** |

The exit hooks, the workers' thread states, the clock and the unwarmed lifespan were not measured apart.
No other warm-up of these apps is dropped, nor one of `guests/apps/frameworks`, although asyncio's reads of the clock are now checked. A build of those two took 4.9 and 3.6 s of CPU, from 4.6 and 3.6.
