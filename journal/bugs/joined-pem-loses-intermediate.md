# PEM files lost certificates without a word

**Found by** an independent tester of the outside interfaces.

**How it showed.** `cat` of a file with no final line break lost the intermediate, and so did an indented block or a DER file. A byte order mark hid the first root of a `ca_file`.

**Cause.** The library passes over whatever does not begin a line as it expects. Three places prepared its input, each in its own way.

**Fix.** All read through `text_file::decode_pem`. It puts each block on its own lines, and refuses a file with none, or with a certificate in another form.

**First try.** It broke the line before every BEGIN. A new tester's file with a root that was commented out then stopped the node.

**Cost.** A file with a `TRUSTED CERTIFICATE` block is refused, where that block was ignored.

**Test.** `no_certificate_of_a_joined_file_is_passed_over`, `a_byte_order_mark_hides_no_root`.
