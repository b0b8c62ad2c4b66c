# Files behind a login were served at another spelling, or another path

**Found by** two testers: one who compared Workers with wrangler, and one of the walls.

**How it showed.** A component guarded `/members/` by comparing text, and passed `/%6Dembers/list.csv` on to its files, which decoded it. And `component_first = ["/report.html"]` left the same file open at `/report`, as did a rewrite with a placeholder.

**Cause.** A file had many paths, and the guard looked at only the one that was asked for.

**Fix.**

- A file has one spelling: just what RFC 3986 requires is escaped, in upper case. The files see each other spelling before the component does, and redirect it.
- A file whose own path or page `component_first` names is served only at such a path. Its compressed copies count as it does.
- A fallback, or the target of a rewrite with no placeholder, stands for many paths, so a redirect would break single-page apps. If it is guarded, the component gets the call.

**What was not enough.**

| Idea | Why not |
|---|---|
| Give a call for another path to the component | The usual component guards a prefix, and passes all else on to its files |
| Redirect the component's own request too | `fetch` follows it. So a component gets 400 for a needless escape, and 404 at another path. It may still escape a file's name as `encodeURIComponent` does. |
| Cloudflare's spelling, which escapes `@` and `,` | A guard on `/@team/` would never see its own prefix |
| Count every alias of a page | `/blog/*` matches `/blog/`, which would have hidden the public `blog.html`. Counting none was wrong too: a tester found `admin/index.html` open beside the pattern `/admin`. An alias counts if a pattern spells it out. |

A tester then got past the guard by a rule of `_redirects`, which the component's `fetch` followed. A disguised path that has a rule now counts as one that has a file, and no rule leads a component from an open path to a guarded one.

An exception such as `!/login` takes the file out by either of its paths, or `/*` would have guarded `login.html`.

**Cost.** A client that spells a file's path otherwise takes one redirect. A call for the component with such a path goes by way of the files.

**Tests.** `no_other_path_or_spelling_gives_a_file_that_the_component_guards` fails on 0.6.0. The cases are in `files/src/tests/pages.rs`. Two older cases there expected a file at `/%62x` and `/%61.css`, and now expect the redirect.
