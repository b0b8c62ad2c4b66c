# A library that reads its secret at the top level runs with its public default

**How it showed.** better-auth, made at the top level and deployed with `--secret BETTER_AUTH_SECRET`, signed sessions with the default that is in its source. Flask did the same with `os.environ.get("SECRET_KEY", "dev")`. Both answered 200.

**Cause.** Top-level code runs at build time, where there is no environment, and calls start from its memory. JavaScript also had no `process`, so a package that looks for `process.env` inside a call missed the value too.

**Fix.** Calls have `process.env`. The build notes each name that top-level code or a warm-up looked for, in a custom section of the component. The upload's row keeps that list, and `apply` refuses any change whose release sets one of the names.

| Option | Why not |
|---|---|
| Fill `process.env` as a call starts, and nothing else | Top-level code has already run |
| Check in the command | A secret comes by another request, and a rollback or a canary joins old code with new secrets. Only `apply` sees the release that results, with no race. |
| Run the top-level code again in each call that has such a name | Right, but each call then pays for a whole start, silently, and Python cannot unload its modules |
| Count a listing of all names as no read | `{ ...process.env }` and pydantic-settings copy all, and keep the copy |

**Left.** The change is refused, where users expect it to work. The cure is to run top-level code with the revision's values and keep that image. The list and its check go then. A component of 0.5.0 has no list, so it is not guarded until it is built again.
A service that reads a name at the top and never uses that value is refused too, as the build cannot tell.

**What a tester found.**

- Python made an app's own `IncomingHandler` after the record had ended, so a read in its constructor was missed. It is made within the record now.
- `urllib.request.build_opener()` lists the environment to find proxies, so a service that made one at the top could have no variable at all. The runtime now looks up the few names of proxies. Such an opener also lacked `https`, as the library was adapted only after top-level code.
- A Python project holds its runtime. One of 0.5.0 that is only built again has no list, and Flask still signed with `dev`. `check` and `deploy` now warn of such a component, as of an old engine of JavaScript.
- Of 52 uses of popular npm packages that built on 0.5.0, none broke because `process` exists, and none listed the environment as it loaded. But `debug`, tRPC, GraphQL Yoga and better-auth read `DEBUG` or `NODE_ENV`,
  Neon's driver reads `USER`, and importing Flask reads `LANG` and `LANGUAGE`. A service with such a variable is refused, and its author cannot move that read. The manual shows how to settle the name in code.
- A script that replaces `process` or `process.env` with an object of its own reads that object, unnoticed.
