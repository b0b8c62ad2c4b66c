# A Python build packed private files, and passwords of package indexes

**Found by** three testers: of the manual's caveats, of images, and of hard cases.

**How it showed.** Whoever may deploy could download these in the component:

- a file that the `.gitignore` at the top of the repository names;
- `uv.toml`, `pip.conf` or a `Pipfile` with an index's password;
- the `.env` of a package that `requirements.txt` installs from a folder, just after the build had printed that it was left out.

**Cause.** The selection saw only the project's own folder and only the originals, and knew one way to write a password.

**Fix.**

- Git's rules count up to the repository's root, with `info/exclude`, also from a work tree. The sandbox that was once the reason against that is gone.
  If they ignore the project's own folder, only the lines that take every name are dropped. Dropping all of them would have packed `payments.toml` for a project in `build/`.
- Any `SCHEME://USER:PASSWORD@` keeps a file out, unless the password is a placeholder such as `${NAME}`. A token in place of the user still needs a word such as `index-url` before it, as `git@` and public keys of error trackers look the same.
- A file of a local package is withheld if all files of its source with the same bytes are. Backends move and rename files, so paths do not tell.
  "Any" in place of "all" was wrong: setuptools leaves a copy of each module in `build/lib`, which git usually ignores. That folder is now no part of a project, or it would bring the private files in again.
  `.torporignore` does not count for the source, as a user may well leave out a folder that is installed anyway.

A tester then found two copies with no original: a link's content, and a file that the user had deleted but setuptools had kept. Links now count as their targets, and what only `build/lib` has is withheld. Such a package's metadata loses the logins in its URLs.

**Cost.** A settings file with a database's password in a URL is now left out, and named, until `.torporignore` includes it.

**Open.** A wheel or a source archive that the user has built is packed as it is, like any other package.

**Tests.** `their_private_files_stay_out` fails on 0.6.0. `what_git_ignores_stays_out_up_to_the_repositorys_root` and `a_password_in_any_url_keeps_its_file_out` have the cases.
