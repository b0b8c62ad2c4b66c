# A certificate stayed unusable after it was uploaded again

**Found by** an independent tester of the operator's tools.

**How it showed.** After a restore without the key of secrets and one handshake, uploading the same files changed nothing until a restart.

**Cause.** The node cached its failure to open the key under the chain's digest, which a new upload keeps.

**Fix.** That failure is not kept.

**Cost.** Such a certificate is fetched for each handshake.

**Test.** `a_certificate_whose_key_could_not_be_opened_is_shown_once_it_is_uploaded_again`.
