# JavaScript got the files of a form as digits

**Found by** an independent audit of clients and connectors. The file `hello` came out of `request.formData()` as `104101108108111`.

**Cause.** The engine gives the file's bytes to the constructor of `File` as its list of parts, so each number becomes text. That cannot be decoded again.

**Fix.** `guard.js` cuts the contents out of a multipart body. The engine parses the rest, so names, types and errors are its own, and the guard puts the contents into the entries.

**What failed.** An audit of this fix sent an empty field with no line for its content, as some libraries write it. The guard gave it the whole next part as its value. It now looks for the boundary from the end of the head.

**Cost.** The body is searched in JavaScript, and copied once more. Not timed.

**Test.** A case of `javascript::torpors_engine_has_none_of_the_faults`, and an expected failure without the guard.
