# A library that reads its secret at the top level runs with its public default

**How it showed.** better-auth, made at the top level and deployed with `--secret BETTER_AUTH_SECRET`, signed sessions with the default that is in its source. Flask did the same with `os.environ.get("SECRET_KEY", "dev")`. Both answered 200.

**Cause.** Top-level code runs at build time, where there is no environment, and calls start from its memory. JavaScript also had no `process`, so a package that looks for `process.env` inside a call missed the value too.

**Fix.** Calls have `process.env`, and a revision that sets a name which top-level code looks for is [prepared](../prepared-revisions.md). A component of 0.5.0 runs as it did until it is built again.

**Test.** `secrets::prepared`, and `WrongImage` in the simulator.

**The guard before it.** For a while the build only noted the names, and `apply` refused any change that set one. What that taught still holds, as the same list now decides whether to prepare:

- A listing of all names must count as reading each. `{ ...process.env }` and pydantic-settings copy all, and keep the copy.
- Only `apply` can decide. A secret comes by another request than its code, and a rollback or a canary joins old code with new secrets.
- Refusing was too harsh. `debug`, tRPC, GraphQL Yoga and better-auth read `DEBUG` or `NODE_ENV`, Neon's driver reads `USER`, and importing Flask reads `LANG`. An author cannot move those reads.
- A script that replaces `process` or `process.env` with an object of its own reads that object, as it would in Node.
