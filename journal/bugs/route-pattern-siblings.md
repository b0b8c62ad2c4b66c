# More ways to write a pattern deployed, and never matched

**Found by** an independent audit of the commands. `/api/{id}`, `/api/<id>`, `/api*` and `/*.js` were taken letter by letter.

**Cause.** [The first fix](route-patterns-never-match.md) knew only whole segments and a leading colon.

**Fix.** A new deploy is refused if a prefix has `*`, `{` or `<` anywhere.

**Cost.** A service with such a route needs a corrected manifest for its next deploy.

**Test.** `a_prefix_is_no_pattern` in the model.
