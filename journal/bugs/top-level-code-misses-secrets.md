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
