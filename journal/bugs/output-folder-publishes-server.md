# Publishing a framework's output folder made its server's code public

**Found by** deploying SvelteKit's `.svelte-kit/cloudflare`. `/_worker.js` and `/_headers` were served, although the folder's `.assetsignore` listed both.

**Cause.** Only names with a dot were hidden.

**Fix.** `cli/site/hidden.rs` reads `.assetsignore` with the crate `ignore`, and hides the server's files at the top of the folder with or without it.

| Choice | Why |
|---|---|
| No `!` pattern brings a server's file back. Only `publish_hidden` does. | A list such as `*`, `!*.js` would publish `_worker.js`. |
| `_worker.js.map` is hidden too | It holds the same code. |
| Patterns ignore letter case | Their author's file system often does, and hiding too much shows at once. |
| We read the lines, and any fault fails the deploy | The crate's own reader goes on after a bad pattern. UTF-16, which PowerShell writes, would match nothing. |
| An entry below a link is also judged by its real path | With `latest -> v2` and the pattern `/v2/secret`, `/latest/secret` would be public. Names with a dot never had this problem, as they are hidden at any depth. |

**Left.** A site that is deployed already keeps its files until its next deploy. A listing that is uploaded over HTTP is published as it is.

**Tests.** `files::a_frameworks_output_is_published_without_its_server`, and those in `cli/site/folder.rs`.
