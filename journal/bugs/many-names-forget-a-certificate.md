# Handshakes for other names made a node forget its last good certificate

**Found by** an independent audit of density.

**How it showed.** A certificate's file was replaced by one that could not be used. After clients had named 8,500 other hosts, the node showed its member certificate instead of the last good one.

**Cause.** One table held both the certificates and the absence of a file for each name that a client had asked for. It was cleared when it was full.

**Fix.** Two tables. Only that of the names without a certificate is cleared.

**Cost.** A certificate that was used once stays in memory, so the folder bounds those, and no longer a count of 16,384.

**Test.** `edge::tls::tests::the_last_good_certificate_outlasts_any_number_of_other_names`.
