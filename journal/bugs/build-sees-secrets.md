# A build saw the secrets of its deploy

**Found by** an independent audit of the clients, by reading. `deploy --build --secret KEY` left `KEY` in the environment of every build
script.

**Cause.** Only the two tokens were removed.

**Fix.** The variables of `--secret` are removed too.

**Cost.** A build that needs the value must get it under another name.

**Test.** `authoring::a_build_is_not_shown_the_secrets_of_its_deploy`.
