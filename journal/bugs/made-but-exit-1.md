# A change was made, and its command exited 1

**Found by** an independent audit of the clients. With stdout on a full disk, `deploy`, `rollback` and `delete` failed after their
acknowledgment. A script that repeats a rollback undoes it.

**Cause.** Only the request itself knew whether anything may have happened. Each later error had its own code.

**Fix.** `exit.rs` has the rule: once a request that changes something was answered, any failure of the command is exit 5. Backups,
foundings, rotations and successful calls count too. So do `node join`, `node seed`, `new` and changes of contexts, which were missed at first.

**Cost.** None.

**Test.** `client::a_command_that_has_taken_effect_exits_5_if_its_result_cannot_be_written`,
`contexts::a_command_that_has_written_its_files_exits_5_if_it_cannot_say_so` and
`client::a_call_exits_by_its_outcome_or_5_if_its_answer_cannot_be_written`.
