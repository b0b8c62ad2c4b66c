# The prompt stored only the first line of a pasted secret

**Found by** an independent audit of the clients. The command exited 0, and left the other lines for the shell to run.

**Cause.** It read one line.

**Fix.** After the line it reads until the terminal has been quiet for 0.2 s, and fails if there was more.

**Cost.** The prompt takes 0.2 s longer.

**Test.** `client::several_lines_at_the_prompt_of_a_secret_are_refused`.
